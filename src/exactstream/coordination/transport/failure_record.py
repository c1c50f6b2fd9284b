"""The error of a failed launch, stored for the workers that were too late to receive it.

A late worker and an early worker of the next launch can have equal arguments, so the record applies
only to a process that provably belongs to the failed launch. See journal/failed-launches.md.
"""

import logging
from concurrent.futures import Future
from contextlib import suppress

import msgspec

from exactstream.coordination.messages import ErrorDescription
from exactstream.coordination.transport.rendezvous import StoreRendezvous, match_keys
from exactstream.threads import DaemonThreadPool

_OBJECT_NAME = "coordinators/failure"

logger = logging.getLogger(__name__)


class FailureRecord(msgspec.Struct, frozen=True):
    key: str  # That of the launch's rendezvous.
    settings_digest: str
    error: ErrorDescription
    failure_time: float  # Unix time, before the wait of `launch_error_seconds`.
    worker: int  # The record's writer.
    late_workers: list[int]


def start_writing_failure(rendezvous: StoreRendezvous, record: FailureRecord) -> Future[None]:
    def write_record() -> None:
        thread.close()
        try:
            rendezvous.store.write_object(_OBJECT_NAME, msgspec.json.encode(record))
        except OSError as error:
            logger.warning("Late ranks will not receive this launch's error: %s", error)

    return (thread := DaemonThreadPool(1, "rendezvous")).submit_task(write_record)


def read_failure(rendezvous: StoreRendezvous) -> FailureRecord | None:
    """Return the last record, if it is readable and has the key of `rendezvous`."""
    with suppress(OSError, ValueError):
        record = msgspec.json.decode(rendezvous.store.read_object(_OBJECT_NAME), type=FailureRecord)
        if match_keys(record.key, rendezvous.key):
            return record
    return None
