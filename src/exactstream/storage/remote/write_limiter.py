"""GCS answers HTTP 429 to more than one write per second to the same object name."""

import threading
import time

MIN_WRITE_INTERVAL_SECONDS = 1.0


class WriteLimiter:
    """Delays a write to a key until the previous one is `MIN_WRITE_INTERVAL_SECONDS` old."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._next_write_times: dict[str, float] = {}

    def get_delay_seconds(self, key: str) -> float:
        return max(0.0, self._next_write_times.get(key, 0.0) - time.monotonic())

    def record_write(self, key: str) -> None:
        with self._lock:
            now = time.monotonic()
            recent = {name: value for name, value in self._next_write_times.items() if value > now}
            self._next_write_times = recent | {key: now + MIN_WRITE_INTERVAL_SECONDS}
