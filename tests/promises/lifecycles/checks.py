"""Checks a job's steps against its corpus. Each check yields `(violation name, description)`.

A *token* is `(source, epoch, row ID, offset)`. An unpacked row is one token.
"""

from collections import Counter
from typing import NamedTuple

from tests.promises import corpus
from tests.promises.program_checks import get_scheduled_value
from tests.promises.row_checks import get_next_token_id, list_token_ranges


class Settings(NamedTuple):
    """Everything that determines a step, except the steps before it and the skips."""

    global_batch_size: int | dict
    sequence_length: int | None
    weights: dict
    epoch_count: int
    filter_moduli: dict
    excluded_keys: frozenset = frozenset()


class Step(NamedTuple):
    settings: Settings
    skips: dict  # By step number, the tokens that the step's run had to withhold.
    items: list
    is_last_in_epoch: bool

    def list_tokens(self):
        return [
            (item.source, item.epoch, row_id, offset)
            for item in self.items
            for row_id, start, stop in list_token_ranges(item)
            for offset in range(start, stop)
        ]


class Branch(NamedTuple):
    """The history of a checkpoint, or of a run's last complete step."""

    steps: dict  # By step number.
    skips: dict
    checkpoint_ids: tuple = ()  # Of the ancestors in the current location, oldest first.


def is_selected(settings, name, row):
    modulus = settings.filter_moduli.get(name)
    is_filtered = modulus and row.first_token_id // corpus.MAX_TOKEN_COUNT % modulus == 0
    return row.first_token_id not in settings.excluded_keys and not is_filtered


class Checker:
    def __init__(self, dataset, has_transform):
        self.dataset = dataset
        self.failure_stages = {"decode", "transform"} if has_transform else {"decode"}

    def has_expected_content(self, item, sequence_length):
        rows = self.dataset.rows[item.source]
        if sequence_length:
            expected = [
                token_id
                for row_id, start, stop in list_token_ranges(item)
                for token_id in rows[row_id].get_token_ids()[start:stop]
            ] + [corpus.PADDING_TOKEN_ID] * item.value.padding_token_count
            return item.value.token_ids == expected and len(expected) == sequence_length
        if self.dataset.has_token_files:
            return item.value == str(rows[item.row_id].get_token_ids())
        return item.value == corpus.digest_row(rows[item.row_id].get_fields())

    def has_expected_next_token(self, item, skips):
        """A skipped token need not be a target."""
        row_id, _, stop = list_token_ranges(item)[-1]
        token, actual = (item.source, item.epoch, row_id, stop), item.value.next_token_id
        if actual is None and any(token in tokens for tokens in skips.values()):
            return True
        return actual == get_next_token_id(item, self.dataset.rows[item.source])

    def check_items(self, number, step):
        """These hold for each rank's batch, even if another rank never received the step."""
        for item in step.items:
            if not self.has_expected_content(item, step.settings.sequence_length):
                yield "content", f"step {number}: {item}"
            if step.settings.sequence_length and not self.has_expected_next_token(item, step.skips):
                yield "next_token", f"step {number}: {item}"
            if not step.settings.weights[item.source]:
                yield "paused_source", f"step {number}: {item}"
            for row_id, _, _ in list_token_ranges(item):
                row = self.dataset.rows[item.source][row_id]
                context = f"step {number}: row {row_id} of {item.source}, in {row.path}"
                if row.failure_stage in self.failure_stages:
                    yield "bad_row_delivered", context
                if row_id not in self.dataset.subset_row_ids[item.source]:
                    yield "unselected_row_delivered", context
                if not is_selected(step.settings, item.source, row):
                    yield "excluded_row_delivered", context
        tokens = step.list_tokens()
        for skipped_number, skipped_tokens in step.skips.items():
            if returned := skipped_tokens.intersection(tokens):
                yield "skipped_row_delivered", f"step {number}: {min(returned)} of {skipped_number}"

    def check_branch(self, branch):
        numbers = set(range(max(branch.steps, default=-1) + 1)) - branch.skips.keys()
        if difference := numbers ^ branch.steps.keys():
            yield "step_numbers", f"{sorted(difference)}, with the skips {sorted(branch.skips)}"
        counts = Counter()
        for number, step in branch.steps.items():
            counts.update(step.list_tokens())
            size = get_scheduled_value(step.settings.global_batch_size, number)
            if not (1 if step.is_last_in_epoch else size) <= len(step.items) <= size:
                yield "step_size", f"step {number}: expected {size}, got {len(step.items)}"
        if repeated := [token for token, count in counts.items() if count > 1]:
            yield "duplicate", f"{len(repeated)} tokens, such as {repeated[0]}"

    def iterate_selected_rows(self, settings):
        for name in filter(settings.weights.get, settings.weights):
            for row_id in self.dataset.subset_row_ids[name]:
                if is_selected(settings, name, row := self.dataset.rows[name][row_id]):
                    yield from (((name, e, row_id), row) for e in range(settings.epoch_count))

    def check_finished_job(self, branch, settings):
        missing = {
            (*key, offset)
            for key, row in self.iterate_selected_rows(settings)
            if row.failure_stage not in self.failure_stages
            for offset in range(row.token_count + 1 if settings.sequence_length else 1)
        }
        missing.difference_update(
            *branch.skips.values(), *map(Step.list_tokens, branch.steps.values())
        )
        if missing:
            yield "gap", f"{len(missing)} tokens, such as {sorted(missing)[:5]}"

    def check_bad_rows(self, bad_rows, settings):
        counts = Counter((entry.source, entry.epoch, entry.row_id) for entry in bad_rows)
        for entry in bad_rows:
            row = self.dataset.rows[entry.source][entry.row_id]
            expected = (row.path, row.row_index, row.failure_stage)
            if (entry.path, entry.row_index, entry.stage) != expected:
                yield "bad_row_entry", f"expected {expected}, got {entry}"
        rows = self.iterate_selected_rows(settings)
        for key in {key for key, row in rows if row.failure_stage in self.failure_stages} | {
            *counts
        }:
            if counts[key] != 1:
                yield "bad_row_list", f"{key} is listed {counts[key]} times"

    def check_subsets(self):
        first, second = (
            {self.dataset.rows[name][i].first_token_id for i in self.dataset.subset_row_ids[name]}
            for name in ("default", "rebuilt")
        )
        if first & second:
            yield "subset_leak", f"{len(first & second)} rows are in both subsets"


def check_step_equality(old_branch, new_branch, first_number):
    """With unchanged settings, new skips remove their steps and change no other."""
    for number, new in new_branch.steps.items():
        if number < first_number:
            continue
        old = old_branch.steps.get(number)
        if not old or any(new.skips.get(key) != tokens for key, tokens in old.skips.items()):
            return
        last_number = max([number, *(new.skips.keys() - old.skips.keys())])
        earlier = (old_branch.steps.get(n, old) for n in range(first_number, last_number + 1))
        if any((step.settings, step.skips) != (new.settings, old.skips) for step in earlier):
            return
        if old.items != new.items:
            yield "step_equality", f"step {number}"
