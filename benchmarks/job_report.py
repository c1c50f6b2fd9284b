"""Run the job of the README's screenshot on MinIO, and time its report. It takes five minutes."""

import argparse
import os
import subprocess
import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory

from exactstream import build_index
from exactstream.testing.corpus import generate_corpus
from tests.support.minio import run_minio_server

_SLOW_RANK = " ".join(f"--inject-fault 0.15:mid-step:{step}:2" for step in range(620, 850))
_LAUNCHES = (
    "--workers 8 --inject-fault 9:mid-step:90:3 --inject-fault kill:mid-step:230:5",
    "--workers 12 --elastic --resize 400:6 --resize 600:10:590 --resize 1000:4 --resize 1150:12 "
    f"--inject-fault 8:mid-step:1080:1 {_SLOW_RANK}",
)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="the HTML file")
    output_path = parser.parse_args().output.absolute()
    with TemporaryDirectory() as directory, run_minio_server() as server:
        bucket = server.create_bucket("checkpoints")

        def run_command(arguments: str) -> int:
            command = [sys.executable, "-m", "exactstream", *arguments.split()]
            environment = os.environ | bucket.environment | {"EXACTSTREAM_HOST": "127.0.0.1"}
            return subprocess.run(command, cwd=directory, env=environment).returncode

        generate_corpus(data := Path(directory, "web"), row_count=80_000, shard_count=60)
        build_index(data, Path(directory, "index"), process_count=2)
        location = f"--checkpoint-location {bucket.url}/run-17"
        transform = "--transform exactstream.cli.demo_corpus:tokenize_row"
        for launch in _LAUNCHES:
            run_command(
                f"run index {location} --global-batch-size 60 --log-directory logs "
                "--step-time 0.15 --checkpoint-interval 40 --grace-period 0 --log-level error "
                f"{transform} {launch}"
            )
        assert not run_command(f"verify logs --data web {location} {transform}")
        start_time = time.monotonic()
        assert not run_command(f"report {bucket.url}/run-17 --output {output_path}")
        print(f"{time.monotonic() - start_time:.1f} s, {output_path.stat().st_size:,} bytes")


if __name__ == "__main__":
    main()
