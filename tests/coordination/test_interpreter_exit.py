"""A loader that is open at exit waits a bounded time for its checkpoints, for any exit code."""

import pytest

from exactstream import list_checkpoints

pytestmark = pytest.mark.timeout(120)

PROGRAM = """
import threading
from exactstream.runtime import base_run

def save_checkpoint(model_save_seconds):
    loader, model_save = Loader(**arguments), Future()
    next(loader)
    save_progress(loader, commit_after=model_save)
    timer = threading.Timer(model_save_seconds, model_save.set_result, [None])
    timer.daemon = True
    timer.start()
    return loader

def fail_in_function():
    loader = save_checkpoint(3000)
    sys.exit(3)
"""
SHORT_TIMEOUTS = "base_run._ERROR_CHECKPOINT_SECONDS = base_run._EXIT_SECONDS = 0.1\n"


def list_saved_steps(arguments):
    return [checkpoint.step for checkpoint in list_checkpoints(arguments["checkpoint_location"])]


@pytest.mark.parametrize(
    ("ending", "exit_code"),
    [
        ("loader = save_checkpoint(3000); sys.exit(3)", 3),
        ("loader = save_checkpoint(3000); raise SystemExit(3)", 3),
        ("loader = save_checkpoint(3000); 1 / 0", 1),
        ("fail_in_function()", 3),
        ("try: fail_in_function()\nfinally: print()", 3),
    ],
)
def test_failing_program_exits_without_its_checkpoint(arguments, start_worker, ending, exit_code):
    assert start_worker(PROGRAM + SHORT_TIMEOUTS + ending).wait() == exit_code
    assert list_saved_steps(arguments) == []


@pytest.mark.parametrize(
    "ending",
    [
        "",
        "sys.exit()",
        "sys.exit(0)",
        "try: sys.exit(3)\nexcept SystemExit: pass",
        "try: sys.exit(3)\nexcept SystemExit: pass\nraise SystemExit",
        "threading.Thread(target=sys.exit, args=[3]).start()",
        "del loader",
    ],
)
def test_successful_program_finishes_its_checkpoint(arguments, start_worker, ending):
    program = (
        f"{PROGRAM}base_run._ERROR_CHECKPOINT_SECONDS = 0.1\nloader = save_checkpoint(1)\n{ending}"
    )
    assert start_worker(program).wait() == 0
    assert list_saved_steps(arguments) == [1]


@pytest.mark.parametrize("ending", ["loader.close()", "loader.request_stop()"])
def test_close_and_stop_request_wait_beyond_the_exit_timeout(arguments, start_worker, ending):
    program = f"{PROGRAM}{SHORT_TIMEOUTS}loader = save_checkpoint(1); {ending}; sys.exit(3)"
    assert start_worker(program).wait() == 3
    assert list_saved_steps(arguments) == [1]


def test_checkpoint_that_exceeds_the_exit_timeout_is_reported(start_worker, capfd):
    start_worker(f"{PROGRAM}{SHORT_TIMEOUTS}loader = save_checkpoint(3000)").wait()
    assert "the checkpoint at step 1 may or may not be saved" in capfd.readouterr().err


def test_sys_exit_is_not_replaced(start_worker):
    program = """
        original_exit = sys.exit
        with Loader(**arguments) as loader:
            next(loader)
            assert sys.exit is original_exit
    """
    assert start_worker(program).wait() == 0
