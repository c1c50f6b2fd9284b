"""With `key_columns`, a row's subset, exclusion and takedown follow its key through any change."""

import json
import random
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.feather
import pyarrow.parquet as pq
import pytest
import zstandard

from exactstream import Loader, Source, TokenFileOptions, build_index, remove_copies
from exactstream.cli import main
from exactstream.errors import ConfigurationError, DataError
from exactstream.index import open_index
from exactstream.index.building import builder
from exactstream.index.history import key_lookup, keyed_moves
from exactstream.index.shuffled import groups
from exactstream.storage.posix.store import PosixStore
from tests.support.marker_search import find_markers
from tests.support.progress import save_progress

EXTENSIONS = ["jsonl", "jsonl.zst", "parquet", "arrow"]


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def write_rows(name, rows, directory="data"):
    """A row of None is a bad line, which Parquet and Arrow omit."""
    (path := Path(directory, name)).parent.mkdir(exist_ok=True)
    if path.suffix in (".parquet", ".arrow"):
        write_table = pq.write_table if path.suffix == ".parquet" else pa.feather.write_feather
        return write_table(pa.Table.from_pylist(list(filter(None, rows))), path)
    data = "".join(f"{json.dumps(row) if row else '{bad'}\n" for row in rows).encode()
    path.write_bytes(zstandard.compress(data) if path.suffix == ".zst" else data)


def write_keys(name, keys, version=0, directory="data"):
    """Rows of different versions share nothing but their `id`."""
    texts = (f"<<{key}>> {random.Random(f'{key} {version}').randbytes(20).hex()}" for key in keys)
    rows = (key and {"id": key, "text": text} for key, text in zip(keys, texts, strict=True))
    write_rows(name, list(rows), directory)


def limit_task_rows(monkeypatch, row_count):
    for name in ("_MAX_TABLE_ROW_COUNT", "_MAX_PARTITION_ENTRY_COUNT"):
        monkeypatch.setattr(key_lookup, name, row_count)


def replace_files(files, version=0):
    shutil.rmtree("data", ignore_errors=True)
    for name, keys in files.items():
        write_keys(name, keys, version)


def run_build(location="index", data_location="data", world_size=1, **options):
    defaults = {"key_columns": ["id"], "always_copy": True, "process_count": 1, "pattern": "*"}
    options = defaults | options | {"world_size": world_size, "timeout_seconds": 30}
    with ThreadPoolExecutor(world_size) as executor:
        futures = [
            executor.submit(build_index, data_location, location, rank=rank, **options)
            for rank in range(world_size)
        ]
    errors = [future.exception() for future in futures]
    assert len({isinstance(error, DataError) for error in errors}) == 1, errors
    return futures[0].result()


def read_row_ids(source="index", checkpoint_location=None, step_count=None, **options):
    """Return the row ID of each delivered key."""
    source = source if isinstance(source, dict) else Source(source, **options)
    arguments = {"checkpoint_location": checkpoint_location, "max_bad_row_fraction": 0.5}
    with Loader(source, global_batch_size=64, **arguments) as loader:
        pairs = []
        for step, batch in enumerate(loader, 1):
            pairs += zip((row["id"] for row in batch.rows), batch.row_ids, strict=True)
            if step == step_count:
                break
        if checkpoint_location:
            save_progress(loader).result()
    assert len(dict(pairs)) == len(pairs)
    return dict(pairs)


def read_keys(*arguments, **options):
    return set(read_row_ids(*arguments, **options))


class RandomCorpus:
    """Files of unique keys. Each build's files have new texts."""

    def __init__(self, generator):
        self._generator, self._keys, self._numbers = generator, count(1), count()
        self.files, self._versions, self._dropped_keys = {}, [], []
        for _ in range(4):
            self._add_file([next(self._keys) for _ in range(60)])

    def list_keys(self):
        return [key for keys in self.files.values() for key in keys if key]

    def _add_file(self, keys):
        name = f"{next(self._numbers)}.{self._generator.choice(EXTENSIONS)}"
        self.files[name] = keys + [None] * ("jsonl" in name)

    def change_files(self):
        generator, files = self._generator, self.files
        self._versions.append(dict(files))
        name, other = generator.sample(sorted(files), 2)
        keys = list(filter(None, files[name]))
        match generator.choice(["reshard", "filter", "move", "return", "append", "revert", "drop"]):
            case "reshard":
                keys, self.files = generator.sample(self.list_keys(), len(self.list_keys())), {}
                for start in range(4):
                    self._add_file(keys[start::4])
            case "filter":
                files[name] = keys[::2]
            case "move":
                files[name], files[other] = keys[:1] + keys[6:], files[other] + keys[1:6]
            case "return":
                self._add_file([next(self._keys), *self._dropped_keys])
            case "append":
                files[name] = files[name] + [next(self._keys) for _ in range(20)]
            case "revert":
                self.files = dict(generator.choice(self._versions))
            case "drop":
                del files[name]
                self._add_file([next(self._keys) for _ in range(30)])
        all_keys = {key for files in self._versions for keys in files.values() for key in keys}
        self._dropped_keys = sorted(all_keys.difference([None], self.list_keys()))


@pytest.mark.parametrize("seed", range(6))
def test_subsets_and_exclusions_follow_keys_through_random_changes(monkeypatch, seed):
    generator, location = random.Random(seed), "index"
    limit_task_rows(monkeypatch, generator.choice([50, 1 << 23]))
    replace_files((corpus := RandomCorpus(generator)).files)
    run_build()
    row_ids, is_held_out = read_row_ids(), {}
    excluded_path = generator.choice(sorted(corpus.files))
    excluded_keys = set(generator.sample(sorted(row_ids), 30))
    shutil.copytree("index", "first-index")
    shutil.copytree("data", "first-data")
    exclusions = {"excluded_paths": [excluded_path]}
    exclusions["excluded_row_ids"] = [row_ids[key] for key in excluded_keys]
    first = Source("first-index", data_location="first-data", weight=0, **exclusions)
    excluded_keys.update(first_keys := corpus.files[excluded_path])
    for version in range(1, 8):
        held_out_keys, keys = read_keys(location, subset=(0.6, 1)), set(corpus.list_keys())
        assert read_keys(location, subset=(0, 0.6)) == keys - held_out_keys
        for key in keys:
            assert is_held_out.setdefault(key, key in held_out_keys) == (key in held_out_keys)
        if version > 1:
            sources = {"first": first, "latest": Source(location)}
            delivered_keys = read_keys(sources)
            assert delivered_keys <= keys - excluded_keys
            # An excluded file stays excluded with the rows that are appended to it.
            grown_files = (f for f in corpus.files.values() if f[: len(first_keys)] == first_keys)
            assert keys - delivered_keys <= excluded_keys.union(*grown_files)
        corpus.change_files()
        replace_files(corpus.files, version)
        options = {"previous_index": location, "world_size": generator.choice([1, 2])}
        location = f"index-{version}" if version == 1 or generator.random() < 0.3 else location
        options["always_copy"] = generator.random() < 0.8
        assert not run_build(location, **options).confirmation_key


def test_rewritten_and_converted_file_stays_the_same_file():
    write_keys("a.jsonl", range(1, 200))
    run_build()
    remove_copies("index", row_ids=[6])
    with open_index("index") as index:
        (old,) = index.list_files()
    replace_files({"b.parquet": range(1, 250)}, version=1)
    run_build()
    with open_index("index") as index:
        (new,) = index.list_files()
        assert (new.file_id, new.inherited_values) == (old.file_id, b"")
        assert index.read_row(0) == pq.read_table("data/b.parquet").to_pylist()[0]
    assert find_markers("index") == {str(key) for key in range(1, 250) if key != 7}


@pytest.mark.parametrize("name", ["a.jsonl", "a.parquet"])
def test_rebuild_copies_new_values_of_the_same_keys_and_size(name):
    for text in ("old", "new"):
        write_rows(name, [{"id": 1, "text": text}])
        run_build()
        with open_index("index") as index:
            assert index.read_row(0)["text"] == text


def test_erased_key_is_refused_exactly_wherever_it_returns():
    replace_files({"a.jsonl": range(1, 100), "b.jsonl": range(100, 200)})
    run_build()
    remove_copies("index", row_ids=[6])
    replace_files({"a.jsonl": range(199, 50, -1), "c.parquet": range(50, 0, -1)}, version=1)
    with pytest.raises(DataError, match=r"1 edited.*\n  c.parquet: [^\n]*indices \[43\] match"):
        run_build(cleaned_paths="*")
    write_keys("c.parquet", [key for key in range(1, 51) if key != 7], version=1)
    assert not run_build().confirmation_key  # It needs no `cleaned_paths`.
    assert read_keys() == set(range(1, 200)) - {7}
    assert "7" not in find_markers("index")


def test_erased_bad_line_may_return_repaired_so_its_successors_need_cleaned_paths():
    replace_files({"a.jsonl": [1, 2, None, 4]})
    run_build()
    remove_copies("index", row_ids=[2])
    replace_files({"b.jsonl": [4, 3, 2, 1]})
    with pytest.raises(DataError, match=r"--cleaned-path=b\.jsonl"):
        run_build()


@pytest.mark.parametrize("build_number", [0, 1])
def test_takedown_erases_the_versions_in_all_builds(build_number):
    replace_files({"a.jsonl": range(1, 100)})
    fingerprints, row_ids = [run_build().fingerprint], [read_row_ids()]
    replace_files({"a.jsonl": [*range(200, 250), *range(90, 5, -1)]}, version=1)
    fingerprints.append(run_build().fingerprint)
    row_ids.append(read_row_ids())
    keys = [7, (2, 222)[build_number]]  # Only one build has the second.
    ids = [row_ids[build_number][key] for key in keys]
    remove_copies("index", row_ids=ids, fingerprint=fingerprints[build_number])
    assert find_markers("index") == set(map(str, {*row_ids[0], *row_ids[1]} - {*keys}))


def test_sources_share_rows_by_their_keys_and_subsets():
    replace_files({"a.jsonl": range(1, 200)})
    run_build("old")
    shutil.copytree("data", "old-data")
    replace_files({"a.jsonl": range(199, 100, -1), "b.jsonl": range(100, 0, -1)}, version=1)
    run_build(previous_index="old")
    sources = {"old": Source("old", data_location="old-data", subset=(0, 0.5))}
    keys = read_keys(sources, "run", 1)
    with pytest.raises(ConfigurationError, match="allow_repeated_rows"):
        read_keys(sources | {"new": Source("index", subset=(0.4, 1))}, "run")
    later_keys = read_keys(sources | {"new": Source("index", subset=(0.5, 1))}, "run")
    assert sorted([*keys, *later_keys]) == list(range(1, 200))


def test_unrelated_corpora_may_number_their_rows_alike():
    for version, name in enumerate(["first", "second"]):
        write_keys("train.jsonl", range(1, 100), version, f"{name}-data")
        run_build(name, f"{name}-data")
    sources = {"first": Source("first"), "second": Source("second")}
    with Loader(sources, global_batch_size=2) as loader:
        assert len({row["text"] for batch in loader for row in batch.rows}) == 198


@pytest.mark.parametrize("key_columns", [None, ["id"]])
def test_job_follows_a_takedown_to_an_index_without_its_history(key_columns):
    replace_files({"a.jsonl": range(1, 300)})
    run_build(key_columns=key_columns)
    remove_copies("index", row_ids=[6])
    read_keys({"a": Source("index", excluded_row_ids=[6])}, "run", 1)
    write_keys("b.jsonl", range(299, 0, -1), version=bool(key_columns))
    run_build("new", exclude="a.jsonl")
    sources = {"a": Source("index", weight=0), "b": Source("new", allow_repeated_rows=True)}
    with pytest.raises(DataError, match="erased"):
        read_keys(sources, "run")


def test_too_many_moved_rows_make_their_files_edited(monkeypatch):
    monkeypatch.setattr(keyed_moves, "MAX_MOVED_ROW_COUNT", 50)
    replace_files({"a.jsonl": range(1, 100), "b.jsonl": range(100, 200)})
    run_build()
    held_out_keys = read_keys(subset=(0.5, 1), excluded_paths=["a.jsonl"])
    write_keys("a.jsonl", range(99, 0, -1))
    run_build()
    with pytest.raises(ConfigurationError, match=r"a\.jsonl"):
        read_keys(subset=(0.5, 1))
    assert read_keys(subset=(0.5, 1), excluded_paths=["a.jsonl"]) == held_out_keys


def test_histories_that_disagree_on_a_key_make_its_file_edited():
    replace_files({"a.jsonl": range(1, 100)})
    run_build("other")
    replace_files({"b.jsonl": range(99, 0, -1)}, version=1)
    run_build()
    run_build(previous_index="other")
    with pytest.raises(ConfigurationError, match=r"b\.jsonl"):
        read_keys(subset=(0.5, 1))


def test_lost_keys_of_a_deleted_file_need_the_confirmations_of_other_indexes():
    replace_files({"a.jsonl": range(1, 100)})
    run_build()
    remove_copies("index", row_ids=[6])
    shutil.rmtree("index/keys")
    replace_files({"b.jsonl": range(99, 7, -1)}, version=1)
    with pytest.raises(DataError, match=r"--cleaned-path=b\.jsonl"):
        run_build()
    assert run_build(cleaned_paths="b.jsonl").unconfirmed_paths == ["a.jsonl"]
    with pytest.raises(ConfigurationError, match=r"b\.jsonl"):
        read_keys(subset=(0.5, 1))


@pytest.mark.parametrize("world_size", [1, 2])
@pytest.mark.parametrize("task_row_count", [30, 1000])
@pytest.mark.parametrize("is_rebuild", [False, True])
def test_duplicate_keys_are_named(monkeypatch, world_size, task_row_count, is_rebuild):
    limit_task_rows(monkeypatch, task_row_count)
    write_keys("a.jsonl", [*range(1, 100), None, None])
    if is_rebuild:
        run_build()
    write_rows("b.parquet", [{"id": value} for value in ("x", "y", "8")])
    with pytest.raises(
        DataError, match=r"unique.*\n  row 7 of 'a.jsonl' and row 2 of 'b.parquet'$"
    ):
        run_build(world_size=world_size)
    write_keys("b.parquet", [500] * 200)
    with pytest.raises(DataError, match=r"\n  row 0 of 'b.parquet' and row 1 of 'b.parquet'\n"):
        run_build(world_size=world_size)


def test_several_columns_form_one_key_in_any_order():
    write_rows("a.jsonl", [{"id": "a", "part": "bc"}, {"id": "ab", "part": "c"}])
    fingerprint = run_build(key_columns=["id", "part"]).fingerprint
    assert run_build(key_columns=["part", "id"]).fingerprint == fingerprint
    write_rows("b.jsonl", [{"part": "c", "id": "ab", "text": "x"}])
    with pytest.raises(DataError, match=r"row 1 of 'a\.jsonl' and row 0 of 'b\.jsonl'"):
        run_build(key_columns=["id", "part"])


@pytest.mark.parametrize("world_size", [1, 2])
@pytest.mark.parametrize(
    ("name", "row", "reason"),
    [
        ("a.jsonl", {"uid": 1}, r"lacks 'id', and has only the columns \['uid'\]"),
        ("a.jsonl", {"id": [1]}, "has a value of type list in 'id'"),
        ("a.jsonl", {"id": True}, "has a value of type bool in 'id'"),
        ("a.parquet", {"id": 0.5}, "has a value of type float in 'id'"),
        ("a.parquet", {"id": None}, "has null in 'id'"),
    ],
)
def test_row_without_a_key_is_named(name, row, reason, world_size):
    write_rows(name, [*({"id": float(key)} for key in range(300)), row])
    with pytest.raises(DataError, match=rf"data/{name}: its row at .* index 300 {reason}"):
        run_build(world_size=world_size)


def test_token_files_have_no_keys():
    Path("data").mkdir()
    np.save("data/a.npy", np.ones((4, 8), np.uint16))
    with pytest.raises(DataError, match="index 0 has no columns"):
        run_build(token_files=TokenFileOptions())


@pytest.mark.parametrize(("first", "second"), [(None, ["id"]), (["id"], None), (["id"], ["text"])])
@pytest.mark.parametrize("location", ["index", "new"])
def test_key_columns_cannot_change(first, second, location):
    write_keys("a.jsonl", range(1, 10))
    run_build(key_columns=first)
    with pytest.raises(ConfigurationError, match="Pass the same key_columns"):
        run_build(location, key_columns=second, previous_index="index")


@pytest.mark.parametrize("name", ["a.parquet", "a.arrow", "a.jsonl"])
def test_columns_need_not_include_the_key_and_can_change(name):
    write_rows(name, [{"a": f"<<a{key}>>", "id": key, "b": key} for key in range(100)])
    arguments = ["index", "data", "index", "--key-columns", "id", "--processes", "1", "--columns"]
    assert main([*arguments, "b", "--dry-run"]) == main([*arguments, "b"]) == 0
    assert not find_markers("index")

    def read_subset():
        with Loader(Source("index", subset=(0, 0.3)), global_batch_size=64) as loader:
            return sorted((row for batch in loader for row in batch.rows), key=lambda r: r["b"])

    rows = read_subset()
    assert main([*arguments, "b,a"]) == 0
    assert read_subset() == [{"b": row["b"], "a": f"<<a{row['b']}>>"} for row in rows]
    assert [list(row) for row in rows] == [["b"]] * 30


def test_unselected_parquet_columns_are_not_read():
    write_rows("a.parquet", [{"id": key, "html": f"{key:0200}", "b": 1} for key in range(99)])
    chunk = pq.read_metadata("data/a.parquet").row_group(0).column(1)
    with Path("data/a.parquet").open("r+b") as file:
        file.seek(chunk.dictionary_page_offset)
        file.write(b"\xff" * chunk.total_compressed_size)
    assert run_build(columns=["b"]).row_count == 99
    with pytest.raises(DataError, match="damaged"):
        run_build("other", columns=["b"], key_columns=None)


def test_row_with_an_invalid_value_keeps_its_key():
    Path("data").mkdir()
    texts = pa.array([b"good", b"\xff"]).view(pa.string())
    pq.write_table(pa.table({"id": [1, 2], "text": texts}), "data/a.parquet")
    write_keys("b.jsonl", [2])
    with pytest.raises(DataError, match=r"row 1 of 'a\.parquet' and row 0 of 'b\.jsonl'"):
        run_build()


def test_index_is_the_same_for_all_ranks_and_partitions(monkeypatch):
    for name in ("GROUP_FILE_COUNT", "MAX_GROUP_FILE_COUNT"):
        monkeypatch.setattr(groups, name, 2)
    replace_files({f"{n}.jsonl": range(1 + n, 300, 6) for n in range(6)})
    run_build("old")
    replace_files({f"{n}.jsonl": range(1 + n, 320, 5) for n in range(5)})
    expected = run_build("expected", previous_index="old").fingerprint
    limit_task_rows(monkeypatch, 40)
    options = {"previous_index": "old", "world_size": 2, "process_count": 2}
    assert run_build(**options).fingerprint == expected


def test_partitions_of_a_join_task_share_requests_and_find_every_duplicate(monkeypatch):
    limit_task_rows(monkeypatch, 40)  # 8 tables and 8 partitions.
    monkeypatch.setattr(key_lookup, "_MIN_JOIN_TASK_COUNT", 2)
    write_keys("a.jsonl", range(1, 301))
    read_range, names = PosixStore.read_range, []

    def record_read(store, name, *bounds, **options):
        names.append(name)
        return read_range(store, name, *bounds, **options)

    monkeypatch.setattr(PosixStore, "read_range", record_read)
    run_build()
    assert sum(name.startswith("lookups/") for name in names) == 8 * 2 * 2
    for key in range(1, 301, 15):
        write_keys("b.jsonl", [key])
        with pytest.raises(DataError, match=rf"row {key - 1} of 'a\.jsonl' and row 0 of 'b"):
            run_build(f"index-{key}")


def test_append_divides_the_search_of_earlier_rows_among_tasks(monkeypatch):
    limit_task_rows(monkeypatch, 10)
    write_keys("a.jsonl", range(1, 601))
    run_build()
    run_task, task_types = builder.run_task, []

    def record_task(task, context):
        task_types.append(type(task).__name__)
        run_task(task, context)

    monkeypatch.setattr(builder, "run_task", record_task)
    write_keys("b.jsonl", [700, 345])
    with pytest.raises(DataError, match=r"row 344 of 'a\.jsonl' and row 1 of 'b"):
        run_build()
    assert task_types.count("JoinTask") == 4


@pytest.mark.parametrize("join_task_count", [1, 32])
def test_table_that_is_damaged_before_its_join_is_computed_again(monkeypatch, join_task_count):
    limit_task_rows(monkeypatch, 40)
    monkeypatch.setattr(key_lookup, "_MIN_JOIN_TASK_COUNT", join_task_count)
    write_keys("a.jsonl", range(1, 100))
    write_keys("b.jsonl", [7])
    run_task, damaged_paths = builder.run_task, []

    def damage_tables(task, context):
        if type(task).__name__ == "JoinTask" and not damaged_paths:
            damaged_paths.extend(Path("index/lookups").iterdir())
            for path in damaged_paths:
                path.write_bytes(bytes(path.stat().st_size))
        run_task(task, context)

    monkeypatch.setattr(builder, "run_task", damage_tables)
    with pytest.raises(DataError, match=r"row 6 of 'a\.jsonl' and row 0 of 'b\.jsonl'$"):
        run_build()
    assert len(damaged_paths) == 3
    assert run_build(exclude="b.jsonl").row_count == 99
    assert not list(Path("index").glob("scans/*"))


def test_release_0_2_cannot_ignore_the_keys():
    write_keys("a.jsonl", range(1, 10))
    run_build()
    for path in Path("index").rglob("*"):
        if re.fullmatch(r"root|backup-.*|exactstream-(index|backup)", path.name):
            assert path.read_bytes()[:5] == b"XSIX\5"
