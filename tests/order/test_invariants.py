"""A state is checked in full, except for splits that equal those of a checked state."""

import pytest
from msgspec.structs import replace

from exactstream.errors import CheckpointError
from exactstream.order.invariants import check_state
from exactstream.order.resume import create_initial_state
from tests.coordination.commit_log import JOB

STATE = create_initial_state(JOB)


@pytest.mark.parametrize("checked", [None, STATE])
def test_overlapping_splits_are_refused(checked):
    check_state(STATE, checked)
    (table,) = STATE.split_tables
    with pytest.raises(CheckpointError, match="do not partition"):
        check_state(replace(STATE, split_tables=[[table[1], *table[1:]]]), checked)


@pytest.mark.parametrize("checked", [None, STATE])
def test_a_cursor_beyond_its_split_is_refused(checked):
    (cursors,), ((_, length),) = STATE.cursors, STATE.split_tables[0][0]
    cursors = replace(cursors, cursors=[length + 1, *cursors.cursors[1:]])
    with pytest.raises(CheckpointError, match=f"cursor {length + 1} is outside split 0"):
        check_state(replace(STATE, cursors=[cursors]), checked)
