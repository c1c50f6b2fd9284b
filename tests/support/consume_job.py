"""A small job that tests drive through the command line."""

import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import patch

from exactstream import build_index, list_checkpoints, roll_back_to_checkpoint
from exactstream.cli import main
from exactstream.testing.corpus import generate_corpus
from exactstream.testing.events import LOG_FILE_PATTERN
from exactstream.verification.expected_rows import DataFiles
from exactstream.verification.verifier import VerificationOptions, verify_logs

TRANSFORM = "exactstream.cli.demo_corpus:tokenize_row"
COMMAND = [sys.executable, "-m", "exactstream"]


def run_command(*arguments, **options):
    """Run `exactstream` in a child process."""
    command = [*COMMAND, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=240, **options)


class ConsumeJob:
    """Corpora, a checkpoint location and a log directory under one directory."""

    def __init__(self, directory, transform=TRANSFORM):
        self.directory = directory
        self.transform = transform
        self.checkpoint_location = directory / "checkpoints"
        self.log_directory = directory / "logs"
        self.data_locations = {}
        self.index_locations = {}
        self.bad_row_ids = {}

    def generate_source(self, name="default", row_count=500, bad_row_fraction=0.03, seed=0):
        data_directory = self.directory / f"{name}-data"
        self.bad_row_ids[name] = generate_corpus(
            data_directory,
            row_count=row_count,
            shard_count=5,
            bad_row_fraction=bad_row_fraction,
            seed=seed,
        )
        return self.index_source(data_directory, name)

    def index_source(self, data_location, name="default", **index_options):
        self.data_locations[name] = data_location
        self.index_locations[name] = self.directory / f"{name}-index"
        build_index(data_location, self.index_locations[name], **index_options)
        return self

    def get_worker_arguments(self, options="", weights=None):
        """`options` override the defaults. `weights` makes the job a mixture."""
        arguments = [] if weights else [self.index_locations["default"]]
        for name, weight in (weights or {}).items():
            arguments += ["--source", name, self.index_locations[name], weight]
        arguments += ["--checkpoint-location", self.checkpoint_location]
        arguments += ["--log-directory", self.log_directory]
        arguments += ["--transform", self.transform] if self.transform else []
        defaults = "--split-count 8 --checkpoint-interval 5"
        defaults += " --global-batch-size 16" * ("--elastic-batch-size" not in options)
        return [*map(str, arguments), *defaults.split(), *options.split()]

    def run_processes(self, world_size, options="", weights=None):
        arguments = self.get_worker_arguments(options, weights)
        return run_command("run", "--workers", world_size, *arguments)

    def run_threads(self, world_size, options="", weights=None):
        """Run each rank in a thread, which writes the same logs without starting interpreters."""
        arguments = self.get_worker_arguments(f"--world-size {world_size} {options}", weights)
        commands = [["consume", *arguments, f"--rank={rank}"] for rank in range(world_size)]
        loopback = patch.dict(os.environ, EXACTSTREAM_HOST="127.0.0.1")
        with loopback, ThreadPoolExecutor(world_size) as executor:
            assert list(executor.map(main, commands)) == [0] * world_size

    def run_random_history(self, generator):
        """Finish a job through resizes, rollbacks, skips and new batch sizes and weights."""
        names = generator.choice([["default"], ["code", "web"]])
        for name in names:
            self.generate_source(name, generator.randint(60, 300), generator.choice([0, 0.05, 0.2]))
        epoch_options = ["", "--epoch-count 2"]
        if len(names) > 1:
            endless = "--source-epoch-count code endless --source-ends-job web"
            epoch_options = ["", "--source-epoch-count code 2", endless]
        packing = generator.choice(["", "", "--sequence-length 200 --separator-token-id 0"])
        drop_last = generator.choice(["", "", "--drop-last"])
        job_options = f"{generator.choice(epoch_options)} {packing} {drop_last}"
        for stop_step in [*sorted(generator.sample(range(3, 20), 3)), 10**6]:
            batch_size = generator.choice([12, 12, 12, 5])
            weights = {name: generator.choice([1, 1, 1, 3]) for name in names if name != "default"}
            options = (
                f"{job_options} --stop-step {stop_step} --checkpoint-interval 3 "
                f"--global-batch-size {batch_size} {'--no-final-checkpoint' * (stop_step < 20)}"
            )
            self.run_threads(generator.randint(1, 3), options, weights)
            if stop_step < 20 and generator.random() < 0.4:
                self._roll_back_at_random(generator)

    def _roll_back_at_random(self, generator):
        if checkpoints := list_checkpoints(self.checkpoint_location):
            checkpoint = generator.choice(checkpoints)
            start = checkpoint.step + generator.randrange(3)
            steps = generator.choice([None, range(start, start + generator.randint(1, 3))])
            location = self.checkpoint_location
            roll_back_to_checkpoint(location, checkpoint.checkpoint_id, skip_steps=steps)

    def verify_logs(self, **options):
        defaults = {"transform": self.transform, "checkpoint_location": self.checkpoint_location}
        defaults["task_size"] = 200  # Each check then spans several tasks, as in a large job.
        data = {name: DataFiles(location) for name, location in self.data_locations.items()}
        return verify_logs([self.log_directory], data, VerificationOptions(**defaults | options))

    def read_logs(self):
        """Return the events of each log file, as dicts."""
        return {
            path: [json.loads(line) for line in path.read_bytes().split(b"\n")[:-1]]
            for path in self.log_directory.glob(LOG_FILE_PATTERN)
        }

    def read_events(self, event_type):
        logs = self.read_logs().values()
        return [event for events in logs for event in events if event["type"] == event_type]
