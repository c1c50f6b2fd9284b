"""Every format, with data, index and checkpoints on a file system and on S3."""

from contextlib import closing
from dataclasses import dataclass

import pytest
import zstandard

from exactstream import (
    Loader,
    LoaderOptions,
    StorageOptions,
    build_index,
    iterate_bad_rows,
    list_checkpoints,
)
from exactstream.errors import DataError
from exactstream.index import open_index
from exactstream.storage import Store, open_store
from tests.support.columnar_files import generate_texts
from tests.support.consume_job import ConsumeJob
from tests.support.format_files import EXTENSIONS, write_texts
from tests.support.jsonl_files import compress_zstd_with_small_window, iterate_blocks

SHARDS = [range(0, 1700), range(1700, 1703), range(1703, 2400)]
BAD_ROW_IDS = [*range(300, 900, 20), 1701, 2399]
TEXTS = [None if i in BAD_ROW_IDS else text for i, text in enumerate(generate_texts(2400, 1500))]
INDEX_OPTIONS = {"block_bytes": 64 << 10, "process_count": 1}
# TEXTS repeat over long distances, so zstd's default window makes seek points larger than a copy.
COPIED_EXTENSION, SMALL_WINDOW_EXTENSION = "jsonl.zst", "small-window.jsonl.zst"


@dataclass
class StoredCorpus:
    store: Store
    extension: str

    def get_location(self, name):
        return f"{self.store.location}/{name}"

    def build_index(self, **options):
        return build_index(*map(self.get_location, ["data", "index"]), **INDEX_OPTIONS, **options)

    def damage_object(self, name, damage):
        self.store.write_object(name, damage(self.store.read_object(name)))

    def get_max_block_bytes(self):
        with closing(open_index(self.get_location("index"))) as index:
            return max(block.stored_byte_count for block in iterate_blocks(index))

    def read_epoch(self, hedge_requests=True):
        """Return the row IDs and the metrics. Every delivered row must have its own content."""
        row_ids, options = [], LoaderOptions(storage=StorageOptions(hedge_requests=hedge_requests))
        with Loader(
            self.get_location("index"), global_batch_size=64, split_count=1, options=options
        ) as loader:
            for batch in loader:
                assert batch.rows == [{"uid": i, "text": TEXTS[i]} for i in batch.row_ids]
                row_ids += batch.row_ids
            return row_ids, loader.get_metrics()


@pytest.fixture(scope="module", params=[*EXTENSIONS, SMALL_WINDOW_EXTENSION])
def shard_paths(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("shards")
    paths = [directory / f"{number}.{request.param}" for number in range(len(SHARDS))]
    for path, uids in zip(paths, SHARDS, strict=True):
        write_texts(path, uids, TEXTS[uids.start : uids.stop])
        if request.param == SMALL_WINDOW_EXTENSION:
            data = zstandard.decompress(path.read_bytes())
            path.write_bytes(compress_zstd_with_small_window(data))
    return paths


@pytest.fixture(params=["disk", "s3"])
def corpus(request, shard_paths, tmp_path):
    location = tmp_path if request.param == "disk" else request.getfixturevalue("bucket").url
    with closing(open_store(location)) as store:
        for path in shard_paths:
            store.upload_file(f"data/{path.name}", path)
        yield StoredCorpus(store, shard_paths[0].name.partition(".")[2])


def test_job_is_exact_through_kills_and_resizes(corpus, tmp_path):
    job = ConsumeJob(tmp_path, transform=None)
    job.data_locations["default"] = corpus.get_location("data")
    job.index_locations["default"] = corpus.build_index().index_location
    job.checkpoint_location = corpus.get_location("checkpoints")
    options = "--global-batch-size 48 --split-count 12 --wait-for-checkpoints --grace-period 0"
    for world_size, fault, saved_step in [(3, "mid-step:13", 10), (2, "mid-checkpoint:30:1", 25)]:
        result = job.run_processes(world_size, f"{options} --inject-fault kill:{fault}")
        assert result.returncode != 0
        assert list_checkpoints(job.checkpoint_location)[-1].step == saved_step, result.stderr
    result = job.run_processes(4, options)
    assert result.returncode == 0, result.stderr

    report = job.verify_logs()
    assert report.is_exact, report.violations
    assert [(run.world_size, run.start_step) for run in report.runs] == [(3, 0), (2, 10), (4, 25)]
    assert report.epochs[0].delivered_row_count == len(TEXTS) - len(BAD_ROW_IDS)
    bad_rows = sorted((row.row_id, row.stage) for row in iterate_bad_rows(job.checkpoint_location))
    assert bad_rows == [(row_id, "decode") for row_id in BAD_ROW_IDS]


def test_epoch_reads_the_corpus_once(corpus):
    summary = corpus.build_index()
    row_ids, unhedged = corpus.read_epoch(hedge_requests=False)
    assert sorted(row_ids + BAD_ROW_IDS) == list(range(len(TEXTS)))
    is_copied = corpus.extension == COPIED_EXTENSION
    assert unhedged.bytes_read <= 1.1 * (
        summary.sidecar_byte_count if is_copied else summary.data_byte_count
    )
    # A slow request is sent twice by default, and it can cover several adjacent blocks.
    hedged_row_ids, hedged = corpus.read_epoch()
    assert hedged_row_ids == row_ids
    extra_byte_count = hedged.bytes_read - unhedged.bytes_read
    assert extra_byte_count <= hedged.hedge_count * max(corpus.get_max_block_bytes(), 256 << 10)


@pytest.mark.parametrize("option", ["prefer_in_place", "always_copy", None])
def test_location_only_decides_whether_the_default_copies(corpus, shard_paths, tmp_path, option):
    options = {option: True} if option else {}
    summary = build_index(shard_paths[0].parent, tmp_path / "other", **INDEX_OPTIONS, **options)
    with open_index(corpus.build_index(**options).index_location) as index:
        if not option and corpus.store.is_remote and corpus.extension in ("jsonl", "arrow"):
            assert index.copy_reader
            assert not (tmp_path / "other/copies").exists()
        else:
            assert index.fingerprint == summary.fingerprint


def flip_bit(data):
    offset = len(data) // 2
    return data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]


def drop_last_byte(data):
    return data[:-1]


@pytest.mark.parametrize("damage", [flip_bit, drop_last_byte])
@pytest.mark.parametrize("prefer_in_place", [False, True])
def test_damage_after_indexing_is_reported(corpus, damage, prefer_in_place):
    with open_index(corpus.build_index(prefer_in_place=prefer_in_place).index_location) as index:
        block = index.find_block(SHARDS[0].stop // 2)
    path, is_copied = f"0.{corpus.extension}", all(extent.is_in_sidecar for extent in block.extents)
    assert not prefer_in_place or is_copied == (corpus.extension == COPIED_EXTENSION)
    corpus.damage_object(f"data/{path}", damage)
    if is_copied and damage is flip_bit:
        # The rows come from the copy. The original's bytes are not read, and cannot alter a row.
        assert len(corpus.read_epoch()[0]) == len(TEXTS) - len(BAD_ROW_IDS)
        path = block.path  # Of the data file for a sidecar, and of the object for a shuffled copy.
        corpus.damage_object(f"index/{block.file.sidecar_name or path}", damage)
    with pytest.raises(DataError, match=path):
        corpus.read_epoch()


def test_truncation_before_indexing_is_reported(corpus):
    name = f"0.{corpus.extension}"
    corpus.damage_object(f"data/{name}", lambda data: data[:-100])
    with pytest.raises(DataError, match=name):
        corpus.build_index()
