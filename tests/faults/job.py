"""A job of many short epochs that goes through one fault per launch and is verified at its end."""

import random
from pathlib import Path

from exactstream import build_index
from exactstream.checkpoint.log import read_records
from exactstream.checkpoint.records import FenceRecord, RollbackRecord, StartRecord
from exactstream.storage import open_store
from exactstream.testing.corpus import generate_corpus
from tests.faults.launch import Launch
from tests.support.consume_job import ConsumeJob

CHECKPOINT_INTERVAL = 10
LAUNCH_STEP_COUNT = 3 * CHECKPOINT_INTERVAL  # Longer than an epoch, so each launch rebalances.
CHECKPOINT_TIMEOUT_SECONDS = 5
GLOBAL_BATCH_SIZE = 48
EPOCH_STEP_COUNT = 24  # About the same with packing.
TRANSFORM_OPTIONS = [*[""] * 6, "--transform-threads 2", "--transform-processes 1"]


class FaultJob(ConsumeJob):
    """With `proxy`, the data, index and checkpoints are in the bucket that it is in front of.

    Args:
        launch_count: How many launches the data must last for.
        is_packed_mixture: Whether the job packs the tokens of two weighted sources.
    """

    extra_worker_count = 0  # Added to the world size that each fault draws.
    timeout_options = (
        f"--checkpoint-timeout {CHECKPOINT_TIMEOUT_SECONDS} --peer-timeout 20 "
        "--join-timeout 30 --barrier-timeout 40 --request-timeout 5"
    )

    def __init__(self, directory, seed, launch_count, *, is_packed_mixture=False, proxy=None):
        super().__init__(Path(directory))
        self.generator = random.Random(seed)
        self.proxy = proxy
        self.temporary_directory = self.directory / "temporary"
        self.temporary_directory.mkdir(parents=True)
        self.variables = {"TMPDIR": str(self.temporary_directory)}
        self.launches = []
        self.exit_delays = []  # Each fault, with the seconds until its last process had exited.
        self._root = proxy.bucket.url if proxy else str(self.directory)
        self.checkpoint_location = f"{self._root}/checkpoints"
        self._weights = {"code": 1, "web": 2} if is_packed_mixture else None
        row_counts = {"code": 450, "web": 750} if is_packed_mixture else {"default": 1200}
        for name, row_count in row_counts.items():
            self._create_source(name, row_count)
        epoch_count = launch_count * LAUNCH_STEP_COUNT // EPOCH_STEP_COUNT + 1
        self._options = (
            f"--global-batch-size {GLOBAL_BATCH_SIZE} --checkpoint-interval {CHECKPOINT_INTERVAL} "
            f"--split-count {self.generator.choice([4, 7, 12, 16, 48])} "
            f"--seed {self.generator.randrange(1000)} --retained-checkpoint-count 2 "
        )
        if is_packed_mixture:
            self._options += "--sequence-length 128 --separator-token-id 0 "
            self._options += " ".join(f"--source-epoch-count {n} {epoch_count}" for n in row_counts)
        else:
            self._options += f"--epoch-count {epoch_count}"

    def _create_source(self, name, row_count):
        directory = self.directory / f"{name}-data"
        seed = self.generator.getrandbits(32)
        self.bad_row_ids[name] = generate_corpus(
            directory, row_count=row_count, shard_count=5, bad_row_fraction=0.04, seed=seed
        )
        self.data_locations[name] = f"{self._root}/{name}-data"
        self.index_locations[name] = f"{self._root}/{name}-index"
        if self.proxy:
            store = open_store(self.data_locations[name])
            for path in directory.iterdir():
                store.upload_file(path.name, path)
        build_index(self.data_locations[name], self.index_locations[name], block_bytes=8192)

    def start_launch(self, world_size, breakpoints=None, options="", **launch_options):
        """Run `LAUNCH_STEP_COUNT` steps from the latest checkpoint, with random tuning options."""
        choose = self.generator.choice
        records = self.read_log_records()
        start_step = records[-1].latest.step if records and records[-1].latest else 0
        options = (
            f"{self._options} --stop-step {start_step + LAUNCH_STEP_COUNT} "
            f"{self.timeout_options} --step-time {choose([0, 0.002, 0.01])} "
            f"--prefetch-rows {choose([0, 100, 400])} {choose(['', '--wait-for-checkpoints'])} "
            f"{choose(TRANSFORM_OPTIONS)} {options}"
        )
        variables = self.variables | (self.proxy.bucket.environment if self.proxy else {})
        arguments = self.get_worker_arguments(options, self._weights)
        launch_options.setdefault("lock_step", self.generator.random() < 0.7)
        launch = Launch(arguments, world_size, breakpoints, variables=variables, **launch_options)
        self.launches.append(launch)
        return launch

    def read_log_records(self):
        return read_records(open_store(self.checkpoint_location))

    def finish_and_verify(self):
        """Run to the end, and compare with the data files and with one undisturbed worker."""
        options = "--stop-step 1000000 --step-time 0 --checkpoint-interval 1000000"
        with self.start_launch(2, options=options, lock_step=True) as launch:
            launch.check_success()
        reference = ConsumeJob(self.directory / "reference")
        reference.index_locations = self.index_locations
        reference.run_threads(1, f"{self._options} {options} --log-level error", self._weights)
        self._check_fencing()
        assert list(self.temporary_directory.iterdir()) == [], "temporary files remain"
        report = self.verify_logs(reference_directory=reference.log_directory)
        assert report.omitted_checks == []
        return report

    def _check_fencing(self):
        owner_id, former_owner_ids = None, set()
        for record in self.read_log_records():
            if isinstance(record, StartRecord | RollbackRecord | FenceRecord):
                former_owner_ids.add(owner_id)
                assert record.writer_id not in former_owner_ids, f"a second takeover: {record}"
                owner_id = record.writer_id
            if isinstance(record, FenceRecord):
                owner_id = None  # Its writer may commit only after a start record.
                continue
            assert record.writer_id == owner_id, f"a superseded run appended {record}"
