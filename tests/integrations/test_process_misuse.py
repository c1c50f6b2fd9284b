"""Loaders that would each deliver every row, because they cannot know their rank."""

import subprocess
import sys

import pytest
from torch.utils.data import DataLoader, IterableDataset

from exactstream import Loader
from exactstream.errors import ConfigurationError
from tests.support.loader_jobs import create_corpus

LATE_GROUP_PROGRAM = """
import sys
import pytest
from torch import distributed
from exactstream import ExactStreamError, Loader

index, rank = sys.argv[1:]
unused, used = (Loader(index, global_batch_size=4) for _ in range(2))
explicit = Loader(index, global_batch_size=4, world_size=1)
next(used)
distributed.init_process_group("gloo", f"file://{index}-store", rank=int(rank), world_size=2)
for loader in (unused, used):
    with pytest.raises(ExactStreamError, match="before init_process_group.*has 2 ranks"):
        next(loader)
assert len(list(explicit)) == 10
distributed.barrier()
distributed.destroy_process_group()
"""


class RowIdDataset(IterableDataset):
    def __init__(self, **arguments):
        self.arguments = arguments

    def __iter__(self):
        try:
            with Loader(**self.arguments, global_batch_size=4) as loader:
                yield sorted(row_id for batch in loader for row_id in batch.row_ids)
        except ConfigurationError as error:
            yield str(error)


def test_a_process_group_created_after_the_loader_is_detected(tmp_path, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    command = [sys.executable, "-c", LATE_GROUP_PROGRAM, create_corpus(tmp_path, 40)]
    processes = [subprocess.Popen([*command, rank]) for rank in "01"]
    assert [process.wait(120) for process in processes] == [0, 0]


@pytest.mark.parametrize(
    ("worker_count", "saves_checkpoints", "message"),
    [(2, False, "deliver the same rows"), (1, True, "untrained batches"), (1, False, None)],
)
def test_loader_in_a_data_loader_worker(tmp_path, worker_count, saves_checkpoints, message):
    dataset = RowIdDataset(
        index_location=create_corpus(tmp_path, 40),
        checkpoint_location=tmp_path / "checkpoints" if saves_checkpoints else None,
    )
    results = list(DataLoader(dataset, batch_size=None, num_workers=worker_count, timeout=120))
    assert len(results) == worker_count
    assert all(message in result if message else result == list(range(40)) for result in results)
