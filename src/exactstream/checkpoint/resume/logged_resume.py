"""Starts a run after the latest checkpoint, at a step that the step log has."""

from msgspec.structs import replace

from exactstream.checkpoint.bad_rows import BadRowChunk, encode_bad_rows
from exactstream.checkpoint.log import iterate_takeovers
from exactstream.checkpoint.records import (
    CommitRecord,
    LogRecord,
    RequestedStep,
    RollbackRecord,
    StartRecord,
)
from exactstream.checkpoint.resume.resumption import ResumePoint
from exactstream.checkpoint.step_log.lineage_store import LineageStore
from exactstream.checkpoint.step_log.logged_steps import StepReader
from exactstream.errors import CheckpointError, ConfigurationError, RolledBackError
from exactstream.order.state import BadRow
from exactstream.storage import Store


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
    starts = _list_recent_runs(store, last, requested)
    if point.lineage and (found := _find_position(point.lineage, starts, requested)):
        lineage, bad_rows = found
        return point._replace(state=lineage.state, lineage=lineage), encode_bad_rows(bad_rows)
    raise CheckpointError(
        f"no step log in {store.location} leads from the latest checkpoint (step {saved_step}) to "
        f"the loaded step {step} with this loader's settings, batch sizes and exclusions. To "
        "change those, first resume with the previous ones and call save_checkpoint. Only a step "
        "whose Batch.next_position was read is certain to be logged"
    )


def _find_position(
    resumed: LineageStore, starts: list[StartRecord], requested: RequestedStep
) -> tuple[LineageStore, list[BadRow]] | None:
    """Return a lineage at `requested`, and the bad rows since `resumed`.

    The lineage of a run that has loaded a position starts there, so an earlier one leads to it.
    """
    candidates = [(resumed.start_lineage(s.number), s.position) for s in starts]
    for index, (lineage, origin) in enumerate(
        [*candidates, (resumed.start_lineage(), None), (resumed, None)]
    ):
        if requested.lineage_id not in (None, lineage.lineage_id):
            continue
        try:
            reader = StepReader(lineage, origin.step if origin else resumed.state.step)
            bad_rows: list[BadRow] = []
            for extent in reader.iterate_steps(requested.step):
                items = (extent.start_item, extent.next_position.item_number)
                bad_rows += (row for _, row in reader.log.list_bad_rows(*items))
        except CheckpointError:
            continue
        item_number = reader.position.item_number
        if reader.position.step != requested.step or requested.item_number not in (
            None,
            item_number,
        ):
            continue
        if origin:
            if not (earlier := _find_position(resumed, starts[index + 1 :], origin)):
                continue
            bad_rows = earlier[1] + bad_rows
        state = replace(reader.create_state(), exclusions=resumed.state.exclusions)
        branch_id = lineage.branch_id or lineage.lineage_id
        arguments = (lineage.lineage_id, lineage.settings, state, item_number, branch_id)
        return LineageStore(lineage.store, *arguments), bad_rows
    return None


def _list_recent_runs(
    store: Store, last: LogRecord | None, requested: RequestedStep
) -> list[StartRecord]:
    """Return the runs since the last commit, newest first. Raise if `requested` was discarded."""
    starts = []
    for record in iterate_takeovers(store, last, 0):
        if isinstance(record, CommitRecord):
            break
        if isinstance(record, StartRecord):
            starts.append(record)
        elif isinstance(record, RollbackRecord) and record.latest:
            if record.number < requested.run_number:
                break
            raise RolledBackError(
                f"the job was rolled back to checkpoint {record.latest.checkpoint_id}, and the "
                f"loaded step {requested.step} may undo that. Load the model checkpoint of step "
                f"{record.latest.step}, or the next_position of a batch after the rollback"
            )
    return starts
