"""The specification of the row order, one slot at a time and without workers.

It shares only the hash function with the package. `SequentialModel` is order version 5.
"""

import copy
import itertools
import math
from collections import Counter
from fractions import Fraction
from typing import NamedTuple

from exactstream.order.shuffle import derive_key
from tests.support.model_source import ModelSource, divide_total

__all__ = ["MODELS", "Item", "ModelSource", "SequentialModel", "get_batch_size"]


class Item(NamedTuple):
    source: str
    epoch: int
    split_id: int
    tokens: tuple  # (position, offset in the row) of each token.


def spread_splits(split_count, key):
    return sorted(range(split_count), key=lambda split_id: (split_id * 0x9E3779B9 + key) % 2**32)


def select_source(number, shares):
    while len(shares) > 1:
        left, right = shares[: len(shares) // 2], shares[len(shares) // 2 :]
        ratio = Fraction(sum(share for _, share in left), sum(share for _, share in shares))
        left_count = int(number * ratio)
        is_left = int((number + 1) * ratio) > left_count
        number, shares = (left_count, left) if is_left else (number - left_count, right)
    return shares[0][0] if shares else None


def get_value(first_value, changes, step):
    return [first_value, *(value for first_step, value in changes if first_step <= step)][-1]


def get_batch_size(settings, step):
    return get_value(settings.global_batch_size, settings.batch_size_changes, step)


class BaseModel:
    """A job whose only source is named "default" is not a mixture."""

    known_names = frozenset()  # Of the sources that some run has had.
    omitted_steps = frozenset()
    deferred_skips = ()  # (withheld step, omitted step, rows) of rows that are not yet withheld.

    def __init__(self, sources, split_count, sequence_length=None):
        self.sources = dict(sorted(sources.items()))
        self.split_count = split_count
        self.sequence_length = sequence_length
        self.is_mixture = list(sources) != ["default"]
        self.remaining_slots = []  # (split ID, source name) of the current round.
        for source in sources.values():
            source.is_packed = sequence_length is not None
            source.end_pass(split_count)

    @property
    def item_length(self):
        return self.sequence_length or 1

    def create_copy(self):
        model = copy.copy(self)
        model.remaining_slots = list(model.remaining_slots)
        model.sources = {name: copy.copy(source) for name, source in model.sources.items()}
        for source in model.sources.values():
            source.splits = list(map(list, source.splits))
            source.token_offsets = list(source.token_offsets)
        return model

    def get_shares(self):
        enabled = {name: source for name, source in self.sources.items() if source.weight}
        active = {name: s for name, s in enabled.items() if s.count_later_positions() > 0}
        if any(source.ends_job for name, source in enabled.items() if name not in active):
            return {}
        total = sum(Fraction(source.weight) for source in active.values())
        return {n: max(1, int(Fraction(s.weight) / total * 2**30)) for n, s in active.items()}

    def set_sources(self, settings, step):
        """Adopt the weights of `step`, or else the next ones that deliver or end the job."""
        self.weight_step = step
        for source in self.sources.values():
            source.weight = 0
        for requested in settings.sources:
            source = self.sources[requested.name]
            source.weight = get_value(requested.weight, requested.weight_changes, step)
            source.epoch_count = requested.epoch_count
        has_ended = any(source.weight and source.ends_job for source in self.sources.values())
        later_steps = [k for s in settings.sources for k, _ in s.weight_changes if k > step]
        if later_steps and not (self.get_shares() or has_ended):
            self.set_sources(settings, min(later_steps))

    def set_item_format(self, settings):
        """Adopt `sequence_length`. Return whether it has changed."""
        sequence_length = settings.packing and settings.packing.sequence_length
        for source in self.sources.values():
            source.splits_rows = not settings.packing or settings.packing.split_documents
            source.selects_rows = self.order_version >= 5 and not source.splits_rows
            if settings.packing and settings.packing.overlong_rows == "truncate":
                source.is_in_tail &= source.max_length == sequence_length or not source.has_tokens()
                source.max_length = sequence_length
                source.set_variant(source.variant)
        has_changed = sequence_length != self.sequence_length
        self.sequence_length = sequence_length
        return has_changed

    def set_variants(self, settings):
        """A source whose rows may give other results leaves its tail, and the round ends."""
        for name, source in self.sources.items():
            if (variant := source.variant.apply_settings(settings, name)) != source.variant:
                source.set_variant(variant)
                source.is_in_tail = False
                if name in self.known_names:
                    self.remaining_slots = []
        self.known_names |= {source.name for source in settings.sources}

    def take_item(self):
        """Return the next item, or None at the end of the job."""
        while not self.remaining_slots:
            if not self.get_shares():
                return None
            self.advance_plan()
        split_id, name = self.remaining_slots.pop(0)
        source = self.sources[name]
        tokens = source.take_item(split_id, self.item_length)
        tokens = tuple((position, source.convert_offset(position, i)) for position, i in tokens)
        return Item(name, source.epoch, split_id, tokens)

    def get_next_step(self, step):
        return next(k for k in itertools.count(step) if not self.is_omitted(k))

    def is_omitted(self, step):
        return step in self.omitted_steps or any(step == skip[1] for skip in self.deferred_skips)

    def set_skips(self, skips, settings, step):
        """Before `start_run`, replace the `deferred_skips`, and withhold the rows that are due."""
        started = self.create_copy()
        self.deferred_skips = skips
        started.set_sources(settings, self.get_next_step(step))
        self.weight_step = started.weight_step
        self.withhold_due_rows()

    def withhold_due_rows(self):
        """A deferred skip's rows are (source, epoch, position, identity, offsets)."""
        due = [skip for skip in self.deferred_skips if skip[0] <= self.weight_step]
        self.deferred_skips = [skip for skip in self.deferred_skips if skip not in due]
        for _, step, rows in due:
            self.restart_round()
            self.omitted_steps |= {step}
            for name, *row in rows:
                source = self.sources[name]
                source.withhold_tokens(*row)
                source.set_variant(source.variant)

    def restart_round(self):
        self.remaining_slots = []
        for source in self.sources.values():
            source.is_in_tail = False

    def finish_epoch(self):
        """Go from the last item of the job's epoch to the start of the next, or the job's end."""
        epochs = [source.epoch for source in self.sources.values()]
        while self.get_shares() and (self.is_mixture or [self.sources["default"].epoch] == epochs):
            self.advance_plan()
            assert not self.remaining_slots

    def count_items(self, name, split_id):
        return self.sources[name].count_items(split_id, self.item_length)

    def end_passes(self):
        """Return whether any source's tail was consumed."""
        active = [self.sources[name] for name in self.get_shares()]
        ended = [source for source in active if source.is_in_tail and not source.has_tokens()]
        for source in ended:
            source.end_pass(self.split_count)
        return bool(ended)

    def has_lookahead(self, name):
        return self.order_version >= 4 and self.is_mixture and self.sources[name].ends_job

    def list_exhausted_sources(self, slots):
        names = {
            name
            for split_id, name in slots
            if not self.sources[name].is_in_tail
            and self.sources[name].find_prefix_length(
                split_id, self.item_length, self.has_lookahead(name)
            )
            is None
        }
        return sorted(names)


class SequentialModel(BaseModel):
    next_item = 0  # Item n comes from split n % split_count.
    period = 1
    settings = None
    weight_changes = ()  # (item, step) of each change that is still to come.
    order_version = 5
    mix_first_item = 0
    choose_stride = None  # With an `ElasticBatchSize`, it maps the period to the columns' stride.
    share_errors = {}  # noqa: RUF012  # By source name, its share of the items less its own.
    mix_errors = {}  # noqa: RUF012  # Those at `mix_first_item`.

    def start_run(self, settings, step):
        """Apply the `JobSettings` of a run that starts with `step`."""
        self.set_variants(settings)
        mix, stop_items = (self.get_shares(), self.period), self.list_stop_items()
        self.settings, has_other_items = settings, self.set_item_format(settings)
        self.plan_changes(step)
        if self.list_stop_items() == [self.next_item]:
            self.set_mix(step - 1)
            is_pending = stop_items == [self.next_item] and not has_other_items
            if is_pending and (self.get_shares(), self.period) == mix:
                return
            self.weight_changes = self.weight_changes[1:]
        self.set_mix(step - 1)
        if mix[0] or self.get_shares():  # Otherwise the job has ended, and stays ended.
            self.set_mix(self.get_next_step(step))
        if (self.get_shares(), self.period) != mix:
            self.start_mix()
        elif has_other_items:
            self.reset_placement()
        if self.list_stop_items() != stop_items:
            self.remaining_slots = []
        self.start_passes()

    def plan_changes(self, step):
        """Find the item of each change, given that `step` starts with the next item."""
        settings, self.reference = self.settings, (step, self.next_item)
        steps = {s for source in settings.sources for s, _ in source.weight_changes}
        steps |= {withheld_step for withheld_step, _, _ in self.deferred_skips}
        for s, _ in settings.batch_size_changes:
            if self.compute_period(s) != self.compute_period(s - 1):
                steps.add(s)
        changes = {
            self.next_item + sum(map(self.count_step_items, range(step, s))): s
            for s in sorted(steps)
            if s >= step
        }
        self.weight_changes = list(changes.items())

    def count_step_items(self, step):
        return 0 if self.is_omitted(step) else get_batch_size(self.settings, step)

    def start_job_epoch(self):
        stop_item = self.next_item
        self.next_item += -self.next_item % self.split_count
        if self.weight_changes:
            step, item = self.reference
            while item < stop_item:
                item += self.count_step_items(step)
                step += item <= stop_item or not self.settings.drop_last
            self.plan_changes(step)

    def compute_period(self, step):
        batch_size = get_batch_size(self.settings, step)
        return math.gcd(self.split_count, batch_size) if self.is_mixture else 1

    def set_mix(self, step):
        self.set_sources(self.settings, step)
        self.period = self.compute_period(step)

    def take_item(self):
        item = super().take_item()
        self.next_item += item is not None
        if item and self.order_version >= 4 and self.is_mixture:
            column = self.list_columns()[item.split_id % self.period]
            self.share_errors = errors = Counter(self.share_errors)
            errors.update(column)
            errors[item.source] -= sum(column.values())
        return item

    def start_mix(self):
        if self.order_version >= 4:
            self.mix_first_item, self.mix_errors = self.next_item, self.share_errors
        self.reset_placement()

    def get_turn(self, item):
        round_index, split_id = divmod(item, self.split_count)
        turn_count = self.split_count // self.period
        offset = (split_id // self.period + derive_key(0, round_index)) % turn_count
        return round_index * turn_count + offset

    def select_item_source(self, item, shares):
        """Each division counts from the mix's first turn, starting with its left side's error."""
        turn, width = self.get_turn(item), sum(share for _, share in shares)
        if not self.mix_first_item:
            return select_source(turn, shares)
        turn -= self.get_turn(self.mix_first_item + (item - self.mix_first_item) % self.period)
        low = high = 0
        while len(shares) > 1:
            left, right = shares[: len(shares) // 2], shares[len(shares) // 2 :]
            total = sum(share for _, share in shares)
            ratio = Fraction(sum(share for _, share in left), total)
            error = Fraction(sum(e for n, e in self.mix_errors.items() if n < right[0][0]), width)
            owed = math.floor((error - low - ratio * (high - low)) * total)
            position = Fraction(max(0, min(total - 1, owed)), total) + turn * ratio
            if math.floor(position + ratio) > (left_count := math.floor(position)):
                turn, shares, high = left_count, left, error
            else:
                turn, shares, low = turn - left_count, right, error
        return shares[0][0]

    def ends_job_first(self):
        """Return whether the job has had its last row, which precedes a change of the weights."""
        return self.order_version >= 4 and any(
            source.is_in_tail
            and not source.has_tokens()
            and source.count_later_positions() <= len(source.positions)
            for source in self.sources.values()
            if source.ends_job and source.weight
        )

    def list_stop_items(self):
        return [item for item, _ in self.weight_changes[:1]]

    def reset_placement(self):
        self.remaining_slots = []
        for source in self.sources.values():
            source.is_in_tail &= not source.has_tokens()
            source.is_remixed = bool(source.positions)

    def list_columns(self):
        """Lay the shares end to end over `period` columns. Return each one's widths by source."""
        shares = self.get_shares()
        columns, width, start = [{} for _ in range(self.period)], sum(shares.values()), 0
        for name, share in shares.items():
            stop = start + share * self.period
            for index, column in enumerate(columns):
                if (overlap := min(stop, (index + 1) * width) - max(start, index * width)) > 0:
                    column[name] = overlap
            start = stop
        stride = self.choose_stride(self.period) if self.choose_stride else 1
        return [columns[index * stride % self.period] for index in range(self.period)]

    def get_rates(self, name):
        columns = self.list_columns() * (self.split_count // self.period)
        rates = {split_id: c[name] for split_id, c in enumerate(columns) if name in c}
        return dict(sorted(rates.items(), key=lambda entry: -entry[1]))

    def iterate_slots(self):
        """Yield the split ID and the source name of each next item, for the current mix."""
        columns = self.list_columns()
        for item in itertools.count(self.next_item):
            shares = list(columns[item % self.period].items())
            yield item % self.split_count, self.select_item_source(item, shares)

    def start_passes(self):
        for name in self.get_shares():
            if not (source := self.sources[name]).positions:
                source.start_pass(self.get_rates(name), source.count_later_positions())

    def advance_plan(self):
        """Change the weights, end passes, rebalance, or else fix the rest of the round."""
        self.start_passes()
        shares, period = self.get_shares(), self.period
        if self.list_stop_items() == [self.next_item] and not self.ends_job_first():
            (_, step), *self.weight_changes = self.weight_changes
            self.set_mix(step)
            self.withhold_due_rows()
        elif not self.end_passes():
            stale = [n for n in shares if self.sources[n].was_in_tail > self.sources[n].is_in_tail]
            slots = self.list_round_slots()
            count = min((stop - self.next_item for stop in self.list_stop_items()), default=None)
            required_slots = slots if self.order_version >= 3 else slots[:count]
            exhausted = stale or self.list_exhausted_sources(required_slots)
            self.remaining_slots = [] if exhausted else slots[:count]
            for name in exhausted:
                self.rebalance_source(name)
        elif self.is_mixture:
            self.set_sources(self.settings, self.weight_step)
            self.withhold_due_rows()
        elif not self.sources["default"].positions.start:
            self.start_job_epoch()
        if (self.get_shares(), self.period) != (shares, period):
            self.start_mix()
        self.start_passes()

    def list_round_slots(self):
        """Return the slots up to the end of the round or of a tail."""
        count = self.split_count - self.next_item % self.split_count
        tails = {
            name: sum(self.count_items(name, split_id) for split_id in range(self.split_count))
            for name, source in self.sources.items()
            if source.is_in_tail
        }
        slots = []
        for split_id, name in itertools.islice(self.iterate_slots(), count):
            slots.append((split_id, name))
            if name in tails and sum(name == other for _, other in slots) == tails[name]:
                break
        return slots

    def rebalance_source(self, name):
        source, rates = self.sources[name], self.get_rates(name)
        if not (self.is_mixture or self.sequence_length):
            split_order = [(self.next_item + i) % self.split_count for i in rates]
            source.equalize_splits(None, split_order)
            return
        has_lookahead = self.has_lookahead(name)
        length = self.item_length if has_lookahead else self.sequence_length
        fixed, requests = source.summarize_splits(length, has_lookahead)
        split_ids = [*rates, *(i for i in range(self.split_count) if i not in rates)]
        movable = {i: len(source.splits[i]) - fixed[i] for i in split_ids}
        total = sum(movable.values())
        round_length = sum(max(1, fixed[i]) if length else 1 for i in rates)
        if source.was_in_tail or total <= 2 * round_length:
            slots = (split_id for split_id, other in self.iterate_slots() if other == name)
            source.distribute_tail(self.item_length, slots)
            return
        lengths = dict(movable)
        for i, target in zip(rates, divide_total(total, rates.values()), strict=True):
            if source.is_remixed and not lengths[i]:
                donor = max(lengths, key=lambda j: lengths[j] if movable[j] else 0)
                lengths[i] = min(target, lengths[donor] // 2)
                lengths[donor] -= lengths[i]
        if lengths == movable:
            grants = {i: requests[i] if length else 1 for i in rates}
            parts = divide_total(total - sum(grants.values()), rates.values())
            lengths = dict.fromkeys(split_ids, 0)
            lengths |= {i: grants[i] + part for i, part in zip(rates, parts, strict=True)}
        source.resize_splits({i: fixed[i] + length for i, length in lengths.items()})
        source.is_remixed = False


class SequentialModelV4(SequentialModel):
    order_version = 4


class SequentialModelV3(SequentialModel):
    order_version = 3


class SequentialModelV2(SequentialModel):
    order_version = 2

    def compute_period(self, step):
        """The period divides the batch sizes of all steps."""
        return math.gcd(*map(super().compute_period, [0, *dict(self.settings.batch_size_changes)]))


class SequentialModelV1(BaseModel):
    order_version = 1
    round_index = -1

    def start_run(self, settings, step):
        """A different mix or item format starts with a new round."""
        self.set_variants(settings)
        mix = self.describe_mix()
        self.set_sources(settings, step)
        if self.set_item_format(settings):
            self.remaining_slots = []
            for source in self.sources.values():
                source.is_in_tail = False
        elif self.is_mixture and self.describe_mix() != mix:
            self.remaining_slots = []
        self.start_epochs()

    def describe_mix(self):
        return {name: (share, self.is_repeating(name)) for name, share in self.get_shares().items()}

    def is_repeating(self, name):
        return self.sources[name].epoch + 1 < self.sources[name].epoch_count

    def start_epochs(self):
        """Every source has an epoch's positions, even while it is paused or finished."""
        for source in self.sources.values():
            if not source.positions:
                source.start_pass(dict.fromkeys(range(self.split_count), 1), len(source.lengths))

    def advance_plan(self):
        """End epochs, rebalance one source, or else fix the next round."""
        if self.end_passes():
            self.start_epochs()
            return
        slots = self.assign_slots(self.round_index + 1)
        if exhausted := self.list_exhausted_sources(slots):
            source, split_order = self.sources[exhausted[0]], range(self.split_count)
            if self.is_mixture:
                key = derive_key(source.epoch, *exhausted[0].encode())
                split_order = spread_splits(self.split_count, key)
            source.equalize_splits(self.sequence_length, split_order)
        else:
            self.round_index += 1
            self.remaining_slots = slots

    def assign_slots(self, round_index):
        shares, names, first_slot = self.get_shares(), {}, round_index * self.split_count
        free = spread_splits(self.split_count, derive_key(0, round_index))
        weights = {name: Fraction(share, sum(shares.values())) for name, share in shares.items()}
        round_sizes = {  # The largest round of which each tail can fill its share.
            name: sum(self.count_items(name, i) > 0 for i in free) / weights[name]
            for name in shares
            if self.sources[name].is_in_tail
        }
        round_size = self.split_count
        for name, size in round_sizes.items():
            if self.is_repeating(name):
                round_size = min(round_size, size)

        def get_quota(weight):
            rate = round_size * weight
            return int(round_index * rate % 1 + rate)

        for name in sorted(round_sizes, key=round_sizes.get):
            candidates = [i for i in free if self.count_items(name, i)]
            names.update(dict.fromkeys(candidates[: get_quota(weights[name])], name))
            free = [i for i in free if i not in names]
        regular = [item for item in shares.items() if item[0] not in round_sizes]
        if round_size < self.split_count:
            del free[get_quota(sum(weights[name] for name, _ in regular)) :]
        free.sort()
        for index, split_id in enumerate(free):
            number = first_slot + (index + derive_key(0, round_index)) % len(free)
            names[split_id] = select_source(number, regular)
        return sorted((split_id, name) for split_id, name in names.items() if name is not None)


MODELS = {
    1: SequentialModelV1,
    2: SequentialModelV2,
    3: SequentialModelV3,
    4: SequentialModelV4,
    5: SequentialModel,
}


def divide_step(items, owners, world_size):
    """Return each rank's items under the default assignment. Both lists are in slot order."""
    owned = [[i for i, owner in enumerate(owners) if owner == rank] for rank in range(world_size)]
    fullest_ranks = sorted(range(world_size), key=lambda rank: -len(owned[rank]))
    larger_ranks = fullest_ranks[: len(items) % world_size]
    quotas = [len(items) // world_size + (rank in larger_ranks) for rank in range(world_size)]
    surplus = sorted(
        i for indices, quota in zip(owned, quotas, strict=True) for i in indices[quota:]
    )
    batches = []
    for indices, quota in zip(owned, quotas, strict=True):
        received = [surplus.pop(0) for _ in range(quota - len(indices))]
        batches.append([items[index] for index in sorted(indices[:quota] + received)])
    return batches
