"""Runs the jobs of `multi_machine` on nodes in network namespaces, and injects their faults.

    python -m tests.faults.multi_node OUTPUT_DIRECTORY [--seed 0]

It needs root, iproute2, nftables and loop devices. The nodes share a clock, and MinIO keeps its
unsynced writes. The seed fixes the faults and world sizes, but not the scheduling of the processes.
No other process of the machine may call `sync` meanwhile, as MinIO does with `MINIO_FS_OSYNC=on`.
"""

import argparse
import http.client
import json
import os
import random
import signal
import subprocess
import sys
import time
from collections import Counter
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from tests.faults import multi_machine
from tests.faults.nodes import Disk, Node, create_network, signal_process_tree
from tests.support import minio
from tests.support.consume_job import COMMAND, TRANSFORM

NEW_NAMESPACES = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
WORKER_NODE_COUNT = 8
TIMEOUT_SECONDS = 180  # The manual promises an error about 2 minutes after a power loss.
MINIO_PORT = 9000


def wait_until(condition, description):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"no {description} within {TIMEOUT_SECONDS} s"
        time.sleep(0.1)


class Launch:
    """Equally many ranks on each of `nodes`. The first node has rank 0."""

    def __init__(self, directory, nodes, node_rank_count, arguments, without_fsync):
        directory.mkdir(parents=True)
        self.directory, self.nodes, self.processes = directory, nodes, []
        self.world_size = len(nodes) * node_rank_count
        self._events, self._offsets = [], Counter()
        for index, node in enumerate(nodes):
            ranks = range(index * node_rank_count, (index + 1) * node_rank_count)
            command = [sys.executable, "-m", multi_machine.__name__, "run-workers"]
            command += ["--ranks", *map(str, ranks), *["--without-fsync"] * without_fsync, "--"]
            command += [*arguments, f"--world-size={self.world_size}", "--log-directory", directory]
            self.processes.append(node.start_process(command, directory / f"{node.name}.log"))

    def read_events(self, event_type):
        for path in self.directory.glob("worker-*.jsonl"):
            with path.open("rb") as file:
                file.seek(self._offsets[path])
                lines = file.read().split(b"\n")[:-1]
            self._offsets[path] += sum(len(line) + 1 for line in lines)
            self._events += map(json.loads, lines)
        return [event for event in self._events if event["type"] == event_type]

    def list_saved_steps(self):
        events = self.read_events("checkpoint_finished")
        return sorted({event["step"] for event in events if event["outcome"] == "saved"})

    def wait_for_checkpoints(self, count):
        """Require `count` further checkpoints, without an error or an exit."""
        expected_count = len(self.list_saved_steps()) + count

        def has_checkpoints():
            assert not (errors := self.read_events("error")), errors
            assert all(process.poll() is None for process in self.processes), "a worker exited"
            return len(self.list_saved_steps()) >= expected_count

        wait_until(has_checkpoints, "checkpoints")

    def wait_for_exit(self):
        """Return the count of each error type."""
        wait_until(lambda: all(process.poll() is not None for process in self.processes), "exit")
        return Counter(event["error_type"] for event in self.read_events("error"))

    def send_signal(self, signal_number):
        for process in self.processes:
            signal_process_tree(process, signal_number)


class Cluster:
    def __init__(self, directory):
        create_network()
        self.directory, self.storage_node = directory, Node(2)
        self.worker_nodes = [Node(10 + index) for index in range(WORKER_NODE_COUNT)]
        os.environ.update(
            minio.Bucket("faults", MINIO_PORT).environment,
            AWS_ENDPOINT_URL=f"http://{self.storage_node.address}:{MINIO_PORT}",
            OMP_NUM_THREADS="1",
        )
        (directory / "minio/faults").mkdir(parents=True)
        self.start_minio()

    def start_minio(self):
        command = [minio.find_minio_executable(), "server", self.directory / "minio", "--quiet"]
        self.storage_node.start_process(
            [*command, "--address", f"{self.storage_node.address}:{MINIO_PORT}"],
            self.directory / "minio.log",
            HOME=str(self.directory),
            MINIO_ROOT_USER=minio.ACCESS_KEY,
            MINIO_ROOT_PASSWORD=minio.SECRET_KEY,
            MINIO_UPDATE="off",
            MINIO_BROWSER="off",
            MINIO_CALLHOME_ENABLE="off",
        )
        wait_until(self._is_minio_ready, "response of MinIO")

    def _is_minio_ready(self):
        host = f"{self.storage_node.address}:{MINIO_PORT}"
        with (
            suppress(OSError, http.client.HTTPException),
            closing(http.client.HTTPConnection(host, timeout=5)) as connection,
        ):
            connection.request("GET", "/", headers=minio.sign_request("GET", host, "/"))
            return connection.getresponse().status == 200
        return False


class Job:
    def __init__(self, cluster, name, seed, checkpoint_location, *, without_fsync=False):
        self.cluster, self.generator = cluster, random.Random(f"{seed}/{name}")
        self.directory, self.launches = cluster.directory / name, []
        self._checkpoint_location, self._without_fsync = checkpoint_location, without_fsync

    def start_launch(self, *options, nodes=None, lock_step=True):
        nodes = nodes or self.generator.sample(self.cluster.worker_nodes, WORKER_NODE_COUNT)
        arguments = ["s3://faults/index", "--checkpoint-location", self._checkpoint_location]
        arguments += [*options, *[f"--barrier={nodes[0].address}:7100"] * lock_step]
        directory = self.directory / f"logs/{len(self.launches)}"
        rank_count = self.generator.randint(1, 3)
        self.launches.append(Launch(directory, nodes, rank_count, arguments, self._without_fsync))
        return self.launches[-1]

    def run_steps(self, launch):
        launch.wait_for_checkpoints(self.generator.randint(20, 60))
        return launch

    def finish_and_verify(self, nodes=None):
        """Return the kinds of violation, after a comparison with one undisturbed worker."""
        last_step = max(step for launch in self.launches for step in launch.list_saved_steps())
        stop_option = f"--stop-step={last_step + 50}"
        launch = self.start_launch(stop_option, nodes=nodes)
        assert not launch.wait_for_exit(), launch.read_events("error")
        assert not any(process.returncode for process in launch.processes)
        reference = self.directory / "reference"
        arguments = ["s3://faults/index", stop_option, "--world-size=1", "--step-time=0"]
        arguments += [f"--checkpoint-location={reference}-job", "--checkpoint-interval=1000"]
        arguments += [f"--log-directory={reference}", "--log-level=error"]
        assert multi_machine.run_workers([0], False, arguments) == 0
        return self.verify_logs("--reference", reference)

    def verify_logs(self, *options):
        command = [*COMMAND, "verify", self.directory / "logs", "--data=s3://faults/data"]
        command += ["--checkpoint-location", self._checkpoint_location, "--transform", TRANSFORM]
        command += [*options, "--allow-incomplete", "--processes=1"]
        subprocess.run(command)
        report = json.loads(subprocess.run([*command, "--json"], stdout=subprocess.PIPE).stdout)
        return {violation["kind"] for violation in report["violations"]}


def restart_nodes(nodes):
    for node in nodes:
        node.power_off()
    for node in nodes:
        node.power_on()


def lose_worker_power(job):
    job.run_steps(job.start_launch())  # Every scenario ends with that power loss.


def lose_all_power(job):
    restart_nodes([job.cluster.storage_node, *job.run_steps(job.start_launch()).nodes])
    job.cluster.start_minio()


def lose_storage_power(job):
    launch = job.run_steps(job.start_launch())
    for outage_seconds in (0, 4, 10):
        job.cluster.storage_node.power_off()
        time.sleep(outage_seconds)
        job.cluster.storage_node.power_on()
        job.cluster.start_minio()
        job.run_steps(launch)


def lose_node_power(job, node_index, is_restarted):
    """No barrier ends the survivors in the loader's place."""
    launch = job.run_steps(job.start_launch(lock_step=False))
    node = launch.nodes[node_index]
    node.power_off()
    if is_restarted:
        node.power_on()
    survivor_count = launch.world_size - launch.world_size // WORKER_NODE_COUNT
    error_counts = launch.wait_for_exit()
    assert error_counts.total() == survivor_count, error_counts
    print(error_counts)
    if not is_restarted:
        node.power_on()


def partition_rank_0(job):
    launch = job.run_steps(job.start_launch())
    first_node, *other_nodes = launch.nodes
    for peers in (other_nodes, [job.cluster.storage_node]):
        for senders, receivers in ((peers, [first_node]), ([first_node], peers)):
            addresses = ", ".join(node.address for node in senders)
            with ExitStack() as stack:
                for node in receivers:
                    stack.enter_context(node.drop_packets(f"ip saddr {{ {addresses} }}"))
                time.sleep(job.generator.choice([6, 12]))
            job.run_steps(launch)


def lose_packets(job):
    with ExitStack() as stack:
        for node in [job.cluster.storage_node, *job.cluster.worker_nodes]:
            stack.enter_context(node.drop_packets("numgen random mod 100 < 5"))
        job.run_steps(job.start_launch())


def check_superseded(job, old_launch, new_launch):
    error_counts = old_launch.wait_for_exit()
    assert error_counts == {"RunSupersededError": old_launch.world_size}, error_counts
    assert not set(old_launch.list_saved_steps()) & set(new_launch.list_saved_steps())
    job.run_steps(new_launch)


def supersede_partitioned_run(job):
    old_launch = job.run_steps(job.start_launch(lock_step=False))
    with job.cluster.storage_node.drop_packets(f"ip saddr {old_launch.nodes[0].address}"):
        new_launch = job.run_steps(job.start_launch("--supersede", nodes=old_launch.nodes[4:]))
    check_superseded(job, old_launch, new_launch)


def supersede_paused_run(job):
    old_launch = job.run_steps(job.start_launch(lock_step=False))
    old_launch.send_signal(signal.SIGSTOP)
    new_launch = job.run_steps(job.start_launch(nodes=old_launch.nodes[4:]))
    old_launch.send_signal(signal.SIGCONT)
    check_superseded(job, old_launch, new_launch)


SCENARIOS = [
    *[(lose_worker_power,), (lose_all_power,)] * 2,
    (lose_storage_power,),
    *[(lose_node_power, index, is_restarted) for index in (0, 5) for is_restarted in (False, True)],
    (partition_rank_0,),
    (lose_packets,),
    (supersede_partitioned_run,),
    (supersede_paused_run,),
]


def run_minio_job(cluster, seed):
    job = Job(cluster, "minio-job", seed, "s3://faults/job")
    for run_scenario, *arguments in job.generator.sample(SCENARIOS, len(SCENARIOS)):
        start_time = time.monotonic()
        run_scenario(job, *arguments)
        restart_nodes(cluster.worker_nodes)
        seconds = time.monotonic() - start_time
        print(run_scenario.__name__, *arguments, f"took {seconds:.0f} s", flush=True)
    return job.finish_and_verify()


def run_disk_job(cluster, name, seed, power_loss_count, *, without_fsync=False):
    disk, nodes = Disk(cluster.directory / name / "disk"), cluster.worker_nodes[:1]
    job = Job(cluster, name, seed, disk.directory / "job", without_fsync=without_fsync)
    for _ in range(power_loss_count):
        job.run_steps(job.start_launch(nodes=nodes))
        restart_nodes(nodes)
        disk.drop_unsynced_writes()
    return job.verify_logs() if without_fsync else job.finish_and_verify(nodes)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--in-namespaces", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.in_namespaces:
        command = [sys.executable, "-m", __spec__.name, *sys.argv[1:], "--in-namespaces"]
        os.execvp("unshare", [*NEW_NAMESPACES, *command])
    os.environ["EXACTSTREAM_HOST"] = "127.0.0.1"
    cluster = Cluster(arguments.output_directory.resolve())
    multi_machine.create_corpus("s3://faults")
    assert not run_disk_job(cluster, "disk-job", arguments.seed, 12)
    print("The control job omits fsync, and must lose checkpoints:", flush=True)
    violations = run_disk_job(cluster, "control-job", arguments.seed, 1, without_fsync=True)
    assert not run_minio_job(cluster, arguments.seed)
    assert "lost_checkpoint" in violations, "the control job lost nothing: is `sync` being called?"
    print("PASS")


if __name__ == "__main__":
    main()
