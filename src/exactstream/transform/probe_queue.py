"""Schedules a worker's answers to the auditor between its work on steps."""

from collections.abc import Callable, Mapping
from concurrent.futures import Future
from dataclasses import dataclass
from functools import partial
from typing import Any

from exactstream.errors import format_message
from exactstream.index import Index
from exactstream.order.auditor import list_sampled_sources
from exactstream.order.events import (
    AcceptedRow,
    AuditEvent,
    ProbeFailure,
    ProbeReport,
    ProbeRequest,
)
from exactstream.order.packing import convert_token_ids
from exactstream.order.state import JobSettings, JobState
from exactstream.reading.source_rows import SourceRow
from exactstream.transform.digests import compute_value_digest
from exactstream.transform.failure_classifier import VerdictResolver
from exactstream.transform.probes import answer_probe, has_usable_content, load_probe_rows


@dataclass
class _PendingProbe:
    request: ProbeRequest
    rows: Future[list[SourceRow]] | None = None


class ProbeQueue:
    """Holds the unanswered requests. Only the prefetch thread calls it, also after the last step.

    `submit_read` runs a function in a read thread, and wakes the prefetch thread afterwards.
    """

    def __init__(
        self,
        job: JobSettings,
        state: JobState,
        indexes: Mapping[str, Index],
        resolvers: Mapping[str, VerdictResolver],
        lists_as_numpy: bool,
        submit_read: Callable[[Callable[[], Any]], Future[Any]],
        send_event: Callable[[AuditEvent], None],
    ) -> None:
        self._indexes = indexes
        self._resolvers = resolvers
        self._lists_as_numpy = lists_as_numpy
        self._submit_read = submit_read
        self._send_event = send_event
        self._probes: list[_PendingProbe] = []
        self._sample_reads: dict[tuple[str, tuple[int, ...]], Future[list[SourceRow]]] = {}
        self._packs_plain_rows = job.packing is not None and not resolvers
        self._stored_digests = {(o.row_id, o.digest) for s in state.samples.values() for o in s}
        needs_samples = any(resolver.pool.needs_samples for resolver in resolvers.values())
        self._awaited_samples = set(list_sampled_sources(job, state) if needs_samples else ())
        for name, resolver in resolvers.items():
            resolver.first_accepted_id.add_done_callback(partial(self._report_accepted_row, name))

    @property
    def is_blocking(self) -> bool:
        """Whether rows must wait for the samples that decide where the transform runs."""
        return bool(self._awaited_samples)

    @property
    def is_waiting_for_request(self) -> bool:
        return self.is_blocking and not self._probes

    def prefetch_samples(self, state: JobState) -> None:
        """Rank 0 calls this before its other reads, because all ranks wait for these samples."""
        for name in self._awaited_samples:
            request = ProbeRequest(name, 0, [o.row_id for o in state.samples.get(name, ())])
            load_rows = partial(load_probe_rows, request, self._indexes[name], self._lists_as_numpy)
            self._sample_reads[name, tuple(request.row_ids)] = self._submit_read(load_rows)

    def add_request(self, request: ProbeRequest) -> None:
        key = (request.source, tuple(request.row_ids))
        rows = self._sample_reads.pop(key, None) if request.is_sample else None
        self._probes.append(_PendingProbe(request, rows))

    def answer_requests(self, *, includes_samples: bool) -> bool:
        """Answer the requests whose rows have arrived, and return whether there was one.

        A failure ends the run on every rank.
        """
        request_count = len(self._probes)
        includes_samples |= self.is_blocking
        for probe in [p for p in self._probes if includes_samples or not p.request.is_sample]:
            try:
                event: AuditEvent | None = self._try_answer(probe)
            except Exception as error:
                event = ProbeFailure(type(error).__name__, format_message(error))
            if event:
                self._probes.remove(probe)
                self._send_event(event)
        return len(self._probes) < request_count

    def _try_answer(self, probe: _PendingProbe) -> ProbeReport | None:
        request, index = probe.request, self._indexes[probe.request.source]
        load_rows = partial(load_probe_rows, request, index, self._lists_as_numpy)
        if index.has_high_latency and not has_usable_content(request, self._lists_as_numpy):
            probe.rows = probe.rows or self._submit_read(load_rows)
            if not probe.rows.done():
                return None
        rows = probe.rows.result() if probe.rows else load_rows()
        resolver = self._resolvers.get(request.source)
        report = answer_probe(request, rows, resolver, self._lists_as_numpy, self._compute_digest)
        if request.is_sample:
            self._awaited_samples.discard(request.source)
        return report

    def _compute_digest(self, row_id: int, value: Any) -> int:
        """Digest a packed token row as `TransformCaller` converts it, even if the job has none.

        A checkpoint of format 2 can hold the digest of the row's dict instead.
        """
        digest = compute_value_digest(value)
        if self._packs_plain_rows and (row_id, digest) not in self._stored_digests:
            return compute_value_digest(convert_token_ids(value["token_ids"]))
        return digest

    def _report_accepted_row(self, source_name: str, row_id: Future[int]) -> None:
        self._send_event(AcceptedRow(source_name, row_id.result()))
