"""Runs a `Job` as processes on this machine. Every launch but the last ends with SIGKILL."""

import os
import random
import signal
import sys
import time
from contextlib import contextmanager

import msgspec

from tests.promises import records
from tests.promises.campaign import TIMEOUT_ERROR_TYPES
from tests.promises.launch import Launch

PROXY_FAILURES = ("reset", "unavailable", "short_body")
MAX_LAUNCH_ERROR_SECONDS = 30


class FaultRunner:
    def __init__(self, job, record_directory, proxy=None):
        self.job, self.record_directory, self.proxy = job, record_directory, proxy
        self.generator = random.Random(f"faults/{job.seed}")
        self.has_ended = False

    @contextmanager
    def run_launch(self, step_seconds=0.02, error_types=(), **changes):
        world_size, replica_count = self.generator.choice([(1, 1), (2, 1), (3, 1), (2, 2)])
        if "failing_process_index" in changes:
            world_size = 2
        arguments = self.job.create_arguments(replica_count, step_seconds)
        name, directory = arguments.launch_name, self.record_directory
        print(f"{name}: {world_size=} {replica_count=} {self.job.settings[:-1]}", flush=True)
        directory.mkdir(parents=True, exist_ok=True)
        path = directory / f"{name}.json"
        path.write_bytes(msgspec.json.encode(msgspec.structs.replace(arguments, **changes)))
        environment = os.environ | (self.proxy.bucket.environment if self.proxy else {})
        command = [sys.executable, "-m", "tests.promises.lifecycles.worker", path, directory]
        launch = Launch(name, world_size * replica_count, directory, command, environment)
        try:
            yield launch
        finally:
            kill_time = time.time()
            launch.track_descendants()
            launch.send_signal(signal.SIGKILL)
            launch.wait_for_exit()
            if self.proxy:
                self.proxy.set_faults()
        self.has_ended = self.job.add_launch(records.read_logs(directory, name), replica_count)
        for error in self.list_errors(launch):
            if error.time < kill_time and error.error_type not in error_types:
                self.job.violations.append(("unexpected_error", f"{name}: {error}"))

    def list_errors(self, launch):
        logs = records.read_logs(self.record_directory, launch.name)
        return records.select_records(logs, records.Closed)

    @contextmanager
    def run_failing_launch(self, index, **changes):
        """Process `index` has no index. All others must raise with that cause."""
        error_types = ("LaunchError", "ConfigurationError", "DataError")
        with self.run_launch(0, error_types, failing_process_index=index, **changes) as launch:
            yield launch
            launch.wait_until(
                lambda: not launch.list_running_workers(), "the exits", MAX_LAUNCH_ERROR_SECONDS
            )
        errors = self.list_errors(launch)
        if sum("-absent" in error.message for error in errors) != len(launch.processes):
            description = f"{launch.name} exited with {launch.get_exit_codes()}: {errors}"
            self.job.violations.append(("launch_error", description))

    def fail_constructor(self):
        with self.run_failing_launch(self.generator.randrange(2)):
            pass

    def fail_before_late_rank(self):
        """One process reaches its constructor only after the failed one has exited."""
        index = self.generator.randrange(2)
        with self.run_failing_launch(index, launch_error_seconds=3) as launch:
            late_rank = self.generator.choice([rank for rank in launch.ranks if rank != index])
            launch.send_signal(signal.SIGSTOP, [late_rank])
            # Only process 0 can pass the error on.
            launch.wait_for_workers(set(launch.ranks) - {late_rank} if late_rank else [index])
            launch.send_signal(signal.SIGCONT)

    def return_unpicklable_results(self):
        """The launch must raise. Later launches then show that those rows did not become bad."""
        error_types = {"TransformError", *TIMEOUT_ERROR_TYPES}
        with self.run_launch(0, error_types, has_unpicklable_results=True) as launch:
            launch.wait_until(
                lambda: self.list_errors(launch) or launch.has_exited_worker(), "an error"
            )
            errors = self.list_errors(launch)
        if not self.has_ended and not any("injected pickling" in e.message for e in errors):
            self.job.violations.append(("unpicklable_result", f"{launch.name} raised {errors}"))
        self.job.counts["unpicklable_result_errors"] += bool(errors)

    def kill_during_start(self):
        """Kill around the start record, the replay of skips and the first reads."""
        with self.run_launch(step_seconds=60) as launch:
            launch.wait_until(
                lambda: (
                    len(records.read_logs(self.record_directory, launch.name))
                    == len(launch.processes)
                ),
                "the imports",
            )
            time.sleep(self.generator.uniform(0.2, 1.5))

    def fail_requests(self):
        self.proxy.set_faults(failure=self.generator.choice(PROXY_FAILURES), failure_fraction=0.15)
        self.take_steps()

    def delay_requests(self):
        self.proxy.set_faults(latency_seconds=0.02, slow_fraction=0.05, slow_seconds=0.6)
        self.take_steps()

    def fail_read_ahead(self):
        """Reads exhaust their retries while the loop is suspended. Later steps must not raise."""
        error_types = {"StorageError", *TIMEOUT_ERROR_TYPES}
        reads = {"method": "GET", "path_substring": "/default"}
        self.proxy.set_faults(latency_seconds=0.1, **reads)  # Keeps read-ahead requests queued.
        with self.run_launch(0.02, error_types, retry_timeout_seconds=1) as launch:
            launch.wait_for_steps(5)
            launch.send_signal(signal.SIGUSR1)
            self.proxy.clear_requests()
            self.proxy.set_faults(failure=self.generator.choice(PROXY_FAILURES), **reads)
            time.sleep(2.5)
            self.proxy.set_faults()
            time.sleep(1)
            recovery_time = time.time()
            launch.send_signal(signal.SIGUSR2)
            launch.wait_for_steps(30)
            self.job.counts["read_ahead_outages"] += 1
            logs = records.read_logs(self.record_directory, launch.name)
            batch_lists = (records.select_records([log], records.Received) for log in logs)
            if all(error.wait_seconds < 1 for error in self.list_errors(launch)):
                error_types.clear()  # Only a wait of `retry_timeout_seconds` may raise.
            if all(batches and batches[-1].time > recovery_time for batches in batch_lists):
                error_types.clear()  # Only a read of a rank's very next step may raise.
                failure_count = self.proxy.get_statistics().failure_count
                self.job.counts["survived_read_ahead_failures"] += bool(failure_count)
        if error_types:
            self.take_steps()

    def take_steps(self):
        with self.run_launch() as launch:
            launch.wait_for_steps(self.generator.choice([5, 10, 25]))

    def change_index_under_run(self):
        with self.run_launch(step_seconds=0.1) as launch:
            launch.wait_for_steps(10)
            if self.job.branch.checkpoint_ids and self.generator.random() < 0.5:
                self.job.rebuild_index()
            self.job.take_down_files()
            launch.wait_for_steps(10)

    def run_job(self, round_count):
        """Stop at the first launch with a violation, which `job.violations` then has."""
        job, faults = self.job, [self.take_steps, self.change_index_under_run]
        if self.proxy:
            faults += [self.fail_requests, self.delay_requests, self.fail_read_ahead, faults[-1]]
        for round_index in range(round_count):
            starts = [self.fail_constructor, self.kill_during_start, self.fail_before_late_rank]
            starts = [start for start in starts if self.generator.random() < 0.2]
            if job.has_transform and not job.settings.sequence_length and round_index % 4 == 1:
                starts.append(self.return_unpicklable_results)
            for inject_fault in (*starts, self.generator.choice(faults)):
                print(inject_fault.__name__, flush=True)
                inject_fault()
                job.counts[inject_fault.__name__] += 1
                if job.violations:
                    return
            job.apply_operations(self.has_ended)
        weights = {name: weight or 1 for name, weight in job.settings.weights.items()}
        job.settings = job.settings._replace(weights=weights)
        with self.run_launch(step_seconds=0) as launch:
            launch.wait_for_exit()
        if not self.has_ended:
            job.violations.append(("incomplete", f"{launch.name} did not finish"))
        job.audit_locations()
