"""Checkpoints with extreme metadata, and the callbacks of a loader that is never closed."""

import json
import subprocess
import sys

import pytest

from exactstream import Loader
from exactstream.errors import ConfigurationError

PROGRAM = """
import gc, sys, threading, time
from concurrent.futures import Future
from exactstream import Loader

def handle_commit(future):
    threading.main_thread().join()
    time.sleep(1)
    print("finished", flush=True)

loader = Loader(sys.argv[1], global_batch_size=4, checkpoint_location=sys.argv[2])
loader.save_checkpoint(commit_after=(model := Future())).add_done_callback(handle_commit)
model.set_result(None)
del loader
gc.collect()
while any(thread.name == "exactstream-report" for thread in threading.enumerate()):
    time.sleep(0.01)
time.sleep(0.1)
"""


def test_exit_waits_for_the_callback_of_a_garbage_collected_loader(arguments):
    locations = (arguments["index_location"], arguments["checkpoint_location"])
    command = [sys.executable, "-c", PROGRAM, *map(str, locations)]
    assert subprocess.check_output(command, text=True, timeout=120) == "finished\n"


def test_metadata_that_a_resume_may_fail_to_decode_is_refused(arguments):
    metadata = json.loads('{"a": [' * 100 + "]}" * 100)
    with Loader(**arguments) as loader:
        loader.save_checkpoint(metadata).result()
        with pytest.raises(ConfigurationError, match="at most 200 levels"):
            loader.save_checkpoint([metadata])
    with Loader(**arguments) as loader:
        assert loader.resumed_checkpoint.metadata == metadata
