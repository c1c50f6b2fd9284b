"""Writes the fixtures of a new format version. Those of a release are never regenerated.

    python -m tests.compatibility.generate tests/compatibility/version_5

The output is `version_5.tar.xz` and `version_5_models.tar.xz`.
Expected rows are those given to the file writers. Expected steps and final bad rows come from an
uninterrupted run of one worker.
"""

import argparse
import json
import lzma
import os
import tarfile
import tempfile
from contextlib import closing
from dataclasses import replace
from pathlib import Path

from exactstream import (
    LoaderOptions,
    TransformOptions,
    compile_excluded_row_ids,
    list_checkpoints,
    remove_copies,
    remove_file_copies,
    roll_back_to_checkpoint,
)
from exactstream.checkpoint.log import read_last_record
from exactstream.checkpoint.manifest import read_manifest
from exactstream.storage import open_store
from tests.compatibility import jobs
from tests.compatibility.corpora import CORPUS_WRITERS, build_keyed_corpus
from tests.integrations.jobs import run_workers
from tests.support import early_builds
from tests.support.elastic_jobs import ElasticJob
from tests.support.loader_jobs import run_ranks

WORLD_SIZE = 3
# The stored checkpoint, of step 44, lies between these changes of the source "copied".
LIVE_WEIGHTS = {30: 2, 70: 9}
POSITION_STEP = 57
TRAINER_NAMES = ("checkpointer", "lightning", "huggingface")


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


def run_static_job(arguments):
    for _ in range(4):
        jobs.run_job(arguments, WORLD_SIZE, 11)


def run_until_state(arguments, predicate, scratch_location):
    step = find_step({**arguments, "checkpoint_location": scratch_location}, predicate)
    for step_count in (step // 2, step - step // 2):
        jobs.run_job(arguments, WORLD_SIZE, step_count)


def run_with_live_weights(arguments):
    def set_weights(loader):
        for step, weight in LIVE_WEIGHTS.items() if loader.rank == 0 else ():
            assert loader.set_weights({"copied": weight}, step=step).result() == step

    jobs.run_job(arguments, WORLD_SIZE, 11, set_weights)
    jobs.run_job(arguments, WORLD_SIZE, 33)


def run_elastic_job(arguments):
    """It loses a worker, rewinds, and grows."""
    with closing(job := ElasticJob(arguments, Path())):
        job.arguments = arguments
        workers = job.start_workers(4)
        for members, step in ((workers[:3], 0), (workers[1:3], 9), (workers, 20)):
            job.join_group(members, step)
            for _ in range(11):
                job.take_step()
            job.call_members("save")


def read_next_position(arguments):
    """Run past the latest checkpoint without a commit."""

    def read_position(loader):
        return next(batch for batch in loader if batch.step + 1 == POSITION_STEP).next_position

    return run_ranks(WORLD_SIZE, read_position, **arguments)[0]


def write_checkpoints(directory, job_name):
    """Write the job's checkpoint location, and return what the tests expect of it."""
    arguments = jobs.get_arguments(directory, job_name)
    location, scratch_directory = arguments["checkpoint_location"], directory / "scratch" / job_name
    reference_arguments = {**arguments, "checkpoint_location": scratch_directory / "reference"}
    if predicate := STATE_PREDICATES.get(job_name):
        run_until_state(arguments, predicate, scratch_directory / "search")
    elif job_name == "live_weights":
        run_with_live_weights(arguments)
        sources = arguments["index_location"]
        scheduled = replace(sources["copied"], weight={0: 1, **LIVE_WEIGHTS})
        reference_arguments["index_location"] = sources | {"copied": scheduled}
    elif job_name == "elastic":
        run_elastic_job(arguments)
    elif job_name == "published_early":
        corpus = directory / "corpora/early"
        early_builds.write_corpus(corpus / "data")
        with early_builds.build_on_demand(corpus / "data", corpus / "index") as file_counts:
            jobs.run_job({**arguments, "prefetch_rows": 5}, WORLD_SIZE, 3)
            assert not file_counts, "the job has passed the first partition"
        early_builds.finish_build(corpus / "data", corpus / "index")
    else:
        run_static_job(arguments)
    position = read_next_position(arguments) if job_name == "next_position" else None
    skipped_steps = range(25, 29) if job_name in ("rolled_back", "resolved_skips") else range(0)
    latest = list_checkpoints(location)[1 if skipped_steps else -1]
    if skipped_steps:
        roll_back_to_checkpoint(location, latest.checkpoint_id, skip_steps=skipped_steps)
    if job_name == "resolved_skips":
        jobs.run_job(arguments, WORLD_SIZE, 1)
        latest = max(list_checkpoints(location), key=lambda checkpoint: checkpoint.run_number)
    steps = jobs.run_job(reference_arguments, 1)
    return {
        "location": jobs.describe_location(location),
        "steps": steps,
        "remaining_steps": [step for step, _ in steps[latest.step :] if step not in skipped_steps],
        "final_bad_rows": jobs.describe_bad_rows(reference_arguments["checkpoint_location"]),
        "next_position": position,
    }


def write_elastic_batch_size_job(directory):
    """Return the items after its checkpoint."""
    arguments = jobs.get_arguments(directory, "elastic_batch_size")
    consumed = [item for size in (3, 4) for item in jobs.list_items(arguments, size, 11)]
    items = jobs.list_items({**arguments, "checkpoint_location": directory / "scratch/items"}, 1)
    assert consumed == items[: len(consumed)]
    return items[len(consumed) :]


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
    keyed = directory / "corpora/keyed"
    (directory / jobs.FINGERPRINT_PATH).write_text(build_keyed_corpus(keyed, 2).fingerprint)
    remove_copies(keyed / "index", row_ids=jobs.ERASED_ROW_IDS)
    results = {}
    for name in jobs.JOB_NAMES:
        if name == "later_files":
            build_keyed_corpus(keyed, 3)
        results[name] = write_checkpoints(directory, name)
    items = write_elastic_batch_size_job(directory)
    expected = json.dumps({"rows": rows, "jobs": results, "elastic_batch_size_items": items})
    (directory / jobs.EXPECTED_NAME).write_bytes(lzma.compress(expected.encode()))


def write_models(directory):
    script = Path(__file__).resolve().with_name("model_job.py")
    for name in TRAINER_NAMES:
        run_workers(WORLD_SIZE, script, name, directory / name, 6)
        records = run_workers(1, script, name, directory / "scratch" / name, 12)
        lines = [f"{json.dumps(record)}\n" for record in records]
        (directory / name / "expected.jsonl").write_text("".join(lines))


def filter_member(member):
    """A test must not connect to the port of a coordinator that has ended."""
    return None if Path(member.name).name in ("scratch", "coordinators", "status") else member


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_prefix")
    prefix = parser.parse_args().output_prefix
    writers = {f"{prefix}.tar.xz": write_fixtures, f"{prefix}_models.tar.xz": write_models}
    if any(Path(path).exists() for path in writers):
        parser.error(f"an archive with output_prefix {prefix} already exists")
    os.environ["EXACTSTREAM_HOST"] = "127.0.0.1"
    for path, write_directory in writers.items():
        with tempfile.TemporaryDirectory() as directory:
            write_directory(Path(directory))
            with tarfile.open(path, "w:xz") as archive:
                archive.add(directory, ".", filter=filter_member)


if __name__ == "__main__":
    main()
