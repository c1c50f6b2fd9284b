"""The calls into the package between launches. Each runs the measured checkout in a process."""

import os
import resource
import time
from collections.abc import Callable
from pathlib import Path
from unittest.mock import patch

import exactstream
from benchmarks.harness.processes import run_trial
from benchmarks.reference_job.corpus import draw_excluded_row_ids
from benchmarks.reference_job.job import MAIN_SOURCE_NAME, SEPARATOR_TOKEN_ID, Job, get_url
from benchmarks.reference_job.schedule import SKIPPED_STEP_OFFSETS

# With 2.4 billion rows, each index page that a worker reads needs another page of the list. This
# page size gives the reference job's smaller corpus the same ratio.
_SCALED_PAGE_ID_COUNT = 40


def get_checkout_environment(checkout: Path) -> dict[str, str]:
    paths = [str(checkout / "src"), os.getenv("PYTHONPATH")]
    return {"PYTHONPATH": os.pathsep.join(filter(None, paths))}


def run_operation(checkout: Path, function: Callable, job: Job, **arguments):
    """Return `function(job, **arguments)`, as computed with the package in `checkout`."""
    arguments |= {"function_name": function.__name__, "job_fields": job}
    environment = get_checkout_environment(checkout)
    return run_trial("reference_job.operations:call_operation", arguments, environment=environment)


def call_operation(function_name: str, job_fields: list, **arguments):
    return globals()[function_name](Job(*job_fields), **arguments)


def build_source_index(job: Job, source_name: str, **options) -> str:
    """Return a description of the index and of this machine's cost."""
    if job.format_name == "bin":
        options["token_files"] = exactstream.TokenFileOptions(
            "uint16", eos_token_id=SEPARATOR_TOKEN_ID, vocabulary_size=SEPARATOR_TOKEN_ID + 1
        )
    data_location, start_time = get_url(job.get_data_prefix(source_name)), time.monotonic()
    summary = exactstream.build_index(data_location, job.get_index_location(source_name), **options)
    usages = list(map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN)))
    return (
        f"{summary.row_count:,} rows in {summary.block_count:,} blocks, "
        f"{summary.decoded_byte_count / 1e9:.2f} GB decoded, "
        f"{summary.data_byte_count / 1e9:.2f} GB of files; {time.monotonic() - start_time:.0f} s "
        f"and {sum(usage.ru_utime + usage.ru_stime for usage in usages):.0f} CPU s on this machine"
    )


def roll_back_job(job: Job, skips_steps: bool) -> int:
    """Return the step of the checkpoint that becomes the latest."""
    checkpoints = exactstream.list_checkpoints(job.checkpoint_location)
    if len(checkpoints) < 2:
        raise RuntimeError(f"a rollback needs 2 checkpoints, but the job has {len(checkpoints)}")
    checkpoint, offsets = checkpoints[-2], SKIPPED_STEP_OFFSETS
    steps = range(checkpoint.step + offsets.start, checkpoint.step + offsets.stop)
    exactstream.roll_back_to_checkpoint(
        job.checkpoint_location, checkpoint.checkpoint_id, skip_steps=steps if skips_steps else None
    )
    return checkpoint.step


def fork_job(job: Job) -> None:
    """Fork into `job.checkpoint_location` from the location of the previous `fork_count`."""
    location = job._replace(fork_count=job.fork_count - 1).checkpoint_location
    checkpoint_id = exactstream.list_checkpoints(location)[-1].checkpoint_id
    exactstream.fork_checkpoint(location, checkpoint_id, job.checkpoint_location)


def compile_exclusion_list(job: Job) -> None:
    row_ids = draw_excluded_row_ids(job.get_row_count(MAIN_SOURCE_NAME))
    index_location = job.get_index_location(MAIN_SOURCE_NAME)
    with patch("exactstream.index.deletion.row_id_lists._MIN_PAGE_ID_COUNT", _SCALED_PAGE_ID_COUNT):
        exactstream.compile_excluded_row_ids(index_location, row_ids, job.exclusion_list_location)


def list_bad_rows(job: Job) -> list[tuple[str, int, int]]:
    rows = exactstream.iterate_bad_rows(job.checkpoint_location)
    return [(row.source, row.epoch, row.row_id) for row in rows]
