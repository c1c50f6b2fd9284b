"""`load_state_dict` after a rollback."""

from itertools import islice

import pytest

from exactstream import Loader, roll_back_to_checkpoint
from exactstream.errors import RolledBackError
from tests.support.loader_jobs import run_ranks
from tests.support.progress import save_state


def save_states(arguments, state, step_count, world_size=2):
    """Resume from `state`, and return the state after each further step, by step."""

    def run_steps(loader):
        loader.load_state_dict(state)
        return {batch.step + 1: save_state(loader) for batch in islice(loader, step_count)}

    return run_ranks(world_size, run_steps, **arguments)[0]


def roll_back_to_state(arguments, state, skip_steps=None):
    location = arguments["checkpoint_location"]
    roll_back_to_checkpoint(location, state["checkpoint_id"], skip_steps=skip_steps)


@pytest.mark.parametrize("step", [0, 1, 3, 6])
def test_only_the_target_loads_after_a_rollback(arguments, step):
    states = save_states(arguments, None, 6)
    roll_back_to_state(arguments, states[2], range(3, 5))
    with pytest.raises(RolledBackError, match=f"rolled back to .* {states[2]['checkpoint_id']}"):
        save_states(arguments, states.get(step), 1)
    assert list(save_states(arguments, states[2], 3, world_size=3)) == [3, 6, 7]


def test_rollback_holds_after_further_runs_until_the_next_rollback(arguments):
    discarded = save_states(arguments, None, 9)
    roll_back_to_state(arguments, discarded[2], range(4, 6))
    first = save_states(arguments, discarded[2], 2)
    second = save_states(arguments, first[3], 2)
    assert list(second) == [4, 7]
    with pytest.raises(RolledBackError, match=f"rollback .* {discarded[9]['checkpoint_id']}"):
        save_states(arguments, discarded[9], 1)
    assert list(save_states(arguments, discarded[2], 3)) == [3, 4, 7]
    roll_back_to_state(arguments, discarded[9])
    assert list(save_states(arguments, discarded[9], 1)) == [10]
    with pytest.raises(RolledBackError):
        save_states(arguments, second[7], 1)


def test_read_only_loader_loads_a_discarded_state(arguments):
    states = save_states(arguments, None, 4)
    roll_back_to_state(arguments, states[1])
    with Loader(**arguments, read_only=True) as loader:
        loader.load_state_dict(states[4])
        assert next(loader).step == 4
