"""Compares ways to hold the rows of open blocks, without the loader. See journal/row-table.md.

Usage: python experiments/row_storage.py objects|slices|prefetch|lines ROW_BYTES LANE_COUNT [huge]

Prints the CPU microseconds per row to store, take, decode and free it.
"""

import mmap
import sys
import time
from io import BytesIO

import msgspec
import numpy as np

method, row_bytes, lane_count = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
generator, decode_row = np.random.default_rng(0), msgspec.msgpack.Decoder().decode
row_count = 65_536 // row_bytes  # Of a block.
lengths = generator.lognormal(np.log(row_bytes) - 0.5, 1, (64, row_count))
lengths = (lengths * row_bytes / lengths.mean(axis=1, keepdims=True)).astype(int).tolist()
rows = [[msgspec.msgpack.encode({"uid": 1000, "text": "a" * n}) for n in part] for part in lengths]
blocks, sizes = list(map(b"".join, rows)), np.array([list(map(len, part)) for part in rows])
stops, stride, slot_count = sizes.cumsum(axis=1), 72 << 10, lane_count * row_count
values, ranges = np.empty(slot_count, object), np.zeros((slot_count, 2), int)
arena = mmap.mmap(-1, lane_count * stride, mmap.MAP_PRIVATE)
if sys.argv[4:]:
    arena.madvise(mmap.MADV_HUGEPAGE)
lines = np.frombuffer(arena, np.uint8).reshape(-1, 64)


def open_block(lane):
    number, slots = lane % 64, slice(lane * row_count, (lane + 1) * row_count)
    if method == "objects":
        values[slots] = list(map(BytesIO(blocks[number]).read, sizes[number].tolist()))
    else:
        arena[lane * stride : lane * stride + len(blocks[number])] = blocks[number]
        ranges[slots, 1] = lane * stride + stops[number]
        ranges[slots, 0] = ranges[slots, 1] - sizes[number]


def take_rows(slots):
    if method == "objects":
        taken, values[slots] = values.take(slots), None
        return list(map(decode_row, taken.tolist()))
    (starts, stops), data = ranges.take(slots, axis=0).T, arena
    if method != "slices":
        counts = (stops + 63 >> 6) - (starts >> 6)
        shifts = (starts >> 6) - counts.cumsum() + counts
        indices = shifts.repeat(counts) + np.arange(counts.sum())
        if method == "prefetch":
            lines.ravel().take(indices << 6)
        else:
            data = lines.take(indices, axis=0).tobytes()
            starts, stops = starts - (shifts << 6), stops - (shifts << 6)
    return [decode_row(data[a:b]) for a, b in zip(starts.tolist(), stops.tolist(), strict=True)]


start_time, task_count = time.process_time(), min(2048, (8 << 20) // row_bytes, lane_count)
cursors, total_count = generator.integers(row_count, size=lane_count), 0
for lane in range(lane_count):
    open_block(lane)
while total_count * (row_bytes + 1000) < 2e9:
    for lanes in np.array_split(generator.permutation(lane_count), lane_count // task_count):
        total_count += len(take_rows(lanes * row_count + cursors[lanes] * 1009 % row_count))
        cursors[lanes] = (cursors[lanes] + 1) % row_count
        for lane in lanes[cursors[lanes] == 0].tolist():
            open_block(lane)
print(*sys.argv[1:], f"{(time.process_time() - start_time) / total_count * 1e6:.2f}")
