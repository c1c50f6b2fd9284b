"""The faults: what happens to which process at which stage, and what must follow from it.

Each `inject_*` function runs one launch and returns whether its fault took effect.
"""

import signal
import time
from contextlib import contextmanager, suppress
from itertools import product
from typing import NamedTuple

from exactstream import CheckpointError, list_checkpoints, roll_back_to_checkpoint
from exactstream.testing.events import CheckpointRequested, ErrorRaised, RunJoined
from tests.faults.job import CHECKPOINT_TIMEOUT_SECONDS, LAUNCH_STEP_COUNT
from tests.faults.launch import Launch
from tests.faults.worker import DISK_ERROR_MARKER, DROPPED_MESSAGE_MARKER, Breakpoint

# The stages of one checkpoint, in order. "unsynced-" lies between link() and the directory's fsync.
CHECKPOINT_STAGES = [
    "before-save",
    "before-report",
    "after-report",
    "before-bad-rows",
    "before-manifest",
    "unsynced-manifest",
    "before-commit",
    "unsynced-commit",
    "after-commit",
    "after-outcome",  # Only one worker has been told of the commit.
    "acknowledged",
    "before-expiry",
    "after-expiry",  # The expired manifest is not deleted yet.
]
START_STAGES = ["before-start-record", "after-start-record"]
ITERATION_STAGES = ["mid-step", "before-split-summary", "after-split-table"]
ALL_STAGES = [*START_STAGES, *ITERATION_STAGES, *CHECKPOINT_STAGES, "before-leave"]
SEND_STAGES = [
    f"before-{message}"
    for message in ("report", "outcome", "split-summary", "split-table", "leave")
]
MESSAGE_STAGES = [*SEND_STAGES, *(stage.replace("before-", "after-") for stage in SEND_STAGES)]
WRITE_STAGES = ["before-bad-rows", "before-manifest", "before-commit", "before-expiry"]
DISK_STAGES = [*WRITE_STAGES, "unsynced-manifest", "unsynced-commit"]
WORKER_STAGE_SUFFIXES = ("mid-step", "save", "report", "split-summary", "acknowledged", "leave")

CONNECTION_ACTIONS = ["close-connection", "drop-messages", "truncate-message"]
DISK_ACTIONS = ["full-disk", "io-error"]
PROXY_ACTIONS = ["reset", "hang", "unavailable", "lost_response"]
TARGETS = ["coordinator", "worker", "all"]
RUN_IDS = {"new-run-id": None, "reused-run-id": "reused", "no-run-id": ""}
CHECKPOINT_ERRORS = {"CheckpointError", "CheckpointOutcomeUnknownError"}
LOST_PEER_ERRORS = {"CoordinationError", "BarrierError", *CHECKPOINT_ERRORS}
SUPERSEDED_ERRORS = {"RunSupersededError", "BarrierError"}
# For a run that stays at a breakpoint while another one starts or ends.
LONG_TIMEOUTS = "--wait-for-checkpoints --checkpoint-timeout 600 --peer-timeout 600"
LONG_PAUSE_SECONDS = CHECKPOINT_TIMEOUT_SECONDS + 2
MAX_SECONDS_AFTER_FAULT = 60


class Fault(NamedTuple):
    """`variant` is one of `TARGETS` for a signal, or of `RUN_IDS` for a second launch."""

    action: str
    stage: str
    variant: str = ""

    def __str__(self):
        return ":".join(filter(None, self))

    @property
    def launch_count(self):
        return 2 if self.action in ("supersede", "relaunch", "overlap") else 1

    def is_possible(self, *, is_remote):
        if is_remote:
            return self.action not in DISK_ACTIONS and not self.stage.startswith("unsynced-")
        return self.action not in PROXY_ACTIONS


def list_faults(*, is_remote):
    running_stages = [*ITERATION_STAGES, *CHECKPOINT_STAGES]
    combinations = [
        *product(["kill", "short-pause", "long-pause"], ALL_STAGES, TARGETS),
        *product(["supersede"], [*START_STAGES, *running_stages], RUN_IDS),
        *product(["relaunch"], [*START_STAGES, "mid-step", "after-commit"], RUN_IDS),
        *product(["overlap"], ["after-commit", "acknowledged"], RUN_IDS),
        *product(["rollback"], ["mid-step", *CHECKPOINT_STAGES]),
        *product(["close-connection", "drop-messages"], MESSAGE_STAGES),
        *product(["truncate-message"], SEND_STAGES),
        *product(DISK_ACTIONS, DISK_STAGES),
        *product(["io-error"], ["before-start-record", "mid-step"]),
        *product(PROXY_ACTIONS, ["before-start-record", "mid-step", *WRITE_STAGES]),
    ]
    faults = (Fault(*fields) for fields in combinations)
    return [fault for fault in faults if fault.is_possible(is_remote=is_remote)]


def parse_faults(text):
    """Parse `ACTION:STAGE[:VARIANT]` entries that are separated by whitespace."""
    return [Fault(*entry.split(":")) for entry in text.split()]


def inject_fault(job, fault, injectors=None):
    """Call the injector of `fault.action`, and bound the time until its processes had exited."""
    injectors = injectors or {
        "kill": inject_kill,
        "short-pause": inject_pause,
        "long-pause": inject_pause,
        "supersede": inject_newer_run,
        "relaunch": inject_relaunch,
        "overlap": inject_overlapping_launch,
        "rollback": inject_rollback,
        **dict.fromkeys(CONNECTION_ACTIONS, inject_connection_fault),
        **dict.fromkeys(DISK_ACTIONS, inject_disk_fault),
        **dict.fromkeys(PROXY_ACTIONS, inject_object_store_fault),
    }
    first_launch_index = len(job.launches)
    try:
        has_effect = injectors[fault.action](job, fault)
        slowest_launch = max(job.launches[first_launch_index:], key=Launch.get_exit_delay)
        job.exit_delays.append((fault, slowest_launch.get_exit_delay()))
        slowest_launch.check_exit_delay(MAX_SECONDS_AFTER_FAULT)
        return has_effect
    except StageNotReachedError:
        return False
    except Exception as error:
        error.add_note(f"during the fault {fault}")
        raise


class StageNotReachedError(Exception):
    """The launch succeeded without passing the stage, such as a checkpoint without bad rows."""


@contextmanager
def launch_until_stage(job, fault, options="", **launch_options):
    """Yield a launch, the rank that is blocked at the fault's stage, and the target ranks."""
    world_size = job.generator.choice([3, 4] if "outcome" in fault.stage else [2, 2, 2, 3, 3, 5])
    world_size += job.extra_worker_count
    worker_rank = job.generator.randrange(1, world_size)
    rank = worker_rank if fault.stage.endswith(WORKER_STAGE_SUFFIXES) else 0
    targets = select_targets(fault, worker_rank, world_size)
    breakpoints = {rank: [Breakpoint(fault.stage, draw_skip_count(job, fault), fault.action)]}
    if fault.stage in START_STAGES:  # The barrier cannot tell that a rank will never connect.
        launch_options["lock_step"] = False
    with job.start_launch(world_size, breakpoints, options, **launch_options) as launch:
        if launch.wait_for_breakpoint(rank) is None:
            launch.check_success()
            raise StageNotReachedError
        yield launch, rank, targets


def select_targets(fault, worker_rank, world_size):
    return {"coordinator": [0], "worker": [worker_rank]}.get(fault.variant, range(world_size))


def draw_skip_count(job, fault):
    if fault.stage in START_STAGES or fault.stage.endswith(("leave", "expiry")):
        return 0
    if fault.stage == "mid-step":
        return job.generator.randrange(LAUNCH_STEP_COUNT // 2)
    return job.generator.randrange(2)


def check_undisturbed(launch):
    launch.check_success()
    assert launch.read_failed_checkpoints() == [], "a checkpoint failed"


def check_finished(launch, error_types):
    """Only the last checkpoint's error may end a worker, and it must: `consume` raises it."""
    exit_codes, errors = launch.wait_for_exit(), launch.read_events(ErrorRaised)
    resumed = next((join.resumed_checkpoint for join in launch.read_events(RunJoined)), None)
    stop_step = (resumed.step if resumed else 0) + LAUNCH_STEP_COUNT
    failures = sorted(e.message for e in launch.read_failed_checkpoints() if e.step == stop_step)
    assert sorted(f"{e.error_type}: {e.message}" for e in errors) == failures, (errors, failures)
    assert {error.error_type for error in errors} <= error_types, errors
    assert list(filter(None, exit_codes)) == [2] * len(failures), "a worker failed"
    if failures:  # The pause, which ended at `fault_time`, must have hit each failed checkpoint.
        start_time = launch.fault_time - LONG_PAUSE_SECONDS
        earlier = [event for event in launch.read_failed_checkpoints() if event.step != stop_step]
        assert all(event.outcome == "unknown" and event.time > start_time for event in earlier)
        requests = launch.read_events(CheckpointRequested)
        assert min(e.time for e in requests if e.step == stop_step) < launch.fault_time


def check_error_types(launch, expected_types):
    """The workers must end by themselves, and without an unexpected exception."""
    assert set(launch.wait_for_exit()) <= {0, 2, -signal.SIGKILL}, "a worker crashed"
    error_types = [event.error_type for event in launch.read_events(ErrorRaised)]
    assert set(error_types) <= expected_types, f"unexpected errors: {error_types}"
    return error_types


def inject_kill(job, fault, **launch_options):
    with launch_until_stage(job, fault, **launch_options) as (launch, rank, targets):
        launch.track_descendants()
        has_effect = launch.send_signal(signal.SIGKILL, targets)
        if rank not in targets:
            launch.release_breakpoint(rank)
        check_error_types(launch, LOST_PEER_ERRORS)
    return has_effect


def inject_pause(job, fault):
    """A pause beyond the checkpoint timeout may cost that checkpoint, but never the run."""
    is_long = fault.action == "long-pause"
    options = "--wait-for-checkpoints" * is_long
    with launch_until_stage(job, fault, options) as (launch, rank, targets):
        has_effect = launch.send_signal(signal.SIGSTOP, targets)
        launch.release_breakpoint(rank)
        time.sleep(LONG_PAUSE_SECONDS if is_long else job.generator.uniform(0.05, 1))
        launch.send_signal(signal.SIGCONT, targets)
        if is_long:
            check_finished(launch, CHECKPOINT_ERRORS if 0 in targets else {"CheckpointError"})
        else:
            check_undisturbed(launch)
    return has_effect


def inject_connection_fault(job, fault):
    with launch_until_stage(job, fault) as (launch, rank, _):
        launch.release_breakpoint(rank)
        check_undisturbed(launch)
    return fault.action != "drop-messages" or DROPPED_MESSAGE_MARKER in launch.read_output(rank)


def inject_disk_fault(job, fault):
    """EIO is retried. A full disk fails one checkpoint, after which the worker frees space."""
    is_full = fault.action == "full-disk"
    with launch_until_stage(job, fault, "--wait-for-checkpoints" * is_full) as (launch, rank, _):
        launch.release_breakpoint(rank)
        launch.check_success()
        failures = launch.read_failed_checkpoints()
        assert len(failures) in (0, len(launch.ranks) * is_full), f"failures: {failures}"
        assert all("No space left on device" in failure.message for failure in failures), failures
        return DISK_ERROR_MARKER in launch.read_output(rank)


def inject_object_store_fault(job, fault):
    with launch_until_stage(job, fault) as (launch, rank, _):
        job.proxy.clear_requests()
        job.proxy.set_faults(
            failure=fault.action,
            failure_count=1 if fault.action == "hang" else job.generator.randint(1, 4),
            method="GET" if fault.stage == "mid-step" else "PUT",
        )
        launch.release_breakpoint(rank)
        check_undisturbed(launch)
    job.proxy.set_faults()
    return job.proxy.get_statistics().failure_count > 0


def inject_newer_run(job, fault):
    """Stop a whole run, and continue it once a newer one has started or saved a checkpoint."""
    run_id = RUN_IDS[fault.variant]
    with launch_until_stage(job, fault, run_id=run_id) as (old_launch, rank, _):
        old_launch.send_signal(signal.SIGSTOP, old_launch.ranks)
        breakpoints = {0: [Breakpoint(job.generator.choice(["mid-step", "acknowledged"]))]}
        world_size = job.generator.choice([1, 2, len(old_launch.ranks)])
        with job.start_launch(world_size, breakpoints, LONG_TIMEOUTS, run_id=run_id) as launch:
            assert launch.wait_for_breakpoint(0), "the newer run did not start"
            old_launch.release_breakpoint(rank)
            old_launch.send_signal(signal.SIGCONT, old_launch.ranks)
            if fault.stage in START_STAGES and run_id is not None:
                # Until their run starts, workers follow the newest address, which rejects them.
                check_error_types(old_launch, {*SUPERSEDED_ERRORS, "CoordinationError"})
                errors = old_launch.read_events(ErrorRaised)
                assert len(errors) == len(old_launch.ranks), "a superseded worker succeeded"
                assert "superseded by a newer run" in old_launch.read_output(0)
            else:
                check_error_types(old_launch, SUPERSEDED_ERRORS)
            launch.release_breakpoint(0)
            check_undisturbed(launch)
    return True


def inject_relaunch(job, fault):
    """Kill the coordinator, and launch again while its workers still try to reconnect."""
    launch_options = {"run_id": RUN_IDS[fault.variant], "lock_step": False}
    with launch_until_stage(job, fault, **launch_options) as (old_launch, rank, _):
        has_effect = old_launch.send_signal(signal.SIGKILL, [0])
        if rank:
            old_launch.release_breakpoint(rank)
        with job.start_launch(len(old_launch.ranks), **launch_options) as launch:
            if fault.stage in START_STAGES and launch_options["run_id"] is not None:
                # An old worker whose run never started can claim its rank before the new one does.
                check_error_types(launch, {"CoordinationError"})
                exit_codes = zip(old_launch.wait_for_exit(), launch.wait_for_exit(), strict=True)
                assert all(codes.count(0) == 1 for codes in exit_codes), "not one worker per rank"
            else:
                check_undisturbed(launch)
        check_error_types(old_launch, LOST_PEER_ERRORS)
    return has_effect


def inject_overlapping_launch(job, fault):
    """A live run saves further checkpoints after a new launch has begun to prefetch."""
    run_id = RUN_IDS[fault.variant]
    with launch_until_stage(job, fault, LONG_TIMEOUTS, run_id=run_id) as (old_launch, rank, _):
        breakpoints = {0: [Breakpoint("before-start-record")]}
        options = f"{LONG_TIMEOUTS} --supersede"
        with job.start_launch(2, breakpoints, options, run_id=run_id) as launch:
            assert launch.wait_for_breakpoint(0) is not None, "the new launch failed"
            old_launch.release_breakpoint(rank)
            check_undisturbed(old_launch)
            expected_step = list_checkpoints(job.checkpoint_location)[-1].step
            launch.release_breakpoint(0)
            check_undisturbed(launch)
            joins = launch.read_events(RunJoined)
            assert {join.resumed_checkpoint.step for join in joins} == {expected_step}
    return True


def inject_rollback(job, fault):
    with launch_until_stage(job, fault) as (launch, rank, _):
        has_effect = False
        for checkpoint in list_checkpoints(job.checkpoint_location)[:1]:
            with suppress(CheckpointError):  # The live run has expired it meanwhile.
                roll_back_to_checkpoint(job.checkpoint_location, checkpoint.checkpoint_id)
                has_effect = True
        launch.release_breakpoint(rank)
        check_error_types(launch, SUPERSEDED_ERRORS)
    return has_effect
