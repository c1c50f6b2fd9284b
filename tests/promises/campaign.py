"""Records one job on this machine through faults and resizes."""

import json
import os
import random
import re
import signal
import time
import warnings
from collections import Counter
from contextlib import ExitStack, closing, suppress
from unittest.mock import patch

import msgspec
import psutil

from exactstream import list_checkpoints
from exactstream.checkpoint.log import read_records
from exactstream.checkpoint.records import CommitRecord, StartRecord
from exactstream.storage import open_store
from tests.promises import client, records
from tests.promises.exchange_faults import EXCHANGE_LAUNCH_OPTIONS, ExchangeFaults, draw_balance
from tests.promises.launch import NO_FAULT_OPTIONS, record_reference, start_workers
from tests.promises.process_faults import LAUNCH_OPTIONS, ProcessFaults
from tests.support import minio
from tests.support.fault_proxy import run_fault_proxy
from tests.support.worker_processes import is_running

PROXY_FAILURES = ("reset", "unavailable", "lost_response", "short_body")
MAX_LAUNCHES_PER_FAULT = 3
READER_STEP_COUNT = 90
TIMEOUT_ERROR_TYPES = {"CheckpointError", "CheckpointOutcomeUnknownError", "CoordinationError"}
TIMEOUT_PATTERN = re.compile(
    r"(waited longer than|within|took over) \w+_seconds|no answer from|"
    r"(did not report within|did not answer for|has been unreachable for) [\d.]+ s"
)
# The errors of a worker that notices only the departure of the one that timed out.
DEPARTURE_PATTERN = re.compile(
    r"cannot be confirmed|has exited|reconnected too late|\bclosed\b(?! after)"
)
INJECTED_FAILURE_PATTERN = re.compile(f"3 checkpoints in a row failed.*{client.SAVE_FAILURE}")
RELAYED_PROCESS_COUNTS = (66, 72)  # The minimum and maximum. Relays start above 64.
RELAY_FAULT_NAMES = ("kill_relay", "pause_relay", "kill_paused_relay", "terminate_all_processes")


def check_timeout_errors(errors, saves=()):
    """Fail unless one of the `Closed` records is a timeout, and the others follow from one.

    After three failed checkpoints, an error quotes only the last. If the client injected that
    failure, the `SaveFinished` records `saves` must show a timeout, and no unexplained failure.
    """
    other_errors = [error for error in errors if not TIMEOUT_PATTERN.search(error.message)]
    if any(INJECTED_FAILURE_PATTERN.search(error.message) for error in other_errors):
        failures = [s for s in saves if s.error_type and client.SAVE_FAILURE not in s.message]
        check_timeout_errors(failures)
        other_errors = [e for e in other_errors if not INJECTED_FAILURE_PATTERN.search(e.message)]
    assert {error.error_type for error in errors} <= TIMEOUT_ERROR_TYPES, errors
    assert len(other_errors) < len(errors), f"no timeout explains {errors}"
    assert all(DEPARTURE_PATTERN.search(error.message) for error in other_errors), errors


class ObjectStore:
    """A MinIO server that can be paused and restarted, behind a fault proxy."""

    def __init__(self, directory, stack):
        self.directory, self.stack = directory, stack
        known_children = set(psutil.Process().children())
        self.server = stack.enter_context(minio.run_minio_server(directory / "minio"))
        (self.supervisor,) = set(psutil.Process().children()) - known_children
        self.bucket = self.server.create_bucket()
        self.proxy = stack.enter_context(run_fault_proxy(self.bucket))
        stack.enter_context(patch.dict(os.environ, self.bucket.environment))

    def send_signal(self, signal_number):
        for process in self.supervisor.children():
            if process.name() == "minio":
                process.send_signal(signal_number)

    def restart_server(self):
        self.send_signal(signal.SIGKILL)
        time.sleep(0.5)
        process = minio.start_process(self.server, self.directory / "minio", self.directory, None)
        self.supervisor = psutil.Process(self.stack.enter_context(process).pid)
        assert minio.wait_until_ready(self.server, process)


class Campaign(ProcessFaults, ExchangeFaults):
    """Each fault method takes a running launch. The launch is killed afterwards."""

    def __init__(self, job_name, epoch_count, directory, store, seed, max_process_count):
        self.store, self.max_process_count = store, max_process_count
        self.generator = random.Random(seed)
        self.record_directory = directory / "records"
        root = store.bucket.url if store else directory
        self.corpus_location, self.checkpoint_location = f"{root}/corpus", f"{root}/checkpoints"
        self.job = records.create_job(job_name, epoch_count)
        self.is_relayed = job_name in records.RELAYED_JOB_NAMES
        self.options = {
            "job": job_name,
            "epoch_count": epoch_count,
            "corpus_location": self.corpus_location,
            "checkpoint_location": self.checkpoint_location,
            "timeout": 6 if self.is_relayed else 3 if self.job.is_balanced else 1.5,
        }
        self.launches = []

    def start_launch(
        self, max_process_count=None, min_process_count=2, with_reader=False, **options
    ):
        choose = self.generator.choice
        if self.generator.random() < 0.3:
            batch_size = choose([7, 12, 24, 31] + [3] * self.job.is_balanced)
            weights = choose([[3, 2, 1], [1, 1, 0], [5, 0, 0.7], [1, 4, 2]])
            if not (self.job.batch_size_target or self.has_pending_skips()):
                self.options.update(global_batch_size=batch_size, weights=weights)
        if self.job.uses_state_dict:
            self.options["state"] = json.dumps(choose(self.list_loadable_states()[-8:] or [None]))
        replica_count = options.setdefault("replica_count", choose([1, 1, 1, 2]))
        process_count = self.generator.randint(2, max_process_count or self.max_process_count)
        process_count = max(process_count, min_process_count)
        if self.is_relayed and not max_process_count:
            process_count = self.generator.randint(*RELAYED_PROCESS_COUNTS)
        name = f"launch-{len(self.launches)}"
        environment = {"EXACTSTREAM_HOST": "127.0.0.1"}
        if run_id := name if "no_faults" in options else choose([name, "reused", None]):
            environment["EXACTSTREAM_RUN_ID"] = run_id
        if self.store:
            environment |= self.store.proxy.bucket.environment
        process_count -= process_count % replica_count
        if self.job.batch_size_target:
            options["multiple_of"] = choose([1, 1, 2, 3])
        if self.job.is_balanced:
            options = self.draw_balance_options("peer_proxy" in options) | options
        options = self.options | options
        if with_reader:
            self.run_reader(f"{name}-reader", process_count, options, environment)
        self.launches.append(
            start_workers(name, process_count, self.record_directory, options, environment)
        )
        return self.launches[-1]

    def draw_balance_options(self, needs_moves):
        if not needs_moves and self.generator.random() < 0.3:
            return {}
        balance = draw_balance(self.generator, self.job.is_packed, needs_moves)
        balance = msgspec.json.encode(balance).decode()
        return {"balance": balance, "shift_labels": self.generator.randrange(2)}

    def run_reader(self, name, process_count, options, environment):
        """Record, without faults, the batches that a launch with `options` must then deliver."""
        options = options | NO_FAULT_OPTIONS | {"read_only": [], "step_seconds": 0}
        options["step_count"] = READER_STEP_COUNT
        environment = environment | {"EXACTSTREAM_RUN_ID": name}
        self.launches.append(
            start_workers(name, process_count, self.record_directory, options, environment)
        )
        self.launches[-1].wait_for_exit()

    def read_log(self):
        with closing(open_store(self.checkpoint_location)) as store:
            return read_records(store)

    def has_pending_skips(self):
        """The checker knows the rows of skipped steps only if the settings stay the same."""
        return any(
            last.latest and last.latest.list_pending_skips() for last in self.read_log()[-1:]
        )

    def can_skip_steps(self):
        """Return whether the settings have stayed the same since a rollback's target."""
        if self.job.batch_size_target:  # A skip changes the later steps of an elastic job.
            return False
        log = self.read_log()
        commits = [record for record in log if isinstance(record, CommitRecord)]
        first_number = commits[-1].latest.run_number if commits else 1
        starts = [record for record in log[first_number - 1 :] if isinstance(record, StartRecord)]
        return all(start.settings == starts[0].settings for start in starts)

    def list_loadable_states(self):
        """Return the results of `state_dict` that no rollback has discarded, oldest first."""
        logs = records.read_logs(self.record_directory)
        saves = sorted(records.select_records(logs, records.SaveFinished), key=lambda s: s.time)
        rollbacks = list(records.select_records(logs, records.RolledBack))
        if not rollbacks:
            return [save.state for save in saves]
        rollback = max(rollbacks, key=lambda record: record.time)
        target_id = rollback.checkpoint_id
        target = {"version": 1, "checkpoint_id": target_id, "step": int(target_id.split("-")[0])}
        later_logs = [log for log in logs if log and log[0].time > rollback.time]
        saves = sorted(
            records.select_records(later_logs, records.SaveFinished), key=lambda s: s.time
        )
        return [target, *(save.state for save in saves)]

    def start_fault_target(self, options):
        """Return a live launch of a job that has a checkpoint, or one that has finished the data.

        Overload alone can exceed a launch's short timeouts. That launch stays in the history, but
        a fault would find nothing in it to hit.
        """
        for _ in range(MAX_LAUNCHES_PER_FAULT):
            with_reader = self.job.is_balanced and self.generator.random() < 0.5
            launch = self.start_launch(with_reader=with_reader, **options)
            launch.wait_for_steps(self.generator.randint(12, 40))
            while not (launch.has_exited_worker() or self.has_saved_checkpoint()):
                launch.wait_for_steps(1)
            exit_codes = set(launch.get_exit_codes())
            assert exit_codes <= {None, 0, 1}, f"{launch.name} exited with {exit_codes}"
            if exit_codes == {None} or 0 in exit_codes:
                return launch
            self.check_timeout_failure(launch)
            self.kill_launches()
        raise TimeoutError(f"{MAX_LAUNCHES_PER_FAULT} launches in a row failed without a fault")

    def check_timeout_failure(self, launch):
        """Fail unless each exited worker raised an error that a timeout explains."""
        exit_codes = [code for code in launch.get_exit_codes() if code is not None]
        logs = records.read_logs(self.record_directory, launch.name)
        errors = records.select_records(logs, records.Closed)
        assert set(exit_codes) == {1}, f"{launch.name} exited with {exit_codes}"
        assert len(errors) >= len(exit_codes), f"{errors=} do not cover {exit_codes=}"
        check_timeout_errors(errors, records.select_records(logs, records.SaveFinished))
        warnings.warn(f"{launch.name} timed out before its fault: {errors}", stacklevel=2)

    def has_saved_checkpoint(self):
        return bool(list_checkpoints(self.checkpoint_location))

    def kill_launches(self):
        for launch in self.launches:
            launch.track_descendants()
            launch.send_signal(signal.SIGKILL)
            launch.wait_for_exit()

    def pause_target(self, target, launch):
        target.send_signal(signal.SIGSTOP)
        time.sleep(self.options["timeout"] * self.generator.choice([1 / 5, 4 / 3, 8 / 3]))
        target.send_signal(signal.SIGCONT)
        launch.wait_for_steps(12)

    def kill_worker(self, launch):
        self.generator.choice(launch.processes[1:]).kill()
        launch.wait_for_exit()

    def kill_coordinator(self, launch):
        launch.processes[0].kill()
        launch.wait_for_exit()

    def kill_during_start(self, launch):
        self.start_launch()
        time.sleep(self.generator.uniform(0.1, 1))

    def pause_worker(self, launch):
        self.pause_target(self.generator.choice(launch.processes[1:]), launch)

    def pause_coordinator(self, launch):
        self.pause_target(launch.processes[0], launch)

    def cut_connections(self, launch):
        for _ in range(4):
            self.generator.choice(launch.processes).send_signal(signal.SIGUSR1)
            launch.wait_for_steps(3)

    def supersede_paused_run(self, launch):
        launch.send_signal(signal.SIGSTOP)
        successor = self.start_launch(step_count=20)
        successor.wait_for_steps(self.generator.choice([1, 8]))
        launch.send_signal(signal.SIGCONT)
        launch.wait_for_exit()

    def supersede_live_run(self, launch):
        self.start_launch(step_count=20).wait_for_steps(8)

    def request_stop(self, launch):
        self.generator.choice(launch.processes).terminate()
        launch.wait_for_exit()

    def roll_back_live_run(self, launch):
        skip_count = 0 if self.job.uses_state_dict else self.generator.choice([1, 3, 6])
        skip_count *= self.can_skip_steps()
        if self.job.retained_checkpoint_count:  # It would expire the target within a second.
            launch.send_signal(signal.SIGSTOP)
        client.roll_back_job(self.checkpoint_location, self.record_directory, skip_count)
        launch.send_signal(signal.SIGCONT)
        launch.wait_for_exit()

    def fail_store_requests(self, launch):
        for failure in self.generator.sample(PROXY_FAILURES, len(PROXY_FAILURES)):
            fraction = self.generator.choice([0.3, 1])
            self.store.proxy.set_faults(failure=failure, failure_fraction=fraction)
            time.sleep(0.4)
        self.store.proxy.set_faults()
        launch.wait_for_steps(12)

    def delay_commit_past_restart(self, launch):
        """Hold a dead coordinator's log append in the proxy while the next run starts."""
        self.store.proxy.set_faults(latency_seconds=2, method="PUT", path_substring="/log/")
        time.sleep(0.5)
        launch.send_signal(signal.SIGKILL)
        self.store.proxy.set_faults()
        self.start_launch().wait_for_steps(12)

    def pause_store(self, launch):
        self.pause_target(self.store, launch)

    def kill_store(self, launch):
        self.store.restart_server()
        launch.wait_for_steps(12)

    def kill_relay(self, launch):
        launch.find_relay().kill()
        launch.wait_for_steps(30)  # More than the workers can take without a checkpoint's result.
        assert not launch.has_exited_worker(), f"{launch.name} did not outlive its relay"

    def pause_relay(self, launch):
        with suppress(psutil.NoSuchProcess):  # Rank 0 kills the relay if the run times out.
            self.pause_target(launch.find_relay(), launch)

    def kill_paused_relay(self, launch):
        """Lose the messages that are queued for the relay in both directions."""
        launch.find_relay().suspend()
        time.sleep(1)
        self.kill_relay(launch)

    def terminate_all_processes(self, launch):
        """Send SIGTERM as a scheduler does. The relay must remain for the last checkpoint."""
        launch.find_relay()
        for process in filter(is_running, launch.descendants):
            process.terminate()
        launch.send_signal(signal.SIGTERM)
        launch.wait_for_exit()
        logs = records.read_logs(self.record_directory, launch.name)
        assert len(records.select_records(logs, records.Ended)) == len(launch.processes)
        assert "relay process" not in (self.record_directory / f"{launch.name}.stderr").read_text()

    def list_faults(self):
        faults = [
            self.roll_back_live_run,
            self.kill_worker,
            self.kill_coordinator,
            self.kill_during_start,
            self.pause_worker,
            self.pause_coordinator,
            self.cut_connections,
            self.supersede_paused_run,
            self.supersede_live_run,
            self.request_stop,
            *(getattr(self, name) for name in LAUNCH_OPTIONS),
        ]
        if self.store:
            faults += [self.fail_store_requests, self.delay_commit_past_restart]
            faults += [self.pause_store, self.kill_store]
        if self.job.is_balanced:
            faults += [getattr(self, name) for name in EXCHANGE_LAUNCH_OPTIONS]
        if self.is_relayed:
            faults += [getattr(self, name) for name in RELAY_FAULT_NAMES]
        return self.generator.sample(faults, len(faults))

    def iterate_faults(self, fault_names, seconds):
        yield from (getattr(self, name) for name in fault_names)
        deadline, faults = time.monotonic() + seconds, []
        while time.monotonic() < deadline:
            faults = faults or self.list_faults()
            yield faults.pop()

    def finish_job(self):
        """Finish without faults, beside a read-only job that must not disturb the run."""
        if self.has_pending_skips():  # The settings change below.
            self.start_launch(step_count=20, **NO_FAULT_OPTIONS).wait_for_exit()
        options = NO_FAULT_OPTIONS | {"weights": [3, 2, 1], "global_batch_size": 24}
        launch = self.start_launch(step_seconds=0.002, replica_count=1, **options)
        launch.wait_for_steps(20)
        reader = self.start_launch(2, read_only=[], replica_count=2, step_count=20, **options)
        reader.wait_for_exit()
        launch.wait_for_exit()
        client.audit_location(self.checkpoint_location, self.record_directory)
        record_reference(self.options["job"], self.corpus_location, self.record_directory)


def record_job(
    job_name,
    store_name,
    directory,
    *,
    epoch_count,
    max_process_count,
    fault_names=(),
    seconds=0,
    seed=0,
):
    """Inject `fault_names`, then random faults for `seconds`. Return the count of each."""
    directory.mkdir(parents=True, exist_ok=True)
    fault_counts = Counter()
    with ExitStack() as stack:
        store = ObjectStore(directory, stack) if store_name == "minio" else None
        seed = f"{job_name}/{store_name}/{seed}"
        campaign = Campaign(job_name, epoch_count, directory, store, seed, max_process_count)
        stack.callback(campaign.kill_launches)
        client.create_corpus(campaign.corpus_location)
        for inject_fault in campaign.iterate_faults(fault_names, seconds):
            options = (LAUNCH_OPTIONS | EXCHANGE_LAUNCH_OPTIONS).get(inject_fault.__name__, {})
            launch = campaign.start_fault_target(options)
            if 0 in launch.get_exit_codes():
                break  # The data has ended.
            launch.track_descendants()
            with (directory / "faults.log").open("a") as log_file:
                print(time.time(), launch.name, inject_fault.__name__, file=log_file)
            inject_fault(launch)
            fault_counts[inject_fault.__name__] += 1
            campaign.kill_launches()
        campaign.kill_launches()
        campaign.finish_job()
    return fault_counts


def record_scripted_job(job_name, directory, *, epoch_count, **last_options):
    """Record resumes, a rollback and a reader in sequence, so that timing shapes no run."""
    campaign = Campaign(job_name, epoch_count, directory, None, job_name, max_process_count=3)
    client.create_corpus(campaign.corpus_location)
    options = NO_FAULT_OPTIONS | {"weights": [3, 2, 1], "global_batch_size": 24, "replica_count": 1}

    def run_launch(**changes):
        campaign.start_launch(**options | changes).wait_for_exit()

    try:
        run_launch(step_count=20)
        skip_count = 0 if campaign.job.batch_size_target else 3
        assert campaign.can_skip_steps() == bool(skip_count)
        client.roll_back_job(campaign.checkpoint_location, campaign.record_directory, skip_count)
        run_launch(step_count=20)
        run_launch(step_count=20, read_only=[], replica_count=2)
        run_launch(step_seconds=0.002, **last_options)
    finally:
        campaign.kill_launches()
    client.audit_location(campaign.checkpoint_location, campaign.record_directory)
    record_reference(job_name, campaign.corpus_location, campaign.record_directory)
