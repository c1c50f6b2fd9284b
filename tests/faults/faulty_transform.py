"""A transform whose host fails on demand.

The trigger is a file, so it works in a worker's threads and in its transform processes alike.
"""

import errno
import json
import os
from pathlib import Path

from exactstream.cli import demo_corpus

TRIGGER_VARIABLE = "HOST_FAULT_DIRECTORY"


class DeviceLostError(Exception):
    """An exception type that the loader cannot know."""


# Only the last two can be recognized by their type. A bad row of the corpus raises KeyError too.
HOST_ERRORS = {
    "cuda": (RuntimeError, "CUDA error: an illegal memory access was encountered"),
    "variable": (KeyError, "TOKENIZER_PATH"),
    "closed-file": (ValueError, "I/O operation on closed file"),
    "uninitialized": (AttributeError, "'NoneType' object has no attribute 'encode'"),
    "assertion": (AssertionError, "the vocabulary is not loaded"),
    "unknown-type": (DeviceLostError, "device 0 does not respond"),
    "disk": (OSError, errno.EIO, "Input/output error"),
    "memory": (MemoryError,),
}


class FaultTrigger:
    """The files through which a test makes the transform of one rank fail."""

    def __init__(self, directory, rank):
        self._trigger_path = Path(directory, f"trigger-{rank}")
        self._failures_path = Path(directory, f"failures-{rank}")  # One byte per failed call.

    def start_fault(self, error_name, max_failure_count=None):
        self._failures_path.write_bytes(b"")
        partial_path = self._trigger_path.with_suffix(".partial")
        partial_path.write_text(json.dumps([error_name, max_failure_count]))
        partial_path.rename(self._trigger_path)

    def end_fault(self):
        self._trigger_path.unlink(missing_ok=True)

    def count_failures(self):
        return self._failures_path.stat().st_size

    def get_last_failure_time(self):
        return self._failures_path.stat().st_mtime

    def raise_if_active(self):
        try:
            error_name, max_failure_count = json.loads(self._trigger_path.read_text())
        except FileNotFoundError:
            return
        if max_failure_count is None or self.count_failures() < max_failure_count:
            with self._failures_path.open("ab") as file:
                file.write(b".")
            error_type, *arguments = HOST_ERRORS[error_name]
            raise error_type(*arguments)


def tokenize_row(row):
    if directory := os.environ.get(TRIGGER_VARIABLE):
        FaultTrigger(directory, os.environ["RANK"]).raise_if_active()
    return demo_corpus.tokenize_row(row)
