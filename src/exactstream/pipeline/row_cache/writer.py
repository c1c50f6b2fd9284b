"""Saves a worker's upcoming rows after a checkpoint, from a thread of its own."""

import logging
import math
import threading
import time
from bisect import bisect_right
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import closing, suppress
from itertools import accumulate, count
from typing import NamedTuple

from msgspec.structs import replace

from exactstream.checkpoint import row_cache
from exactstream.checkpoint.row_cache import CacheReport, CheckRow, RowChunk, SplitCache
from exactstream.order.steps import StepBoundary
from exactstream.pipeline.row_cache.chunks import EncodedRow, RowCacheSettings, encode_chunk
from exactstream.pipeline.row_cache.recorder import RowRecorder, RowSnapshot, UpcomingRow
from exactstream.reading.row_encoding import encode_value
from exactstream.storage import Store

# The first round of each tier after the *head*, which goes to the coordinator if it is small.
_TIER_ROUNDS = (4, 24)
_MAX_HEAD_BYTES = 256 << 20  # Of all splits, before compression.
_MIN_HEAD_COMPRESSION_RATIO = 2.5  # A head that is that large must shrink by this factor.
_MAX_SPLIT_HEAD_BYTES = 128 << 10
_CHUNK_BYTES = 192 << 10  # Before compression. A later cache may need any chunk in its first steps.
_INTERVAL_SECONDS = 5.0  # Between two caches. A cache also serves the next steps' checkpoints.
_COMMIT_SECONDS = 4.0  # The longest that an upload waits so as not to compete with the commit.

logger = logging.getLogger(__name__)


class CacheRequest(NamedTuple):
    """The consumer has called `save_checkpoint`."""

    run_number: int
    boundary: StepBoundary


class CacheRelease(NamedTuple):
    """The checkpoint at `step` has an outcome."""

    step: int
    is_closing: bool = False


class CacheResult(NamedTuple):
    """The writer has finished, or has given up, the requests up to `step`."""

    step: int


CacheCommand = CacheRequest | CacheRelease
CacheEvent = CacheReport | CacheResult


class CacheEncoder:
    """Turns snapshots into reports and objects. It does no I/O.

    A row that an earlier object of this run holds is not written again. An object's name is reused
    once none of the last `KEPT_CACHE_COUNT` reports refers to it, so a run deletes no row object.
    """

    def __init__(self, run_number: int, rank: int, split_ids: Sequence[int]) -> None:
        self._run_number = run_number
        self._rank = rank
        self._split_ids = split_ids
        self._written_chunks: dict[tuple[int, int], RowChunk] = {}  # By layout key and position.
        self._used_names: deque[set[str]] = deque(maxlen=row_cache.KEPT_CACHE_COUNT - 1)

    def encode_snapshot(
        self, snapshot: RowSnapshot, check_rows: Mapping[int, CheckRow] | None
    ) -> tuple[CacheReport, str, bytes]:
        """Return the report, and the name and content of the object to write, which can be empty.

        Unless `check_rows` is None, only the sources that have one are cached.
        """
        used_names = set().union(*self._used_names)
        names = (row_cache.get_row_object_name(self._run_number, self._rank, n) for n in count())
        name, content = next(name for name in names if name not in used_names), bytearray()
        head_bytes = min(_MAX_SPLIT_HEAD_BYTES, _MAX_HEAD_BYTES // snapshot.split_count)
        splits = {split_id: SplitCache([], []) for split_id in self._split_ids}
        groups: dict[tuple[int, int], list[UpcomingRow]] = {}  # By tier and split ID.
        for split_id, rows in snapshot.list_upcoming_rows().items():
            if check_rows is not None:
                sources = check_rows.keys() & {row.source_index for row in rows}
                splits[split_id].check_rows.extend(check_rows[index] for index in sources)
                rows[:] = [row for row in rows if row.source_index in sources]
            rows.sort(key=lambda row: row.round_offset)
            splits[split_id].chunks.extend(_take_head(rows, head_bytes))
            for row in rows:
                tier = bisect_right(_TIER_ROUNDS, row.round_offset)
                groups.setdefault((tier, split_id), []).append(row)
        written = self._written_chunks
        referenced: dict[tuple[int, int], RowChunk] = {}
        for (tier, split_id), rows in sorted(groups.items()):
            keys = [(row.layout_key, row.position) for row in rows]
            for key in keys if tier == 0 else ():  # The first step must not await a large chunk.
                if key in written and written[key].tier:
                    del written[key]
            new_rows = {
                k: _encode_row(r) for k, r in zip(keys, rows, strict=True) if k not in written
            }
            for chunk in _encode_chunks(new_rows, tier):
                start = len(content)
                content += chunk.data
                stored = replace(chunk, data=b"", object_name=name, start=start, stop=len(content))
                written |= {(chunk.layout_key, position): stored for position in chunk.positions}
            referenced |= (chunks := {key: written[key] for key in keys if key in written})
            distinct_chunks = dict.fromkeys(chunks.values())
            splits[split_id].chunks.extend(replace(chunk, tier=tier) for chunk in distinct_chunks)
        self._written_chunks = referenced
        self._used_names.append({chunk.object_name for chunk in referenced.values()})
        return CacheReport(snapshot.boundary.step, splits), name, bytes(content)

    def forget_objects(self) -> None:
        """Make the next report independent of earlier objects, after a failed write."""
        self._written_chunks = {}


def _encode_row(row: UpcomingRow) -> EncodedRow:
    data = encode_value(row.value)
    return None if data is None else (row.row_id, data)


def _encode_chunks(rows: Mapping[tuple[int, int], EncodedRow], tier: int) -> Iterator[RowChunk]:
    """Yield chunks of consecutive positions. The keys are layout keys with positions."""
    ordered_keys = sorted(rows)
    sizes = (len(row[1]) if (row := rows[key]) else 0 for key in ordered_keys)
    runs: dict[tuple[int, int, int], list[tuple[int, int]]] = {}
    for index, (key, offset) in enumerate(zip(ordered_keys, accumulate(sizes), strict=True)):
        runs.setdefault((key[0], key[1] - index, offset // _CHUNK_BYTES), []).append(key)
    for keys in runs.values():
        if any(encoded_rows := [rows[key] for key in keys]):
            yield encode_chunk(*keys[0], tier, encoded_rows)


def _take_head(rows: list[UpcomingRow], max_bytes: int) -> list[RowChunk]:
    """Remove the first tier's rows that fit in `max_bytes` from `rows`, and return their chunks."""
    head: dict[tuple[int, int], EncodedRow] = {}
    free_bytes = max_bytes
    for row in rows:
        if row.round_offset >= _TIER_ROUNDS[0]:
            break
        if (encoded := _encode_row(row)) and len(encoded[1]) <= free_bytes:
            head[row.layout_key, row.position] = encoded
            free_bytes -= len(encoded[1])
    chunks = list(_encode_chunks(head, 0))
    if sum(len(chunk.data) for chunk in chunks) * _MIN_HEAD_COMPRESSION_RATIO > max_bytes:
        return []
    rows[:] = [row for row in rows if (row.layout_key, row.position) not in head]
    return chunks


class CacheWriter:
    """Answers each `CacheRequest`, or a later one in its place, with a `CacheResult`.

    Any thread may call the public methods, and none of them blocks. Failures are only logged.
    """

    def __init__(
        self,
        settings: RowCacheSettings,
        recorder: RowRecorder,
        create_encoder: Callable[[int], CacheEncoder],
        needs_check_rows: bool,
        send_event: Callable[[CacheEvent], None],
    ) -> None:
        """`create_encoder` takes the run number."""
        self._settings = settings
        self._recorder = recorder
        self._create_encoder = create_encoder
        self._needs_check_rows = needs_check_rows
        self._send_event = send_event
        self._change = threading.Condition()
        self._snapshot: RowSnapshot | None = None
        self._released_step = -1
        self._has_thread = self._is_closing = self._is_closed = False

    def handle_command(self, command: CacheCommand) -> None:
        with self._change:
            self._change.notify()
            if isinstance(command, CacheRelease):
                self._released_step = max(self._released_step, command.step)
                self._is_closing |= command.is_closing
                return
            self._snapshot = self._recorder.create_snapshot(command.boundary)
            if self._snapshot.tasks and not self._has_thread:
                self._start_thread(command.run_number)
            if not self._has_thread:
                self._snapshot = None
                self._send_event(CacheResult(command.boundary.step))

    def close(self) -> None:
        with self._change:
            self._is_closed, self._snapshot = True, None
            self._change.notify()

    def _start_thread(self, run_number: int) -> None:
        arguments, name = (self._create_encoder(run_number),), "exactstream-row-cache"
        with suppress(RuntimeError):  # Python 3.12 starts no thread in an `atexit` handler.
            threading.Thread(target=self._run, args=arguments, name=name, daemon=True).start()
            self._has_thread = True

    def _run(self, encoder: CacheEncoder) -> None:
        start_time = -math.inf
        with closing(self._settings.open_store()) as store:
            while snapshot := self._take_snapshot(start_time + _INTERVAL_SECONDS):
                start_time, step = time.monotonic(), snapshot.boundary.step
                try:
                    self._save_snapshot(store, encoder, snapshot)
                except Exception as error:
                    encoder.forget_objects()
                    logger.info("The row cache of step %d is incomplete: %s", step, error)
                del snapshot
                self._send_event(CacheResult(step))

    def _take_snapshot(self, min_time: float) -> RowSnapshot | None:
        """Return the latest request's snapshot at `min_time` or later, or None after `close`."""
        with self._change:
            self._change.wait_for(
                lambda: self._is_closed or self._is_closing,
                max(0.0, min_time - time.monotonic()),
            )
            self._change.wait_for(lambda: self._is_closed or self._snapshot)
            snapshot, self._snapshot = self._snapshot, None
            return None if self._is_closed else snapshot

    def _save_snapshot(self, store: Store, encoder: CacheEncoder, snapshot: RowSnapshot) -> None:
        check_rows = dict(self._recorder.check_rows) if self._needs_check_rows else None
        report, name, content = encoder.encode_snapshot(snapshot, check_rows)
        self._send_event(report)
        with self._change:
            self._change.wait_for(
                lambda: self._is_closed or self._released_step >= report.step, _COMMIT_SECONDS
            )
        if content and not self._is_closed:
            store.write_object(name, content)
