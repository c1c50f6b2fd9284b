"""With `split_documents=False`, the order equals the model, and only long rows are split."""

import itertools
import sys
from collections import Counter

import pytest
from msgspec.structs import replace

from tests.order.test_against_model import Scenario


class WholeRowScenario(Scenario):
    def __init__(self, seed, is_mixture, has_row_changes):
        super().__init__(seed, True, is_mixture, 2, has_row_changes)
        packing = replace(self.settings.packing, split_documents=False)
        self.settings = replace(self.settings, packing=packing)

    def check_step(self, settings, steps):
        first_index = len(self.consumed_items)
        super().check_step(settings, steps)
        for item in self.consumed_items[first_index:]:
            lengths, last_offsets = self.get_lengths(item.source, item.epoch), dict(item.tokens)
            for position, count in Counter(position for position, _ in item.tokens).items():
                is_cut = last_offsets[position] + 1 < lengths[position]
                assert not is_cut or count == settings.packing.sequence_length


@pytest.mark.parametrize("has_row_changes", [False, True], ids=["fixed", "changing"])
@pytest.mark.parametrize("is_mixture", [False, True], ids=["single", "mixed"])
def test_steps_equal_the_model(is_mixture, has_row_changes, seeds=range(40)):
    for seed in seeds:
        print("seed", seed)
        scenario = WholeRowScenario(seed, is_mixture, has_row_changes)
        scenario.run_job()
        scenario.check_skipped_rows()
        if not has_row_changes:
            scenario.check_coverage()


if __name__ == "__main__":  # A longer campaign: python -m tests.order.test_whole_rows 40 1000
    for case in itertools.product([False, True], repeat=2):
        test_steps_equal_the_model(*case, range(int(sys.argv[1]), int(sys.argv[2])))
