"""A `DistributedCheckpointer` counts batches, also if the optimizer or a rollback skips some."""

from functools import partial
from itertools import islice, pairwise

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


class SchedulerWrapper:
    def __init__(self, inner):
        self.inner = inner
        self.state_dict, self.load_state_dict = inner.state_dict, inner.load_state_dict

    def step(self):
        self.inner.step()


class OptimizingWrapper(SchedulerWrapper):
    def step(self):
        self.inner.step()
        self.inner.optimizer.step()


@pytest.mark.parametrize(
    ("order", "overflow_steps", "wrap"),
    [
        ("optimize save schedule", {0, 1}, None),
        ("optimize save schedule", {0, 1, 2, 3}, None),
        ("optimize save schedule", {5, 6}, SchedulerWrapper),
        ("optimize schedule save", {0, 2, 5}, None),
        ("schedule optimize save", {0, 5}, None),
        ("optimize schedule_if_applied save", {2, 8}, None),
        ("optimize save schedule_if_applied", {0, 3, 5}, SchedulerWrapper),
        ("schedule save", set(), OptimizingWrapper),
        ("optimize save schedule", {2}, None),
        ("optimize save schedule_if_applied", {5}, None),
    ],
)
def test_scheduler_with_skipped_optimizer_steps(
    create_loader, tmp_path, order, overflow_steps, wrap
):
    expected_state = None
    for _ in range(4):
        model = torch.nn.Linear(1, 1)
        optimizer = torch.optim.SGD(model.parameters())
        scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
        scheduler = wrap(scheduler) if wrap else scheduler
        options = {"extra_state": {"scheduler": scheduler}, "check_optimizer_step": False}
        with create_loader() as loader:
            checkpointer = DistributedCheckpointer(
                loader, model, optimizer, tmp_path / "model", **options
            )
            assert expected_state in (None, scheduler.state_dict())
            for batch in islice(loader, 3):
                is_applied = batch.step not in overflow_steps
                for action in order.split():
                    if action == "save" and batch.step % 3 == 2:
                        checkpointer.save_checkpoint(batch)
                    elif action == "optimize" and is_applied:
                        optimizer.step()
                    elif action == "schedule" or (action == "schedule_if_applied" and is_applied):
                        scheduler.step()
        expected_state = scheduler.state_dict()


class PlainScheduler:
    """It has no `last_epoch`, and with a float `increment` no integer at all."""

    def __init__(self, optimizer, increment):
        self.optimizer, self.state = optimizer, {"progress": 0 * increment, "increment": increment}

    def step(self):
        self.state["progress"] += self.state["increment"]

    def state_dict(self):
        return self.state

    def load_state_dict(self, state):
        self.state = state


@pytest.fixture
def check_resumed_scheduler(create_loader, tmp_path):
    def check_scheduler(increment, order, overflow_steps, select_batches):
        """Each of `select_batches(loader)` gets the steps in `order`, and the last is saved."""
        expected_state = None
        for _ in range(2):
            model = torch.nn.Linear(1, 1)
            optimizer = torch.optim.SGD(model.parameters())
            if increment:
                scheduler = PlainScheduler(optimizer, increment)
            else:
                scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
            options = {"extra_state": {"scheduler": scheduler}, "check_optimizer_step": False}
            with create_loader() as loader:
                checkpointer = DistributedCheckpointer(
                    loader, model, optimizer, tmp_path / "model", **options
                )
                assert expected_state in (None, scheduler.state_dict())
                for batch in select_batches(loader):
                    for action in order.split():
                        if action == "schedule":
                            scheduler.step()
                        elif batch.step not in overflow_steps:
                            optimizer.step()
                checkpointer.save_checkpoint(batch)
            expected_state = scheduler.state_dict()

    return check_scheduler


@pytest.mark.parametrize("increment", [None, 1, 64, 0.25])
@pytest.mark.parametrize(
    ("order", "overflow_steps", "reads_ahead"),
    [
        ("schedule optimize", {0, 1}, False),
        ("schedule optimize", {1, 3, 5}, False),
        ("schedule optimize", set(), True),
        ("optimize schedule", {0, 6}, False),
    ],
)
def test_scheduler_that_stepped_before_the_save_gets_no_further_step(
    check_resumed_scheduler, increment, order, overflow_steps, reads_ahead
):
    def select_batches(loader):
        return islice((batch for batch, _ in pairwise(loader)) if reads_ahead else loader, 7)

    check_resumed_scheduler(increment, order, overflow_steps, select_batches)


@pytest.mark.parametrize("overflow_steps", [set(), {1}], ids=str)
def test_scheduler_before_the_first_optimizer_step_of_two_batches(
    check_resumed_scheduler, overflow_steps
):
    def select_batches(loader):
        return islice(loader, 1, 2)

    check_resumed_scheduler(None, "schedule optimize", overflow_steps, select_batches)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no run has shown what follows a skipped step"
)
def test_exit_before_the_scheduler_step_of_the_first_skipped_step(create_loader, tmp_path):
    for is_resumed in (False, True):
        model = torch.nn.Linear(1, 1)
        optimizer = torch.optim.SGD(model.parameters())
        scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
        options = {"extra_state": {"scheduler": scheduler}, "check_optimizer_step": False}
        with create_loader() as loader:
            checkpointer = DistributedCheckpointer(
                loader, model, optimizer, tmp_path / "model", **options
            )
            for batch in () if is_resumed else loader:
                if batch.step == 2:
                    checkpointer.save_checkpoint(batch)
                    break
                optimizer.step()
                scheduler.step()
    assert scheduler.last_epoch == 3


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
                checkpointer.save_checkpoint(batch)
                scheduler.step()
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


@pytest.mark.parametrize(
    ("order", "interval", "overflow_steps"),
    [
        ("fetch optimize save schedule", 1, {2, 7}),
        ("fetch optimize save schedule", 1, {7}),
        ("optimize save fetch schedule", 2, {7}),
        ("optimize schedule fetch save", 1, {7}),
        ("optimize fetch save schedule_if_applied", 1, {7}),
    ],
    ids=str,
)
def test_scheduler_of_a_loop_that_reads_ahead(
    create_loader, tmp_path, order, interval, overflow_steps
):
    expected_state = None
    for step_count in (8, 0):
        model = torch.nn.Linear(1, 1)
        optimizer = torch.optim.SGD(model.parameters())
        scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
        options = {"extra_state": {"scheduler": scheduler}, "check_optimizer_step": False}
        with create_loader() as loader:
            checkpointer = DistributedCheckpointer(
                loader, model, optimizer, tmp_path / "model", **options
            )
            assert expected_state in (None, scheduler.state_dict())
            next_batch = next(loader)
            for step in range(step_count):
                batch, is_applied = next_batch, step not in overflow_steps
                for action in ["fetch"] if (step + 1) % interval else order.split():
                    if action == "fetch":
                        next_batch = next(loader)
                    elif action == "save" and step in (3, 7):
                        checkpointer.save_checkpoint(batch)
                    elif action == "optimize" and is_applied:
                        optimizer.step()
                    elif action == "schedule" or (action == "schedule_if_applied" and is_applied):
                        scheduler.step()
        expected_state = scheduler.state_dict()
