"""Compares gathers by memory address with the slices of `TokenRows.copy_tokens`, in a running job.

    python -m experiments.token_path.gather INDEX_LOCATION

The index must hold uint16 token files whose rows end with the token 50256. Successive calls rotate
through the variants. See journal/token-path.md.
"""

import sys
import time
from collections import defaultdict, deque
from functools import partial
from itertools import cycle, pairwise

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactstream import Loader, PackingOptions
from exactstream.order.packing import token_rows
from exactstream.order.packing.token_rows import BUFFER_INDEX, BYTE_OFFSET, TokenRows

copy_slices = TokenRows.copy_tokens
MEMORY = pa.foreign_buffer(1, 1 << 47)
ODD_INDICES = pa.array(np.arange(1, 1 << 20, 2))


def find_addresses(rows, starts):
    """Return offsets in `MEMORY`. This is not timed, since a row's record could hold it."""
    pointers = [pa.py_buffer(data).address for data in rows.buffers[rows.spans[:, BUFFER_INDEX]]]
    return np.array(pointers) - 1 + rows.spans[:, BYTE_OFFSET] + 2 * starts


def join_slices(token_count, _addresses, *arguments):
    token_rows._JOINED_TOKEN_COUNT = token_count
    copy_slices(*arguments)


def prefetch_slices(addresses, *arguments):
    np.frombuffer(MEMORY, np.uint8).take(addresses)
    join_slices(1 << 15, addresses, *arguments)


def gather_addresses(token_count, addresses, _rows, _starts, _counts, output, targets):
    """Arrow's `take` reads only the odd elements of an array whose even ones are invalid."""
    sizes = 2 * np.diff(targets, append=len(output))
    ranges = np.stack([addresses, addresses + sizes], axis=1)
    bounds = np.diff(targets // token_count, prepend=-1).nonzero()[0].tolist()
    for start, stop in pairwise([*bounds, len(targets)]):
        offsets = np.zeros(2 * (stop - start) + 2, np.int64)
        offsets[1:-1], offsets[-1] = ranges[start:stop].ravel(), 2.1 * sizes[start:stop].sum()
        buffers = [None, pa.py_buffer(offsets), MEMORY]
        source = pa.Array.from_buffers(pa.large_binary(), len(offsets) - 1, buffers)
        taken = pc.call_function("array_take", [source, ODD_INDICES[: stop - start]])
        tokens = np.frombuffer(taken.buffers()[2], np.uint16)
        output[targets[start] :][: len(tokens)] = tokens


VARIANTS = {
    "slices, 4,096 tokens at a time": partial(join_slices, 1 << 12),
    "slices, 32,768": partial(join_slices, 1 << 15),
    "slices after a prefetch": prefetch_slices,
    "addresses, 131,072": partial(gather_addresses, 1 << 17),
    "addresses, 1,048,576": partial(gather_addresses, 1 << 20),
    "only writing the output": lambda *arguments: arguments[-2].fill(1),
}


def main():
    names, costs = cycle(VARIANTS), defaultdict(list)

    def copy_tokens(rows, starts, counts, output, targets):
        name, addresses, start_time = next(names), find_addresses(rows, starts), time.thread_time()
        VARIANTS[name](addresses, rows, starts, counts, output, targets)
        costs[name].append((time.thread_time() - start_time) / len(output))

    TokenRows.copy_tokens = copy_tokens
    with Loader(sys.argv[1], global_batch_size=256, packing=PackingOptions(4096, 50256)) as loader:
        deque(zip(range(200), loader, strict=False), maxlen=0)
    for name in VARIANTS:
        print(f"{name}: {4096e6 * np.median(costs[name]):.1f} µs per sequence")


if __name__ == "__main__":
    main()
