"""A `DistributedCheckpointer` counts batches, also if the optimizer or a rollback skips some."""

from functools import partial
from itertools import islice

import pytest
import torch

from exactstream import Loader, LoaderOptions, roll_back_to_checkpoint
from exactstream.errors import ConfigurationError
from exactstream.integrations.distributed_checkpoint import DistributedCheckpointer
from tests.integrations.state_jobs import describe_value

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


@pytest.fixture
def create_loader(small_corpus, tmp_path):
    location = tmp_path / "data"
    return partial(
        Loader, small_corpus.index_location, global_batch_size=2, checkpoint_location=location
    )


@pytest.mark.parametrize("skip_steps", [range(1, 4), range(2, 9)])
def test_outdated_batch_after_a_skip_is_refused(create_loader, tmp_path, skip_steps):
    model = torch.nn.Linear(1, 1)

    def train_steps(loader, step_count):
        optimizer, batches = torch.optim.SGD(model.parameters()), []
        checkpointer = DistributedCheckpointer(loader, model, optimizer, tmp_path / "model")
        for batch in islice(loader, step_count):
            optimizer.step()
            batches.append(batch)
        return checkpointer, batches

    with create_loader() as loader:
        checkpointer, batches = train_steps(loader, 1)
        checkpoint = checkpointer.save_checkpoint(batches[0]).result()
    roll_back_to_checkpoint(tmp_path / "data", checkpoint.checkpoint_id, skip_steps=skip_steps)
    with create_loader() as loader:
        checkpointer, batches = train_steps(loader, 3)
        with pytest.raises(ConfigurationError, match="trained on batches after"):
            checkpointer.save_checkpoint(batches[1])
        assert checkpointer.save_checkpoint(batches[2]).result().step == 4 + len(skip_steps)


def test_optimizer_and_scheduler_of_accelerate(create_loader, tmp_path):
    accelerator = pytest.importorskip("accelerate").Accelerator(cpu=True)
    expected_states = None
    for _ in range(2):
        model = torch.nn.Linear(1, 1)
        optimizer = torch.optim.Adam(model.parameters())
        scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
        objects = model, optimizer, scheduler = accelerator.prepare(model, optimizer, scheduler)
        with create_loader() as loader:
            checkpointer = DistributedCheckpointer(
                loader, model, optimizer, tmp_path / "model", extra_state={"scheduler": scheduler}
            )
            assert expected_states in (None, describe_value([o.state_dict() for o in objects]))
            for batch in islice(loader, 2):
                accelerator.backward(model(torch.ones(1)).sum())
                optimizer.step()
                with pytest.raises(ConfigurationError, match="yet to step"):
                    checkpointer.save_checkpoint(batch)
                scheduler.step()
                checkpointer.save_checkpoint(batch)
        expected_states = describe_value([value.state_dict() for value in objects])


def test_link_to_an_expired_model_does_not_stop_the_retention(create_loader, tmp_path):
    model, directory = torch.nn.Linear(1, 1), tmp_path / "model"
    optimizer = torch.optim.SGD(model.parameters())
    with create_loader(options=LoaderOptions(retained_checkpoint_count=1)) as loader:
        checkpointer = DistributedCheckpointer(
            loader, model, optimizer, directory, delete_expired_models=True
        )
        for batch in islice(loader, 8):
            optimizer.step()
            checkpointer.save_checkpoint(batch).result()
            if batch.step == 0:
                (directory / "best").symlink_to(next(directory.iterdir()))
    assert len(list(directory.glob("0*"))) <= 3
    assert (directory / "best").is_symlink()
