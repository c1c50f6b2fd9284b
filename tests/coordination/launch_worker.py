"""A rank that attempts one launch per JSON argument, and writes the outcomes to a file."""

import json
import os
import sys
import time
from pathlib import Path

from exactstream import Loader, LoaderOptions, TimeoutOptions


def run_attempt(rank, arguments, delays, overrides, awaited_files, directory=None):
    while not all((directory / name).exists() for name in awaited_files.get(rank, ())):
        time.sleep(0.02)
    time.sleep(delays.get(rank, 0))
    arguments |= overrides.get(rank, {})
    options = LoaderOptions(
        timeouts=TimeoutOptions(**arguments.pop("timeouts", {})),
        rendezvous_location=arguments.pop("rendezvous_location", None),
    )
    start_time = time.monotonic()
    try:
        with Loader(**arguments, options=options) as loader:
            outcome = {"row_ids": [row["id"] for batch in loader for row in batch.rows]}
    except Exception as error:
        outcome = {"error": f"{type(error).__name__}: {error}"}
    return outcome | {"seconds": time.monotonic() - start_time}


if __name__ == "__main__":
    output_directory, *attempts = sys.argv[1:]
    rank = os.environ["RANK"]
    if "MASTER_PORT" in os.environ:
        from torch import distributed

        distributed.init_process_group("gloo")
    outcomes = []
    Path(output_directory, f"{rank}.started").touch()
    for index, attempt in enumerate(attempts):
        outcomes.append(run_attempt(rank, **json.loads(attempt), directory=Path(output_directory)))
        Path(output_directory, f"{rank}.finished-{index}").touch()
    Path(output_directory, f"{rank}.json").write_text(json.dumps(outcomes))
