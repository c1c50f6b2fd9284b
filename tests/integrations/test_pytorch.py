"""Distributed checkpoints, pinned memory and the refused ways of wiring a loader."""

import subprocess
import sys
import time
from collections import namedtuple
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from functools import partial
from itertools import islice

import pytest
import torch
import torch.distributed.checkpoint as distributed_checkpoint
from accelerate.data_loader import prepare_data_loader
from torch import distributed
from torch.testing._internal.distributed.fake_pg import FakeStore
from torch.utils.data import DataLoader, IterableDataset

from exactstream import CheckpointError, Loader, MicrobatchCollator, list_checkpoints
from exactstream.errors import ConfigurationError
from exactstream.integrations.distributed_checkpoint import DistributedCheckpointer
from exactstream.integrations.pytorch import get_mesh_position, pin_results
from exactstream.runtime.launch.process_group import find_process_group_rendezvous
from tests.support.progress import save_progress, save_state

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")


@pytest.fixture
def create_loader(small_corpus, tmp_path):
    return partial(
        Loader,
        small_corpus.index_location,
        global_batch_size=8,
        transform=lambda row: row["text"],
        checkpoint_location=tmp_path / "data",
    )


class Training:
    def __init__(self, loader, model_location, **arguments):
        self.model = torch.nn.Embedding.from_pretrained(torch.zeros(50, 1), freeze=False)
        self.optimizer = torch.optim.SGD(self.model.parameters(), lr=1, momentum=0.5)
        self.scheduler = torch.optim.lr_scheduler.StepLR(self.optimizer, 2, 0.5)
        extra_state = {"scheduler": self.scheduler}
        self.checkpointer = DistributedCheckpointer(
            loader, self.model, self.optimizer, model_location, extra_state=extra_state, **arguments
        )

    def train_steps(self, batches):
        for batch in batches:
            self.model(torch.tensor(batch.row_ids)).sum().backward()
            self.optimizer.step()
            self.optimizer.zero_grad()
            self.scheduler.step()
        return batch


def test_failed_model_save_resumes_both_from_the_previous_checkpoint(create_loader, tmp_path):
    with create_loader() as loader:
        expected = Training(loader, tmp_path / "model")
        expected.checkpointer.save_checkpoint(expected.train_steps(islice(loader, 3))).result()
        (tmp_path / "model").rename(tmp_path / "moved")
        (tmp_path / "model").touch()
        future = expected.checkpointer.save_checkpoint(expected.train_steps(loader))
        with pytest.raises(CheckpointError, match="commit_after failed"):
            future.result()
    with create_loader() as loader:
        resumed = Training(loader, tmp_path / "moved")
        assert loader.resumed_checkpoint.step == 3
        resumed.train_steps(loader)
    assert torch.equal(resumed.model.weight, expected.model.weight)


def test_checkpoint_needs_an_optimizer_step_after_its_batch(create_loader, tmp_path):
    with create_loader() as loader:
        training = Training(loader, tmp_path / "model")
        trained_batch, accumulated_batch = training.train_steps(islice(loader, 2)), next(loader)
        with pytest.raises(
            ConfigurationError, match="has not run since the loader returned step 2"
        ):
            training.checkpointer.save_checkpoint(accumulated_batch)
        assert training.checkpointer.save_checkpoint(trained_batch).result().step == 2
    with create_loader() as loader:
        training = Training(
            loader, tmp_path / "model", check_optimizer_step=False, check_scheduler_step=False
        )
        assert training.checkpointer.save_checkpoint(next(loader)).result().step == 3


def test_checkpointer_refuses_a_loader_that_is_ahead_of_the_model(create_loader, tmp_path):
    with create_loader() as loader:
        next(loader)
        with pytest.raises(ConfigurationError, match="before the first batch"):
            Training(loader, tmp_path / "model")
        save_progress(loader)
    with create_loader() as loader, pytest.raises(ConfigurationError, match="names no model"):
        Training(loader, tmp_path / "model")


def test_loader_as_a_stateful_object(create_loader, tmp_path):
    with create_loader() as loader:
        batches = []
        for batch in loader:
            batches.append(batch.row_ids)
            path = tmp_path / f"step-{batch.step + 1}"
            state = loader.state_dict(after_batch=batch)
            distributed_checkpoint.async_save({"loader": state}, checkpoint_id=path).result()
    for step in (7, 2, 5):
        with create_loader() as loader:
            distributed_checkpoint.load({"loader": loader}, checkpoint_id=tmp_path / f"step-{step}")
            assert [batch.row_ids for batch in loader] == batches[step:]
    assert [c.step for c in list_checkpoints(tmp_path / "data")] == list(range(1, 8))
    with (
        pytest.raises(CheckpointError, match="has no saved checkpoint"),
        create_loader(checkpoint_location=tmp_path / "other") as loader,
    ):
        distributed_checkpoint.load({"loader": loader}, checkpoint_id=tmp_path / "step-2")
    assert list_checkpoints(tmp_path / "other") == []


def test_state_whose_model_was_never_saved_is_not_resumed_implicitly(create_loader):
    with create_loader() as loader:
        next(loader)
        save_state(loader)
    with create_loader() as loader:
        with pytest.raises(ConfigurationError, match="call load_state_dict"):
            next(loader)
        loader.load_state_dict(None)
        assert next(loader).step == 0


def test_changed_transform_version_is_refused(create_loader):
    with create_loader(transform_version="tokenizer-1") as loader:
        next(loader)
        save_progress(loader)
    with (
        pytest.raises(ConfigurationError, match=r"transform_version.*tokenizer-1.*tokenizer-2"),
        create_loader(transform_version="tokenizer-2"),
    ):
        pass


class LoaderDataset(IterableDataset):
    def __init__(self, loader):
        self.loader = loader

    def __iter__(self):
        for batch in self.loader:
            yield from batch.row_ids


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
@pytest.mark.parametrize("wrap", [LoaderDataset, lambda loader: loader])
def test_multi_process_data_loader_is_refused(create_loader, wrap, start_method):
    with (
        create_loader() as loader,
        pytest.raises((ConfigurationError, TypeError), match="Iterate over it directly"),
    ):
        next(iter(DataLoader(wrap(loader), num_workers=1, multiprocessing_context=start_method)))


@pytest.mark.parametrize("dispatch_batches", [False, True])
def test_data_loader_prepared_by_accelerate_is_refused(create_loader, dispatch_batches):
    with create_loader() as loader:
        prepared = prepare_data_loader(
            DataLoader(LoaderDataset(loader)), put_on_device=True, dispatch_batches=dispatch_batches
        )
        with pytest.raises(ConfigurationError, match=r"without accelerator\.prepare"):
            next(iter(prepared))
        assert next(loader).step == 0


def test_pin_results_reaches_nested_values(create_loader, monkeypatch):
    """The accelerator is simulated, since pinning a real tensor needs one."""

    class Pinnable:
        def pin_memory(self):
            return "pinned"

    selected_devices, pair_type = [], namedtuple("Pair", "first second")
    assert (pin_results(list) is list) != torch.accelerator.is_available()
    monkeypatch.setattr(torch.accelerator, "is_available", lambda: True)
    monkeypatch.setattr(torch.accelerator, "current_device_index", lambda: 3)
    monkeypatch.setattr(torch.accelerator, "set_device_index", selected_devices.append)
    collator = MicrobatchCollator(
        lambda rows: {"inputs": [pair_type(Pinnable(), len(rows))]},
        microbatch_size=9,
        padding_row="",
    )
    with create_loader(collate=pin_results(collator), epoch_count=1) as loader:
        (microbatch,) = list(loader)[-1].iterate_microbatches()
    assert microbatch.collated["inputs"][0]._asdict() == {"first": "pinned", "second": 9}
    assert set(selected_devices) == {3}


@pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a CUDA device")
def test_pin_results_during_a_graph_capture():
    collate, counter = pin_results(torch.zeros), torch.zeros(1, device="cuda")
    graph = torch.cuda.CUDAGraph()
    with ThreadPoolExecutor(1) as executor, torch.cuda.graph(graph):
        pinned = executor.submit(collate, [1 << 24]).result()
        counter += 1
    graph.replay()
    assert pinned.is_pinned()
    assert counter.item() == 1


def test_position_in_a_mesh_with_interleaved_dimensions(request):
    distributed.init_process_group("fake", store=FakeStore(), rank=113, world_size=120)
    request.addfinalizer(distributed.destroy_process_group)
    names = ("pipeline", "replicate", "tensor", "shard")
    mesh = distributed.init_device_mesh("cpu", (2, 3, 4, 5), mesh_dim_names=names)
    expected = {"rank": 13, "world_size": 15, "replica_index": 6, "replica_count": 8}
    assert get_mesh_position(mesh, "replicate", "shard") == expected
    with pytest.raises(ConfigurationError, match=r"got \('data',\)"):
        get_mesh_position(mesh, "data")
    with pytest.raises(ConfigurationError, match="all 120 processes, got a mesh of 5"):
        get_mesh_position(mesh["shard"], "shard")


def test_rendezvous_works_while_the_training_thread_waits_in_the_store(request, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    server = distributed.TCPStore("127.0.0.1", 0, is_master=True)
    distributed.init_process_group("gloo", store=server, rank=0, world_size=1)
    request.addfinalizer(distributed.destroy_process_group)
    rendezvous = find_process_group_rendezvous("key")
    with ThreadPoolExecutor() as executor:
        store = distributed.group.WORLD.get_group_store()
        waiting = executor.submit(store.wait, ["exactstream/key"], timedelta(seconds=30))
        time.sleep(0.2)
        rendezvous.write(b"address")
        waiting.result()
    assert rendezvous.read() == b"address"


def test_public_api_imports_no_trainer():
    code = "import sys; from exactstream import *; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert "exactstream.loader" in modules
    assert not {"accelerate", "lightning", "prometheus_client", "torch", "transformers"} & {
        *modules
    }
