"""One source of the sequential model.

`lengths[position]` is a row's token count including the separator, or None for a bad row. Without
packing, every good row has length 1 and `sequence_length` is None.
"""

from dataclasses import dataclass, field

from tests.support.row_variants import EXCLUDED, FILTERED, RowVariant


class RowPart(int):
    """A position of which a tail gave a split only the tokens at `offsets`."""

    starts_sequence = False

    def __new__(cls, position, offsets, identity):
        part = super().__new__(cls, position)
        part.offsets, part.identity = offsets, identity
        return part


class DeliveredRow(int):
    """A position that was delivered while an earlier one of its split was not."""


def select_rows(lengths, capacity, is_complete=False, started=()):
    """Return one sequence's token counts by index, and how many `lengths` decide them, or None.

    The rows `started` can only be the first of a sequence.
    """
    rows = [index for index, length in enumerate(lengths) if length]
    selected = {}
    for index in rows:
        space = capacity - sum(selected.values())
        if selected and (index in started or space < lengths[index] <= capacity):
            break
        selected[index] = min(space, lengths[index])
        if lengths[index] >= space:
            return selected, index + 1
    else:
        return (selected, len(lengths)) if is_complete and selected else None
    first = max(rows[0] + 1, index - 16)
    required = tuple(i for i in selected if i < first)
    subsets = {sum(lengths[i] for i in required): required}  # The first one found for each total.
    for stop in range(first, first + 64):
        is_full = stop >= index and capacity - max(subsets) <= capacity // 128
        if is_full or stop == first + 63 or (is_complete and stop == len(lengths)):
            return {i: lengths[i] for i in subsets[max(subsets)]}, max(stop, index + 1)
        if stop == len(lengths):
            return None
        for total, subset in list(subsets.items()):
            if stop not in started and total + lengths[stop] <= capacity:
                subsets.setdefault(total + lengths[stop], (*subset, stop))


def divide_total(total, rates):
    parts = [total * rate // sum(rates) for rate in rates]
    return [part + (index < total - sum(parts)) for index, part in enumerate(parts)]


@dataclass
class ModelSource:
    get_lengths: object  # Maps an epoch to its list of lengths.
    weight: float = 1
    epoch_count: float = 1
    ends_job: bool = False
    epoch: int = 0
    positions: range = range(0)  # The current pass. Earlier passes took the positions before it.
    is_in_tail: bool = False  # The slots of all its remaining items are known.
    was_in_tail: bool = False
    is_remixed: bool = False
    splits: list = field(default_factory=list)  # The unconsumed positions of each split.
    token_offsets: list = field(default_factory=list)
    variant: RowVariant = field(default_factory=RowVariant)
    is_packed: bool = False
    splits_rows: bool = True
    selects_rows: bool = False  # Order version 5 fills a sequence with whole rows out of order.
    max_length: int | None = None  # With `overlong_rows="truncate"`.
    started_rows: dict = field(
        default_factory=dict
    )  # The identities that they were delivered with.
    passed_rows: tuple = ()  # (epoch, position, "bad", "dropped" or "filtered")
    # By epoch and position, the identity and the token offsets of a row in skipped steps. `lengths`
    # and all other offsets count only the remaining tokens.
    withheld: dict = field(default_factory=dict)
    skipped_offsets: dict = field(default_factory=dict)  # By epoch and position, then identity.

    def __post_init__(self):
        self.lengths = self.whole_lengths = self.get_lengths(0)

    def set_variant(self, variant):
        self.variant = variant
        self.whole_lengths = variant.vary_lengths(self.get_lengths(self.epoch), self.is_packed)
        if limit := self.max_length:
            self.whole_lengths = [n and type(n)(min(n, limit)) for n in self.whole_lengths]
        self.lengths = list(self.whole_lengths)
        for (epoch, position), (identity, offsets) in self.withheld.items():
            if epoch == self.epoch and (length := self.lengths[position]):
                is_same = identity == self.get_identity(position)
                self.lengths[position] = (is_same and length - len(offsets)) or EXCLUDED

    def withhold_tokens(self, epoch, position, identity, offsets):
        if self.max_length:  # A truncated row is skipped as a whole.
            identity = (identity[0], len(offsets))
        versions = dict(self.skipped_offsets.get((epoch, position), {}))
        versions[identity] = offsets = offsets | versions.get(identity, set())
        start = self.list_first_offsets().get(position, 0) if epoch == self.epoch else 0
        is_same = not start or self.started_rows.get(position, identity) == identity
        if is_same and start + len(offsets) >= identity[1]:  # No token is left to lose.
            versions[identity] = set(range(identity[1]))
        is_whole = len(versions) > 1 or start + len(offsets) >= identity[1]
        entry = (None if is_whole else identity, offsets)
        self.withheld = self.withheld | {(epoch, position): entry}
        self.skipped_offsets = self.skipped_offsets | {(epoch, position): versions}

    def convert_offset(self, position, offset):
        """Return the offset in the whole row of a row's remaining token `offset`."""
        for withheld_offset in sorted(self.withheld.get((self.epoch, position), (None, ()))[1]):
            offset += withheld_offset <= offset
        return offset

    def list_delivered_masks(self):
        return [
            sum(1 << index for index, p in enumerate(split) if isinstance(p, DeliveredRow))
            for split in self.splits
        ]

    def list_first_offsets(self):
        """Return the first undelivered token of each remaining position."""
        starts = {}
        for split, token_offset in zip(self.splits, self.token_offsets, strict=True):
            for index, position in enumerate(split):
                if isinstance(position, DeliveredRow):
                    continue
                start = self.get_offsets(position).start + (0 if index else token_offset)
                starts[int(position)] = min(start, starts.get(position, start))
        return starts

    def get_identity(self, position):
        """Return a value that changes whenever the row's tokens do."""
        is_excluded = self.lengths[position] is EXCLUDED
        length = EXCLUDED if is_excluded else self.whole_lengths[position]
        return type(length), length

    def is_dropped(self, position):
        identity = self.get_identity(position)
        return self.started_rows.get(position, identity) != identity

    def has_changed_after_skip(self, position):
        """Return whether a partly skipped row has other tokens now, and so loses its rest."""
        versions = self.skipped_offsets.get((self.epoch, position), {})
        length = self.whole_lengths[position]
        has_rest = all(len(offsets) < count for (_, count), offsets in versions.items())
        return bool(length and has_rest and versions.keys() - {(type(length), length)})

    def is_empty(self, position):
        return self.get_identity(position) == (int, 0) and not self.is_dropped(position)

    def pass_rows(self, positions):
        for position in {p for p in positions if not isinstance(p, DeliveredRow)}:
            if self.lengths[position] is None:
                self.passed_rows += ((self.epoch, int(position), "bad"),)
            elif self.lengths[position] is FILTERED:
                self.passed_rows += ((self.epoch, int(position), "filtered"),)
            elif self.has_changed_after_skip(position) or (
                self.is_dropped(position) and self.lengths[position] is not EXCLUDED
            ):
                self.passed_rows += ((self.epoch, int(position), "dropped"),)

    def count_later_positions(self):
        """Count the positions that `epoch_count` allows from the start of this pass on."""
        total = max(1, round(self.epoch_count * len(self.lengths)))
        return total - self.epoch * len(self.lengths) - self.positions.start

    def start_pass(self, rates, max_position_count):
        """Divide the next positions among the splits, which are the keys of `rates`."""
        start = self.positions.start
        self.positions = range(start, len(self.lengths))[:max_position_count]
        positions = iter(self.positions)
        sizes = divide_total(len(self.positions), rates.values())
        for split_id, size in zip(rates, sizes, strict=True):
            self.splits[split_id] = [next(positions) for _ in range(size)]

    def end_pass(self, split_count):
        epoch_count, position = divmod(self.positions.stop, len(self.lengths))
        self.pass_rows(position for split in self.splits for position in split)
        self.epoch += epoch_count
        self.set_variant(self.variant)
        self.started_rows = {}
        self.positions = range(position, position)
        self.splits = [[] for _ in range(split_count)]
        self.token_offsets = [0] * split_count
        self.is_in_tail = self.was_in_tail = self.is_remixed = False

    def list_passed_rows(self, *kinds):
        """Return the (epoch, position) of each row of these kinds behind the cursors."""
        return sorted(row[:2] for row in self.passed_rows if row[2] in kinds)

    def get_offsets(self, position):
        if isinstance(position, DeliveredRow):
            return range(0)
        if isinstance(position, RowPart):
            return position.offsets[
                : None if position.identity == self.get_identity(position) else 0
            ]
        return range(0 if self.is_dropped(position) else self.lengths[position] or 0)

    def get_token_offset(self, split_id):
        offset = self.token_offsets[split_id]
        return 0 if offset and self.is_dropped(self.splits[split_id][0]) else offset

    def count_tokens(self, split_id):
        token_count = sum(len(self.get_offsets(position)) for position in self.splits[split_id])
        return token_count - self.get_token_offset(split_id)

    def has_tokens(self):
        return any(map(self.count_tokens, range(len(self.splits))))

    def iterate_breaks(self, split_id, item_length):
        """If rows stay whole, yield (index, padding, items before) for each row after padding."""
        token_count = -self.get_token_offset(split_id)
        for index, position in enumerate([] if self.splits_rows else self.splits[split_id]):
            length, space = len(self.get_offsets(position)), -token_count % item_length
            is_first = isinstance(position, RowPart) and position.starts_sequence
            if index and space and length and (length > space or is_first):
                token_count += space
                yield index, space, token_count // item_length
            token_count += length

    def find_first_break(self, split_id, item_length):
        """Return the index of the row that ends the next sequence early and its padding, or 0s."""
        index, padding, item_count = next(self.iterate_breaks(split_id, item_length), (0, 0, 1))
        return (index, padding) if item_count == 1 else (0, 0)

    def count_items(self, split_id, item_length):
        padding = sum(padding for _, padding, _ in self.iterate_breaks(split_id, item_length))
        return -(-(self.count_tokens(split_id) + padding) // item_length)

    def select_item(self, split_id, item_length):
        """Return each row's remaining offsets, the next item's counts and its prefix length."""
        split = self.splits[split_id]
        rests = list(map(self.get_offsets, split))
        rests[:1] = [offsets[self.get_token_offset(split_id) :] for offsets in rests[:1]]
        counts, stop = select_rows(list(map(len, rests)), item_length) or (None, 0)
        delivered_stops = (i + 1 for i, p in enumerate(split) if isinstance(p, DeliveredRow))
        return rests, counts, max([stop, *delivered_stops])

    def take_selected_rows(self, split_id, item_length):
        split, (rests, counts, _) = self.splits[split_id], self.select_item(split_id, item_length)
        tokens = tuple((int(split[i]), n) for i, count in counts.items() for n in rests[i][:count])
        self.token_offsets[split_id] = 0
        for index, count in counts.items():
            position, rests[index] = int(split[index]), rests[index][count:]
            if rests[index]:
                self.token_offsets[split_id] = rests[index].start
                self.started_rows = self.started_rows | {position: self.get_identity(position)}
            else:
                split[index] = DeliveredRow(position)
        stop = max(
            [max(counts) + 1, *(i + 1 for i, p in enumerate(split) if type(p) is DeliveredRow)]
        )
        cursor = next((index for index in range(stop) if rests[index]), stop)
        self.pass_rows(split[:cursor])
        del split[:cursor]
        return tokens

    def take_item(self, split_id, item_length):
        if self.selects_rows and not self.was_in_tail:
            return self.take_selected_rows(split_id, item_length)
        index, padding = self.find_first_break(split_id, item_length)
        if self.selects_rows:  # Its tail has fixed the items. The later empty rows stay.
            return self.take_tokens(
                split_id, min(item_length - padding, self.count_tokens(split_id))
            )
        split = self.splits[split_id]
        remaining_count = len(split) - index
        tokens = self.take_tokens(split_id, item_length - padding)
        if padding:
            self.pass_rows(split[:-remaining_count])
            del split[:-remaining_count]
        return tokens

    def find_prefix_length(self, split_id, token_count, has_lookahead=False):
        """Return how many positions hold the next `token_count` tokens; None if they all do not."""
        if self.selects_rows and not self.was_in_tail:
            rests, counts, stop = self.select_item(split_id, token_count)
            if not (counts and has_lookahead):
                return counts and stop
            further = (i + 1 for i, offsets in enumerate(rests) if len(offsets) > counts.get(i, 0))
            return next((max(stop, further_stop) for further_stop in further), None)
        if index := self.find_first_break(split_id, token_count)[0]:
            return index + 1
        token_count += self.get_token_offset(split_id) + has_lookahead
        for index, position in enumerate(self.splits[split_id]):
            token_count -= len(self.get_offsets(position))
            if token_count <= 0:
                return index + 1
        return None

    def take_tokens(self, split_id, token_count):
        split, skipped_count = self.splits[split_id], self.get_token_offset(split_id)
        positions = split[: self.find_prefix_length(split_id, token_count)]
        tokens = [(i, offset) for i, p in enumerate(positions) for offset in self.get_offsets(p)]
        tokens = tokens[skipped_count : skipped_count + token_count]
        last_index, last_offset = tokens[-1]
        offsets = self.get_offsets(split[last_index])
        self.token_offsets[split_id] = (offsets.index(last_offset) + 1) % len(offsets)
        self.pass_rows(split[:last_index])
        if self.is_packed:
            position = int(split[last_index])
            self.started_rows = self.started_rows | {position: self.get_identity(position)}
        del split[: last_index + (self.token_offsets[split_id] == 0)]
        if len(tokens) < token_count:  # A padded sequence also consumes the rows without tokens.
            stops = [i + 1 for i, p in enumerate(split) if self.is_empty(p)]
            self.pass_rows(split[: max(stops, default=0)])
            del split[: max(stops, default=0)]
        return tuple((int(positions[index]), offset) for index, offset in tokens)

    def summarize_splits(self, sequence_length, has_lookahead=False):
        """Return how many positions of each split cannot move, and how many more it requests."""
        fixed, requests = [], []
        for split_id, split in enumerate(self.splits):
            prefix_length = self.find_prefix_length(split_id, sequence_length or 1, has_lookahead)
            if prefix_length is None:
                fixed.append(len(split))
            else:
                fixed.append(prefix_length if sequence_length else prefix_length - 1)
            requests.append(len(split) + 1 if sequence_length and prefix_length is None else 0)
        return fixed, requests

    def equalize_splits(self, sequence_length, split_order):
        """Move positions between the splits, or start the tail if none would move."""
        fixed, requests = self.summarize_splits(sequence_length)
        movable_count, targets = sum(map(len, self.splits)) - sum(fixed), []
        for fixed_length, request in zip(fixed, requests, strict=True):
            targets.append(fixed_length + min(request, movable_count))
            movable_count -= min(request, movable_count)
        shares = divide_total(movable_count, [1] * len(self.splits))
        targets = {i: target + shares[split_order.index(i)] for i, target in enumerate(targets)}
        self.is_in_tail = not self.resize_splits(targets)

    def resize_splits(self, targets):
        """Move suffixes until the splits have the lengths `targets`. Return whether any moved."""
        surplus = [p for split_id, n in targets.items() for p in self.splits[split_id][n:]]
        positions = iter(surplus)
        for split_id, target in targets.items():
            split = self.splits[split_id]
            del split[target:]
            split += [next(positions) for _ in range(target - len(split))]
        return bool(surplus)

    def distribute_tail(self, item_length, split_ids):
        """Pack the rest of all rows in one stream, and give each item to the next split ID."""
        self.is_in_tail = self.was_in_tail = True
        rests = {
            position: range(start, 0 if self.is_dropped(position) else self.lengths[position] or 0)
            for position, start in self.list_first_offsets().items()
        }
        if not any(rests.values()):
            return
        self.splits = [[] for _ in self.splits]
        self.token_offsets = [0] * len(self.splits)
        if self.selects_rows:
            self.distribute_selected_rows(rests, item_length, split_ids)
            return
        split, space, empty_rows = None, 0, []
        for position, offsets in rests.items():
            identity = self.get_identity(position)
            if not offsets:
                empty_rows.append(RowPart(position, offsets, identity))
            while offsets:
                if not space or (not self.splits_rows and (offsets.start or len(offsets) > space)):
                    split, space = self.splits[next(split_ids)], item_length
                split += [*empty_rows, RowPart(position, offsets[:space], identity)]
                split[-1].starts_sequence = space == item_length
                offsets, space, empty_rows = offsets[space:], max(0, space - len(offsets)), []
        split += empty_rows

    def distribute_selected_rows(self, rests, item_length, split_ids):
        rows, empty_rows = [], []  # Each row has the empty rows that precede it.
        for position, offsets in rests.items():
            if offsets:
                rows.append([position, offsets, empty_rows])
                empty_rows = []
            else:
                empty_rows.append(RowPart(position, offsets, self.get_identity(position)))
        while any(lengths := [len(offsets) for _, offsets, _ in rows]):
            started = {index for index, (_, offsets, _) in enumerate(rows) if offsets.start}
            counts, _ = select_rows(lengths, item_length, True, started)
            split = self.splits[next(split_ids)]
            for index, count in counts.items():
                position, offsets, preceding = rows[index]
                split += [
                    *preceding,
                    RowPart(position, offsets[:count], self.get_identity(position)),
                ]
                split[-1].starts_sequence = index == min(counts)
                rows[index] = [position, offsets[count:], []]
        split += empty_rows
