"""A program that has restored the default action of `SIGPIPE` gets the loader's errors."""

import subprocess
import sys

from tests.support.loader_jobs import create_corpus

HEADER = "import os, signal, socket, sys; signal.signal(signal.SIGPIPE, signal.SIG_DFL)"
SENDER = """
from exactstream.ipc.rpc import Link

own_socket, peer = socket.socketpair()
peer.close()
Link(own_socket).send_message("method")
"""
TRAINER = """
from exactstream import Loader, TransformFactory
from exactstream.errors import TransformError

factory = TransformFactory(lambda: lambda row: os._exit(3) if row["id"] == 513 else row)
try:
    with Loader(sys.argv[1], global_batch_size=4, prefetch_rows=8, transform=factory) as loader:
        list(loader)
except TransformError as error:
    print(error)
"""


def test_message_to_a_closed_link_raises_no_signal():
    subprocess.run([sys.executable, "-c", HEADER + SENDER], check=True, timeout=120)


def test_crash_of_the_pipeline_process_is_reported(tmp_path):
    command = [sys.executable, "-c", HEADER + TRAINER, create_corpus(tmp_path, 600)]
    assert b"exited with code 3" in subprocess.check_output(command, timeout=120)
