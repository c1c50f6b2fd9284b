"""The integer columns of a page give back each block record."""

import random

import numpy as np
import pytest

from exactstream.formats.base import BlockRecord, Extent, FileRecord
from exactstream.index.layout import IndexPage
from exactstream.index.pages import LoadedPage, describe_block, pack_columns


def generate_record(generator):
    starts = [generator.getrandbits(generator.choice([0, 20, 45])) for _ in range(2)]
    extents = tuple(
        Extent(start, start + generator.getrandbits(28), generator.getrandbits(32), start % 2 == 1)
        for start in starts[: generator.choice([0, 1, 1, 1, 2])]
    )
    sizes = (generator.randint(1, 1 << 20), generator.getrandbits(generator.choice([16, 33])))
    return BlockRecord(*sizes, extents, generator.choice([b"", b"", b"context"]))


@pytest.mark.parametrize("block_count", [1, 2, 500])
def test_records_survive_packing(block_count):
    generator = random.Random(block_count)
    records = [generate_record(generator) for _ in range(block_count)]
    values, encoded_records = zip(*map(describe_block, records), strict=True)
    page = IndexPage(
        [FileRecord("a", 1, "jsonl", "", b"")], [0], [0], records=b"".join(encoded_records)
    )
    page.columns = pack_columns(np.array(values))
    blocks = list(map(LoadedPage(page, 1 << 40).get_block, range(block_count)))
    assert records == [
        BlockRecord(block.row_count, block.decoded_byte_count, block.extents, block.context)
        for block in blocks
    ]
    assert blocks[-1].stored_position == (1 << 40) + sum(
        record.row_count for record in records[:-1]
    )
