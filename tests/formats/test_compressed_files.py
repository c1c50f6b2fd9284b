"""Every way of compressing JSON Lines gives the same rows, in place wherever that is affordable."""

import zlib

import pytest

from exactstream.formats import jsonl_gzip, jsonl_zstd
from exactstream.index import open_index
from tests.support.jsonl_files import (
    ENCODERS,
    compress_gzip,
    encode_rows,
    generate_rows,
    index_files,
    iterate_blocks,
    read_all_rows,
)

BLOCK_BYTES = 64 << 10
COPIED_FILE_NAMES = {"one-frame.jsonl.zst", "long-window.jsonl.zst"}


@pytest.fixture(scope="module")
def rows():
    return generate_rows(4000, mean_word_count=140)


def list_blocks(directory):
    with open_index(directory / "index") as index:
        return list(iterate_blocks(index))


@pytest.mark.parametrize("name", ENCODERS)
@pytest.mark.usefixtures("is_copy_shuffled")
def test_default_copies_a_file_unless_it_has_small_blocks(tmp_path, rows, name):
    contents = {name: ENCODERS[name](encode_rows(rows))}
    summary = index_files(tmp_path, contents, block_bytes=BLOCK_BYTES, prefer_in_place=False)
    assert read_all_rows(tmp_path / "index") == rows
    for block in list_blocks(tmp_path):
        assert block.decoded_byte_count <= 4 * BLOCK_BYTES
        assert len(block.extents) == 1
    if name.startswith(("plain", "member-per-row", "frame-per-row")):
        assert summary.sidecar_byte_count == 0


@pytest.mark.parametrize("name", ENCODERS)
def test_large_file_is_read_in_place_unless_its_window_is_large(tmp_path, rows, name):
    content = ENCODERS[name](encode_rows(rows))
    summary = index_files(tmp_path, {name: content}, block_bytes=BLOCK_BYTES)
    assert read_all_rows(tmp_path / "index") == rows
    blocks = list_blocks(tmp_path)
    assert max(block.decoded_byte_count for block in blocks) <= 8 * BLOCK_BYTES
    if name in COPIED_FILE_NAMES:
        assert all(block.extents[0].is_in_sidecar for block in blocks)
    elif name != "padded-members.jsonl.gz":  # rapidgzip finds no boundaries near the zeros.
        assert summary.sidecar_byte_count < 0.1 * len(content)
        assert sum(block.stored_byte_count for block in blocks) < 1.1 * len(content)


@pytest.mark.parametrize("name", ENCODERS)
@pytest.mark.parametrize("block_bytes", [1, 300, 5000])
def test_small_blocks(tmp_path, rows, name, block_bytes):
    index_files(tmp_path, {name: ENCODERS[name](encode_rows(rows[:150]))}, block_bytes=block_bytes)
    assert read_all_rows(tmp_path / "index") == rows[:150]


@pytest.mark.parametrize("name", ENCODERS)
def test_rows_that_span_many_seek_points(tmp_path, rows, name):
    large_row = {"text": " ".join(row["text"] for row in rows[:1300])}
    expected = [large_row, *rows[:700], large_row]
    index_files(tmp_path, {name: ENCODERS[name](encode_rows(expected))}, block_bytes=BLOCK_BYTES)
    assert read_all_rows(tmp_path / "index") == expected


@pytest.mark.parametrize("name", ["one-member.jsonl.gz", "small-window.jsonl.zst"])
@pytest.mark.usefixtures("is_copy_shuffled")
def test_always_copy(tmp_path, rows, name):
    contents = {name: ENCODERS[name](encode_rows(rows))}
    index_files(tmp_path, contents, block_bytes=BLOCK_BYTES, always_copy=True)
    assert all(block.extents[0].is_in_sidecar for block in list_blocks(tmp_path))
    assert read_all_rows(tmp_path / "index") == rows


def test_seek_point_that_silently_gives_wrong_bytes_is_not_used(tmp_path, rows, monkeypatch):
    def corrupt_window(data, trailer_size, window):
        return window[:-4000] + bytes(4000)

    monkeypatch.setattr(
        jsonl_zstd, "_CODEC", jsonl_zstd._CODEC._replace(trim_window=corrupt_window)
    )
    expected = rows[:2000]
    name = "small-window.jsonl.zst"
    index_files(tmp_path, {name: ENCODERS[name](encode_rows(expected))}, block_bytes=BLOCK_BYTES)
    assert any(block.extents[0].is_in_sidecar for block in list_blocks(tmp_path))
    assert read_all_rows(tmp_path / "index") == expected


@pytest.mark.parametrize("name", ["one-member.jsonl.gz", "flushed.jsonl.gz", "stored.jsonl.gz"])
def test_gzip_search_continues_inside_a_member(tmp_path, rows, monkeypatch, name):
    monkeypatch.setattr(jsonl_gzip, "_SEARCH_BYTES", 600_000)
    index_files(tmp_path, {name: ENCODERS[name](encode_rows(rows))}, block_bytes=BLOCK_BYTES)
    assert not any(block.extents[0].is_in_sidecar for block in list_blocks(tmp_path))
    assert read_all_rows(tmp_path / "index") == rows


@pytest.mark.parametrize("bit_offset", range(8))
def test_deflate_padding_is_valid_for_zlib(bit_offset):
    padding = jsonl_gzip._build_padding(bit_offset)
    empty_final_block = 0b011 << (len(padding) - 1) * 8 + bit_offset
    stream = int.from_bytes(padding, "little") | empty_final_block
    assert zlib.decompress(stream.to_bytes(len(padding) + 2, "little"), -15) == b""


def test_gzip_members_may_be_split_at_any_byte():
    body = compress_gzip(b"second\n").split(b"shard.jsonl\0")[1]
    header = b"\x1f\x8b\x08\x1e" + bytes(6) + b"\x06\0BC\x02\0\0\0" + b"name\0comment\0"
    header += (zlib.crc32(header) & 0xFFFF).to_bytes(2, "little")
    data = compress_gzip(b"first\n") + header + body + compress_gzip(b"third\n")
    for offset in range(len(data)):
        reader = jsonl_gzip._MemberReader()
        items = [*reader.feed_data(data[:offset]), *reader.feed_data(data[offset:])]
        chunks = [item for item in items if isinstance(item, jsonl_gzip.Chunk)]
        assert b"".join(chunk.text for chunk in chunks) == b"first\nsecond\nthird\n", offset
        assert b"".join(chunk.data for chunk in chunks) == data
        assert len(items) - len(chunks) == 3


def test_digest_omits_the_rows_of_a_corrupt_member(tmp_path, rows):
    members = [compress_gzip(encode_rows(part)) for part in (rows[:1000], rows[1000:])]
    contents = {"a.jsonl.gz": members[0], "b.jsonl.gz": members[0] + members[1][:-8] + bytes(8)}
    index_files(tmp_path, contents, block_bytes=1024, allow_damaged=True, always_copy=True)
    with open_index(tmp_path / "index") as index:
        intact, damaged = index.list_files()
    assert damaged.damage
    assert (damaged.digest, damaged.head_digests) == (intact.digest, intact.head_digests)
