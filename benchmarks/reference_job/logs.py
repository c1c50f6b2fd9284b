"""Moves the logs of all machines through the store, and arranges each launch's as arrays."""

from collections import defaultdict
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np
import zstandard

from benchmarks.harness.checks import check_answer
from benchmarks.reference_job.job import BUCKET_NAME, Job
from benchmarks.reference_job.worker import FRAGMENT_RECORD, LOG_COLUMN_COUNT, STEP_RECORD
from exactstream.storage import open_store


class LaunchLog:
    """One launch, up to the last step that every rank logged.

    Attributes:
        records: The log records of all ranks.
        step_values: The values of each `STEP_RECORD`. The axes are rank, step and value.
        fragments: The step and the values of each `FRAGMENT_RECORD`.
    """

    def __init__(self, files: dict[str, bytes]) -> None:
        def read_matrices(prefix: str, column_count: int) -> list[np.ndarray]:
            selected = (data for name, data in files.items() if name.startswith(prefix))
            return [np.frombuffer(data).reshape(-1, column_count) for data in selected]

        machines, ranks = read_matrices("machine-", 4), read_matrices("rank-", LOG_COLUMN_COUNT)
        world_size, self.start_time, self.memory_bytes, _ = np.max([m[0] for m in machines], 0)
        self.world_size = int(world_size)
        self.transfers = np.concatenate([machine[1:] for machine in machines])
        check_answer(len(ranks) == self.world_size, "a log of every rank")
        self.records = np.concatenate(ranks)
        rank_steps = [records[records[:, 0] == STEP_RECORD] for records in ranks]
        step_count = min(map(len, rank_steps))
        step_records = np.stack([records[:step_count] for records in rank_steps])
        first_step = int(step_records[0, 0, 1]) if step_count else 0
        self.steps = range(first_step, first_step + step_count)
        check_answer((step_records[:, :, 1] == self.steps).all(), "the same steps on all ranks")
        self.step_values = step_records[:, :, 2:]
        fragments = self.records[self.records[:, 0] == FRAGMENT_RECORD, 1:].astype(np.int64)
        self.fragments = fragments[fragments[:, 0] < self.steps.stop]

    def find_slowest_values(self, kind: int) -> dict[int, float]:
        """Return, by step, the largest first value that any rank logged in a record of `kind`."""
        steps, values = self.records[self.records[:, 0] == kind, 1:3].T
        return {int(step): values[steps == step].max() for step in np.unique(steps)}


def _open_log_store(job: Job):
    return closing(open_store(f"s3://{BUCKET_NAME}/logs/{job.name}"))


def upload_logs(job: Job, directory: Path, host_index: int) -> None:
    paths = (directory / "logs" / job.name).glob("*/*")
    files = [(path.parent.name, path.name, path.read_bytes()) for path in paths]
    with _open_log_store(job) as store:
        store.write_object(str(host_index), zstandard.compress(msgspec.msgpack.encode(files)))


def download_logs(job: Job) -> list[LaunchLog]:
    launches = defaultdict(dict)
    with _open_log_store(job) as store:
        for info in store.list_objects():
            encoded = zstandard.decompress(store.read_object(info.name))
            for launch_name, name, data in msgspec.msgpack.decode(encoded):
                launches[launch_name][name] = data
    return [LaunchLog(files) for _, files in sorted(launches.items())]
