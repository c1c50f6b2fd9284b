"""A worker in a process of its own, which a test can kill or pause."""

import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from textwrap import dedent

# Takes three steps, saves a checkpoint, and then stays as if blocked in a collective operation.
IDLE_PROGRAM = """
    loader = Loader(**arguments)
    list(islice(loader, 3))
    save_progress(loader).result()
    wait_for_test()
"""
_PRELUDE = f"""
import os, sys
from concurrent.futures import Future
from itertools import islice
from exactstream import Loader
sys.path.append({str(Path(__file__).parents[2])!r})
from tests.support.progress import save_progress

def wait_for_test():
    print("waiting", flush=True)
    sys.stdin.readline()
"""


class WorkerProcess(subprocess.Popen):
    """Runs `program`, in which `arguments` holds those of a `Loader`."""

    def __init__(self, program, arguments, command_prefix=()):
        source = f"{_PRELUDE}\narguments = {arguments!r}\n{dedent(program)}"
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        command = [*command_prefix, sys.executable, "-c", source]
        super().__init__(command, **pipes, text=True, process_group=0)

    def wait_until_blocked(self):
        assert self.stdout.readline() == "waiting\n"

    def unblock_program(self):
        print(file=self.stdin, flush=True)

    def close(self):
        with suppress(ProcessLookupError):
            os.killpg(self.pid, signal.SIGKILL)
        self.communicate()
