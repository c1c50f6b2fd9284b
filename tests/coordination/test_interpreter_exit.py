"""A loader that is open at exit waits for its checkpoints unless the program is failing."""

import pytest

from exactstream import list_checkpoints

pytestmark = pytest.mark.timeout(120)

PROGRAM = """
import threading
from exactstream.runtime import run
run._ERROR_CHECKPOINT_SECONDS = 0.1

def save_checkpoint(model_save_seconds):
    loader, model_save = Loader(**arguments), Future()
    next(loader)
    loader.save_checkpoint(commit_after=model_save)
    timer = threading.Timer(model_save_seconds, model_save.set_result, [None])
    timer.daemon = True
    timer.start()
    return loader

def fail_in_function():
    loader = save_checkpoint(3000)
    sys.exit(3)
"""


@pytest.mark.parametrize(
    "ending",
    [
        "loader = save_checkpoint(3000); sys.exit(3)",
        "fail_in_function()",
        "try: fail_in_function()\nfinally: print()",
    ],
)
def test_failing_program_does_not_wait_for_its_checkpoint(start_worker, ending):
    assert start_worker(PROGRAM + ending).wait() == 3


@pytest.mark.parametrize(
    "ending",
    [
        "sys.exit()",
        "sys.exit(0)",
        "try: sys.exit(3)\nexcept SystemExit: pass",
        "try: sys.exit(3)\nexcept SystemExit: pass\nraise SystemExit",
        "threading.Thread(target=sys.exit, args=[3]).start()",
    ],
)
def test_successful_program_finishes_its_checkpoint(arguments, start_worker, ending):
    assert start_worker(f"{PROGRAM}loader = save_checkpoint(1)\n{ending}").wait() == 0
    assert [c.step for c in list_checkpoints(arguments["checkpoint_location"])] == [1]
