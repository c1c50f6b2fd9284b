"""Faults of child processes and hosts, most of them in launches with default options."""

import signal
import time
from contextlib import suppress

import psutil

from tests.promises import client, records

DEFAULTS = {"default_options": []}
TRANSFORM_FAULTS = {"transform_faults": []}
# With a deep queue, the transform has already passed the rows that a host fault should hit.
HOST_FAULTS = TRANSFORM_FAULTS | DEFAULTS | {"prefetch_rows": 30}
COORDINATOR_PROCESS = DEFAULTS | {"min_process_count": 10}  # It starts above 8 workers.
LAUNCH_OPTIONS = {
    "kill_pipeline_process": DEFAULTS | TRANSFORM_FAULTS,
    "pause_pipeline_process": DEFAULTS,
    "kill_worker_of_paused_pipeline": DEFAULTS | TRANSFORM_FAULTS,
    "kill_coordinator_process": COORDINATOR_PROCESS,
    "pause_coordinator_process": COORDINATOR_PROCESS,
    "raise_in_training_loop": DEFAULTS,
    "launch_beside_live_run": DEFAULTS,
    "fail_host_briefly": HOST_FAULTS,
    "fail_host_permanently": HOST_FAULTS,
}
MAX_EXIT_SECONDS, MAX_EXCEPTION_EXIT_SECONDS = 60, 15


class ProcessFaults:
    """Fault methods of `Campaign`. Each takes a launch that has its `LAUNCH_OPTIONS`."""

    def record_exit_time(self, launch, max_seconds=MAX_EXIT_SECONDS):
        start_time = time.monotonic()
        launch.wait_for_exit()
        record = records.Exited(launch.name, time.monotonic() - start_time, max_seconds)
        records.Recorder(self.record_directory, "exit").write_record(record)

    def record_survival(self, launch):
        """Record that no fault so far allows `launch` to raise."""
        launch.wait_for_steps(20)
        record = records.SurvivalExpected(launch.name)
        records.Recorder(self.record_directory, "survival").write_record(record)

    def choose_pipeline_process(self, launch):
        return self.generator.choice(launch.find_children("exactstream.pipeline.server"))

    def kill_pipeline_process(self, launch):
        self.choose_pipeline_process(launch).kill()
        self.record_exit_time(launch)

    def pause_pipeline_process(self, launch):
        self.pause_target(self.choose_pipeline_process(launch), launch)
        self.record_survival(launch)

    def kill_worker_of_paused_pipeline(self, launch):
        process = self.choose_pipeline_process(launch)
        process.suspend()
        process.parent().kill()
        try:
            self.record_exit_time(launch)
        finally:
            with suppress(psutil.NoSuchProcess):
                process.kill()

    def kill_coordinator_process(self, launch):
        launch.find_children("run_coordinator")[0].kill()
        self.record_exit_time(launch)

    def pause_coordinator_process(self, launch):
        self.pause_target(launch.find_children("run_coordinator")[0], launch)
        self.record_survival(launch)

    def raise_in_training_loop(self, launch):
        self.generator.choice(launch.processes).send_signal(signal.SIGUSR2)
        self.record_exit_time(launch, MAX_EXCEPTION_EXIT_SECONDS)

    def launch_beside_live_run(self, launch):
        successor = self.start_launch(step_count=20, **DEFAULTS)
        time.sleep(5)
        self.record_survival(launch)
        self.request_stop(launch)
        successor.wait_for_steps(8)

    def start_host_fault(self, launch):
        """Make the transform fail on one rank or on all. Deleting the returned file ends that."""
        rank = self.generator.choice(["0", "all"])
        path = self.record_directory / f"{launch.name}-{rank}.host-fault"
        path.symlink_to(self.generator.choice(list(client.HOST_ERRORS)))  # Created atomically.
        return path

    def fail_host_briefly(self, launch):
        path = self.start_host_fault(launch)
        time.sleep(0.4)
        path.unlink()
        self.record_survival(launch)

    def fail_host_permanently(self, launch):
        self.start_host_fault(launch)
        self.record_exit_time(launch)
