"""An elastic launch continues the checkpoints of every released format version."""

from contextlib import closing

from tests.compatibility import jobs
from tests.compatibility.test_stored_versions import (
    directory,
    expected,
    parametrize_by_version,
)
from tests.support.elastic_jobs import ElasticJob

__all__ = ["directory", "expected"]

# The other jobs only add time. The skip of "rolled_back" needs a replay.
SAMPLED_JOB_NAMES = {
    "version_1": ["rebalanced", "packed_mixture_tail", "rolled_back"],
    "version_2": ["schedules", "retention"],
    "version_3": ["exclusions", "resolved_skips"],
    "version_4": ["shuffled_copy", "rolled_back"],
    "version_5": ["elastic", "live_weights", "rolled_back"],
}


@parametrize_by_version("job_name", SAMPLED_JOB_NAMES)
def test_elastic_launch_has_the_recorded_steps(directory, expected, job_name):
    """It rewinds to its origin, and a static job finishes the data."""
    arguments, recorded = jobs.get_arguments(directory, job_name), expected["jobs"][job_name]
    steps = [recorded["steps"][step] for step in recorded["remaining_steps"]]
    step_count = len(steps) * 2 // 3
    with closing(job := ElasticJob(arguments, directory)):
        job.arguments = arguments
        workers = job.start_workers(2)
        first_step = workers[0].loader.resumed_checkpoint.step
        for members, count in ((workers, len(steps)), (workers[1:], step_count)):
            job.join_group(members, first_step)
            for step, items in steps[:count]:
                batches = job.take_step()
                pairs = [p for b in batches for p in zip(b["split_ids"], b["row_ids"], strict=True)]
                assert (batches[0]["step"], sorted(pairs)) == (
                    step,
                    sorted(tuple(i[:2]) for i in items),
                )
            job.call_members("save")
    assert jobs.run_job(arguments, 3) == steps[step_count:]
    assert jobs.describe_bad_rows(arguments["checkpoint_location"]) == recorded["final_bad_rows"]
