"""The time against which the protocol's timeouts run."""

import time


class RunningClock:
    """Monotonic seconds that exclude most of any pause of this process.

    After SIGSTOP, or a long call that holds the GIL, the peers' messages are still unread. Counting
    that time as their idle time would disconnect healthy peers and refuse checkpoints.
    """

    def __init__(self, max_interval_seconds: float) -> None:
        self._max_interval_seconds = max_interval_seconds
        self._last_reading = time.monotonic()
        self._time = 0.0

    def get_time(self) -> float:
        reading = time.monotonic()
        self._time += min(reading - self._last_reading, self._max_interval_seconds)
        self._last_reading = reading
        return self._time
