"""Compares ways to copy row fragments into a token matrix, inside a running job.

    python -m experiments.token_copy INDEX_LOCATION

The index must hold uint16 token files. Successive calls rotate through the variants, so that the
machine's load affects all of them equally. See journal/token-formats.md.
"""

import sys
import time
from collections import Counter, deque
from functools import partial
from itertools import cycle, islice, pairwise
from operator import getitem

import numpy as np
from exactstream.reading.row_batch import TokenRows, create_object_array

from exactstream import Loader, PackingOptions


def iterate_slices(starts, counts):
    return map(slice, starts.tolist(), (starts + counts).tolist())


def assign_parts(parts, counts, output, targets):
    deque(map(output.__setitem__, iterate_slices(targets, counts), parts), maxlen=0)


def join_parts(chunk_token_count, parts, counts, output, targets):
    gaps = np.append(np.diff(targets) - counts[:-1], 0)
    sizes, inverse = np.unique(2 * gaps, return_inverse=True)
    fillers = create_object_array(list(map(bytes, sizes.tolist())))[inverse].tolist()
    starts = np.diff(targets // chunk_token_count, prepend=-1).nonzero()[0].tolist()
    for start, stop in pairwise([*starts, len(counts)]):
        items = [b""] * (2 * (stop - start))
        items[::2], items[1::2] = islice(parts, stop - start), fillers[start:stop]
        tokens = np.frombuffer(b"".join(items), np.uint16)
        output[targets.item(start) : targets.item(start) + len(tokens)] = tokens


VARIANTS = {
    "assign each part": assign_parts,
    "join all parts": partial(join_parts, 1 << 40),
    "join 32,768 tokens at a time": partial(join_parts, 1 << 15),
}


def main():
    names, seconds, fragment_counts = cycle(VARIANTS), Counter(), Counter()

    def copy_tokens(rows, indices, starts, counts, output, targets):
        name, start_time = next(names), time.thread_time()
        slices = iterate_slices(rows.starts[indices] + starts, counts)
        parts = map(getitem, rows.buffers.take(indices).tolist(), slices)
        VARIANTS[name](parts, counts, output, targets)
        seconds[name] += time.thread_time() - start_time
        fragment_counts[name] += len(counts)

    TokenRows.copy_tokens = copy_tokens
    with Loader(sys.argv[1], global_batch_size=256, packing=PackingOptions(4096, 50256)) as loader:
        deque(islice(loader, 230), maxlen=0)
    for name in VARIANTS:
        print(f"{name}: {1e9 * seconds[name] / fragment_counts[name]:.0f} ns per fragment")


if __name__ == "__main__":
    main()
