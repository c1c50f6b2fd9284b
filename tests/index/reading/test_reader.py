"""The methods of an open index."""

import shutil
import subprocess
import sys

import numpy as np
import pytest

from exactstream.errors import ConfigurationError, DataError
from exactstream.index import describe_corpus_difference, open_index
from exactstream.index.building import publish
from exactstream.index.layout import pack_integers, unpack_integers
from tests.support.jsonl_files import (
    BASIC_FILE_NAMES,
    ENCODERS,
    encode_rows,
    generate_rows,
    index_files,
    iterate_blocks,
    read_all_rows,
)

ROWS = generate_rows(900)
NAMES = sorted(BASIC_FILE_NAMES)
CONTENTS = {"empty.jsonl": b"", "only-blank.jsonl": b"\n\n"} | {
    name: ENCODERS[name](encode_rows(ROWS[300 * number :][:300]))
    for number, name in enumerate(NAMES)
}


@pytest.mark.parametrize("max_segment_count", [1, 5, 70, 1 << 18])
@pytest.mark.parametrize("max_inline_bytes", [0, 1 << 20])
def test_every_table_layout_locates_the_same_rows(
    tmp_path, monkeypatch, max_segment_count, max_inline_bytes
):
    monkeypatch.setattr(publish, "MAX_SEGMENT_COUNT", max_segment_count)
    monkeypatch.setattr(publish, "_MAX_INLINE_TABLE_BYTES", max_inline_bytes)
    monkeypatch.setattr(publish, "_TABLE_OBJECT_BYTES", max_inline_bytes + 2000)
    index_files(tmp_path, CONTENTS)
    assert read_all_rows(tmp_path / "index") == ROWS
    with open_index(tmp_path / "index") as index:
        assert len(index.segment_row_counts) <= max_segment_count
        assert index.segment_row_counts.min() > 0
        assert index.segment_row_offsets[-1] == len(ROWS)
        expected = [(NAMES[row_id // 300], row_id % 300) for row_id in range(len(ROWS))]
        assert list(zip(*index.locate_rows(range(len(ROWS))), strict=True)) == expected
        for block in iterate_blocks(index):
            assert (block.path, block.first_row_index) == expected[block.stored_position]
        for row_id in [*range(0, len(ROWS), 50), 299, 899]:
            assert index.read_row(row_id) == ROWS[row_id]
            assert index.read_row_bytes(row_id) + b"\n" == encode_rows([ROWS[row_id]])
        for row_id in (-1, len(ROWS)):
            with pytest.raises(ConfigurationError, match=f"got {row_id}"):
                index.read_row(row_id)


def test_payload_opens_repeatedly_in_any_order(tmp_path):
    index_files(tmp_path, CONTENTS, block_bytes=20_000)
    generator = np.random.default_rng(0)
    with open_index(tmp_path / "index") as index:
        for block in iterate_blocks(index):
            rows = index.read_block(block)
            for start in (0, block.row_count // 2):
                order = generator.permutation(block.row_count)
                expected = [ROWS[block.stored_position + row_index] for row_index in order[start:]]
                assert rows.take_rows(order[start:]).decode_rows() == (expected, {})


def test_moved_corpus(tmp_path):
    index_files(tmp_path / "old", CONTENTS)
    shutil.copytree(tmp_path / "old/index", tmp_path / "alone/index")
    assert read_all_rows(tmp_path / "alone/index") == ROWS
    (tmp_path / "old").rename(tmp_path / "new")
    assert read_all_rows(tmp_path / "new/index") == ROWS
    with pytest.raises(DataError, match="pass data_location"):
        read_all_rows(tmp_path / "alone/index")
    assert read_all_rows(tmp_path / "alone/index", data_location=tmp_path / "new/data") == ROWS


@pytest.mark.parametrize(
    ("contents", "options", "expected"),
    [
        ({"a.jsonl": b'{"a":2}\n{}\n'}, {}, "a.jsonl has different content"),
        ({"a.jsonl": b"{}\n"}, {}, "a.jsonl changed from 2 rows in 11 bytes to 1 rows"),
        ({"b.jsonl": b'{"a":1}\n{}\n'}, {}, "b.jsonl was added; a.jsonl was removed"),
        ({"a.jsonl": b'{"a":1}\n{}\n'}, {"block_bytes": 1}, "block_bytes=1,"),
    ],
)
def test_changed_corpus_is_described(tmp_path, contents, options, expected):
    index_files(tmp_path / "old", {"a.jsonl": b'{"a":1}\n{}\n'})
    index_files(tmp_path / "new", contents, **options)
    with open_index(tmp_path / "old/index") as old, open_index(tmp_path / "new/index") as new:
        assert old.fingerprint != new.fingerprint
        assert expected in describe_corpus_difference(old.encode_file_table(), new)


@pytest.mark.parametrize("maximum", [1, 255, 256, 1 << 16, 1 << 32, (1 << 63) - 1])
def test_packed_integers_round_trip(maximum):
    values = [0, maximum, maximum // 3]
    assert unpack_integers(pack_integers(values)).tolist() == values


def test_reading_plain_rows_imports_no_heavy_library(tmp_path):
    index_files(tmp_path, {"a.jsonl": b"{}\n"})
    program = (
        "import sys; from exactstream.index import open_index; "
        "open_index(sys.argv[1]).read_row(0); print(*sys.modules)"
    )
    output = subprocess.check_output([sys.executable, "-c", program, tmp_path / "index"], text=True)
    heavy_modules = {"pyarrow", "isal", "rapidgzip", "obstore", "exactstream.index.building.build"}
    assert heavy_modules.isdisjoint(output.split())
