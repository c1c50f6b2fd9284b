"""A takedown leaves none of a file's content in the index location, and changes no other row."""

import gzip
import json
import random
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import islice

import numpy as np
import pytest
import zstandard

from exactstream import (
    Loader,
    LoaderOptions,
    PrefetchOptions,
    Source,
    TokenFileOptions,
    build_index,
    remove_copies,
    remove_file_copies,
)
from exactstream.cli import main
from exactstream.errors import ConfigurationError, CoordinationError, DataError, StorageError
from exactstream.index import open_index
from exactstream.index.building import builder
from exactstream.index.shuffled import groups
from exactstream.storage import open_store
from exactstream.storage.posix.store import PosixStore
from tests.support.marker_search import find_markers
from tests.support.progress import save_progress

ROW_COUNT = 300  # Per file.
PATH = "b.jsonl.zst"


def encode_shard(marker, row_count=ROW_COUNT):
    generator = random.Random(marker)
    texts = (f"<<{marker}>> {generator.randbytes(100).hex()}" for _ in range(row_count))
    return zstandard.compress("".join(json.dumps({"text": text}) + "\n" for text in texts).encode())


class Corpus:
    def __init__(self, location):
        self.data, self.index = open_store(f"{location}/data"), open_store(f"{location}/index")
        for name in "abc":
            self.data.write_object(f"{name}.jsonl.zst", encode_shard(name))

    def build_index(self, **options):
        return build_index(self.data.location, self.index.location, process_count=1, **options)

    def remove_copies(self, *paths, **options):
        return remove_file_copies(self.index.location, paths, **options)

    def open_loader(self, excluded_paths=(PATH,), **options):
        source = Source(self.index.location, excluded_paths=excluded_paths)
        return Loader(source, global_batch_size=8, **options)

    def read_steps(self, **options):
        with self.open_loader(**options) as loader:
            return [(batch.row_ids, batch.rows) for batch in loader]

    def find_markers(self):
        return "".join(sorted(find_markers(self.index.location)))


@pytest.fixture
def corpus(request, tmp_path, monkeypatch):
    monkeypatch.setattr(groups, "MAX_BATCH_BYTES", 150_000)  # The group has three objects.
    is_remote = getattr(request, "param", "") == "remote"
    corpus = Corpus(request.getfixturevalue("bucket").url if is_remote else tmp_path)
    with closing(corpus.data), closing(corpus.index):
        yield corpus


def run_before_upload(monkeypatch, name_suffix, function):
    """Call `function` once, when an object's content is ready but not yet stored."""
    upload_file, pending = PosixStore.upload_file, [function]

    def call_and_upload(store, name, *arguments):
        if name.endswith(name_suffix) and pending:
            pending.pop()()
        upload_file(store, name, *arguments)

    monkeypatch.setattr(PosixStore, "upload_file", call_and_upload)


def raise_storage_error(*_):
    raise StorageError("injected")


@pytest.mark.parametrize("corpus", ["local", "remote"], indirect=True)
def test_job_that_excludes_the_file_runs_and_resumes_through_a_takedown(corpus, tmp_path):
    corpus.build_index()
    expected_steps = corpus.read_steps()
    assert sum(len(rows) for _, rows in expected_steps) == 2 * ROW_COUNT
    assert corpus.find_markers() == "abc"
    with corpus.open_loader(checkpoint_location=tmp_path / "run", prefetch_rows=16) as loader:
        steps = [(batch.row_ids, batch.rows) for batch in islice(loader, 5)]
        save_progress(loader).result()
        assert len(names := corpus.remove_copies(PATH)) == 3
        assert steps + [(batch.row_ids, batch.rows) for batch in loader] == expected_steps
    assert corpus.find_markers() == "ac"
    assert corpus.remove_copies(f"{corpus.data.location}/{PATH}") == names
    assert corpus.read_steps(checkpoint_location=tmp_path / "run") == expected_steps[5:]


def test_blocks_that_exceed_the_budget_skip_their_tombstones(corpus, caplog):
    corpus.data.write_object("a.jsonl.zst", encode_shard("a", 12_000))
    corpus.build_index(always_copy=True, block_bytes=256 << 10)
    expected_steps = corpus.read_steps()
    corpus.remove_copies(PATH)
    options = LoaderOptions(prefetch=PrefetchOptions(max_bytes=1 << 20))
    assert corpus.read_steps(options=options) == expected_steps
    assert "open blocks exceed" in caplog.text


def test_tombstone_that_is_not_excluded_raises(corpus):
    corpus.build_index()
    corpus.remove_copies(PATH)
    message = rf"takedown.*excluded_paths=\['{PATH}'\]"
    with pytest.raises(DataError, match=message):
        corpus.read_steps(excluded_paths=())
    with open_index(corpus.index.location) as index:
        for read_row in (index.read_row, index.read_row_bytes):
            with pytest.raises(DataError, match=message):
                read_row(ROW_COUNT)


def test_rebuilds_inherit_tombstones(corpus, tmp_path):
    fingerprint = corpus.build_index().fingerprint
    expected_steps = corpus.read_steps()
    corpus.index.delete_objects(corpus.remove_copies(PATH)[:1])
    assert corpus.build_index().fingerprint == fingerprint  # This repairs the deleted object.
    assert (corpus.find_markers(), corpus.read_steps()) == ("ac", expected_steps)

    corpus.data.delete_objects([PATH])
    corpus.data.write_object("renamed.jsonl.zst", encode_shard("b") + encode_shard("d"))
    corpus.build_index()
    assert corpus.find_markers() == "acd"

    previous_location, corpus.index = corpus.index.location, open_store(tmp_path / "other")
    corpus.build_index(previous_index=previous_location)
    assert corpus.find_markers() == "acd"


def test_takedown_covers_replaced_builds_unless_limited_to_one(corpus):
    fingerprints = []
    for marker in "bxy":
        corpus.data.write_object(PATH, encode_shard(marker))
        fingerprints.append(corpus.build_index().fingerprint)
    with pytest.raises(ConfigurationError, match=r"a\.jsonl\.zst.*omit fingerprint"):
        corpus.remove_copies("a.jsonl.zst", fingerprint=fingerprints[0])
    with pytest.raises(ConfigurationError, match="'unknown', which is in no index"):
        corpus.remove_copies(PATH, "unknown")
    corpus.remove_copies(PATH, fingerprint=fingerprints[1])
    assert corpus.find_markers() == "abcy"
    corpus.remove_copies(PATH)
    assert corpus.find_markers() == "ac"


def test_renamed_file_needs_both_paths(corpus, tmp_path):
    corpus.build_index()
    (tmp_path / "data" / PATH).rename(tmp_path / "data" / "renamed.jsonl.zst")
    corpus.build_index()
    with pytest.raises(ConfigurationError, match=f"{PATH}.*add them to paths"):
        corpus.remove_copies("renamed.jsonl.zst")
    assert corpus.find_markers() == "abc"
    corpus.remove_copies("renamed.jsonl.zst", PATH)
    assert corpus.find_markers() == "ac"


@pytest.mark.parametrize("has_published_build", [False, True])
@pytest.mark.parametrize("failing_step", ["collect_files", "block_table", "publish_index"])
def test_copies_of_a_failed_build_are_erased(corpus, failing_step, has_published_build):
    if has_published_build:
        corpus.build_index()
    corpus.data.write_object("d.jsonl.zst", encode_shard("d"))
    with pytest.MonkeyPatch.context() as patch, pytest.raises(StorageError, match="injected"):
        function_name = "publish_index" if failing_step == "block_table" else failing_step
        patch.setattr(builder, function_name, raise_storage_error)
        old_objects = corpus.index.list_objects()
        corpus.build_index(max_temporary_bytes=0 if failing_step == "collect_files" else None)
    if failing_step == "block_table":
        new_objects = set(corpus.index.list_objects()).difference(old_objects)
        corpus.index.delete_objects([name for name, _ in new_objects if name.endswith(".blocks")])
    assert corpus.find_markers() == "abcd"
    corpus.remove_copies("d.jsonl.zst")
    # No block table or file table says which rows the other objects of the failed build hold.
    has_known_objects = has_published_build or failing_step == "publish_index"
    assert corpus.find_markers() == "abc" * has_known_objects
    excluded_paths = ["d.jsonl.zst"]
    if failing_step == "collect_files":  # The file had no ID to which tombstones could refer.
        with pytest.raises(DataError, match=r"takedown.*d\.jsonl\.zst"):
            corpus.build_index()
        corpus.data.delete_objects([excluded_paths.pop()])
    corpus.build_index()  # The restart must not rely on a deleted sidecar.
    assert corpus.find_markers() == "abc"
    steps = corpus.read_steps(excluded_paths=excluded_paths)
    assert sorted(i for row_ids, _ in steps for i in row_ids) == list(range(3 * ROW_COUNT))


def test_interrupted_takedown_blocks_others_until_it_is_repeated(corpus, monkeypatch):
    monkeypatch.setattr("exactstream.index.deletion.takedown._CONCURRENT_OBJECT_COUNT", 1)
    corpus.build_index()
    expected_steps = corpus.read_steps()
    run_before_upload(monkeypatch, "/1", sys.exit)
    with pytest.raises(SystemExit):
        corpus.remove_copies(PATH)
    assert (corpus.find_markers(), corpus.read_steps()) == ("abc", expected_steps)
    with pytest.raises(CoordinationError, match=f"{PATH}.*interrupted"):
        corpus.remove_copies("c.jsonl.zst")
    corpus.remove_copies(PATH)
    corpus.remove_copies("c.jsonl.zst")
    assert corpus.find_markers() == "a"


def test_concurrent_takedown_is_refused(corpus, monkeypatch):
    corpus.build_index()
    barrier = threading.Barrier(2, timeout=60)
    run_before_upload(monkeypatch, "/1", lambda: (barrier.wait(), barrier.wait()))
    with ThreadPoolExecutor() as executor:
        future = executor.submit(corpus.remove_copies, PATH)
        barrier.wait()
        with pytest.raises(CoordinationError, match=f"{PATH}.*is running"):
            corpus.remove_copies("c.jsonl.zst")
        barrier.wait()
        future.result()
    assert corpus.find_markers() == "ac"


def test_stale_upload_of_a_repeated_takedown_restores_no_row(corpus, monkeypatch):
    corpus.build_index()
    paths = (PATH, "c.jsonl.zst")
    run_before_upload(monkeypatch, "/1", lambda: list(map(corpus.remove_copies, paths)))
    corpus.remove_copies(PATH)
    assert corpus.find_markers() == "a"


def test_takedown_during_the_upload_of_a_build(corpus, monkeypatch):
    run_before_upload(monkeypatch, "/2", lambda: corpus.remove_copies(PATH))
    corpus.build_index()
    assert corpus.find_markers() == "ac"


def test_single_rows_in_blocks_that_erasure_enlarges(corpus):
    """Equal rows compress to almost nothing, and their scattered tombstones do not."""
    corpus.data.write_object("tokens.bin", np.ones(2000, "<u2").tobytes())
    summary = corpus.build_index(
        pattern="*.bin", token_files=TokenFileOptions("uint16", row_length=2), always_copy=True
    )
    sizes, erased_ids = dict(corpus.index.list_objects("copies")), np.empty(0, np.int64)
    for row_ids in np.split(np.random.default_rng(0).permutation(1000)[:990], [300, 500]):
        names = remove_copies(corpus.index.location, row_ids=row_ids).removed_objects
        assert any(corpus.index.get_object_size(name) > sizes[name] for name in names)
        erased_ids = np.append(erased_ids, row_ids)
        source = Source(corpus.index.location, excluded_row_ids=erased_ids)
        with Loader(source, global_batch_size=8) as loader:
            rows = {
                i: r for batch in loader for i, r in zip(batch.row_ids, batch.rows, strict=True)
            }
        assert sorted(rows) == np.setdiff1d(range(1000), erased_ids).tolist()
        assert all(row["token_ids"].tolist() == [1, 1] for row in rows.values())
    data = b"".join(map(corpus.index.read_object, names))
    assert data.count(zstandard.FRAME_HEADER) == summary.block_count  # No old frame remains.


def test_rebuild_does_not_restore_the_sidecar_of_an_erased_file(tmp_path):
    data_location, index_location = tmp_path / "originals", tmp_path / "in-place"
    data_location.mkdir()
    for name in ("erased", "kept"):
        lines = "".join(f'{{"{name}": {i}}}\n' for i in range(3000))
        (data_location / f"{name}.jsonl.gz").write_bytes(gzip.compress(lines.encode()))
    build_index(data_location, index_location, prefer_in_place=True)
    (sidecar_name,) = remove_copies(index_location, paths=["erased.jsonl.gz"]).removed_objects
    build_index(data_location, index_location, prefer_in_place=True)
    assert not (index_location / sidecar_name).exists()
    with open_index(index_location) as index:
        assert index.read_row(3005) == {"kept": 5}
        with pytest.raises(DataError, match="excluded_paths"):
            index.read_row(5)


def erase_single_row(corpus):
    """Index `PATH` with one row that has the marker x, and erase that row."""
    corpus.data.write_object(PATH, encode_shard("b") + encode_shard("x", 1) + encode_shard("b", 5))
    corpus.build_index()
    remove_copies(corpus.index.location, row_ids=[2 * ROW_COUNT])


@pytest.mark.parametrize("corpus", ["local", "remote"], indirect=True)
@pytest.mark.parametrize(
    ("path", "first_marker"), [(PATH, "c"), ("renamed.jsonl.zst", "b"), ("other.jsonl.zst", "c")]
)
def test_edited_file_is_refused_until_it_is_confirmed_as_cleaned(corpus, path, first_marker):
    erase_single_row(corpus)
    corpus.data.delete_objects([PATH])
    corpus.data.write_object(path, encode_shard(first_marker, 200) + encode_shard("x", 1))
    for options in ({}, {"prefer_in_place": True}, {"cleaned_paths": ["a.jsonl.zst"]}):
        with pytest.raises(DataError, match=f"takedown.*--cleaned-path={path}"):
            corpus.build_index(**options)
        assert corpus.find_markers() == "abc"
    corpus.data.write_object(path, encode_shard(first_marker, 200))
    key = corpus.build_index(cleaned_paths=[path]).confirmation_key
    corpus.data.write_object("d.jsonl.zst", encode_shard("d"))
    with pytest.raises(DataError, match=f"(?s)^1 edited.*d.jsonl.zst.*--confirm-deletions={key}"):
        corpus.build_index()
    corpus.build_index(confirm_deletions=key)  # Later builds need no cleaned_paths.
    assert corpus.find_markers() == "abcd"
    steps = corpus.read_steps(excluded_paths=())
    assert sum(len(rows) for _, rows in steps) == 3 * ROW_COUNT + 200


def test_refused_build_keeps_no_staged_rows_of_other_erased_files(corpus, tmp_path):
    corpus.build_index()
    corpus.remove_copies(PATH, "c.jsonl.zst")
    corpus.data.write_object(PATH, encode_shard("b", 200))
    with pytest.raises(DataError, match=f"1 edited.*{PATH}"):
        corpus.build_index()
    with pytest.raises(DataError, match=f"1 edited.*{PATH}"):
        build_index(corpus.data.location, tmp_path / "other", previous_index=corpus.index.location)
    assert (corpus.find_markers(), find_markers(tmp_path / "other")) == ("a", set())
    corpus.build_index(exclude=PATH)
    assert corpus.find_markers() == "a"


def test_edited_file_of_a_failed_build_is_refused(corpus):
    with pytest.MonkeyPatch.context() as patch, pytest.raises(StorageError, match="injected"):
        patch.setattr(builder, "publish_index", raise_storage_error)
        corpus.build_index()
    corpus.remove_copies(PATH)
    corpus.data.write_object(PATH, encode_shard("b", 200))
    with pytest.raises(DataError, match=f"takedown.*{PATH}"):
        corpus.build_index()
    assert corpus.find_markers() == "ac"


def test_all_ranks_refuse_an_edited_file(corpus):
    def run_ranks(**options):
        options |= {"world_size": 2, "timeout_seconds": 60}
        with ThreadPoolExecutor() as executor:
            futures = [executor.submit(corpus.build_index, rank=r, **options) for r in range(2)]
        return [type(future.exception()) for future in futures if future.exception()]

    erase_single_row(corpus)
    corpus.data.write_object(PATH, encode_shard("x", 1) + encode_shard("b"))
    for _ in range(2):
        assert (run_ranks(), corpus.find_markers()) == ([DataError, DataError], "abc")
    corpus.data.write_object(PATH, encode_shard("b"))
    assert run_ranks() == [DataError, DataError]
    assert (run_ranks(cleaned_paths="b.*"), corpus.find_markers()) == ([], "abc")


def test_command_line_accepts_the_option_that_the_refusal_names(corpus, capsys):
    erase_single_row(corpus)
    corpus.data.write_object(PATH, encode_shard("b") + encode_shard("b", 5))
    command = ["index", corpus.data.location, corpus.index.location, "--processes=1"]
    assert main(command) != 0
    assert (option := f"--cleaned-path={PATH}") in capsys.readouterr().err
    assert main([*command, option]) == 0
    assert corpus.find_markers() == "abc"


@pytest.mark.parametrize(("row_count", "appended_count"), [(3, 0), (3, 2), (ROW_COUNT, 0)])
def test_duplicate_of_an_erased_file_is_refused(corpus, row_count, appended_count):
    corpus.data.write_object(PATH, encode_shard("b", row_count))
    corpus.build_index()
    corpus.remove_copies(PATH)
    corpus.data.write_object("d.jsonl.zst", encode_shard("b", row_count + appended_count))
    with pytest.raises(DataError, match=r"1 edited.*--cleaned-path=d\.jsonl\.zst"):
        corpus.build_index()
    assert corpus.find_markers() == "ac"
