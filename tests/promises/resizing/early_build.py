"""A build of `web` that is killed, and publishes each partition only once the job has stalled."""

import random
import subprocess
import sys
import time
from contextlib import suppress
from unittest.mock import patch

from exactstream.index import open_index
from tests.promises import corpus
from tests.support import early_builds
from tests.support.worker_processes import REPOSITORY_DIRECTORY

STALL_SECONDS = 4


def run_build(corpus_location, directory, timeout_seconds=None):
    """Publish one partition, unless the build is killed at the timeout or its store fails."""
    command = [sys.executable, "-m", __name__, f"{corpus_location}/web"]
    with (directory / "build.stderr").open("ab") as log, suppress(subprocess.TimeoutExpired):
        subprocess.run(command, cwd=REPOSITORY_DIRECTORY, stderr=log, timeout=timeout_seconds)


def publish_partitions(trainer, fault_counts):
    location = trainer.arguments.corpus_location
    is_unfinished = trainer.arguments.start.job.is_built_early
    while is_unfinished and not trainer.is_finished:
        step_count = trainer.step_count
        time.sleep(STALL_SECONDS)
        if 0 < step_count == trainer.step_count:
            run_build(location, trainer.directory, random.uniform(0.5, 2))
            fault_counts["kill_build"] += 1
            run_build(location, trainer.directory)
            with open_index(f"{location}/web-index") as index:
                is_unfinished = index.file_count < corpus.FILE_COUNTS["web"]


if __name__ == "__main__":
    # Partitions of 2, 6 and 20 files in the order of the paths keep the generator's row IDs.
    with (
        patch.dict(early_builds.SMALL_PARTITIONS, FIRST_FILE_COUNT=2),
        patch.object(early_builds.early_publication, "xxh3_64_intdigest", lambda path, _: path),
    ):
        early_builds.publish_partition(sys.argv[1], f"{sys.argv[1]}-index", block_bytes=4096)
