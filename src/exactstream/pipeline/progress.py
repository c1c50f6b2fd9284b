"""Limits how often a rank reports its progress. See journal/scale-run.md."""

import threading
from collections.abc import Callable

from exactstream.order.events import Progress, SequencerEvent
from exactstream.order.item_changes import ItemRecorder

_MIN_REPORTED_FRACTION = 0.75


class ProgressFilter:
    """Withholds `Progress` while the last one sent covers most of the prefetched rounds.

    Each event costs the coordinator a receive, and each new minimum a message to every rank.
    The same limit applies to the `SlotReport`s of `recorder`.
    """

    def __init__(
        self, send_event: Callable[[SequencerEvent], None], recorder: ItemRecorder | None = None
    ) -> None:
        self._recorder = recorder
        self._send_event = send_event
        self._sent = self._latest = Progress(-1, 0)
        self._lock = threading.RLock()

    def add_event(self, event: SequencerEvent) -> None:
        if isinstance(event, Progress):
            self._latest = event
        else:
            self._send_event(event)

    def send_progress(self, required_round: int, stop_round: int | None) -> None:
        """The consumer's next steps need `required_round`, and the phase ends at `stop_round`."""
        with self._lock:
            sent, latest = self._sent, self._latest
            if (
                latest.phase_index != sent.phase_index
                or latest.exhausted_sources
                or latest.ready_round == stop_round
                or sent.ready_round - required_round
                <= _MIN_REPORTED_FRACTION * max(0, latest.ready_round - required_round)
            ):
                self.flush_progress()

    def send_report(self, required_item: int) -> None:
        """The consumer's next steps need the items before `required_item`."""
        if (recorder := self._recorder) and recorder.stop_item > recorder.reported_item:
            built_count = max(0, recorder.stop_item - required_item)
            if recorder.reported_item - required_item <= _MIN_REPORTED_FRACTION * built_count:
                self.flush_progress()

    def flush_progress(self) -> None:
        """Send any withheld progress, which a checkpoint may need. Any thread may call this."""
        with self._lock:
            report = self._recorder and self._recorder.take_report()  # The progress covers it.
            if (latest := self._latest) is not self._sent:
                self._sent = latest
                self._send_event(latest)
            if report:
                self._send_event(report)
