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
        self.lengths = list(self.whole_lengths)
        for (epoch, position), (identity, offsets) in self.withheld.items():
            if epoch == self.epoch and (length := self.lengths[position]):
                is_same = identity == self.get_identity(position)
                self.lengths[position] = (is_same and length - len(offsets)) or EXCLUDED

    def withhold_tokens(self, epoch, position, identity, offsets):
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

    def list_first_offsets(self):
        """Return the first undelivered token of each remaining position."""
        starts = {}
        for split, token_offset in zip(self.splits, self.token_offsets, strict=True):
            for index, position in enumerate(split):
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
        for position in set(positions):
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

    def take_item(self, split_id, item_length):
        index, padding = self.find_first_break(split_id, item_length)
        split = self.splits[split_id]
        remaining_count = len(split) - index
        tokens = self.take_tokens(split_id, item_length - padding)
        if padding:
            self.pass_rows(split[:-remaining_count])
            del split[:-remaining_count]
        return tokens

    def find_prefix_length(self, split_id, token_count, has_lookahead=False):
        """Return how many positions hold the next `token_count` tokens; None if they all do not."""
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
