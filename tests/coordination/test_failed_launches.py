"""A launch that fails on one rank fails on all, with the cause, and no later launch fails."""

import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import pytest

from exactstream import Loader, LoaderOptions, TimeoutOptions
from exactstream.errors import ConfigurationError, CoordinationError
from exactstream.runtime.static.run import Run
from exactstream.storage import open_store
from tests.coordination import launch_worker
from tests.support.loader_jobs import start_ranks, wait_until
from tests.support.progress import save_progress, save_state

pytestmark = pytest.mark.timeout(180)

ROW_COUNT = 2000
MAX_ERROR_SECONDS = 30
SHORT_TIMEOUTS = {"timeouts": {"launch_error_seconds": 1}}
LATE_RANK_TIMEOUTS = {
    "timeouts": {"launch_error_seconds": 2, "join_seconds": 25, "peer_seconds": 25}
}


def describe_attempt(arguments, delays=(), overrides=(), awaited_files=()):
    """By rank, `awaited_files` has the files of `launch_worker` that must precede the attempt."""
    fields = {"arguments": arguments, "delays": dict(delays), "overrides": dict(overrides)}
    return json.dumps(fields | {"awaited_files": dict(awaited_files)})


def start_rank(directory, rank, world_size, *attempts):
    return subprocess.Popen(
        [sys.executable, launch_worker.__file__, directory, *attempts],
        env=os.environ | {"RANK": str(rank), "WORLD_SIZE": str(world_size)},
    )


def read_outcomes(directory, ranks):
    """Return the outcomes by attempt and rank."""
    by_rank = [json.loads((directory / f"{rank}.json").read_text()) for rank in ranks]
    return list(zip(*by_rank, strict=True))


def run_processes(directory, world_size, *attempts, ranks=None):
    ranks = ranks or range(world_size)
    with ExitStack() as stack:
        processes = [start_rank(directory, rank, world_size, *attempts) for rank in ranks]
        for process in processes:
            stack.callback(process.kill)
        assert [process.wait() for process in processes] == [0] * len(ranks)
    return read_outcomes(directory, ranks)


def run_torchrun(directory, world_size, *attempts):
    pytest.importorskip("torch")
    command = [sys.executable, "-m", "torch.distributed.run", f"--nproc-per-node={world_size}"]
    command += ["--rdzv-backend=c10d", "--rdzv-endpoint=127.0.0.1:0", "--local-addr=127.0.0.1"]
    environment = os.environ | {"GLOO_SOCKET_IFNAME": "lo"}
    command += [launch_worker.__file__, directory, *attempts]
    subprocess.run(command, env=environment, check=True)
    return read_outcomes(directory, range(world_size))


def check_failure(outcomes, cause):
    for outcome in outcomes:
        assert cause in outcome.get("error", "no error")
        assert outcome["seconds"] < MAX_ERROR_SECONDS


def check_success(outcomes):
    assert [outcome["error"] for outcome in outcomes if "error" in outcome] == []
    assert sorted(i for outcome in outcomes for i in outcome["row_ids"]) == list(range(ROW_COUNT))


@pytest.fixture(params=["file system", "MinIO"])
def stored_arguments(request, arguments):
    if request.param == "MinIO":
        arguments["checkpoint_location"] = f"{request.getfixturevalue('bucket').url}/run"
    return arguments


@pytest.fixture
def missing_index(tmp_path):
    return {"index_location": str(tmp_path / "missing-index")}


@pytest.mark.parametrize(
    ("world_size", "failing_ranks"), [(3, [0]), (3, [2]), (3, [0, 1, 2]), (9, [0]), (9, [4, 5])]
)
def test_constructor_error_reaches_all_ranks_and_their_retry_succeeds(
    stored_arguments, missing_index, tmp_path, world_size, failing_ranks
):
    overrides = dict.fromkeys(failing_ranks, missing_index)
    failed, corrected = run_processes(
        tmp_path,
        world_size,
        describe_attempt(stored_arguments, {1: 1}, overrides),
        describe_attempt(stored_arguments, {0: 1}),
    )
    check_failure(failed, "missing-index")
    for rank, outcome in enumerate(failed):
        assert outcome["error"].startswith("LaunchError") == (rank not in failing_ranks)
    check_success(corrected)


@pytest.mark.parametrize("failing_rank", [0, 1])
@pytest.mark.parametrize("is_read_only", [False, True])
def test_constructor_error_reaches_ranks_that_save_no_checkpoints(
    stored_arguments, tmp_path, failing_rank, is_read_only
):
    arguments = stored_arguments | {"read_only": is_read_only}
    if not is_read_only:
        arguments["rendezvous_location"] = arguments.pop("checkpoint_location")
    valid_attempt = describe_attempt(arguments)
    invalid_attempt = describe_attempt(arguments, {2: 1}, {failing_rank: {"seed": "text"}})
    first, failed, last = run_processes(tmp_path, 3, valid_attempt, invalid_attempt, valid_attempt)
    check_success(first)
    check_failure(failed, "seed must be")
    check_success(last)


def test_rank_that_is_late_to_a_refused_launch_gets_the_cause(stored_arguments, tmp_path):
    with Loader(**stored_arguments) as loader:
        save_progress(loader).result()
    refused_attempt = describe_attempt(stored_arguments | {"seed": 1}, {2: 8})
    check_failure(*run_processes(tmp_path, 3, refused_attempt), "seed mismatch")
    check_success(*run_processes(tmp_path, 3, describe_attempt(stored_arguments, {0: 1})))


@pytest.mark.parametrize("failing_rank", [0, 1])
def test_error_that_no_rank_received_does_not_fail_the_next_launch(
    stored_arguments, missing_index, tmp_path, failing_rank
):
    attempt = describe_attempt(stored_arguments | missing_index | SHORT_TIMEOUTS)
    check_failure(*run_processes(tmp_path, 2, attempt, ranks=[failing_rank]), "missing-index")
    attempt = describe_attempt(stored_arguments, {failing_rank: 2})
    check_success(*run_processes(tmp_path, 2, attempt))


@pytest.mark.parametrize(
    ("world_size", "failing_rank", "late_rank"), [(3, 0, 2), (3, 1, 2), (3, 1, 0), (9, 4, 8)]
)
@pytest.mark.parametrize("is_read_only", [False, True])
def test_rank_that_arrives_after_the_failed_rank_exited_gets_the_cause(
    arguments, missing_index, tmp_path, world_size, failing_rank, late_rank, is_read_only
):
    arguments |= LATE_RANK_TIMEOUTS | {"read_only": is_read_only}
    attempt = describe_attempt(arguments, {late_rank: 8}, {failing_rank: missing_index})
    check_failure(*run_processes(tmp_path, world_size, attempt), "missing-index")


def test_rank_that_arrives_after_a_mismatch_gets_the_cause_once(stored_arguments, tmp_path):
    arguments = stored_arguments | LATE_RANK_TIMEOUTS
    started_files = [f"{rank}.started" for rank in range(3)]
    awaited_files = {0: started_files, 1: started_files, 2: ["0.finished-0", "1.finished-0"]}
    failed, corrected = run_processes(
        tmp_path,
        3,
        describe_attempt(arguments, overrides={1: {"seed": 1}}, awaited_files=awaited_files),
        # The delay exceeds launch_error_seconds, so ranks 1 and 2 read the stored error again.
        describe_attempt(arguments, {0: 4}, awaited_files={0: ["2.finished-0"]}),
    )
    check_failure(failed, "seed mismatch")
    check_success(corrected)


def test_process_that_starts_after_a_refusal_raises_only_while_the_cause_remains(
    stored_arguments, tmp_path
):
    with Loader(**stored_arguments) as loader:
        save_progress(loader).result()
    with closing(open_store(stored_arguments["checkpoint_location"])) as store:
        checkpoint_names = [info.name for info in store.list_objects("")]
        arguments = stored_arguments | LATE_RANK_TIMEOUTS | {"seed": 1}
        for rank in range(2):
            outcomes = run_processes(tmp_path, 2, describe_attempt(arguments), ranks=[rank])
            check_failure(*outcomes, "ConfigurationError: seed mismatch")
        store.delete_objects(checkpoint_names)
    check_success(*run_processes(tmp_path, 2, describe_attempt(arguments, {0: 4})))


@pytest.mark.parametrize("failing_rank", [0, 1])
def test_stored_error_does_not_fail_a_later_launch_in_new_or_older_processes(
    arguments, missing_index, tmp_path, failing_rank
):
    attempt = describe_attempt(arguments | missing_index | SHORT_TIMEOUTS)
    check_failure(*run_processes(tmp_path, 2, attempt, ranks=[failing_rank]), "missing-index")
    attempt = describe_attempt(arguments | SHORT_TIMEOUTS, {failing_rank: 3})
    check_success(*run_processes(tmp_path, 2, attempt))
    positions = {rank: {"rank": rank, "world_size": 2} for rank in range(2)}
    attempt = describe_attempt(arguments | SHORT_TIMEOUTS, {failing_rank: 3}, positions)
    with ThreadPoolExecutor(2) as executor:
        outcomes = executor.map(lambda r: launch_worker.run_attempt(r, **json.loads(attempt)), "01")
        check_success(list(outcomes))


@pytest.mark.parametrize("failing_rank", [0, 1])
def test_join_timeout_quotes_the_error_of_a_rank_that_had_exited(
    arguments, missing_index, tmp_path, failing_rank
):
    attempt = describe_attempt(arguments | missing_index | SHORT_TIMEOUTS)
    run_processes(tmp_path, 2, attempt, ranks=[failing_rank])
    timeouts = {"launch_error_seconds": 0.5, "join_seconds": 6}
    attempt = describe_attempt(arguments | {"timeouts": timeouts})
    check_failure(*run_processes(tmp_path, 2, attempt, ranks=[1 - failing_rank]), "missing-index")


@pytest.mark.parametrize("failing_rank", [0, 1])
def test_invalid_options_reach_the_other_rank(arguments, start_worker, failing_rank):
    start_worker("Loader(**arguments)", rank=failing_rank, world_size=2, options={})
    with (
        pytest.raises(CoordinationError, match="options must be"),
        Loader(**arguments, rank=1 - failing_rank, world_size=2),
    ):
        pass


def test_killed_rank_0_leaves_no_error_for_the_next_launch(arguments, missing_index, tmp_path):
    with start_rank(tmp_path, 0, 2, describe_attempt(arguments | missing_index)) as process:
        wait_until(lambda: any(tmp_path.glob("checkpoints/coordinators/run-*")))
        process.kill()
    check_success(*run_processes(tmp_path, 2, describe_attempt(arguments, {0: 2})))


def test_failing_duplicate_of_a_rank_does_not_end_a_live_run(arguments, missing_index, tmp_path):
    attempt = describe_attempt(arguments | missing_index | SHORT_TIMEOUTS)

    def consume(loader):
        check_failure(*run_processes(tmp_path, 2, attempt, ranks=[loader.rank]), "missing-index")
        return sum(len(batch.rows) for batch in loader), save_progress(loader).result().step

    assert [f.result() for f in start_ranks(2, consume, **arguments)] == [(ROW_COUNT / 2, 125)] * 2


def test_errors_reach_all_ranks_under_torchrun(stored_arguments, missing_index, tmp_path):
    attempts = [
        describe_attempt(arguments, {1: 0.5}, overrides)
        for arguments in (stored_arguments, stored_arguments | {"checkpoint_location": None})
        for overrides in ({2: missing_index}, {0: missing_index}, {})
    ]
    attempts.append(describe_attempt(stored_arguments, {1: 8}, {2: {"seed": 1}}))
    *outcomes, refused = run_torchrun(tmp_path, 3, *attempts)
    for failed in outcomes[0::3] + outcomes[1::3]:
        check_failure(failed, "missing-index")
    for corrected in outcomes[2::3]:
        check_success(corrected)
    check_failure(refused, "seed mismatch")


def test_pipeline_error_before_the_start_reaches_all_ranks(arguments, monkeypatch):
    start_prefetch = Run.start_prefetch

    def fail_on_rank_1(run, *prefetch_arguments):
        if run._resources.topology.rank == 1:
            raise MemoryError("injected")
        start_prefetch(run, *prefetch_arguments)

    monkeypatch.setattr(Run, "start_prefetch", fail_on_rank_1)
    first_loader = Loader(**arguments, rank=0, world_size=3)
    with pytest.raises(MemoryError), Loader(**arguments, rank=1, world_size=3):
        pass
    for loader in (Loader(**arguments, rank=2, world_size=3), first_loader):
        message = "rank 1 closed after MemoryError: injected"
        with pytest.raises(CoordinationError, match=message), loader:
            list(loader)


@pytest.fixture
def states(arguments):
    with Loader(**arguments) as loader:
        return [save_state(loader) for batch in loader if batch.step + 1 in (4, 9)]


@pytest.mark.parametrize("is_entered_first", [False, True])
def test_late_rank_loads_a_state_after_the_latest_was_refused(arguments, states, is_entered_first):
    arguments["global_batch_size"] = {0: 16, 5: 30}
    options = LoaderOptions(timeouts=TimeoutOptions(launch_error_seconds=0.1))

    def run_rank(rank):
        time.sleep(2 * (rank == 2))
        with ExitStack() as stack:
            loader = Loader(**arguments, rank=rank, world_size=3, options=options)
            (stack.enter_context if is_entered_first else stack.push)(loader)
            loader.load_state_dict(states[0])
            return [(batch.step, batch.global_row_count) for batch in loader][:2]

    with ThreadPoolExecutor(3) as executor:
        assert list(executor.map(run_rank, range(3))) == [[(4, 16), (5, 30)]] * 3


@pytest.mark.parametrize("is_entered_first", [False, True])
def test_stored_refusal_does_not_fail_a_launch_that_loads_a_valid_state(
    arguments, states, is_entered_first
):
    arguments |= {"global_batch_size": {0: 16, 5: 30}, "world_size": 2}
    options = LoaderOptions(timeouts=TimeoutOptions(launch_error_seconds=0.1))
    with pytest.raises(ConfigurationError), Loader(**arguments, rank=0, options=options) as loader:
        next(loader)

    def run_rank(rank):
        time.sleep(2 * (rank == 0))
        with ExitStack() as stack:
            loader = Loader(**arguments, rank=rank, options=options)
            (stack.enter_context if is_entered_first else stack.push)(loader)
            loader.load_state_dict(states[0])
            return [batch.step for batch in loader][:2]

    with ThreadPoolExecutor(2) as executor:
        assert list(executor.map(run_rank, range(2))) == [[4, 5]] * 2


@pytest.mark.parametrize("state_index", [1, None])
def test_arguments_that_contradict_the_resumed_state_are_refused(arguments, states, state_index):
    arguments["global_batch_size"] = {0: 16, 5: 30}
    with (
        pytest.raises(ConfigurationError, match="global_batch_size"),
        Loader(**arguments) as loader,
    ):
        next(loader) if state_index is None else loader.load_state_dict(states[state_index])
