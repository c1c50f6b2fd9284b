"""Runs a function beside a Ray cluster, in namespaces whose only network interface is loopback.

Start Ray only through this module. Even with its usage statistics off, Ray otherwise queries the
metadata addresses of three clouds. The PID namespace ends every process of the cluster.
"""

import fcntl
import json
import os
import socket
import struct
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from pkgutil import resolve_name

import psutil
import pytest

from tests.coordination.namespaces import create_unshare_command
from tests.integrations.jobs import WORKER_ENVIRONMENT
from tests.support.loader_jobs import wait_until

_REPOSITORY = Path(__file__).parents[2]
_SIOCSIFFLAGS, _IFF_UP = 0x8914, 1
_OBJECT_STORE_BYTES = 80 << 20
_ENVIRONMENT = {
    "RAY_USAGE_STATS_ENABLED": "0",
    # Nodes then take the loopback address. Otherwise Ray asks for the route to a public resolver.
    "RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": "0",
    "RAY_enable_worker_prestart": "0",
    "RAY_memory_monitor_refresh_ms": "0",
    # Shorter polling intervals. A health check keeps its timeout.
    "RAY_health_check_initial_delay_ms": "0",
    "RAY_health_check_period_ms": "200",
    "RAY_TRAIN_HEALTH_CHECK_INTERVAL_S": "0.2",
    "RAY_TRAIN_PREEMPTION_POLL_INTERVAL_S": "0.2",
    # After a node's loss, Ray Train retries the old worker count for this long.
    "RAY_TRAIN_WORKER_GROUP_START_TIMEOUT_S": "2",
}


def run_with_cluster(function, *arguments, timeout_seconds=500):
    """Return the JSON result of `function(cluster, *arguments)`, or skip without namespaces."""
    options = ("--net", "--uts", "--pid", "--fork", "--kill-child", "--mount-proc")
    prefix = create_unshare_command(*options)
    # Some kernels add tunnel interfaces to each new namespace.
    if len(subprocess.check_output([*prefix, "cat", "/proc/net/dev"]).splitlines()) != 3:
        pytest.skip("a new network namespace has interfaces other than loopback")
    command = [*prefix, sys.executable, "-m", __name__]
    command += [f"{function.__module__}:{function.__name__}", *map(str, arguments)]
    with tempfile.TemporaryDirectory(dir="/tmp") as home:  # Ray's socket paths must be short.
        # With this file, Ray reads its cloud provider from it, and sends no metadata request.
        Path(home, "ray_bootstrap_config.yaml").write_text("provider: {type: local}\n")
        environment = {k: v for k, v in os.environ.items() if not k.startswith("RAY_")}
        environment |= WORKER_ENVIRONMENT | _ENVIRONMENT | {"HOME": home, "RAY_TMPDIR": home}
        environment["PYTHONPATH"] += f"{os.pathsep}{_REPOSITORY}"
        subprocess.run(command, env=environment, timeout=timeout_seconds, check=True)
        return json.loads(Path(home, "result.json").read_text())


class RayCluster:
    """A head node without CPUs. `RAY_ADDRESS` leads the drivers of subprocesses to it."""

    def __init__(self):
        assert [name for _, name in socket.if_nameindex()] == ["lo"]
        assert (Path.home() / "ray_bootstrap_config.yaml").is_file()
        with socket.socket() as control:
            fcntl.ioctl(control, _SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", _IFF_UP))
        socket.sethostname("localhost")
        # PyTorch's store looks up its clients' names.
        (resolver_path := Path.home() / "resolv.conf").write_text("nameserver 127.0.0.1\n")
        subprocess.run(["mount", "--bind", resolver_path, "/etc/resolv.conf"], check=True)
        import ray

        # A head that `ray.init` has not started reports that its statistics are off.
        ray.init(
            "local", num_cpus=0, include_dashboard=False, object_store_memory=_OBJECT_STORE_BYTES
        )
        self._ray = ray
        self._address = os.environ["RAY_ADDRESS"] = ray.get_runtime_context().gcs_address

    def add_node(self, cpu_count=1, object_store_bytes=_OBJECT_STORE_BYTES):
        parameters = self._ray._private.parameter.RayParams(
            gcs_address=self._address,
            num_cpus=cpu_count,
            object_store_memory=object_store_bytes,
            include_log_monitor=False,
            min_worker_port=0,
            max_worker_port=0,
            node_manager_port=0,
            dashboard_agent_listen_port=0,
        )
        node = self._ray._private.node.Node(parameters, shutdown_at_exit=False, spawn_reaper=False)
        wait_until(lambda: node.node_id in {entry["NodeID"] for entry in self._ray.nodes()})
        return node

    def drain_node(self, node):
        """Give the notice that a cloud's preemption leads to, with a deadline in ten minutes."""
        from ray.core.generated.autoscaler_pb2 import DRAIN_NODE_REASON_PREEMPTION

        deadline_ms = int((time.time() + 600) * 1000)
        client = node.get_gcs_client()
        assert client.drain_node(node.node_id, DRAIN_NODE_REASON_PREEMPTION, "", deadline_ms)[0]

    def kill_node(self, node):
        """Send SIGKILL to all of its processes, and to those that its workers have started."""
        parents = [psutil.Process(i.process.pid) for v in node.all_processes.values() for i in v]
        for process in [p for parent in parents for p in (parent, *parent.children(True))]:
            with suppress(psutil.NoSuchProcess):
                process.kill()


if __name__ == "__main__":
    result = resolve_name(sys.argv[1])(RayCluster(), *sys.argv[2:])
    (Path.home() / "result.json").write_text(json.dumps(result))
    os._exit(0)  # The kernel then kills the cluster.
