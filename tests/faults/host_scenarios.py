"""Faults of a worker's host or training script, in jobs with the loader's default timeouts.

Those timeouts are many minutes, so a process that exits in time has detected the fault. Each
`inject_*` function runs one launch and returns whether its fault took effect.
"""

import time
from contextlib import contextmanager, suppress
from itertools import product

import psutil

from exactstream import iterate_bad_rows, list_checkpoints
from exactstream.testing.events import ErrorRaised
from tests.faults import faulty_transform
from tests.faults.faulty_transform import (
    HOST_ERRORS,
    TRIGGER_VARIABLE,
    FaultTrigger,
)
from tests.faults.job import FaultJob
from tests.faults.scenarios import (
    ALL_STAGES,
    CHECKPOINT_STAGES,
    LOST_PEER_ERRORS,
    START_STAGES,
    TARGETS,
    WORKER_STAGE_SUFFIXES,
    Fault,
    check_error_types,
    check_undisturbed,
    draw_skip_count,
    inject_fault,
    inject_kill,
    launch_until_stage,
    select_targets,
)
from tests.faults.worker import SCRIPT_EXIT_CODES, Breakpoint

MAX_SECONDS_AFTER_EXCEPTION = 15
# A brief fault ends after a time, a counted one after a number of calls, and a lasting one never.
TRANSFORM_ACTIONS = ["transform-brief", "transform-counted", "transform-lasting"]
TRANSFORM_ERRORS = {"TransformError", "TooManyBadRowsError"}
SCRIPT_STAGES = ["mid-step", "before-save", "after-save", "during-model-save"]
CHILD_STAGES = ["mid-step", "before-save", "before-report", "after-report", "acknowledged"]
# The main function, which is in the command line, of the child that each action kills.
CHILD_FUNCTION_NAMES = {
    "crash-pipeline-process": "run_pipeline",
    "crash-coordinator-process": "run_coordinator",
}
# Only a job's first fault can be one of these: the transform has not yet accepted any row.
FIRST_LAUNCH_FAULTS = [Fault(*f) for f in product(TRANSFORM_ACTIONS, ["first-launch"], TARGETS)]


class HostFaultJob(FaultJob):
    """A `FaultJob` with the default timeouts and a transform that a `FaultTrigger` controls.

    With `is_large`, each launch has enough workers that its coordinator is a separate process.
    """

    timeout_options = ""

    def __init__(self, directory, seed, launch_count, *, is_large=False, **options):
        # A lasting fault needs a longer launch, to get past the rows that were prefetched.
        super().__init__(directory, seed, 2 * launch_count, **options)
        self.transform = f"{faulty_transform.__name__}:tokenize_row"
        self.variables[TRIGGER_VARIABLE] = str(self.directory)
        if is_large:
            self.extra_worker_count = 7
            self._options += " --split-count 48"  # Every rank must have rows to transform.


def list_host_faults(*, is_remote):
    running_stages = [stage for stage in ALL_STAGES if stage not in START_STAGES]
    combinations = [
        *product(TRANSFORM_ACTIONS, ["resume", "mid-step"], TARGETS),
        *product(SCRIPT_EXIT_CODES, SCRIPT_STAGES, TARGETS),
        *product(["crash"], running_stages, ["coordinator", "worker"]),
    ]
    faults = (Fault(*fields) for fields in combinations)
    return [fault for fault in faults if fault.is_possible(is_remote=is_remote)]


def list_large_job_faults(*, is_remote):
    """Omit the stages of the coordinator, because its own process has no breakpoints."""
    suffixes = (*WORKER_STAGE_SUFFIXES, "resume")
    return [f for f in list_host_faults(is_remote=is_remote) if f.stage.endswith(suffixes)]


def list_child_faults(*, is_remote):
    combinations = [
        *product(["crash-pipeline-process"], CHILD_STAGES, TARGETS),
        *product(["crash-coordinator-process"], CHILD_STAGES, ["coordinator"]),
    ]
    return [Fault(*fields) for fields in combinations]


def inject_host_fault(job, fault):
    injectors = {
        **dict.fromkeys(TRANSFORM_ACTIONS, inject_transient_transform_fault),
        "transform-lasting": inject_lasting_transform_fault,
        **dict.fromkeys(SCRIPT_EXIT_CODES, inject_script_exit),
        "crash": inject_crash,
        **dict.fromkeys(CHILD_FUNCTION_NAMES, inject_child_crash),
    }
    has_effect = inject_fault(job, fault, injectors)
    listed_rows = iterate_bad_rows(job.checkpoint_location)
    good_rows = [row for row in listed_rows if row.row_id not in job.bad_row_ids[row.source]]
    assert not good_rows, f"{fault} listed {len(good_rows)} good rows, such as {good_rows[0]}"
    return has_effect


def draw_ranks(job, fault):
    """Return a world size and the target ranks."""
    world_size = job.generator.choice([2, 3, 4]) + job.extra_worker_count
    return world_size, select_targets(fault, job.generator.randrange(1, world_size), world_size)


def draw_lock_step(job, fault):
    """The barrier detects only the exit of a rank that has connected, which takes one step."""
    is_after_first_step = fault.stage in CHECKPOINT_STAGES or fault.stage.endswith("save")
    return is_after_first_step and job.generator.random() < 0.3


def inject_crash(job, fault):
    """SIGKILL one rank. `inject_fault` bounds the time until the others have exited."""
    return inject_kill(job, fault, lock_step=draw_lock_step(job, fault))


def inject_child_crash(job, fault):
    """SIGKILL a child of each target. The launch has no stop step, so every rank must raise."""
    options = "--stop-step 1000000"
    with launch_until_stage(job, fault, options, lock_step=False) as (launch, rank, targets):
        launch.track_descendants()
        children = [
            child
            for worker in launch.list_running_workers(targets)
            for child in psutil.Process(worker.pid).children()
            if CHILD_FUNCTION_NAMES[fault.action] in " ".join(child.cmdline())
        ]
        assert children, "the targets have no such child process"
        for child in children:
            with suppress(psutil.NoSuchProcess):  # The first kill has ended the run.
                child.kill()
        launch.release_breakpoint(rank)
        error_types = check_error_types(launch, {"TransformError", *LOST_PEER_ERRORS})
        assert len(error_types) == len(launch.ranks), "a worker finished despite the fault"
    return True


def inject_script_exit(job, fault):
    """The training loop raises or calls `sys.exit`, with or without closing the loader."""
    world_size, targets = draw_ranks(job, fault)
    exit_point = Breakpoint(fault.stage, draw_skip_count(job, fault), fault.action)
    breakpoints = {rank: [exit_point] for rank in targets}
    with job.start_launch(world_size, breakpoints, lock_step=draw_lock_step(job, fault)) as launch:
        assert all(map(launch.wait_for_breakpoint, targets)), "a worker exited before the fault"
        launch.track_descendants()
        for rank in targets:
            launch.release_breakpoint(rank)
        for rank, exit_code in enumerate(launch.wait_for_exit()):
            expected_codes = [SCRIPT_EXIT_CODES[fault.action]] if rank in targets else [0, 2]
            assert exit_code in expected_codes, f"rank {rank} exited with {exit_code}"
        error_types = {event.error_type for event in launch.read_events(ErrorRaised)}
        assert error_types <= {"FloatingPointError", "SystemExit", *LOST_PEER_ERRORS}, error_types
        launch.check_exit_delay(MAX_SECONDS_AFTER_EXCEPTION)
    return True


@contextmanager
def launch_with_transform_fault(job, fault, options=""):
    """Yield a launch and the triggers of its target ranks, once a call has failed on one."""
    if fault.stage == "resume" and not list_checkpoints(job.checkpoint_location):
        with job.start_launch(2) as launch:
            check_undisturbed(launch)
    world_size, targets = draw_ranks(job, fault)
    triggers = [FaultTrigger(job.directory, rank) for rank in targets]
    error_name = job.generator.choice(list(HOST_ERRORS))
    is_counted = fault.action == "transform-counted"
    max_failure_count = job.generator.choice([1, 2, 3, 10, 100]) if is_counted else None

    def start_faults():
        for trigger in triggers:
            trigger.start_fault(error_name, max_failure_count)

    breakpoints = {}
    if fault.stage == "mid-step":
        breakpoints[targets[0]] = [Breakpoint(fault.stage, draw_skip_count(job, fault))]
    else:
        start_faults()
    with job.start_launch(world_size, breakpoints, options, lock_step=False) as launch:
        for rank in breakpoints:
            assert launch.wait_for_breakpoint(rank), "a worker exited before the fault"
            start_faults()
            launch.release_breakpoint(rank)
        launch.wait_until(
            lambda: has_failed_call(triggers) or launch.has_exited_worker(), "a failed call"
        )
        launch.track_descendants()
        yield launch, triggers
    end_faults(triggers)


def has_failed_call(triggers):
    return any(trigger.count_failures() for trigger in triggers)


def end_faults(triggers):
    for trigger in triggers:
        trigger.end_fault()


def inject_transient_transform_fault(job, fault):
    """The fault ends within the default retries, so it may cost only time."""
    duration_seconds = job.generator.uniform(0.01, 0.5)
    with launch_with_transform_fault(job, fault) as (launch, triggers):
        if fault.action == "transform-brief":
            time.sleep(duration_seconds)
            end_faults(triggers)
        launch.fault_time = time.time()
        check_undisturbed(launch)
    return has_failed_call(triggers)


def inject_lasting_transform_fault(job, fault):
    """The launch has no stop step, so it must raise instead of skipping the remaining rows."""
    with launch_with_transform_fault(job, fault, "--stop-step 1000000") as (launch, triggers):
        error_types = check_error_types(launch, TRANSFORM_ERRORS | LOST_PEER_ERRORS)
        assert TRANSFORM_ERRORS & set(error_types), f"no error names the transform: {error_types}"
        assert 0 not in launch.get_exit_codes(), "a worker finished despite the fault"
        # The first rank to exhaust its retries raises right after its last failed call.
        launch.fault_time = min(t.get_last_failure_time() for t in triggers if t.count_failures())
        launch.check_exit_delay(MAX_SECONDS_AFTER_EXCEPTION)
    return True
