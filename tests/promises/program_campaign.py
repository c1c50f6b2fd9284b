"""Runs random programs: python -m tests.promises.program_campaign OUTPUT_DIRECTORY

Each seed runs in its own process, whose output is `OUTPUT_DIRECTORY/SEED.log`. Even seeds use MinIO
and odd seeds the file system.
"""

import argparse
import faulthandler
import json
import os
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.promises import client
from tests.promises.program_checks import check_recording
from tests.promises.programs import Program
from tests.support import minio

PROGRAM_TIMEOUT_SECONDS = 180


def check_program(seed, location):
    faulthandler.dump_traceback_later(PROGRAM_TIMEOUT_SECONDS, exit=True)
    recording = Program(seed, f"{location}/corpus", f"{location}/jobs/{seed}").record_launches()
    violations = dict(reversed(list(check_recording(recording))))
    print(json.dumps(violations or recording.event_counts))
    return bool(violations)


def run_programs(directory, seeds, process_count):
    directory.mkdir(parents=True)
    with minio.run_minio_server(directory / "minio") as server:
        bucket = server.create_bucket()
        os.environ.update(bucket.environment, EXACTSTREAM_HOST="127.0.0.1")
        locations = (bucket.url, str(directory))
        for location in locations:
            client.create_corpus(f"{location}/corpus")

        def run_program(seed):
            command = [sys.executable, "-m", __spec__.name, directory, "--first-seed", str(seed)]
            with (log_path := directory / f"{seed}.log").open("w") as log_file:
                command += ["--location", locations[seed % 2]]
                exit_code = subprocess.call(command, stdout=log_file, stderr=log_file)
            last_line = log_path.read_text().rstrip().rpartition("\n")[2]
            if exit_code:
                print(f"seed {seed}: {last_line}", flush=True)
            return Counter(failed=1) if exit_code else Counter(json.loads(last_line), passed=1)

        with ThreadPoolExecutor(process_count) as pool:
            counts = sum(pool.map(run_program, seeds), Counter())
    print(json.dumps(counts))
    return bool(counts["failed"])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=100)
    parser.add_argument("--process-count", type=int, default=4)
    parser.add_argument("--location", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.location:
        return check_program(arguments.first_seed, arguments.location)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    return run_programs(arguments.output_directory.resolve(), seeds, arguments.process_count)


if __name__ == "__main__":
    sys.exit(main())
