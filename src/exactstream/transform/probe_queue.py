"""Schedules a worker's answers to the validator between its work on steps."""

from collections.abc import Callable, Mapping
from concurrent.futures import Future
from dataclasses import dataclass
from functools import partial
from itertools import islice
from typing import Any

from exactstream.errors import format_message, get_error_type_name
from exactstream.index import Index
from exactstream.order.events import (
    AcceptedRow,
    ProbeFailure,
    ProbeReport,
    ProbeRequest,
    ValidationReport,
)
from exactstream.order.packing.token_rows import convert_token_ids
from exactstream.order.settings import JobSettings, list_plain_sources
from exactstream.order.state import JobState
from exactstream.reading.source_rows import SourceRow
from exactstream.transform.digests import compute_value_digest
from exactstream.transform.failure_classifier import FailureClassifier
from exactstream.transform.probes import answer_probe, load_probe_rows, needs_read, verify_failures

_SAMPLE_READ_COUNT = 4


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
        classifiers: Mapping[str, FailureClassifier],
        lists_as_numpy: bool,
        submit_read: Callable[[Callable[[], Any]], Future[Any]],
        send_event: Callable[[ValidationReport], None],
    ) -> None:
        self._indexes = indexes
        self._classifiers = classifiers
        self._lists_as_numpy = lists_as_numpy
        self._submit_read = submit_read
        self._send_event = send_event
        self._probes: list[_PendingProbe] = []
        self._image_sources = list_plain_sources(job) if state.phase.checks_images else set()
        self._packs_plain_rows = job.packing is not None and not classifiers
        self._stored_digests = {(o.row_id, o.digest) for s in state.samples.values() for o in s}
        for name, classifier in classifiers.items():
            classifier.first_accepted_id.add_done_callback(partial(self._report_accepted_row, name))

    def add_request(self, request: ProbeRequest) -> None:
        self._probes.append(_PendingProbe(request))

    def answer_requests(self, *, includes_samples: bool) -> bool:
        """Answer the requests whose rows have arrived, and return whether there was one.

        A failure ends the run on every rank. A mixture can have hundreds of samples, which must not
        delay a step, so a call answers at most one of them, and only the first few are read.
        """
        request_count = len(self._probes)
        samples = (probe for probe in self._probes if probe.request.is_sample)
        others = [probe for probe in self._probes if not probe.request.is_sample]
        for probe in [*others, *islice(samples, _SAMPLE_READ_COUNT * includes_samples)]:
            try:
                event: ValidationReport | None = self._try_answer(probe)
            except Exception as error:
                event = ProbeFailure(get_error_type_name(error), format_message(error))
            if event:
                self._probes.remove(probe)
                self._send_event(event)
                if probe.request.is_sample:
                    break
        return len(self._probes) < request_count

    def _try_answer(self, probe: _PendingProbe) -> ProbeReport | None:
        request, index = probe.request, self._indexes[probe.request.source]
        row_ids = [*request.row_ids, *(row.row_id for row in request.failed_rows)]
        index.load_rows(row_ids, are_numbers=request.has_row_numbers)
        load_rows = partial(load_probe_rows, request, index, self._lists_as_numpy)
        if index.has_high_latency and needs_read(request, index, self._lists_as_numpy):
            probe.rows = probe.rows or self._submit_read(load_rows)
            if not probe.rows.done():
                return None
        rows = probe.rows.result() if probe.rows else load_rows()
        classifier = self._classifiers.get(request.source)
        if request.failed_rows:
            if classifier:  # A factory can change how images are decoded.
                classifier.pool.wait_until_loaded()
            return verify_failures(request, rows, classifier, request.source in self._image_sources)
        compute_digest = self._choose_digest_function(rows)
        return answer_probe(request, rows, classifier, self._lists_as_numpy, compute_digest)

    def _choose_digest_function(self, rows: list[SourceRow]) -> Callable[[Any], int]:
        """Digest a packed token row as `TransformCaller` converts it, even if the job has none.

        A sample that was first stored in checkpoint format 2 can have digests of the rows' dicts.
        """
        digests = ((row.row_id, compute_value_digest(row.copy_row())) for row in rows)
        if self._packs_plain_rows and self._stored_digests.isdisjoint(digests):
            return lambda row: compute_value_digest(convert_token_ids(row["token_ids"]))
        return compute_value_digest

    def _report_accepted_row(self, source_name: str, row_id: Future[int]) -> None:
        self._send_event(AcceptedRow(source_name, row_id.result()))
