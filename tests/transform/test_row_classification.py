"""A fault of the host never makes a row bad, and a fault of the row never stops the job."""

import errno
import gzip
import io
import multiprocessing
import random
import time
from collections import defaultdict
from itertools import count
from urllib.error import URLError

import pytest
from PIL import Image

from exactstream import LoaderOptions, PackingOptions, Source, TransformOptions, iterate_bad_rows
from exactstream.errors import ExactStreamError, TransformError, redact_secrets
from tests.support.loader_jobs import create_corpus
from tests.support.transform_jobs import TransformJob

GOOD_IDS = [row_id for row_id in range(600) if row_id % 50]
MODES = [{}, {"thread_count": 3}, {"process_count": 1}, {"batch_size": 7}]
CONCURRENT_MODE = {"process_count": 3}  # A plain callable runs in one thread of each process.


@pytest.fixture
def job(arguments):
    return TransformJob(arguments)


def get_id(row):
    return row["id"]


def configure_transform(transform_row, **options):
    def transform_rows(rows):
        return [transform_row(row) for row in rows]

    return {
        "transform": transform_rows if "batch_size" in options else transform_row,
        "options": LoaderOptions(transform=TransformOptions(**options)),
    }


def create_faulty_transform(is_faulty, mode=None):
    """Return a transform that rejects IDs ending in 33, and fails if `is_faulty(call_number)`."""
    shared_count = multiprocessing.Value("q") if mode == CONCURRENT_MODE else None
    call_numbers = count(1)

    def take_call_number():
        if shared_count is None:
            return next(call_numbers)
        with shared_count.get_lock():
            shared_count.value += 1
            return shared_count.value

    def transform_row(row):
        row_id = row.pop("id")
        if is_faulty(take_call_number()):
            raise KeyError("CUDA error: unspecified launch failure")  # A type of bad rows.
        if row_id % 100 == 33:
            raise ValueError("rejected")
        return [row_id]

    return transform_row


def check_only_rejected_rows_are_bad(job, row_ids):
    assert sorted(row_ids) == [row_id for row_id in GOOD_IDS if row_id % 100 != 33]
    assert job.list_failures() == [(row_id, "ValueError") for row_id in range(33, 600, 100)]


@pytest.mark.parametrize("mode", [*MODES, CONCURRENT_MODE], ids=str)
@pytest.mark.parametrize(
    "calls", [range(1, 40), range(1500), range(200, 201), range(200, 1500)], ids=str
)
def test_a_brief_host_fault_costs_no_row(job, mode, calls):
    transform = create_faulty_transform(calls.__contains__, mode)
    check_only_rejected_rows_are_bad(job, job.run_workers([configure_transform(transform, **mode)]))


@pytest.mark.parametrize("faulty_ranks", [{1}, {0, 1, 2}], ids=str)
def test_a_host_that_recovers_after_some_time_costs_no_row(job, faulty_ranks):
    deadline = time.monotonic() + 0.5
    faulty = create_faulty_transform(lambda _: time.monotonic() < deadline)
    healthy = create_faulty_transform(lambda _: False)
    workers = [{"transform": faulty if rank in faulty_ranks else healthy} for rank in range(3)]
    row_ids = job.run_workers(workers, packing=PackingOptions(1, None))
    check_only_rejected_rows_are_bad(job, row_ids)


@pytest.mark.parametrize(
    "is_faulty",
    [lambda n: n % 2 == 0, lambda n: n % 3 != 0, lambda n: random.Random(n).random() < 0.3],
    ids=["alternating", "two_of_three", "random"],
)
def test_an_intermittent_host_fault_costs_no_row(job, is_faulty):
    call_numbers = count()
    row_ids = job.run_workers([{"transform": lambda _: 1 / (not is_faulty(next(call_numbers)))}])
    assert (sorted(row_ids), job.list_failures()) == (GOOD_IDS, [])


@pytest.mark.parametrize("mode", [*MODES, CONCURRENT_MODE], ids=str)
@pytest.mark.parametrize("faulty_ranks", [{1}, {0, 1}], ids=str)
def test_a_lasting_host_fault_raises_and_a_resume_is_exact(job, mode, faulty_ranks):
    faulty = create_faulty_transform(lambda number: number > 200, mode)
    healthy = create_faulty_transform(lambda _: False)
    transforms = [faulty if rank in faulty_ranks else healthy for rank in range(2)]
    with pytest.raises(ExactStreamError, match="CUDA error"):
        job.run_workers([configure_transform(t, retry_count=1, **mode) for t in transforms])
    job.run_workers([{"transform": healthy}])
    check_only_rejected_rows_are_bad(job, job.list_committed_row_ids())


@pytest.mark.parametrize("modulus", [1, 2, 10])
@pytest.mark.parametrize(("step", "message"), [(20, "KeyError"), (34, "KeyError|other results")])
def test_rows_that_fail_only_after_a_resume_are_not_skipped(job, modulus, step, message):
    """Step 34 is in the tail, whose stored row counts can reveal the change first."""
    job.run_workers([{"transform": get_id}], step_count=step)
    worker = configure_transform(lambda row: row["id"] % modulus or {}["HOME"], retry_count=0)
    with pytest.raises(TransformError, match=message):
        job.run_workers([worker, worker])
    assert job.get_committed_step() == step


@pytest.mark.parametrize("text_length", [10, 70_000], ids=["sent", "read"])
def test_a_second_worker_finds_a_cause_that_no_sample_row_shows(job, tmp_path, text_length):
    def create_row(row_id):
        return {"text": "x" * text_length} if row_id > 560 else {}

    def create_worker(environment):
        return {"transform": lambda row: "text" in row and environment["TOKENIZER_PATH"]}

    sources = {
        "code": Source(create_corpus(tmp_path, 600, create_row=create_row)),
        "web": Source(job.arguments["index_location"]),
    }
    workers = [create_worker({"TOKENIZER_PATH": "set"}), create_worker({})]
    with pytest.raises(TransformError, match=r"failing on rank 1 .* on rank 0.*'code'.*TOKENIZER"):
        job.run_workers(workers, index_location=sources)
    assert job.list_failures() == []


def raise_error(error):
    raise error


@pytest.mark.parametrize("call_number", [0, 1, 2, 8])
def test_a_bad_row_is_not_listed_with_a_host_fault_as_its_cause(job, call_number):
    call_numbers = defaultdict(count)

    def transform_row(row):
        if row["id"] % 100 == 33:
            raise KeyError() if next(call_numbers[row["id"]]) == call_number else ValueError()

    check_only_rejected_rows_are_bad(job, job.run_workers([{"transform": transform_row}]))


def test_environment_errors_cost_no_row_if_its_block_has_no_other(job, tmp_path):
    call_numbers = count()

    def transform_row(_):
        return next(call_numbers) < 100 and raise_error(MemoryError())

    job.arguments["index_location"] = create_corpus(tmp_path, 20, file_count=20)
    assert sorted(job.run_workers([{"transform": transform_row}])) == list(range(20))


@pytest.mark.parametrize("calls", [range(100), range(300, 400)], ids=str)
def test_environment_errors_on_many_consecutive_calls_cost_no_row(job, calls):
    call_numbers = count()

    def transform_row(_):
        return next(call_numbers) in calls and raise_error(OSError(errno.EIO, "stale handle"))

    row_ids = job.run_workers([{"transform": transform_row}], prefetch_rows=0)
    assert (sorted(row_ids), job.list_failures()) == (GOOD_IDS, [])


@pytest.mark.parametrize("mode", MODES[2:], ids=str)
@pytest.mark.parametrize(
    "reject_text",
    [
        lambda text: raise_error(RuntimeError(f"cannot parse {text!r}")),
        lambda text: Image.open(io.BytesIO(text.encode())),
        lambda text: gzip.decompress(text.encode()),
    ],
    ids=["quotation", "pillow", "gzip"],
)
def test_a_repeatable_error_about_the_data_makes_the_row_bad(job, tmp_path, reject_text, mode):
    text = "CUDA out of memory.\nWhat can I do?"
    index_location = create_corpus(tmp_path, 100, create_row=lambda _: {"text": text})
    worker = configure_transform(lambda r: r["id"] == 70 and reject_text(r.pop("text")), **mode)
    job.arguments["bad_row_errors"] = [RuntimeError]
    assert len(job.run_workers([worker], index_location=index_location)) == 99
    assert [row_id for row_id, _ in job.list_failures()] == [70]


@pytest.mark.parametrize(
    "error",
    [
        RuntimeError("CUDA out of memory. Tried to allocate 2.00 GiB"),
        OSError(errno.EIO, "Input/output error"),
        TimeoutError(),
        URLError("no route"),
        ImportError("no module"),
    ],
    ids=repr,
)
def test_a_repeatable_environment_error_never_makes_the_row_bad(job, tmp_path, error):
    index_location = create_corpus(tmp_path, 100, create_row=lambda _: {"text": "out of memory"})
    worker = configure_transform(lambda row: row["id"] == 70 and raise_error(error), retry_count=0)
    with pytest.raises(TransformError, match=r"row ID 70\).*(environment error|not a declared)"):
        job.run_workers([worker], index_location=index_location)


@pytest.mark.parametrize("good_id", [0, 59, 89])
def test_a_tiny_corpus_with_one_good_row_delivers_it(job, tmp_path, good_id):
    worker = {"transform": lambda row: 1 / (row["id"] == good_id)}
    assert job.run_workers([worker] * 3, index_location=create_corpus(tmp_path, 90)) == [good_id]
    assert len(job.list_failures()) == 89


@pytest.mark.parametrize(
    "text",
    [
        "https://user:SECRET@host.invalid/a",
        "redis://:p@SECRET@host.invalid",
        "s3://AKIA:abc/SECRET@host.invalid/key",
        "https://host.invalid/a?X-Amz-Credential=SECRET&X-Amz-Signature=SECRET",
        "host.invalid: Max retries exceeded with url: /a?sv=1&sig=SECRET (Caused by None)",
        "https://host.invalid/a?token=SECRET&api_key=SECRET&X-Amz-Security-Token=SECRET",
        "host.invalid {'Authorization': 'Bearer SECRET'}",
    ],
)
def test_secrets_are_redacted_and_hosts_are_kept(text):
    assert "SECRET" not in redact_secrets(text)
    assert "host.invalid" in redact_secrets(text)


def test_text_without_secrets_is_unchanged():
    text = "unk_token=5 in https://host.invalid:80/a@2x.png?size=3 from me@host.invalid"
    assert redact_secrets(text) == text


def test_no_secret_reaches_a_log_a_checkpoint_or_another_rank(job, caplog):
    # The limit of 500 characters falls inside the password.
    url = f"{'x' * 470} https://user:{'hunter2' * 9}@host.invalid/"
    worker = {"transform": lambda row: row["id"] > 560 and raise_error(ValueError(url))}
    with pytest.raises(TransformError, match=r"<redacted>@host\.invalid") as error_info:
        job.run_workers([{"transform": get_id}, worker])
    job.run_workers([worker])
    messages = [row.message for row in iterate_bad_rows(job.arguments["checkpoint_location"])]
    assert any("<redacted>" in message for message in messages)
    assert "hunter2" not in f"{messages} {caplog.text} {error_info.value}"
