"""Writes the fixtures of a new format version. An existing directory is never regenerated.

    python -m tests.compatibility.generate tests/compatibility/version_4

Expected rows are those given to the file writers. Expected steps and final bad rows come from an
uninterrupted run of one worker.
"""

import argparse
import json
import lzma
import os
import shutil
import tempfile
from contextlib import closing
from pathlib import Path

from exactstream import (
    LoaderOptions,
    TransformOptions,
    compile_excluded_row_ids,
    list_checkpoints,
    remove_file_copies,
    roll_back_to_checkpoint,
)
from exactstream.checkpoint.log import read_last_record
from exactstream.checkpoint.manifest import read_manifest
from exactstream.storage import open_store
from tests.compatibility import jobs
from tests.compatibility.corpora import CORPUS_WRITERS

WORLD_SIZE = 3


def read_state(checkpoint_location):
    with closing(open_store(checkpoint_location)) as store:
        return read_manifest(store, read_last_record(store).latest).state


def is_mid_round(state):
    return state.slot > 10 * state.split_count and state.slot % state.split_count > 0


def is_rebalanced(state):
    """Return whether a split has consumed positions that it received from another."""
    splits = zip(state.split_tables[0], state.cursors[0].cursors, strict=True)
    return any(cursor > ranges[0][1] - ranges[0][0] for ranges, cursor in splits)


def is_inside_packed_tail(state):
    if state.phase.order_version > 1:
        return is_mid_round(state) and any(map(any, state.token_ranges.values()))
    return is_mid_round(state) and any(
        source.tail_counts is not None and any(cursors.token_offsets)
        for source, cursors in zip(state.phase.sources, state.cursors, strict=True)
    )


STATE_PREDICATES = {
    "mid_round": is_mid_round,
    "rebalanced": is_rebalanced,
    "packed_mixture_tail": is_inside_packed_tail,
}


def find_step(arguments, predicate):
    """Return the first step whose checkpoint satisfies `predicate`."""
    options = LoaderOptions(transform=TransformOptions(process_count=0))  # For a quicker start.
    while True:
        jobs.run_job({**arguments, "options": options}, 1, step_count=1)
        if predicate(state := read_state(arguments["checkpoint_location"])):
            return state.step


def write_checkpoints(directory, job_name):
    """Write the job's checkpoint location, and return what the tests expect of it."""
    arguments = jobs.get_arguments(directory, job_name)
    location, scratch_directory = arguments["checkpoint_location"], directory / "scratch" / job_name
    if predicate := STATE_PREDICATES.get(job_name):
        search_arguments = {**arguments, "checkpoint_location": scratch_directory / "search"}
        step = find_step(search_arguments, predicate)
        step_counts = [step // 2, step - step // 2]
    else:
        step_counts = [11] * 4
    for step_count in step_counts:
        jobs.run_job(arguments, WORLD_SIZE, step_count)
    skipped_steps = range(25, 29) if job_name in ("rolled_back", "resolved_skips") else range(0)
    latest = list_checkpoints(location)[1 if skipped_steps else -1]
    if skipped_steps:
        roll_back_to_checkpoint(location, latest.checkpoint_id, skip_steps=skipped_steps)
    if job_name == "resolved_skips":
        jobs.run_job(arguments, WORLD_SIZE, 1)
        latest = max(list_checkpoints(location), key=lambda checkpoint: checkpoint.run_number)
    reference_location = scratch_directory / "reference"
    steps = jobs.run_job({**arguments, "checkpoint_location": reference_location}, 1)
    return {
        "location": jobs.describe_location(location),
        "steps": steps,
        "remaining_steps": [step for step, _ in steps[latest.step :] if step not in skipped_steps],
        "final_bad_rows": jobs.describe_bad_rows(reference_location),
    }


def write_fixtures(directory):
    rows = {}
    for name, write_corpus in CORPUS_WRITERS.items():
        (directory / "corpora" / name / "data").mkdir(parents=True)
        files = write_corpus(directory / "corpora" / name)
        rows[name] = jobs.convert_to_json([row for path in sorted(files) for row in files[path]])
    compile_excluded_row_ids(
        directory / "corpora/plain/index", range(5, 600, 7), directory / "excluded-row-ids"
    )
    shuffled_index = directory / "corpora/shuffled/index"
    compile_excluded_row_ids(shuffled_index, range(5, 1200, 7), directory / "excluded-copy-rows")
    remove_file_copies(shuffled_index, [jobs.ERASED_PATH])
    del rows["shuffled"]  # Only a job that excludes the erased rows can read this corpus.
    results = {name: write_checkpoints(directory, name) for name in jobs.JOB_NAMES}
    expected = json.dumps({"rows": rows, "jobs": results})
    (directory / jobs.EXPECTED_NAME).write_bytes(lzma.compress(expected.encode()))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    output_directory = parser.parse_args().output_directory
    if output_directory.exists():
        parser.error(f"output_directory {output_directory} already exists")
    os.environ["EXACTSTREAM_HOST"] = "127.0.0.1"
    with tempfile.TemporaryDirectory() as directory:
        write_fixtures(Path(directory))
        # A test must not connect to the port of a coordinator that has ended.
        ignore_names = shutil.ignore_patterns("scratch", "coordinators", "status")
        shutil.copytree(directory, output_directory, ignore=ignore_names)


if __name__ == "__main__":
    main()
