"""One machine's part in the benchmark. Every machine runs the same stages and launches."""

from dataclasses import dataclass
from pathlib import Path

from benchmarks.reference_job.proxy import StoreLimits, StoreProxy
from exactstream.testing.barrier import Barrier


@dataclass(frozen=True)
class Machine:
    """`barrier` joins the machines. `proxy` has `store_limits` only during measurements."""

    directory: Path
    hosts: list[str]
    host_index: int
    first_port: int
    barrier: Barrier
    proxy: StoreProxy
    store_limits: StoreLimits

    @property
    def host(self) -> str:
        return self.hosts[self.host_index]

    def get_share(self, count: int) -> range:
        """Return this machine's contiguous part of `range(count)`."""
        indices = (self.host_index, self.host_index + 1)
        return range(*(-(-count * index // len(self.hosts)) for index in indices))
