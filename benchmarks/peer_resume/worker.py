"""Converts the corpus or runs one rank. Usage: worker LOADER {convert,train} ARGUMENTS_AS_JSON."""

import json
import pickle
import sys
import time
import zlib
from itertools import count
from multiprocessing.connection import Connection
from pathlib import Path
from types import SimpleNamespace

from benchmarks.peer_resume.loaders import ADAPTERS
from benchmarks.reference_job.job import CHECKPOINT_INTERVAL


def run_worker(adapter, arguments: SimpleNamespace) -> None:
    """Send the launcher the import time, then a record of each step. Its reply is the barrier."""
    connection, state_path = Connection(arguments.descriptor), Path(arguments.state_path)
    connection.send(time.time())
    state = pickle.loads(state_path.read_bytes()) if state_path.exists() else None
    batches = adapter.open_batches(arguments, state, **arguments.options)
    for step in count():
        call_time = time.time()
        if step and step % CHECKPOINT_INTERVAL == 0:
            saved_state = adapter.get_state()
            if state is None and arguments.rank == 0:
                state_path.write_bytes(pickle.dumps(saved_state))
        rows = next(batches)
        arrival_time = time.time()
        time.sleep(arguments.step_seconds / 2)  # The checksums must not delay another rank.
        checksums = [(int(row["uid"]), zlib.crc32(row["text"].encode())) for row in rows]
        del rows  # Freeing them is not part of the next wait.
        connection.send((arrival_time, arrival_time - call_time, checksums))
        connection.recv()


if __name__ == "__main__":
    loader_name, action, encoded_arguments = sys.argv[1:]
    parsed_arguments = SimpleNamespace(**json.loads(encoded_arguments))
    if action == "convert":
        ADAPTERS[loader_name]().convert_corpus(parsed_arguments)
    else:
        run_worker(ADAPTERS[loader_name](), parsed_arguments)
