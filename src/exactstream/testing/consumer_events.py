"""Converts what a `consume` worker sees into log events."""

import os
import resource
import socket
import sys
import time
from dataclasses import asdict
from itertools import pairwise

from exactstream.batch import Batch
from exactstream.loader import Loader
from exactstream.order.state import ORDER_VERSION
from exactstream.runtime.launch.environment import read_process_start_time
from exactstream.testing.digests import compute_row_digest, compute_token_digest
from exactstream.testing.events import (
    LOG_FORMAT_VERSION,
    BatchReceived,
    LoggedSettings,
    ProcessFinished,
    ProcessStarted,
    RunJoined,
    create_checkpoint_reference,
)


def create_start_event() -> ProcessStarted:
    """Return the first event of a log."""
    return ProcessStarted(
        version=LOG_FORMAT_VERSION,
        process_start_time=_get_process_start_time(),
        host=socket.gethostname(),
        pid=os.getpid(),
    )


def create_join_event(loader: Loader, settings: LoggedSettings, *, read_only: bool) -> RunJoined:
    """Describe the run that `loader` has joined."""
    resumed = loader.resumed_checkpoint
    return RunJoined(
        run_number=0 if read_only else loader.run_number,
        run_id=os.environ.get("EXACTSTREAM_RUN_ID"),
        rank=loader.rank,
        world_size=loader.world_size,
        split_count=loader.split_count,
        resumed_checkpoint=create_checkpoint_reference(resumed) if resumed else None,
        settings=settings.apply_world_size(loader.world_size),
        new_job_order_version=ORDER_VERSION,
    )


def create_batch_event(
    batch: Batch, wait_seconds: float, settings: LoggedSettings, *, with_digests: bool
) -> BatchReceived:
    """Describe `batch`, for which `next()` blocked `wait_seconds`."""
    event = BatchReceived(
        step=batch.step,
        epoch=batch.epoch,
        row_count=len(batch.rows),
        global_row_count=batch.global_row_count,
        max_rank_row_count=batch.max_rank_row_count,
        wait_seconds=round(wait_seconds, 7),
        row_ids=batch.row_ids,
        split_ids=batch.split_ids,
        is_last_in_epoch=batch.is_last_in_epoch,
        slots=batch.slots,
        is_assigned=batch._step.summary is not None,
    )
    if batch.global_slot_count != batch.global_row_count:
        event.global_slot_count = batch.global_slot_count
    if settings.is_mixture:
        source_ids = {source.name: index for index, source in enumerate(settings.sources)}
        event.source_ids = [source_ids[name] for name in batch.source_names]
        event.source_epochs = batch.source_epochs
    if settings.sequence_length:
        _expand_sequences(event, batch, with_digests)
    elif with_digests:
        event.digests = list(map(compute_row_digest, batch.rows))
    return event


def _expand_sequences(event: BatchReceived, batch: Batch, with_digests: bool) -> None:
    """Replace the entry of each sequence by one entry for each row in it."""
    sequence_indices, token_offsets, token_arrays = [], [], []
    for sequence_index, sequence in enumerate(batch.rows):
        token_offsets += sequence.token_offsets
        for start, stop in pairwise(sequence.document_boundaries):
            sequence_indices.append(sequence_index)
            token_arrays.append(sequence.token_ids[start:stop])
    event.row_ids = [row_id for sequence in batch.rows for row_id in sequence.row_ids]
    event.split_ids = [event.split_ids[index] for index in sequence_indices]
    event.slots = [event.slots[index] for index in sequence_indices]
    event.fragment_indices = [
        first_index + index
        for first_index, sequence in zip(batch.fragment_indices, batch.rows, strict=True)
        for index in range(len(sequence.row_ids))
    ]
    event.token_offsets, event.token_counts = token_offsets, list(map(len, token_arrays))
    event.padding_token_count = sum(sequence.padding_token_count for sequence in batch.rows)
    if with_digests:
        event.digests = list(map(compute_token_digest, token_arrays, token_offsets))
    if event.source_ids:
        event.source_ids = [event.source_ids[index] for index in sequence_indices]
        event.source_epochs = [event.source_epochs[index] for index in sequence_indices]


def create_exit_event(loader: Loader | None) -> ProcessFinished:
    """Return the last event of a log. `loader` is None if its constructor raised."""
    usage = resource.getrusage(resource.RUSAGE_SELF)
    return ProcessFinished(
        cpu_seconds=usage.ru_utime + usage.ru_stime,
        max_rss_bytes=usage.ru_maxrss * (1 if sys.platform == "darwin" else 1024),
        metrics={} if loader is None else asdict(loader.get_metrics()),
    )


def _get_process_start_time() -> float:
    """Without Linux's clock, the CPU time bounds the age: start-up is single-threaded."""
    is_linux = sys.platform == "linux"
    return read_process_start_time() if is_linux else time.time() - time.process_time()
