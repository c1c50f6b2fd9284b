"""An append finds its rows' origins in the lookup tables, and reads little of earlier files."""

import json
import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from exactstream import build_index
from exactstream.errors import DataError
from exactstream.index.file_table import read_file_table
from exactstream.index.history import candidates, key_lookup, lookup_tables, moved_rows
from exactstream.index.keys.row_keys import FIRST_VALUE_KEY, KEY_COUNT
from exactstream.index.keys.row_search import KeyTable, derive_lookup_keys, derive_matching_keys
from exactstream.index.shuffled import groups
from exactstream.storage import open_store

KEY_COLUMNS = pytest.mark.parametrize("key_columns", [None, ["id"]])


@pytest.fixture(autouse=True)
def use_small_tables(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(key_lookup, "_MAX_TABLE_ROW_COUNT", 250)
    monkeypatch.setattr(key_lookup, "_MAX_PARTITION_ENTRY_COUNT", 100)
    monkeypatch.setattr(lookup_tables, "_MAX_ENTRY_COUNT", 500)
    monkeypatch.setattr(lookup_tables, "_PAGE_ENTRY_BITS", 5)
    monkeypatch.setattr(lookup_tables, "_MAX_SKIPPED_BYTES", 500)
    monkeypatch.setattr(groups, "_MIN_KEPT_GROUP_FILE_COUNT", 1)
    Path("data").mkdir()


def create_text(number):
    return f"Text {number}: {random.Random(number).randbytes(12).hex()}"


def write_rows(name, rows):
    Path("data", name).write_text("".join(f"{json.dumps(r) if r else '{bad'}\n" for r in rows))


def write_file(number, extra_rows=()):
    ids = range(100 * number, 100 * number + 100)
    rows = [{"id": i, "text": create_text(i)} for i in ids]
    write_rows(f"{number:03}.jsonl", [*rows, None, *extra_rows])


def run_build(location="index", world_size=1, **options):
    options |= {"always_copy": True, "process_count": 1, "block_bytes": 1024}
    with ThreadPoolExecutor(world_size) as executor:
        futures = [
            executor.submit(build_index, "data", location, rank=r, world_size=world_size, **options)
            for r in range(world_size)
        ]
    (fingerprint,) = {future.result().fingerprint for future in futures}
    return read_file_table(open_store(location), fingerprint)


@KEY_COLUMNS
def test_append_reads_only_the_earlier_keys_that_match(monkeypatch, key_columns):
    for number in range(20):
        write_file(number)
    run_build(key_columns=key_columns)
    old_names = {str(path.relative_to("index")) for path in Path("index").rglob("*")}
    write_file(20, [{"id": -1, "text": create_text(777)}])
    names, store_type = set(), type(open_store("index"))
    read_object = store_type.read_object

    def record_read(store, name):
        names.add(name)
        return read_object(store, name)

    monkeypatch.setattr(store_type, "read_object", record_read)
    table = run_build(key_columns=key_columns)
    counts = Counter(name.partition("/")[0] for name in names & old_names)
    # One file has the text, and one stands for all that have the bad line.
    assert (counts["keys"], counts["copies"]) == (0 if key_columns else 2, 0)
    indices = np.frombuffer(table.files[-1].inherited_values, "<i8")[::2].tolist()
    assert indices == ([] if key_columns else [101])


@pytest.mark.parametrize("seed", range(20))
def test_rows_that_match_share_a_lookup_key(seed):
    generator = np.random.default_rng(seed)
    values = generator.integers(1, 1 << 63, 40)
    keys = values[generator.integers(0, 40, (400, KEY_COUNT))]
    keys[:, 1] = keys[:, 2] ^ 1  # Equal rows have equal content.
    keys[:, 3:5] *= generator.random((400, 2)) < 0.6
    keys[:, FIRST_VALUE_KEY:] *= np.arange(6) < generator.integers(0, 7, (400, 1))
    lookup_keys = np.column_stack(derive_lookup_keys(keys))
    for index in range(10):
        matches = KeyTable(keys[index : index + 1]).find_labels(keys)[0]
        queries = derive_matching_keys(lookup_keys[index][lookup_keys[index] != 0])
        assert np.isin(lookup_keys[matches], queries).any(axis=1).all()


def create_random_row(generator):
    def choose_text(count):
        return create_text(generator.randrange(count))

    messages = [{"role": "system", "content": choose_text(3)}]
    messages += [{"role": role, "content": choose_text(900)} for role in ("user", "assistant")]
    rows = [{"text": choose_text(900)}, {"text": choose_text(900), "title": choose_text(900)}]
    rows += [{"messages": messages}, {"id": generator.randrange(99)}, None]
    return generator.choices(rows, [4, 4, 4, 1, 1])[0]


@pytest.mark.parametrize("seed", range(4))
def test_lookup_gives_the_file_table_of_a_search_of_all_keys(monkeypatch, seed):
    generator, files = random.Random(seed), {}
    monkeypatch.setattr(key_lookup, "_MAX_PARTITION_ENTRY_COUNT", 2000)
    monkeypatch.setattr(candidates, "_MAX_TASK_FILE_COUNT", 2)
    monkeypatch.setattr(candidates, "_CHUNK_ROW_COUNT", 30)
    plan_tasks = moved_rows.MoveSearch.plan_tasks

    def search_all_keys(search, lookup):
        lookup.candidates, lookup.candidate_digests = None, search._keyed_digests
        return plan_tasks(search, lookup)

    for _ in range(7):
        for _ in range(2):
            name = f"{generator.randrange(8)}.jsonl"
            rows = [create_random_row(generator) for _ in range(generator.choice([3, 40, 300]))]
            earlier_rows = generator.choice([[], files.get(name, []), *files.values()])
            files[name] = earlier_rows + rows
            write_rows(name, files[name])
        exclude = generator.sample(sorted(files), len(files) // 3)
        with monkeypatch.context() as patches:
            limit = generator.choice([20, 1 << 20, 1 << 20])
            patches.setattr(key_lookup, "_MAX_CANDIDATE_COUNT", limit)
            table = run_build(pattern="*", exclude=exclude)
            patches.setattr(moved_rows.MoveSearch, "plan_tasks", search_all_keys)
            assert table == run_build("expected", pattern="*", exclude=exclude)
    assert table.match_hashes


@pytest.mark.parametrize("world_size", [1, 2])
@pytest.mark.parametrize("directories", ["lookups", "keys", "lookups keys", "tables"])
def test_damaged_objects_do_not_change_an_append(monkeypatch, directories, world_size):
    monkeypatch.setattr("exactstream.index.building.publish._MAX_INLINE_TABLE_BYTES", 0)
    for number in range(5):
        write_file(number)
    run_build()
    run_build("expected")
    paths = [path for name in directories.split() for path in Path("index", name).rglob("*")]
    # The smallest lookup object lists the others.
    for path in sorted(filter(Path.is_file, paths), key=lambda path: path.stat().st_size):
        is_list = path.parent.name == "lookups" and path.stat().st_size < 1000
        if not is_list and not path.name.startswith(("root", "files", "backup")):
            path.write_bytes(bytes(path.stat().st_size))
    write_file(5, [{"id": -i, "text": create_text(i)} for i in (1, 250, 499)])
    table = run_build(world_size=world_size)
    assert table == run_build("expected")
    assert len(table.files[-1].inherited_values) == 4 * 16  # With the bad line.
    fingerprints = [{p.name for p in Path(n, "tables").iterdir()} for n in ("index", "expected")]
    assert fingerprints[0] == fingerprints[1]


def test_index_without_tables_gets_them():
    write_file(0)
    run_build(key_columns=["id"])
    for path in Path("index/lookups").iterdir():
        path.unlink()
    write_file(1)
    run_build(key_columns=["id"])
    write_file(2, [{"id": 42}])
    with pytest.raises(DataError, match=r"row 42 of '000\.jsonl' and row 101 of '002\.jsonl'"):
        run_build(key_columns=["id"])


@KEY_COLUMNS
def test_small_tables_are_merged_and_deleted(monkeypatch, key_columns):
    monkeypatch.setattr(key_lookup, "_MERGED_ROW_SHARE", 0.5)
    write_file(0)
    for number in range(1, 12):
        write_rows(f"row-{number}.jsonl", [{"id": -number, "text": create_text(-number - 1000)}])
        run_build(key_columns=key_columns, pattern="*")
    assert len(list(Path("index/lookups").iterdir())) == 3  # Two tables and their list.
