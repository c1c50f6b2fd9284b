"""Which workers host the coordinators that can take over."""

from exactstream.elastic.coordinator.workers import Worker
from exactstream.elastic.messages import HostRequest

_STANDBY_COUNT = 2
_START_SECONDS = 30.0  # After that, a worker that has not started one is not asked again.
_STANDBY_PRIORITY = 0


class StandbySelector:
    """Keeps standbys on other machines than the leader's, far apart in the order of the ranks.

    Launchers number the ranks of a rack or zone consecutively.
    """

    def __init__(self, coordinator_id: str) -> None:
        self._coordinator_id = coordinator_id
        self._request_times: dict[Worker, float] = {}

    def update_hosts(self, members: list[Worker], now: float) -> None:
        """`members` are in the order of their ranks."""
        self._request_times = {w: t for w, t in self._request_times.items() if w.is_connected}
        hosts: list[int] = []  # Indices into `members`.
        standbys = []
        for index, worker in enumerate(members):
            hosted, request_time = worker.hello.hosted, self._request_times.get(worker)
            if hosted and hosted.address.coordinator_id == self._coordinator_id:
                hosts.append(index)
            elif worker.hello.is_departing or worker.is_closing:
                continue
            elif hosted or (request_time is not None and now < request_time + _START_SECONDS):
                standbys.append(index)
        for index in standbys[_STANDBY_COUNT:]:
            if members[index].hello.hosted:
                self._request_times.pop(members[index], None)
                members[index].link.send_message(HostRequest(None))
        hosts += standbys
        for _ in range(len(standbys), _STANDBY_COUNT):
            if (host := self._choose_host(members, hosts)) is None:
                return
            hosts.append(host)
            self._request_times[members[host]] = now
            members[host].link.send_message(HostRequest(_STANDBY_PRIORITY))

    def _choose_host(self, members: list[Worker], hosts: list[int]) -> int | None:
        host_names = {members[index].hello.host_name for index in hosts}

        def score_member(index: int) -> tuple[bool, int]:
            distance = min((abs(index - host) for host in hosts), default=0)
            return members[index].hello.host_name not in host_names, distance

        indices = (
            index
            for index, worker in enumerate(members)
            if not (worker.hello.hosted or worker.hello.is_departing or worker.is_closing)
            and worker not in self._request_times
        )
        return max(indices, key=score_member, default=None)
