"""A leaving rank waits for the rounds with which the other ranks build its last step."""

import pytest
from msgspec.structs import replace

from exactstream.order.ragged import EMPTY_INTEGERS
from exactstream.order.resume import create_initial_state
from exactstream.order.sequencer import Sequencer
from exactstream.order.settings import JobSettings, SourceSettings
from exactstream.order.state import OmittedSteps
from exactstream.order.steps import AssembledRounds, CursorChanges, compute_release_round

SPLIT_COUNT = 3


@pytest.mark.parametrize("drop_last", [False, True])
@pytest.mark.parametrize("batch_size_changes", [((2, 40), (4, 2)), ((2, 1), (4, 20))])
def test_the_release_round_is_the_round_that_completes_the_step(drop_last, batch_size_changes):
    settings = JobSettings((SourceSettings("default", "", 1000),), 5, SPLIT_COUNT)
    settings = replace(settings, drop_last=drop_last, batch_size_changes=batch_size_changes)
    omitted_steps = (OmittedSteps(2, 4, 0),)
    state = replace(create_initial_state(settings), omitted_steps=omitted_steps)
    sequencer = Sequencer(settings, state.select_rank(3, 4), [], print)  # It owns no split.
    changes = CursorChanges(sequencer.start.cursors, *[EMPTY_INTEGERS] * 3)
    builder, round_counts = sequencer.builder, []
    for index in range(30):
        slots = range(index * SPLIT_COUNT, (index + 1) * SPLIT_COUNT)
        builder.add_rounds(AssembledRounds([], EMPTY_INTEGERS, changes, slots))
        builder.build_steps(min_remaining_count=0)
        round_counts += [index + 1] * (len(builder.steps) - len(round_counts))
    assert [step.step for step in builder.steps][:3] == [0, 1, 4]
    assert round_counts == [
        compute_release_round(settings, SPLIT_COUNT, omitted_steps, step.boundary)
        for step in builder.steps
    ]
