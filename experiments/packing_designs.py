"""Compares designs that pack whole rows: their padding, and the rows that a resume transforms.

Each argument is `FILE:SEQUENCE_LENGTH` for a file with a token count per line, or
`MEAN:SEQUENCE_LENGTH` for log-normal counts. Overlong rows are split.
"""

import sys
from bisect import bisect_left, insort
from functools import partial

import numpy as np

ROW_COUNT = 30_000


def select_next_fit(lengths, capacity):
    total = 0
    for index, length in enumerate(lengths):
        if (total := total + length) > capacity:
            return range(index), index + 1


def select_first_fit(lengths, capacity, window=63):
    selected, stop, free = [], len(lengths), capacity
    for index, length in enumerate(lengths):
        if index >= stop or free <= capacity // 256:
            return selected, index
        if length <= free:
            free -= length
            selected.append(index)
        else:
            stop = min(stop, index + window)


def select_largest_first(lengths, capacity, window):
    """Take the oldest row, and then the largest rows that fit."""
    first = max(1, len(select_next_fit(lengths, capacity)[0]) - window // 2)
    selected, free, stop = list(range(first)), capacity - sum(lengths[:first]), first + window
    for index in sorted(range(first, stop), key=lambda index: -lengths[index]):
        if lengths[index] <= free:
            free -= lengths[index]
            selected.append(index)
    return selected, stop


def select_subset(lengths, capacity, divisor=256, window=63, optional=12):
    """Add candidates until some subset leaves at most `capacity // divisor` tokens free."""
    prefix = len(select_next_fit(lengths, capacity)[0])
    first = max(1, prefix - optional)
    free = capacity - sum(lengths[:first])
    sums, mask = [1], (2 << free) - 1
    for length in lengths[first : first + window + 1]:
        if len(sums) > prefix - first and sums[-1] >> max(0, free - capacity // divisor):
            break
        sums.append((sums[-1] | sums[-1] << length) & mask if length <= free else sums[-1])
    total, selected = sums[-1].bit_length() - 1, list(range(first))
    for index in reversed(range(len(sums) - 1)):
        if not sums[index] >> total & 1:
            total -= lengths[first + index]
            selected.append(first + index)
    return selected, first + len(sums) - 1


def run_cursor(select, lengths, capacity, may_cut=lambda *_: False):
    """The state is a cursor and the set of delivered rows ahead of it.

    `may_cut(length, free, capacity)` lets the next row in order, if overlong, fill a sequence.
    """
    rest, cursor, token_count, counts = list(lengths), 0, 0, []
    while cursor < len(rest) - 1000:
        if rest[cursor] >= capacity:
            rest[cursor] -= capacity
            token_count += capacity
            counts.append(1)
        else:
            window = rest[cursor : cursor + 1000]
            selected, stop = select_next_fit(window, capacity)
            free = capacity - sum(window[: stop - 1])
            if window[stop - 1] > capacity and may_cut(window[stop - 1], free, capacity):
                rest[cursor + stop - 1] -= free
                token_count += free
            else:
                selected, stop = select(window, capacity)
            counts.append(stop - window[:stop].count(0))
            for index in selected:
                token_count += rest[cursor + index]
                rest[cursor + index] = 0
        while not rest[cursor]:
            cursor += 1
    return 1 - token_count / len(counts) / capacity, np.mean(counts)


def run_windows(lengths, capacity, window):
    """Best fit decreasing on fixed windows. The state is a window and a sequence number."""
    sequence_count = 0
    for start in range(0, len(lengths), window):
        spaces = []
        sequence_count += sum(length // capacity for length in lengths[start : start + window])
        for rest in sorted((n % capacity for n in lengths[start : start + window]), reverse=True):
            index = bisect_left(spaces, rest)
            insort(spaces, (spaces.pop(index) if index < len(spaces) else capacity) - rest)
        sequence_count += len(spaces)
    return 1 - sum(lengths) / sequence_count / capacity, window


DESIGNS = {
    "next fit": partial(run_cursor, select_next_fit),
    "first fit, 63 rows": partial(run_cursor, select_first_fit),
    "largest first, 16 rows": partial(run_cursor, partial(select_largest_first, window=16)),
    "largest first, 63 rows": partial(run_cursor, partial(select_largest_first, window=63)),
    "subset sum, 1/64": partial(run_cursor, partial(select_subset, divisor=64)),
    "subset sum, 1/128": partial(run_cursor, partial(select_subset, divisor=128)),
    "subset sum, 1/256": partial(run_cursor, select_subset),
    "subset sum, 1/128, 4 optional": partial(
        run_cursor, partial(select_subset, divisor=128, optional=4)
    ),
    "subset sum, 1/128, 31 rows": partial(
        run_cursor, partial(select_subset, divisor=128, window=31)
    ),
    "subset sum, 1/128, 255 rows": partial(
        run_cursor, partial(select_subset, divisor=128, window=255)
    ),
    "subset sum, 1/128, cuts that add no part": partial(
        run_cursor,
        partial(select_subset, divisor=128),
        may_cut=lambda length, free, capacity: 0 < length % capacity <= free,
    ),
    "subset sum, 1/128, any cut": partial(
        run_cursor, partial(select_subset, divisor=128), may_cut=lambda *_: True
    ),
    "windows of 64 rows": partial(run_windows, window=64),
    "windows of 1,024 rows": partial(run_windows, window=1024),
    "all rows at once": partial(run_windows, window=ROW_COUNT),
}


def load_lengths(name):
    generator = np.random.default_rng(0)
    if name.isdigit():
        return generator.lognormal(np.log(int(name)) - 0.5, 1, ROW_COUNT).astype(int) + 1
    return generator.choice(np.loadtxt(name, int), ROW_COUNT)


if __name__ == "__main__":
    cases = [argument.rsplit(":", 1) for argument in sys.argv[1:]]
    cases = [(load_lengths(name).tolist(), int(capacity)) for name, capacity in cases]
    print("| Design |", " | ".join(sys.argv[1:]), "|")
    for design, run_design in DESIGNS.items():
        cells = ("{:.2%}, {:.0f}".format(*run_design(*case)) for case in cases)
        print(f"| {design} |", " | ".join(cells), "|", flush=True)
