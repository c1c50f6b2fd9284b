"""The checkpoints that retention has not deleted."""

from collections.abc import Iterable
from itertools import zip_longest

from exactstream.checkpoint.log import read_last_record, read_record, read_records
from exactstream.checkpoint.manifest import Manifest, read_manifest
from exactstream.checkpoint.records import CheckpointEntry, ExpiryRecord, LogRecord
from exactstream.errors import DamagedCheckpointError
from exactstream.storage import Store


class RetainedCheckpoints:
    """The checkpoints that have not expired after a sequence of records, in commit order."""

    def __init__(self, records: Iterable[LogRecord]) -> None:
        self.last_record: LogRecord | None = None
        self.retained: dict[str, CheckpointEntry] = {}
        # By ID, the last record with that checkpoint. A rollback may have changed its skips.
        self.record_numbers: dict[str, int] = {}
        for record in records:
            self.apply_record(record)

    def apply_record(self, record: LogRecord) -> None:
        self.last_record = record
        for entry in record.list_entries():
            self.add_entry(entry, record.number)
        if isinstance(record, ExpiryRecord):
            for checkpoint_id in record.expired_ids:
                self.retained.pop(checkpoint_id, None)
                self.record_numbers.pop(checkpoint_id, None)

    def add_entry(self, entry: CheckpointEntry, record_number: int) -> None:
        self.retained[entry.checkpoint_id] = entry
        self.record_numbers[entry.checkpoint_id] = record_number

    def list_retained(self) -> list[CheckpointEntry]:
        return list(self.retained.values())


def read_retained(
    store: Store, last: LogRecord | None, first_number: int = 1
) -> RetainedCheckpoints:
    """Read the checkpoints that are retained at `last`, from the last snapshot on.

    The number of requests does not depend on how many checkpoints have expired. Checkpoints that
    were committed before record `first_number` may be omitted.
    """
    if last is None:
        return RetainedCheckpoints([])
    numbers: list[int] = []
    ids: list[str] = []
    if last.snapshot_number >= first_number:
        is_snapshot = last.snapshot_number == last.number
        snapshot = last if is_snapshot else read_record(store, last.snapshot_number)
        if not isinstance(snapshot, ExpiryRecord):
            raise DamagedCheckpointError(
                f"record {snapshot.number} of {store.location} is not the expiry record that "
                f"record {last.number} names"
            )
        numbers, ids = snapshot.retained_numbers, snapshot.retained_ids
        first_number = snapshot.number + 1
    later_numbers = range(first_number, last.number)
    records = {r.number: r for r in read_records(store, sorted({*numbers, *later_numbers}))}
    retained = RetainedCheckpoints([])
    for number, checkpoint_id in zip_longest(numbers, ids):
        record = records[number]
        if entry := record.find_entry(checkpoint_id) if checkpoint_id else record.latest:
            retained.add_entry(entry, number)
    for record in (*map(records.__getitem__, later_numbers), last):
        retained.apply_record(record)
    return retained


def find_manifest(store: Store, entry: CheckpointEntry) -> Manifest | None:
    """Return None if `entry` has expired. Raise if a retained checkpoint's manifest is damaged."""
    try:
        return read_manifest(store, entry)
    except DamagedCheckpointError:
        if entry.checkpoint_id in read_retained(store, read_last_record(store)).retained:
            raise
        return None
