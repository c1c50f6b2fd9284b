"""A job continues on the index that its checkpoint names, after a new build in that location."""

import json
import lzma
import shutil
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path

import pytest

from exactstream import Loader, Source, build_index, roll_back_to_checkpoint
from exactstream.errors import ConfigurationError, DataError
from exactstream.index import open_index
from tests.compatibility import jobs
from tests.index.reading.test_remote import upload_files
from tests.support.jsonl_files import compress_zstd, encode_rows, generate_rows, write_files
from tests.support.loader_jobs import run_ranks
from tests.support.progress import save_progress

ROWS = generate_rows(400)
CONTENTS = {
    "b.jsonl": encode_rows(ROWS[:100]),
    "c.jsonl.zst": compress_zstd(encode_rows(ROWS[100:300])),
}
ADDED_CONTENTS = {"a.jsonl": encode_rows(ROWS[300:])}  # Sorts first, which moves all row IDs.


def consume_steps(directory, world_size, step_count=None, job_name="job"):
    """Return the sorted "id" values of each step, and save a checkpoint after the last."""

    def consume_batches(loader):
        steps = [[row["id"] for row in batch.rows] for batch in islice(loader, step_count)]
        save_progress(loader).result()
        return steps

    arguments = {"global_batch_size": 12, "checkpoint_location": directory / job_name}
    ranks = run_ranks(world_size, consume_batches, directory / "index", **arguments)
    return [sorted(i for ids in step for i in ids) for step in zip(*ranks, strict=True)]


@pytest.fixture
def expected_steps(tmp_path, is_copy_shuffled):
    write_files(tmp_path / "data", CONTENTS)
    build_index(tmp_path / "data", tmp_path / "index")
    steps = consume_steps(tmp_path, 1, job_name="reference")
    assert consume_steps(tmp_path, 2, 5) == steps[:5]
    return steps


def test_job_outlives_two_builds_and_a_new_job_gets_the_last(tmp_path, expected_steps):
    # Other block boundaries, as another version of a compression library gives them.
    build_index(tmp_path / "data", tmp_path / "index", block_bytes=3000)
    assert consume_steps(tmp_path, 3, 5) == expected_steps[5:10]
    write_files(tmp_path / "data", ADDED_CONTENTS)
    build_index(tmp_path / "data", tmp_path / "index")
    assert len(list(tmp_path.glob("index/tables/*/root"))) == 3
    assert consume_steps(tmp_path, 9) == expected_steps[10:]  # With a coordinator process.
    new_steps = consume_steps(tmp_path, 1, job_name="new")
    assert sorted(i for ids in new_steps for i in ids) == list(range(400))


@pytest.mark.parametrize("job_name", ["job", "new"])
@pytest.mark.parametrize("first_rank", [0, 1])
def test_build_between_two_constructors(tmp_path, expected_steps, first_rank, job_name):
    def create_loader(rank):
        arguments = {"global_batch_size": 12, "checkpoint_location": tmp_path / job_name}
        return Loader(tmp_path / "index", rank=rank, world_size=2, **arguments)

    def read_steps(loader):
        with loader:
            return [[row["id"] for row in batch.rows] for batch in loader]

    first_loader = create_loader(first_rank)
    write_files(tmp_path / "data", ADDED_CONTENTS)
    build_index(tmp_path / "data", tmp_path / "index")
    with ThreadPoolExecutor() as executor:
        ranks = list(executor.map(read_steps, [first_loader, create_loader(1 - first_rank)]))
    steps = [sorted(first + second) for first, second in zip(*ranks, strict=True)]
    if job_name == "job":
        assert steps == expected_steps[5:]
    else:  # A new job reads the build that rank 0 opened.
        assert steps == (consume_steps(tmp_path, 1, None, "last") if first_rank else expected_steps)


@pytest.mark.parametrize("is_moved", [False, True])
def test_build_from_another_data_location(tmp_path, expected_steps, is_moved):
    if is_moved:
        (tmp_path / "data").rename(tmp_path / "other")
    write_files(tmp_path / "other", ADDED_CONTENTS)
    build_index(tmp_path / "other", tmp_path / "index")
    assert consume_steps(tmp_path, 3) == expected_steps[5:]


def test_file_that_changed_before_the_new_build_is_named(tmp_path, expected_steps):
    write_files(tmp_path / "data", {"b.jsonl": encode_rows(ROWS[300:])})
    build_index(tmp_path / "data", tmp_path / "index")
    with pytest.raises(DataError, match=r"b\.jsonl has changed"):
        consume_steps(tmp_path, 1)


def test_deleted_index_is_refused_with_the_difference(tmp_path, expected_steps):
    shutil.rmtree(tmp_path / "index")
    write_files(tmp_path / "data", ADDED_CONTENTS)
    build_index(tmp_path / "data", tmp_path / "index")
    with pytest.raises(ConfigurationError, match=r"fingerprint mismatch.*a\.jsonl was added"):
        consume_steps(tmp_path, 2)


@pytest.mark.parametrize("job_name", ["mid_round", "packed_mixture_tail"])
def test_index_and_checkpoint_of_version_1(tmp_path, job_name):
    directory = shutil.copytree(Path(jobs.__file__).parent / "version_1", tmp_path / "copy")
    for corpus in (directory / "corpora").iterdir():
        write_files(corpus / "data", ADDED_CONTENTS)
        build_index(corpus / "data", corpus / "index", pattern="*")
    job = json.loads(lzma.decompress((directory / jobs.EXPECTED_NAME).read_bytes()))["jobs"][
        job_name
    ]
    steps = jobs.run_job(jobs.get_arguments(directory, job_name), 3)
    assert steps == [job["steps"][step] for step in job["remaining_steps"]]


def test_only_a_resume_on_a_replaced_index_reads_a_second_root(tmp_path, bucket, fault_proxy):
    def list_root_requests():
        fault_proxy.clear_requests()
        with Loader(index_location, global_batch_size=12, checkpoint_location=tmp_path) as loader:
            next(loader)
            save_progress(loader).result()
        names = {request.path.rpartition("/")[2] for request in fault_proxy.get_requests()}
        return names & {"exactstream-index", "root"}

    index_location = build_index(*upload_files(bucket, CONTENTS)).index_location
    assert list_root_requests() == list_root_requests() == {"exactstream-index"}
    build_index(*upload_files(bucket, ADDED_CONTENTS))
    assert list_root_requests() == {"exactstream-index", "root"}
    with open_index(index_location) as index:
        fault_proxy.clear_requests()
        assert index.find_build(index.fingerprint) is index
        assert fault_proxy.get_requests() == []


@pytest.mark.parametrize("was_copied", [False, True])
def test_skip_keeps_the_steps_of_an_added_source_whose_copy_option_changes(tmp_path, was_copied):
    def read_steps(name):
        sources = {name: Source(tmp_path / "index", allow_repeated_rows=True)}
        arguments = {"global_batch_size": 8, "split_count": 2, "checkpoint_location": location}
        with Loader(sources, **arguments) as loader:
            checkpoint = loader.resumed_checkpoint or save_progress(loader).result()
            return checkpoint, [batch.row_ids for batch in loader]

    location, locations = tmp_path / "job", (tmp_path / "data", tmp_path / "index")
    write_files(tmp_path / "data", {"a.jsonl": encode_rows(ROWS)})
    build_index(*locations, always_copy=was_copied)
    checkpoint, _ = read_steps("first")
    _, steps = read_steps("added")
    build_index(*locations, always_copy=not was_copied)
    roll_back_to_checkpoint(location, checkpoint.checkpoint_id, skip_steps=range(2, 4))
    assert read_steps("added")[1] == steps[:2] + steps[4:]
