"""Times designs for holding and decoding rows, in the loader's order, without its other layers.

    python experiments/flat_loop.py INDEX_DIRECTORY [DESIGN:TASK_ROW_COUNT...]

The index must be that of plain JSON Lines with the keys "uid" and "text". The order is computed
beforehand, so the figures are lower bounds. See journal/row-path.md.
"""

import mmap
import os
import sys
import time
from io import BytesIO
from itertools import chain, repeat
from operator import getitem

import msgspec
import numpy as np
from jiter import from_json
from xxhash import xxh3_64_intdigest

from exactstream import Loader
from exactstream.index import open_index
from exactstream.order.ragged import expand_ranges

BATCH_SIZE = 256
decode_json = msgspec.json.Decoder().decode
decode_json_lines = msgspec.json.Decoder().decode_lines


def read_block(record):
    descriptor, start, size, checksum = record
    data = os.pread(descriptor, size, start)
    assert xxh3_64_intdigest(data) & 0xFFFFFFFF == checksum
    return data


def find_line_stops(data):
    if data.find(b"\n", 0, 4000) < 0 or ROW_BYTES > 2000:
        stops = [0]
        while stop := data.find(b"\n", stops[-1]) + 1:
            stops.append(stop)
        return stops[1:]
    return (np.frombuffer(data, np.uint8) == ord("\n")).nonzero()[0] + 1


class DecodedRows:
    """Decodes each block when it is read."""

    def __init__(self, row_count, decode_row):
        self.rows, self.decode_row = np.empty(row_count, object), decode_row

    def open_blocks(self, records, counts, row_ids):
        lines = chain.from_iterable(map(BytesIO, map(read_block, records)))
        self.rows[row_ids] = np.fromiter(map(self.decode_row, lines), object, len(row_ids))

    def take_rows(self, row_ids):
        rows, self.rows[row_ids] = self.rows[row_ids].tolist(), None
        return rows

    def close_blocks(self, counts, row_ids):
        pass


class SlicedRows:
    """Keeps a `bytes` object per block, and slices each row out of it."""

    def __init__(self, row_count, decode_row):
        self.buffers, self.decode_row = np.empty(row_count, object), decode_row
        self.ranges = np.empty((row_count, 2), np.int64)

    def open_blocks(self, records, counts, row_ids):
        pairs = [(data := read_block(record), find_line_stops(data)) for record in records]
        buffers, stops = zip(*pairs, strict=True)
        self.buffers[row_ids] = np.fromiter(buffers, object).repeat(counts)
        self.set_ranges(stops, counts, row_ids, 0)

    def set_ranges(self, stops, counts, row_ids, addresses):
        starts = np.roll(stops := np.concatenate(stops), 1)
        starts[counts.cumsum() - counts] = 0
        self.ranges[row_ids, 0], self.ranges[row_ids, 1] = starts + addresses, stops + addresses

    def take_rows(self, row_ids):
        starts, stops = self.ranges.take(row_ids, axis=0).T.tolist()
        lines = map(getitem, self.list_buffers(row_ids), map(slice, starts, stops))
        return list(map(self.decode_row, lines))

    def list_buffers(self, row_ids):
        return self.buffers.take(row_ids).flat

    def close_blocks(self, counts, row_ids):
        self.buffers[row_ids] = None


class ArenaRows(SlicedRows):
    """Copies blocks into equal slots of one mapping with huge pages. It is for short rows."""

    SLOT_BYTES = 128 << 10

    def __init__(self, row_count, decode_row):
        super().__init__(row_count, decode_row)
        self.arena = mmap.mmap(-1, 2 << 30, mmap.MAP_PRIVATE)
        self.arena.madvise(mmap.MADV_HUGEPAGE)
        self.free_addresses = list(range(0, len(self.arena), self.SLOT_BYTES))[::-1]

    def open_blocks(self, records, counts, row_ids):
        addresses, stops = [self.free_addresses.pop() for _ in records], []
        for address, data in zip(addresses, map(read_block, records), strict=True):
            stops.append(find_line_stops(data))
            self.arena[address : address + len(data)] = data
        self.set_ranges(stops, counts, row_ids, np.repeat(addresses, counts))

    def list_buffers(self, row_ids):
        return repeat(self.arena)

    def close_blocks(self, counts, row_ids):
        self.free_addresses += self.ranges[row_ids[counts.cumsum() - counts], 0].tolist()


class JoinedRows(SlicedRows):
    """Joins a step's lines, and decodes them with one call."""

    def take_rows(self, row_ids):
        starts, stops = self.ranges.take(row_ids, axis=0).T.tolist()
        lines = map(getitem, self.list_buffers(row_ids), map(slice, starts, stops))
        texts = map(b"".join, zip(*[lines] * 64, strict=False))
        return list(chain.from_iterable(map(decode_json_lines, texts)))


class SingleRows:
    """Holds no block, and reads each row alone. It assumes that the index has a record per row."""

    def __init__(self, row_count, decode_row):
        self.decode_row, records = decode_row, []
        for record in blocks[1].tolist():
            descriptor, start = record[:2]
            for line in BytesIO(read_block(record)):
                records.append((descriptor, start, len(line), xxh3_64_intdigest(line) & 0xFFFFFFFF))
                start += len(line)
        self.records = np.array(records)

    def open_blocks(self, records, counts, row_ids):
        for descriptor, start, size, _ in records:
            os.posix_fadvise(descriptor, start, size, os.POSIX_FADV_WILLNEED)

    def take_rows(self, row_ids):
        return list(map(self.decode_row, map(read_block, self.records[row_ids].tolist())))

    def close_blocks(self, counts, row_ids):
        pass


DESIGNS = {
    "single": (SingleRows, from_json),
    "decoded": (DecodedRows, from_json),
    "decoded-msgspec": (DecodedRows, decode_json),
    "sliced": (SlicedRows, from_json),
    "sliced-msgspec": (SlicedRows, decode_json),
    "arena-msgspec": (ArenaRows, decode_json),
    "joined-msgspec": (JoinedRows, None),
}


def list_blocks(index):
    """Return the row count of each block, and its argument of `read_block`."""
    blocks, descriptors, position = [], {}, 0
    while position < index.row_count:
        blocks.append(block := index.find_stored_block(position))
        position += block.row_count
        if block.path not in descriptors:
            descriptors[block.path] = os.open(f"{index.data_location}/{block.path}", os.O_RDONLY)
    records = [
        (descriptors[block.path], extent.start, extent.stop - extent.start, extent.checksum)
        for block in blocks
        for extent in block.extents
    ]
    return np.array([block.row_count for block in blocks]), np.array(records)


def plan_tasks(order, counts, records, task_row_count):
    """Yield the arguments of `open_blocks`, `take_rows` and `close_blocks`."""
    starts, unread_counts = counts.cumsum() - counts, counts.copy()
    for row_ids in order[: len(order) - len(order) % task_row_count].reshape(-1, task_row_count):
        ids, taken_counts = np.unique(starts.searchsorted(row_ids, "right") - 1, return_counts=True)
        new = ids[unread_counts[ids] == counts[ids]]
        unread_counts[ids] -= taken_counts
        done = ids[unread_counts[ids] == 0]
        opened = records[new].tolist(), counts[new], expand_ranges(starts[new], counts[new])
        yield opened, row_ids, (counts[done], expand_ranges(starts[done], counts[done]))


def measure_design(store, tasks):
    """Return CPU microseconds per row, including a consumer that reads both fields."""
    uids, start_time = [], time.process_time()
    for opened, row_ids, closed in tasks:
        if opened[0]:
            store.open_blocks(*opened)
        rows = store.take_rows(row_ids)
        store.close_blocks(*closed)
        while batch := rows[:BATCH_SIZE]:
            del rows[:BATCH_SIZE]
            uids.append(np.array([row["uid"] for row in batch]))
            list(map(len, [row["text"] for row in batch]))
    seconds = time.process_time() - start_time
    assert (np.concatenate(uids) == np.concatenate([task[1] for task in tasks])).all()
    return 1e6 * seconds / BATCH_SIZE / len(uids)


if __name__ == "__main__":
    with Loader(sys.argv[1], global_batch_size=BATCH_SIZE, seed=7) as loader:
        order = np.concatenate([np.array(batch.row_ids) for batch in loader])
    with open_index(sys.argv[1]) as index:
        ROW_BYTES, blocks = index.decoded_byte_count / index.row_count, list_blocks(index)
    for argument in sys.argv[2:]:
        name, task_row_count = argument.split(":")
        if not os.fork():  # Each design starts with the same heap.
            store_type, decode_row = DESIGNS[name]
            tasks = list(plan_tasks(order, *blocks, int(task_row_count)))
            microseconds = measure_design(store_type(len(order), decode_row), tasks)
            print(f"{argument} {microseconds:.2f} µs/row", flush=True)
            os._exit(0)
        os.wait()
