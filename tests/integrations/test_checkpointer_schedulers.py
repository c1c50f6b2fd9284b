"""A `DistributedCheckpointer` refuses every save that a scheduler's step for its batch follows."""

from itertools import permutations, product

import pytest
import torch

from exactstream import Loader
from exactstream.errors import ConfigurationError
from exactstream.integrations.distributed_checkpoint import DistributedCheckpointer
from exactstream.integrations.distributed_checkpoint.schedulers import SchedulerObserver

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


class SchedulerWrapper:
    def __init__(self, inner):
        self.inner = inner
        self.state_dict, self.load_state_dict = inner.state_dict, inner.load_state_dict

    def step(self):
        self.inner.step()


class PlainScheduler:
    """It has no `last_epoch`, and no other integer."""

    def __init__(self, optimizer):
        self.optimizer, self.state = optimizer, {"progress": 0.0}

    def step(self):
        self.state["progress"] += 0.25
        self.optimizer.param_groups[0]["lr"] = self.state["progress"]

    def state_dict(self):
        return self.state

    def load_state_dict(self, state):
        self.state = state


def create_scheduler(optimizer):
    return torch.optim.lr_scheduler.LambdaLR(optimizer, lambda epoch: epoch)


def list_actions(order, step, overflow_steps):
    is_applied = step not in overflow_steps
    is_scheduled = {
        "schedule": True,
        "schedule_if_applied": is_applied,
        "schedule_every_third": step % 3 == 2,
        "schedule_with_pauses": step not in (2, 7),
        "schedule_in_warm_up": step < 3,
        "schedule_after_warm_up": step >= 3,
    }
    is_run = is_scheduled | {"optimize": is_applied, "fetch": True, "save": True}
    return [action.partition("_")[0] for action in order if is_run[action]]


@pytest.fixture
def train_job(small_corpus, tmp_path):
    def train_steps(name, order, overflow_steps, saved_step, create_scheduler, **options):
        """Exit at the save of `saved_step` and resume. Return the learning rate by step."""
        learning_rates, first_step = {}, 0
        while True:
            model = torch.nn.Linear(1, 1)
            optimizer = torch.optim.SGD(model.parameters(), lr=1)
            options["extra_state"] = {"scheduler": (scheduler := create_scheduler(optimizer))}
            options["check_optimizer_step"] = not overflow_steps
            location = tmp_path / name
            with Loader(
                small_corpus.index_location, global_batch_size=2, checkpoint_location=location
            ) as loader:
                checkpointer = DistributedCheckpointer(
                    loader, model, optimizer, f"{location}-model", **options
                )
                batches = [next(loader)]
                actions = (
                    (step, action)
                    for step in range(first_step, 9)
                    for action in list_actions(order.split(), step, overflow_steps)
                )
                for step, action in actions:
                    if action == "fetch":
                        batches.append(next(loader))
                    elif action == "optimize":
                        learning_rates[step] = optimizer.param_groups[0]["lr"]
                        optimizer.step()
                    elif action == "schedule":
                        scheduler.step()
                    elif step == saved_step:
                        checkpointer.save_checkpoint(batches[step])
                        break
                else:
                    return learning_rates
            first_step = saved_step + 1

    def check_resume(order, overflow_steps, saved_step, create=create_scheduler, **options):
        resumed = train_steps("resumed", order, overflow_steps, saved_step, create, **options)
        assert resumed == train_steps("reference", order, overflow_steps, None, create, **options)

    return check_resume


@pytest.mark.parametrize(
    "create", [create_scheduler, PlainScheduler, lambda o: SchedulerWrapper(create_scheduler(o))]
)
@pytest.mark.parametrize(
    ("order", "overflow_steps"),
    [
        ("optimize schedule save fetch", set()),
        ("optimize schedule save fetch", {0, 3, 4}),
        ("fetch optimize schedule save", {4}),
        ("optimize schedule fetch save", set()),
        ("optimize fetch schedule save", set()),
    ],
    ids=str,
)
def test_save_after_the_scheduler_step_needs_no_option(train_job, order, overflow_steps, create):
    train_job(order, overflow_steps, 4, create)


@pytest.mark.parametrize(
    ("order", "overflow_steps", "saved_step"),
    [
        ("optimize save schedule fetch", set(), 0),
        ("optimize save schedule fetch", {2}, 2),
        ("optimize save schedule fetch", {0, 1}, 1),
        ("optimize save fetch schedule", {7}, 7),
        ("fetch optimize save schedule", {2, 7}, 7),
        ("optimize save schedule_after_warm_up fetch", set(), 3),
        ("optimize save schedule_every_third fetch", set(), 5),
    ],
    ids=str,
)
def test_save_before_the_scheduler_step_is_refused(train_job, order, overflow_steps, saved_step):
    with pytest.raises(ConfigurationError, match="and before save_checkpoint"):
        train_job(order, overflow_steps, saved_step)


@pytest.mark.parametrize(
    ("order", "overflow_steps", "saved_step"),
    [
        ("optimize schedule_every_third save fetch", set(), 0),
        ("optimize schedule_every_third save fetch", {0, 2, 4}, 4),
        ("optimize schedule_in_warm_up save fetch", set(), 3),
        ("optimize schedule_with_pauses save fetch", set(), 7),
        ("optimize schedule_if_applied save fetch", {2, 8}, 2),
        ("schedule_if_applied optimize save fetch", {0}, 5),
        ("schedule optimize save fetch", {0, 5}, 5),
    ],
    ids=str,
)
def test_other_schedules_resume_exactly_once_declared(train_job, order, overflow_steps, saved_step):
    with pytest.raises(ConfigurationError, match="check_scheduler_step=False"):
        train_job(order, overflow_steps, saved_step)
    train_job(order, overflow_steps, saved_step, check_scheduler_step=False)


@pytest.mark.parametrize(
    "schedule", ["schedule", "schedule_if_applied", "schedule_every_third", "schedule_in_warm_up"]
)
def test_observer_accepts_no_save_that_precedes_a_scheduler_step(schedule):
    """Try every order of an iteration, with every pattern of skipped steps among the first six."""
    parameters, accepted_count = [torch.nn.Parameter(torch.ones(1))], 0
    orders = permutations(["fetch", "optimize", "save", schedule])
    orders = [order for order in orders if order.index("optimize") < order.index("save")]
    for order, overflows in product(orders, product([False, True], repeat=6)):
        scheduler = PlainScheduler(optimizer := torch.optim.SGD(parameters))
        observer = SchedulerObserver(scheduler, optimizer)
        observer.record_fetch()
        calls = {"fetch": observer.record_fetch, "optimize": optimizer.step}
        for step, is_skipped in enumerate(overflows):
            actions = list_actions(order, step, {step} if is_skipped else ())
            for index, action in enumerate(actions):
                if action != "save":
                    calls.get(action, scheduler.step)()
                elif observer.has_stepped():
                    accepted_count += 1
                    assert "schedule" not in actions[index:], (order, overflows, step)
    assert accepted_count > 100
