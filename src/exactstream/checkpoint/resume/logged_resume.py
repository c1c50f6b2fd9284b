"""Starts a run after the latest checkpoint, at a step that the step log has."""

from msgspec import Struct
from msgspec.structs import replace

from exactstream.checkpoint.bad_rows import BadRowChunk, encode_bad_rows
from exactstream.checkpoint.log import iterate_takeovers
from exactstream.checkpoint.records import CommitRecord, LogRecord, RollbackRecord, StartRecord
from exactstream.checkpoint.resume.resumption import ResumePoint
from exactstream.checkpoint.step_log.lineage_store import LineageStore
from exactstream.checkpoint.step_log.logged_steps import StepReader
from exactstream.errors import CheckpointError, ConfigurationError, RolledBackError
from exactstream.order.state import BadRow
from exactstream.storage import Store


class RequestedStep(Struct, frozen=True, forbid_unknown_fields=True):
    """A `Batch.next_position`, or only its step."""

    step: int
    lineage_id: str | None = None
    item_number: int | None = None
    run_number: int = 0  # The run that delivered the batch.


def advance_point(
    store: Store, last: LogRecord | None, point: ResumePoint, requested: RequestedStep
) -> tuple[ResumePoint, list[BadRowChunk]]:
    """Return the point of `requested`, and the bad rows between the latest checkpoint and it.

    `last` is the last record of any earlier launch.
    """
    step, saved_step = requested.step, point.state.step
    if step < saved_step:
        raise ConfigurationError(
            f"the loaded step {step} precedes the latest checkpoint at step {saved_step}. Load a "
            "later model, or roll back. To commit only after a model is saved, pass commit_after"
        )
    if step == saved_step and requested.item_number in (
        None,
        point.entry and point.entry.item_number,
    ):
        return point, []
    if requested.item_number is None and point.lineage and point.lineage.settings.is_elastic:
        raise ConfigurationError(
            f"with ElasticBatchSize, step {step} identifies no position; load Batch.next_position"
        )
    run_numbers = _list_recent_runs(store, last, requested)
    for lineage in _list_lineages(point.lineage, run_numbers, requested) if point.lineage else ():
        bad_rows: list[BadRow] = []
        try:
            reader = StepReader(lineage, saved_step)
            for extent in reader.iterate_steps(step):
                items = (extent.start_item, extent.next_position.item_number)
                bad_rows += (row for _, row in reader.log.list_bad_rows(*items))
        except CheckpointError:
            continue
        position, state = reader.position, reader.create_state()
        if position.step == step and requested.item_number in (None, position.item_number):
            state = replace(state, exclusions=point.state.exclusions)
            branch_id = lineage.branch_id or lineage.lineage_id
            lineage = LineageStore(
                store, lineage.lineage_id, lineage.settings, state, position.item_number, branch_id
            )
            return point._replace(state=state, lineage=lineage), encode_bad_rows(bad_rows)
    raise CheckpointError(
        f"no step log in {store.location} leads from the latest checkpoint (step {saved_step}) to "
        f"the loaded step {step} with this loader's settings, batch sizes and exclusions. To "
        "change those, first resume with the previous ones and call save_checkpoint. Only a step "
        "whose Batch.next_position was read is certain to be logged"
    )


def _list_recent_runs(store: Store, last: LogRecord | None, requested: RequestedStep) -> list[int]:
    """Return the runs since the last commit, newest first. Raise if `requested` was discarded."""
    numbers = []
    for record in iterate_takeovers(store, last, 0):
        if isinstance(record, CommitRecord):
            break
        if isinstance(record, StartRecord):
            numbers.append(record.number)
        elif isinstance(record, RollbackRecord) and record.latest:
            if record.number < requested.run_number:
                break
            raise RolledBackError(
                f"the job was rolled back to checkpoint {record.latest.checkpoint_id}, and the "
                f"loaded step {requested.step} may undo that. Load the model checkpoint of step "
                f"{record.latest.step}, or the next_position of a batch after the rollback"
            )
    return numbers


def _list_lineages(
    resumed: LineageStore, run_numbers: list[int], requested: RequestedStep
) -> list[LineageStore]:
    """Return those that can continue the checkpoint with the settings of `resumed`."""
    lineages = [*map(resumed.start_lineage, run_numbers), resumed.start_lineage(), resumed]
    return [x for x in lineages if requested.lineage_id in (None, x.lineage_id)]
