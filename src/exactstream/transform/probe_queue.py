"""Schedules a worker's answers to the auditor between its work on steps."""

from collections.abc import Callable, Mapping
from concurrent.futures import Future
from dataclasses import dataclass
from functools import partial
from typing import Any

from exactstream.errors import format_message
from exactstream.index import Index
from exactstream.order.events import AuditEvent, ProbeFailure, ProbeReport, ProbeRequest
from exactstream.reading.source_rows import SourceRow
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

    def add_request(self, request: ProbeRequest) -> None:
        self._probes.append(_PendingProbe(request))

    def answer_requests(self, *, includes_samples: bool) -> None:
        """Answer the requests whose rows have arrived. A failure ends the run on every rank."""
        for probe in [p for p in self._probes if includes_samples or not p.request.is_sample]:
            try:
                event: AuditEvent | None = self._try_answer(probe)
            except Exception as error:
                event = ProbeFailure(type(error).__name__, format_message(error))
            if event:
                self._probes.remove(probe)
                self._send_event(event)

    def _try_answer(self, probe: _PendingProbe) -> ProbeReport | None:
        request, index = probe.request, self._indexes[probe.request.source]
        load_rows = partial(load_probe_rows, request, index, self._lists_as_numpy)
        if index.has_high_latency and not has_usable_content(request, self._lists_as_numpy):
            probe.rows = probe.rows or self._submit_read(load_rows)
            if not probe.rows.done():
                return None
        rows = probe.rows.result() if probe.rows else load_rows()
        resolver = self._resolvers.get(request.source)
        return answer_probe(request, rows, resolver, self._lists_as_numpy)
