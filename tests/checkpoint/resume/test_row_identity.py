"""Exclusions and the check for consumed rows follow a row across sources and index builds."""

import json
import random
import shutil
from collections import Counter
from functools import partial
from itertools import islice
from pathlib import Path

import pytest

from exactstream import (
    Loader,
    Source,
    build_index,
    compile_excluded_row_ids,
    fork_checkpoint,
    list_checkpoints,
    roll_back_to_checkpoint,
)
from exactstream.errors import ConfigurationError
from exactstream.index import Index, open_index
from tests.support.progress import save_progress
from tests.support.rebuilds import build_and_confirm

STORED_CORPORA = Path(__file__).parents[2] / "compatibility"


@pytest.fixture(autouse=True, params=[False, True], ids=["in_place", "copied"])
def configure_builds(request, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setitem(globals(), "build_index", partial(build_index, always_copy=request.param))


def list_keys(marker, *bounds):
    return [f"{marker}/{index}" for index in range(*bounds)]


def append_rows(path, keys):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    with Path(path).open("a") as file:
        file.writelines(f"\n{json.dumps({'key': key})}" for key in keys)


def run_job(sources, step_count=None, location="job", restarts=False):
    """Save a checkpoint after `step_count` steps, and return the count of each delivered key."""
    with Loader(sources, global_batch_size=8, checkpoint_location=location) as loader:
        if restarts:
            loader.load_state_dict(None)
        keys = Counter(row.get("key") for batch in islice(loader, step_count) for row in batch.rows)
        if location and step_count != 0:
            save_progress(loader).result()
    return keys


def create_web_index():
    append_rows("data/m.jsonl", list_keys("m", 40))
    append_rows("data/n.jsonl", list_keys("n", 40))
    build_index("data", "index")


@pytest.mark.parametrize("is_compiled", [False, True])
@pytest.mark.parametrize("repeats_arguments", [False, True])
@pytest.mark.parametrize("new_index", ["index", "unrelated-index"])
def test_exclusions_follow_renamed_and_appended_files(is_compiled, repeats_arguments, new_index):
    create_web_index()
    compile_excluded_row_ids("index", range(10, 20), "list")
    row_ids = "list" if is_compiled else range(10, 20)
    arguments = {"excluded_paths": ["n.jsonl"], "excluded_row_ids": row_ids}
    run_job(Source("index", **arguments), 0)
    append_rows("data/a.jsonl", list_keys("a", 30))
    for marker in "mn":
        Path(f"data/{marker}.jsonl").rename(f"data/renamed-{marker}.jsonl")
        append_rows(f"data/renamed-{marker}.jsonl", list_keys(marker, 40, 50))
    build_index("data", new_index)
    source = Source(new_index, **arguments if repeats_arguments else {})
    expected = list_keys("a", 30) + list_keys("m", 10) + list_keys("m", 20, 50)
    if is_compiled and new_index != "index":
        with pytest.raises(ConfigurationError, match="with weight=0"):
            run_job(source)
        source = {"default": source, "earlier": Source("index", 0)}
    assert run_job(source, 2) + run_job(source) == Counter(expected)


def test_rollback_and_fork_to_an_earlier_build_keep_the_exclusions_of_both():
    create_web_index()
    delivered = run_job(Source("index", excluded_row_ids=range(10)), 1)
    (checkpoint,) = list_checkpoints("job")
    append_rows("data/a.jsonl", list_keys("a", 100))
    build_index("data", "index")
    run_job(Source("index"), 1, restarts=True)
    run_job(Source("index", excluded_row_ids=range(150, 180)), 1)
    fork_checkpoint("job", checkpoint.checkpoint_id, "fork")
    roll_back_to_checkpoint("job", checkpoint.checkpoint_id)
    expected = Counter(list_keys("m", 10, 40) + list_keys("n", 10)) - delivered
    assert run_job("index") == run_job("index", location="fork") == expected


@pytest.mark.parametrize("row_ids", [[3], [3, 4, 5]])
def test_row_ids_that_may_refer_to_either_build_are_refused(row_ids):
    create_web_index()
    run_job(Source("index", excluded_row_ids=[3, 4]), 0)
    append_rows("data/a.jsonl", list_keys("a", 30))
    build_index("data", "index")
    with pytest.raises(ConfigurationError, match="repeats IDs"):
        run_job(Source("index", excluded_row_ids=row_ids))
    compile_excluded_row_ids("index", row_ids, "list")
    keys = run_job(Source("index", excluded_row_ids="list"))
    assert len(keys) == 108 - len(row_ids)
    assert keys.keys().isdisjoint(["m/3", "m/4", "a/3"])


@pytest.mark.parametrize("new_name", ["m.jsonl", "renamed.jsonl"])
def test_exclusions_in_an_edited_file_are_refused_until_it_is_excluded(new_name):
    create_web_index()
    run_job(Source("index", excluded_row_ids=[30]), 0)
    Path("data/m.jsonl").unlink()
    append_rows(f"data/{new_name}", list_keys("m", 20) + list_keys("m", 21, 60))
    build_index("data", "index")
    with pytest.raises(ConfigurationError, match=rf"edited.*\['{new_name}'\] to excluded_paths"):
        run_job("index")
    assert run_job(Source("index", excluded_paths=[new_name])) == Counter(list_keys("n", 40))


def test_a_list_too_long_to_convert_is_refused_until_it_is_compiled_again(monkeypatch):
    monkeypatch.setattr(
        "exactstream.index.deletion.exclusion_transfer.MAX_UNCOMPILED_RANGE_COUNT", 5
    )
    create_web_index()
    compile_excluded_row_ids("index", range(0, 80, 2), "list")
    run_job(source := Source("index", excluded_row_ids="list"), 0)
    append_rows("data/a.jsonl", ["a"])
    build_index("data", "index")
    with pytest.raises(ConfigurationError, match="more than 5 ranges"):
        run_job(source)
    compile_excluded_row_ids("index", range(1, 81, 2), "list")
    assert run_job(source) == Counter(["a", *list_keys("m", 1, 40, 2), *list_keys("n", 1, 40, 2)])


def test_excluding_a_file_keeps_an_equal_file():
    create_web_index()
    shutil.copy("data/m.jsonl", "data/o.jsonl")
    build_index("data", "index", pattern="*")
    run_job(source := Source("index", excluded_paths=["m.jsonl"]), 0)
    Path("data/m.jsonl").unlink()
    build_index("data", "index")
    assert run_job(source) == Counter(list_keys("m", 40) + list_keys("n", 40))


@pytest.mark.parametrize("second_index", ["index", "parent-index"])
@pytest.mark.parametrize("history", ["no location", "later source", "later exclusion", "omitted"])
def test_exclusions_apply_to_every_source(second_index, history):
    create_web_index()
    append_rows("a.jsonl", ["a"])
    build_index(".", "parent-index", pattern="**/*.jsonl")
    web = Source("index", excluded_row_ids=range(5, 40), excluded_paths=["n.jsonl"])
    second = Source(second_index, allow_repeated_rows=True, epoch_count=2)
    if history in ("later exclusion", "omitted"):
        run_job({"web": Source("index"), "second": second}, 1)
    if history in ("later source", "omitted"):
        run_job({"web": web}, 1)
    sources = {"second": second} if history == "omitted" else {"web": web, "second": second}
    keys = run_job(sources, location=None if history == "no location" else "job")
    assert keys.keys() - {"a"} == set(list_keys("m", 5))


@pytest.mark.parametrize("previous_index", [None, "index"])
def test_a_copy_of_the_corpus_shares_exclusions_only_through_previous_index(previous_index):
    create_web_index()
    build_index(shutil.copytree("data", "data-copy"), "copy-index", previous_index=previous_index)
    sources = {"web": Source("index", excluded_row_ids=[7]), "copy": Source("copy-index")}
    if not previous_index:
        with pytest.raises(ConfigurationError, match=r"excluded_row_ids: 7$"):
            run_job(sources)
        sources["copy"] = Source("copy-index", excluded_row_ids=[7])
    keys = run_job(sources)
    assert (keys["m/6"], keys["m/7"]) == (2, 0)


def test_sources_of_a_checkpoint_keep_exclusions_that_were_not_shared(monkeypatch):
    """Runs of checkpoint format 2 applied exclusions to their own source alone."""
    create_web_index()
    sources = {name: Source("index", excluded_paths=[f"{name}.jsonl"]) for name in "mn"}
    with monkeypatch.context() as patches:
        patches.setattr("exactstream.runtime.corpora._Corpus._is_same_corpus", lambda *_: False)
        patches.setattr("exactstream.runtime.corpora.check_equal_files", lambda *_: None)
        keys = run_job(sources, 1)
    row_id = next(index for index in range(40) if f"m/{index}" not in keys)
    sources["n"] = Source("index", excluded_row_ids=[row_id])
    keys += run_job(sources, 1) + run_job(sources)
    assert keys == Counter({*list_keys("m", 40), *list_keys("n", 40)} - {f"m/{row_id}"})


def test_an_unchanged_resume_reads_no_file_table(monkeypatch):
    create_web_index()
    append_rows("other/a.jsonl", list_keys("a", 40))
    build_index("other", "other-index")
    sources = {"web": Source("index", excluded_paths=["m.jsonl"]), "other": Source("other-index")}
    keys = run_job(sources, 1)
    monkeypatch.setattr(Index, "encode_file_table", None)
    assert keys + run_job(sources) == Counter(list_keys("a", 40) + list_keys("n", 40))


@pytest.mark.parametrize("row_count", [5, 300])
@pytest.mark.parametrize("previous_index", [None, "index"])
def test_disjoint_subsets_of_two_builds_are_compared_by_row(row_count, previous_index):
    append_rows("data/web/m.jsonl", list_keys("m", row_count))
    build_index("data/web", "index")
    consumed = run_job({"first": Source("index", subset=(0, 0.6))})
    append_rows("data/web/m.jsonl", list_keys("m", row_count, row_count + 1))
    build_index("data", "new-index", previous_index=previous_index)
    for subset in [(0, 1), (0.6, 0.8), (0.8, 1)]:
        sources = {f"from {subset}": Source("new-index", subset=subset)}
        if (expected := run_job(sources, location=None)) & consumed:
            assert subset == (0, 1) or previous_index is None
            with pytest.raises(ConfigurationError, match="would repeat"):
                run_job(sources)
        else:
            assert run_job(sources) == expected


def test_files_with_only_their_first_row_in_common_are_distinct():
    for name, row_count in (("first", 10), ("second", 12)):
        append_rows(f"{name}/m.jsonl", ["header", *list_keys(name, row_count)])
        build_index(name, f"{name}-index")
    run_job({"first": Source("first-index", excluded_row_ids=[2])})
    assert len(run_job({"second": Source("second-index")})) == 13


@pytest.mark.parametrize("version", ["version_1", "version_2"])
@pytest.mark.parametrize("new_index", ["old/index", "unrelated-index"])
def test_rows_of_a_stored_index_are_found_after_an_append(version, new_index):
    shutil.copytree(STORED_CORPORA / version / "corpora/plain", "old")
    run_job({"old": Source("old/index", excluded_row_ids=range(1, 400))}, 1)
    Path("old/data/windows.jsonl").unlink()
    append_rows("old/data/a.jsonl", ["a"])
    append_rows("old/data/unix.jsonl", ["appended"])
    build_index("old/data", new_index)
    with pytest.raises(ConfigurationError, match="would repeat"):
        run_job({"new": Source(new_index)})
    assert run_job({"new": Source(new_index, allow_repeated_rows=True)}) == {"a": 1, "appended": 1}


@pytest.mark.parametrize("seed", range(4))
def test_random_rebuilds_keep_exclusions_and_subsets(seed):
    generator, files = random.Random(seed), {}
    excluded_keys, training_keys, held_out_keys = set(), set(), set()
    for round_index in range(6):
        files[f"data/{generator.random()}.jsonl"] = []
        for path in list(files):
            if not files[path] or generator.random() < 0.4:
                keys = list_keys(generator.random(), generator.randrange(10, 40))
                append_rows(path, keys)
                files[path] += keys
            if generator.random() < 0.4:
                files[Path(path).rename(f"data/{generator.random()}.jsonl")] = files.pop(path)
        build_index("data", "index", block_bytes=generator.choice([64, 1024]))
        keys = [key for path in sorted(files, key=str) for key in files[path]]
        assert open_index("index").row_count == len(keys)
        row_ids = generator.sample(range(len(keys)), 3)
        excluded_keys.update(keys[row_id] for row_id in row_ids)
        source = Source(
            "index", subset=(0, 0.7), excluded_row_ids=row_ids, allow_repeated_rows=True
        )
        delivered = run_job({f"round {round_index}": source})
        training_keys.update(delivered)
        held_out_keys.update(run_job(Source("index", subset=(0.7, 1)), location=None))
        assert delivered == Counter(set(keys) - held_out_keys - excluded_keys)
        assert training_keys.isdisjoint(held_out_keys)


@pytest.mark.parametrize(
    ("new_name", "first_index"), [("m.jsonl", 1), ("m.ndjson", 1), ("renamed.jsonl", 0)]
)
def test_subsets_of_an_edited_file_are_refused_until_it_is_excluded(new_name, first_index):
    create_web_index()
    run_job(training_source := Source("index", subset=(0, 0.5), excluded_paths=["m.jsonl"]), 1)
    Path("data/m.jsonl").unlink()
    append_rows(f"data/{new_name}", list_keys("m", first_index, 20) + list_keys("m", 21, 60))
    for marker in "ab":  # A later build must remember the edit.
        append_rows(f"data/{marker}.jsonl", list_keys(marker, 10))
        build_and_confirm("data", "index", build=build_index)
        with pytest.raises(ConfigurationError, match=rf"another subset.*\['{new_name}'\]"):
            run_job(Source("index", subset=(0.5, 1)), location=None)
    create_source = partial(Source, "index", subset=(0.5, 1))
    assert len(run_job(create_source(excluded_paths=[new_name]), location=None)) == 30
    assert len(run_job(create_source(allow_repeated_rows=True), location=None)) > 50
    assert len(run_job("index", location=None)) == 119 - first_index
    assert len(run_job(training_source)) == 12  # It stays on its build.
    if new_name == "renamed.jsonl":  # Its first rows do not prove that it is the excluded file.
        with pytest.raises(ConfigurationError, match=rf"\['{new_name}'\] to excluded_paths"):
            run_job(training_source, restarts=True)
        training_source = {
            "new": Source(
                "index", subset=(0, 0.5), excluded_paths=[new_name], allow_repeated_rows=True
            )
        }
    assert {key[0] for key in run_job(training_source, restarts=True)} == set("abn")


def test_subsets_and_exclusions_of_a_resharded_corpus_are_refused():
    create_web_index()
    run_job(Source("index", excluded_row_ids=[3]), 0, "with-exclusions")
    shutil.rmtree("data")
    append_rows("data/all.jsonl", (list_keys("m", 40) + list_keys("n", 40))[::-1])
    build_index("data", "index")
    with pytest.raises(ConfigurationError, match="another subset"):
        run_job(Source("index", subset=(0.5, 1)))
    with pytest.raises(ConfigurationError, match=r"edited.*\['all.jsonl'\]"):
        run_job("index", location="with-exclusions")


@pytest.mark.parametrize("options", [{"excluded_row_ids": [3]}, {"excluded_paths": ["unix.jsonl"]}])
def test_subsets_and_exclusions_are_refused_if_an_upgrade_misses_a_file(monkeypatch, options):
    monkeypatch.setattr("exactstream.index.history.previous_build._MAX_LARGER_CANDIDATE_COUNT", 0)
    shutil.copytree(STORED_CORPORA / "version_2/corpora/plain", "old")
    run_job(Source("old/index", **options), 0, "with-exclusions")
    append_rows(Path("old/data/unix.jsonl").rename("old/data/z.jsonl"), ["appended"])
    build_index("old/data", "old/index")
    with pytest.raises(ConfigurationError, match=r"another subset.*\['z.jsonl'\]"):
        run_job(Source("old/index", subset=(0.5, 1)))
    with pytest.raises(ConfigurationError, match=r"edited.*\['z.jsonl'\]"):
        run_job("old/index", location="with-exclusions")


def test_a_file_that_some_builds_omit_keeps_its_subset():
    create_web_index()
    expected = run_job(source := Source("index", subset=(0.5, 1)), location=None)
    Path("data/m.jsonl").unlink()
    for marker in "ab":
        append_rows(f"data/{marker}.jsonl", list_keys(marker, 10))
        build_index("data", "index")
    append_rows("data/restored.jsonl", list_keys("m", 40) + list_keys("c", 9))
    build_and_confirm("data", "index", build=build_index)
    assert {key for key in run_job(source) if key[0] in "mn"} == expected.keys()


def test_mismatching_files_do_not_hide_an_appended_one():
    for name in "abcde":
        append_rows(f"data/old/{name}.jsonl", ["header", *list_keys(name, 5)])
    build_index("data/old", "index")
    run_job({"old": Source("index", excluded_row_ids=range(1, 30, 6))}, 1)
    shutil.rmtree("data/old")
    for number, name in enumerate("vwxye"):
        append_rows(f"data/new/{number}.jsonl", ["header", *list_keys(name, 9)])
    build_index("data", "new-index")
    with pytest.raises(ConfigurationError, match="would repeat"):
        run_job({"new": Source("new-index")})
    keys = run_job({"new": Source("new-index", allow_repeated_rows=True)})
    assert (keys["e/0"], keys["e/1"], keys["v/0"]) == (0, 1, 1)


def test_exclusions_in_an_edited_file_are_refused_in_another_source():
    create_web_index()
    run_job({"old": Source("index", excluded_row_ids=[30])}, 1)
    append_rows("cleaned/x.jsonl", list_keys("m", 20) + list_keys("m", 21, 40))
    build_index("cleaned", "new-index", previous_index="index")
    with pytest.raises(ConfigurationError, match=r"edited.*\['x.jsonl'\]"):
        run_job({"new": Source("new-index", allow_repeated_rows=True)})


@pytest.mark.parametrize("remedy", ["weight=0", "previous_index"])
def test_exclusions_are_refused_if_the_search_for_their_file_stops(remedy):
    shutil.copytree(STORED_CORPORA / "version_2/corpora/plain", "old")
    run_job({"old": Source("old/index", excluded_row_ids=[3])}, 1)
    for name in "abcde":
        append_rows(f"data/{name}/unix.jsonl", [name])
    build_index("data", "index")
    with pytest.raises(ConfigurationError, match=f"no digests.*{remedy}"):
        run_job({"new": Source("index")})
    paused_sources = {"old": Source("old/index", 0)} if remedy == "weight=0" else {}
    if remedy == "previous_index":
        shutil.copy("old/data/windows.jsonl", "data/kept.jsonl")
        build_and_confirm("data", "index", build=build_index, previous_index="old/index")
    keys = run_job({"new": Source("index", allow_repeated_rows=True)} | paused_sources)
    assert keys >= Counter("abcde")
    assert not run_job({"new": Source("index")})


@pytest.mark.parametrize("name", ["copied/copy.jsonl.zst", "compressed/seek-points.jsonl.gz"])
def test_a_compressed_file_of_a_stored_index_is_found_in_an_unrelated_index(name):
    corpus_name, path = name.split("/")
    shutil.copytree(STORED_CORPORA / "version_2/corpora" / corpus_name, "old")
    run_job({"old": Source("old/index")}, 1)
    build_index("old/data", "index", paths=[path])
    with pytest.raises(ConfigurationError, match="would repeat"):
        run_job({"new": Source("index")})
