"""Loops whose earlier iterations do not show whether the scheduler steps after a save."""

import pytest
import torch

from exactstream import Loader
from exactstream.integrations.distributed_checkpoint import DistributedCheckpointer

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
AMBIGUOUS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a loop that needs another step makes equal calls"
)


@pytest.mark.parametrize(
    ("order", "accumulation_count", "overflow_steps", "saved_steps"),
    [
        pytest.param(
            "optimize schedule_every_third save", 1, set(), [0], id="periodic", marks=AMBIGUOUS
        ),
        pytest.param("optimize schedule_every_third save", 1, {0, 2, 4}, [4], id="periodic_skips"),
        pytest.param("schedule_if_applied optimize save", 2, {0, 1, 4}, [3, 4], id="before"),
        pytest.param("optimize save schedule", 2, {0, 1}, [1], id="accumulation"),
        pytest.param("schedule_if_applied optimize save", 1, {0}, [5], id="before_first_skipped"),
        pytest.param("optimize save schedule_after_warm_up", 1, set(), [7], id="after_warm_up"),
        pytest.param(
            "optimize save schedule_after_warm_up", 1, set(), [3], id="start", marks=AMBIGUOUS
        ),
        pytest.param("optimize schedule_in_warm_up save", 1, set(), [3], id="end", marks=AMBIGUOUS),
        pytest.param("optimize schedule_in_warm_up save continue", 1, set(), [3], id="end_seen"),
        pytest.param("optimize save schedule_in_warm_up continue", 2, set(), [3], id="end_after"),
        pytest.param("optimize schedule_with_pauses save", 1, set(), [7], id="pauses"),
        pytest.param(
            "optimize save schedule_every_third",
            1,
            set(),
            [5],
            id="periodic_after",
            marks=AMBIGUOUS,
        ),
    ],
)
def test_scheduler_after_a_save_in_the_first_optimizer_steps(
    small_corpus, tmp_path, order, accumulation_count, overflow_steps, saved_steps
):
    def train_job(directory, checkpoint_steps):
        """Resume after each of `checkpoint_steps`. Return the learning rate by optimizer step."""
        learning_rates = {}
        for checkpoint_step in (*checkpoint_steps, None):
            model = torch.nn.Linear(1, 1)
            optimizer = torch.optim.SGD(model.parameters(), lr=1)
            scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda epoch: epoch)
            options = {"extra_state": {"scheduler": scheduler}, "check_optimizer_step": False}
            with Loader(
                small_corpus.index_location,
                global_batch_size=2,
                checkpoint_location=directory / "data",
            ) as loader:
                checkpointer = DistributedCheckpointer(
                    loader, model, optimizer, directory / "model", **options
                )
                for batch in loader:
                    if (batch.step + 1) % accumulation_count:
                        continue
                    step = batch.step // accumulation_count
                    is_applied = step not in overflow_steps
                    is_scheduled = {
                        "schedule": True,
                        "schedule_if_applied": is_applied,
                        "schedule_every_third": step % 3 == 2,
                        "schedule_with_pauses": step not in (2, 7),
                        "schedule_in_warm_up": step < 3,
                        "schedule_after_warm_up": step >= 3,
                    }
                    for action in order.split():
                        if action == "save" and step == checkpoint_step:
                            checkpointer.save_checkpoint(batch)
                        elif action == "optimize" and is_applied:
                            learning_rates[step] = optimizer.param_groups[0]["lr"]
                            optimizer.step()
                        elif action == "continue" and step == checkpoint_step:
                            next(loader)  # The run ends in the next iteration.
                        elif is_scheduled.get(action):
                            scheduler.step()
                    if step in (checkpoint_step, 8):
                        break
        return learning_rates

    assert train_job(tmp_path / "resumed", saved_steps) == train_job(tmp_path / "reference", [])
