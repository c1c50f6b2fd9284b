"""Finds out from the commit log whether an elastic launch may still start a group."""

from msgspec import Struct

from exactstream.checkpoint.encoding import encode_object, read_object
from exactstream.checkpoint.log import iterate_takeovers
from exactstream.checkpoint.names import LAUNCH_DIRECTORY
from exactstream.checkpoint.records import LogRecord, RollbackRecord, StartRecord, TakeoverRecord
from exactstream.elastic.launch import parse_launch_id
from exactstream.errors import ExactStreamError, RolledBackError, RunSupersededError
from exactstream.storage import Store

RESTART_REMEDY = "Restart all workers, with a new EXACTSTREAM_RUN_ID if the job sets one"


class _Registration(Struct, frozen=True):
    """Precedes the launch's first record, so that no coordinator searches the log any further."""

    time: float
    record_number: int  # The end of the log at that time.


class LaunchFence:
    """Follows the commit log. Once the launch has ended, every `check_records` raises.

    Attributes:
        start: The launch's newest start record.
    """

    def __init__(self, store: Store, launch_id: str, time: float, last: LogRecord | None) -> None:
        """Register the launch as of the record `last`, unless it is registered."""
        name = f"{LAUNCH_DIRECTORY}/{launch_id}"
        try:
            registration = read_object(store, name, _Registration)
        except FileNotFoundError:
            registration = _Registration(time, last.number if last else 0)
            if not store.create_object(name, encode_object(registration)):
                registration = read_object(store, name, _Registration)
        self.launch_time = registration.time
        self.start: StartRecord | None = None
        self._store = store
        self._launch_id = launch_id
        self._first_number = registration.record_number + 1
        self._checked_number = 0

    def check_records(self, last: LogRecord) -> None:
        """Raise `RolledBackError` or `RunSupersededError` if a record up to `last` ends it."""
        if self.start and last.writer_id == self.start.writer_id:
            return
        start, others = self.start, list[LogRecord]()
        for record in iterate_takeovers(self._store, last, self._checked_number):
            if parse_launch_id(record.writer_id) == self._launch_id:
                if isinstance(record, StartRecord):  # Its writer has checked all earlier records.
                    start = record
                    break
            elif record.number < self._first_number:
                break
            elif isinstance(record, TakeoverRecord):
                others.append(record)
        for record in sorted(others, key=lambda other: not isinstance(other, RollbackRecord)):
            # Clocks only choose which of two simultaneous launches survives; either choice is safe.
            is_newer = isinstance(record, StartRecord) and record.launch_time > self.launch_time
            if start or is_newer or isinstance(record, RollbackRecord):
                raise self.create_error(record)
        self.start, self._checked_number = start, max(self._checked_number, last.number)

    def create_error(self, record: LogRecord) -> ExactStreamError:
        name = f"record {record.number} of {self._store.location}"
        if isinstance(record, RollbackRecord) and (target := record.latest):
            return RolledBackError(
                f"the job was rolled back to checkpoint {target.checkpoint_id} ({name}), which "
                f"ends this launch. {RESTART_REMEDY}, from the model of step {target.step}"
            )
        cause = "a newer launch" + " or a rollback" * (not isinstance(record, StartRecord))
        return RunSupersededError(
            f"this launch was superseded by {cause} ({name}). {RESTART_REMEDY}, to "
            "take the job over again"
        )
