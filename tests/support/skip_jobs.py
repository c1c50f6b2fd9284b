"""Runs single-rank jobs and rolls them back with skipped steps."""

from itertools import islice

from exactstream import Loader, roll_back_to_checkpoint
from exactstream.checkpoint.history import read_retained
from exactstream.checkpoint.log import append_record, read_last_record
from exactstream.checkpoint.records import ExpiryRecord
from exactstream.storage import open_store
from tests.support.progress import save_progress


def run_steps(arguments, step_count=None, **changes):
    """Return the row IDs by step, and a checkpoint after them."""
    with Loader(**arguments | changes) as loader:
        steps = {batch.step: batch.row_ids for batch in islice(loader, step_count)}
        return steps, save_progress(loader).result()


def skip_steps(arguments, checkpoint, steps, **keywords):
    location = arguments["checkpoint_location"]
    roll_back_to_checkpoint(location, checkpoint.checkpoint_id, skip_steps=steps, **keywords)


def list_row_ids(steps, omitted_steps=()):
    return sorted(i for step, ids in steps.items() if step not in omitted_steps for i in ids)


def roll_back_finished_job(arguments, skipped_steps):
    """Return all steps after step 2, to which the job is then rolled back."""
    _, checkpoint = run_steps(arguments, 2)
    steps, _ = run_steps(arguments)
    skip_steps(arguments, checkpoint, skipped_steps)
    return steps


def expire_checkpoints(arguments, checkpoint_ids):
    """Delete checkpoints as retention does."""
    last = read_last_record(store := open_store(arguments["checkpoint_location"]))
    record_numbers, number = read_retained(store, last).record_numbers, last.number + 1
    numbers = [n for key, n in record_numbers.items() if key not in checkpoint_ids]
    fields = (last.writer_id, last.time, last.latest, number, last.exclusions)
    assert append_record(store, ExpiryRecord(number, *fields, checkpoint_ids, numbers))
    store.delete_objects([f"manifests/{key}" for key in checkpoint_ids])
