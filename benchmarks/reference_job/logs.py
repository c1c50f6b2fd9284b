"""Moves the logs of all machines through the store, and arranges each launch's as arrays."""

from pathlib import Path

import msgspec
import numpy as np
import zstandard

from benchmarks.harness.checks import check_answer
from benchmarks.reference_job.job import Job
from benchmarks.reference_job.records import (
    BATCH_RECORD,
    FRAGMENT_RECORD,
    LOG_COLUMN_COUNT,
    MICROBATCH_RECORD,
    START_RECORD,
)
from benchmarks.reference_job.schedule import Launch
from benchmarks.reference_job.store import list_object_sizes, open_prefix


class LaunchSettings(msgspec.Struct):
    job: Job
    launch: Launch
    rollback_step: int | None


class MachineSample(msgspec.Struct):
    """One line of a machine's log, which runs from the workers' start to their end."""

    time: float
    downloaded_bytes: int
    uploaded_bytes: int
    requests: list[tuple[float, str, str]]  # `StoreProxy.requests` since the previous sample.
    failed_worker_count: int
    resident_bytes: int  # In the last sample: of one worker with its child processes.
    cpu_seconds: list[float]  # Of all cores: user, kernel, disk waits, stolen and idle.


class LaunchLog:
    """The logs of one launch.

    Attributes:
        machines: The samples of each machine.
        steps: From the resumed checkpoint to the last step whose rows every rank has logged.
        delivered_steps: Those of them that are not skipped.
        batches: The values of their `BATCH_RECORD`s. The axes are rank, step and value.
        fragments: The step and the values of each of their `FRAGMENT_RECORD`s.
    """

    def __init__(self, directory: Path) -> None:
        settings = msgspec.json.decode((directory / "settings").read_bytes(), type=LaunchSettings)
        self.job, self.launch, self.rollback_step = msgspec.structs.astuple(settings)
        decoder = msgspec.json.Decoder(MachineSample)
        self.machines = [decoder.decode_lines(p.read_bytes()) for p in directory.glob("machine-*")]
        self.start_time = max(samples[0].time for samples in self.machines)
        self.end_time = min(samples[-1].time for samples in self.machines)
        paths = [directory / f"rank-{rank}" for rank in range(self.launch.world_size)]
        check_answer(all(map(Path.exists, paths)), f"a log of every rank in {directory}")
        self._ranks = list(map(read_records, paths))
        self._first_step = int(self.select_records(START_RECORD)[:, 0].max(initial=0))
        self.batches = self.stack_step_values(BATCH_RECORD)
        self.delivered_steps = self.list_expected_steps(self.batches.shape[1])
        last_step = self.delivered_steps.max(initial=self._first_step - 1)
        self.steps = range(self._first_step, last_step + 1)
        fragments = self.select_records(FRAGMENT_RECORD).astype(np.int64)
        self.fragments = fragments[fragments[:, 0] < self.steps.stop]

    @property
    def machine_indices(self) -> np.ndarray:
        """The machine of each rank."""
        return np.arange(self.launch.world_size) * len(self.machines) // self.launch.world_size

    @property
    def is_finished(self) -> bool:
        """Whether the last step is that of the job's last epoch."""
        if not self.steps or not self.batches[0, -1, 2]:
            return False
        main_epochs = self.fragments[self.fragments[:, 1] == 0, 2]
        return main_epochs.max() + 1 == self.job.epoch_count

    def list_expected_steps(self, step_count: int) -> np.ndarray:
        """Return the first `step_count` steps that this launch must deliver."""
        steps = self._first_step + np.arange(step_count + len(self.job.skipped_steps))
        return steps[~np.isin(steps, self.job.skipped_steps)][:step_count]

    def list_token_counts(self) -> list[np.ndarray]:
        """Return the token counts of each delivered step's fragments. A row counts as one."""
        steps, counts = self.fragments[self.fragments[:, 0].argsort()][:, [0, 5]].T
        return np.split(counts, steps.searchsorted(self.delivered_steps[1:]))

    def list_microbatches(self) -> list[np.ndarray]:
        """Return each delivered step's `MICROBATCH_RECORD` values, by rank and microbatch."""
        values = self.select_records(MICROBATCH_RECORD)
        values = values[values[:, 0] < self.steps.stop]
        values = values[values[:, 0].argsort(kind="stable")]
        parts = np.split(values[:, 1:3], values[:, 0].searchsorted(self.delivered_steps[1:]))
        return [part.reshape(self.launch.world_size, -1, 2) for part in parts]

    def select_records(self, kind: int) -> np.ndarray:
        """Return the step and the values of all ranks' records of `kind`."""
        return np.concatenate([records[records[:, 0] == kind, 1:] for records in self._ranks])

    def stack_step_values(self, kind: int) -> np.ndarray:
        """Return the values by rank and step, up to the last step with a record of every rank."""
        selected = [records[records[:, 0] == kind] for records in self._ranks]
        step_count = min(map(len, selected))
        stacked = np.stack([records[:step_count] for records in selected])
        expected_steps = self.list_expected_steps(step_count)
        check_answer((stacked[:, :, 1] == expected_steps).all(), "each unskipped step on all ranks")
        return stacked[:, :, 2:]


def read_records(path: Path) -> np.ndarray:
    values = np.fromfile(path)  # SIGKILL can truncate the last record.
    return values[: len(values) - len(values) % LOG_COLUMN_COUNT].reshape(-1, LOG_COLUMN_COUNT)


def get_log_directory(directory: Path, job: Job) -> Path:
    return directory / "logs" / job.name


def upload_logs(directory: Path, job: Job, host: str) -> None:
    paths = get_log_directory(directory, job).glob("*/*")
    files = {f"{path.parent.name}/{path.name}": path.read_bytes() for path in paths}
    open_prefix(f"{job.prefix}/logs").put(host, zstandard.compress(msgspec.msgpack.encode(files)))


def download_logs(directory: Path, job: Job) -> list[Path]:
    """Add the uploaded logs to those of this machine, and return the launches' directories."""
    log_directory, prefix = get_log_directory(directory, job), f"{job.prefix}/logs"
    for host in list_object_sizes(prefix):
        encoded = zstandard.decompress(open_prefix(prefix).get(host).bytes())
        for name, data in msgspec.msgpack.decode(encoded).items():
            (log_directory / name).parent.mkdir(parents=True, exist_ok=True)
            (log_directory / name).write_bytes(data)
    return sorted(log_directory.iterdir())
