"""The workers that own splits without belonging to a group."""

from exactstream.coordination.messages import ErrorDescription
from exactstream.elastic.coordinator.production import LogProducer
from exactstream.elastic.coordinator.workers import Worker
from exactstream.elastic.messages import GroupEnd, ServerHeartbeat
from exactstream.errors import ConfigurationError

# No trainer notices the loss of a server. Consumers have fetched about twice as far ahead.
_SILENCE_SECONDS = 2.0


class SplitServers:
    """Every coordinator knows the servers and their ownerships, so a takeover can keep those."""

    def __init__(self) -> None:
        self.workers: list[Worker] = []

    def add_heartbeat(self, worker: Worker, heartbeat: ServerHeartbeat) -> None:
        if not worker.heartbeat:
            self.workers.append(worker)
        worker.heartbeat = heartbeat

    def remove_worker(self, worker: Worker) -> None:
        if worker.heartbeat:
            self.workers.remove(worker)

    def list_silent_workers(self, now: float) -> list[Worker]:
        return [worker for worker in self.workers if now > worker.receive_time + _SILENCE_SECONDS]

    def list_new_workers(self, production: LogProducer) -> list[Worker]:
        """Return those to admit, and refuse any with other settings."""
        new = [w for w in self.workers if w not in production.assigner.servers]
        for worker in new:
            if worker.settings_difference:
                error = ErrorDescription.from_error(ConfigurationError(worker.settings_difference))
                worker.link.send_message(GroupEnd(0, error))
        return [w for w in new if w.settings_difference == "" and not w.hello.is_departing]
