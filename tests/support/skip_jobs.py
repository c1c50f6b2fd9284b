"""Runs single-rank jobs and rolls them back with skipped steps."""

from itertools import islice

from exactstream import Loader, roll_back_to_checkpoint


def run_steps(arguments, step_count=None, **changes):
    """Return the row IDs by step, and a checkpoint after them."""
    with Loader(**arguments | changes) as loader:
        steps = {batch.step: batch.row_ids for batch in islice(loader, step_count)}
        return steps, loader.save_checkpoint().result()


def skip_steps(arguments, checkpoint, steps):
    location = arguments["checkpoint_location"]
    roll_back_to_checkpoint(location, checkpoint.checkpoint_id, skip_steps=steps)


def list_row_ids(steps, omitted_steps=()):
    return sorted(i for step, ids in steps.items() if step not in omitted_steps for i in ids)


def roll_back_finished_job(arguments, skipped_steps):
    """Return all steps after step 2, to which the job is then rolled back."""
    _, checkpoint = run_steps(arguments, 2)
    steps, _ = run_steps(arguments)
    skip_steps(arguments, checkpoint, skipped_steps)
    return steps
