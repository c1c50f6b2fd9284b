"""The row store returns each row's own bytes and codec, whichever objects its block shares."""

import random

import numpy as np
import pytest

from exactstream.formats.row_table import CODEC, ROW_ID, ByteRowCodec, collect_byte_rows
from exactstream.reading.row_store import RowStore

CODECS = [ByteRowCodec(bytes.hex), ByteRowCodec(list)]
ENTRY_COUNT = 12


def create_blocks(generator, counts):
    """Return a table of blocks with `counts` rows, and each row's decoded value."""
    blocks = [[generator.randbytes(generator.randrange(5)) for _ in range(n)] for n in counts]
    rows = collect_byte_rows(
        (generator.choice(CODECS), b"".join(block), np.cumsum([0, *map(len, block)]))
        for block in blocks
    ).rows
    rows[ROW_ID] = np.concatenate(list(map(np.arange, counts)))
    if generator.random() < 0.3:
        rows[CODEC][generator.randrange(rows.row_count)] = ByteRowCodec(tuple)
    if generator.random() < 0.3:
        rows.separate_rows()
    pairs = zip(rows[CODEC], (data for block in blocks for data in block), strict=True)
    return rows, [codec.decode_row(data) for codec, data in pairs]


@pytest.mark.parametrize("seed", range(5))
def test_random_operations_match_a_dictionary(seed):
    generator, store = random.Random(seed), RowStore()
    store.set_entry_count(ENTRY_COUNT + 1)
    expected, separated_keys = {}, set()
    for _ in range(100):
        entry_ids = np.array(generator.sample(range(ENTRY_COUNT), generator.randint(1, 3)))
        store.remove_entries(entry_ids)
        expected = {key: value for key, value in expected.items() if key[0] not in entry_ids}
        separated_keys &= expected.keys()
        counts = np.array([generator.randint(1, 4) for _ in entry_ids])
        (rows, values), is_separated = create_blocks(generator, counts), generator.random() < 0.3
        store.add_entries(entry_ids, counts, rows, is_separated)
        keys = list(zip(entry_ids.repeat(counts).tolist(), rows[ROW_ID].tolist(), strict=True))
        expected.update(zip(keys, values, strict=True))
        separated_keys.update(keys * is_separated)

        rows = store.get_rows(*np.array(keys := list(expected)).T)
        assert rows.decode_rows() == (list(expected.values()), {})
        assert rows[ROW_ID].tolist() == [row_index for _, row_index in keys]
        assert store.get_rows(np.array([ENTRY_COUNT]), np.array([-1]))[CODEC].tolist() == [None]
        if separated_keys:
            separated_keys.remove(key := generator.choice(sorted(separated_keys)))
            store.release_rows(*np.array([key]).T)
            assert store.find_released(*np.array(keys).T).tolist() == [keys.index(key)]
            del expected[key]
