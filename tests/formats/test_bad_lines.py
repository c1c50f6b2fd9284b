"""A bad line of any kind is one bad row, wherever it stands. Damage invents no rows."""

import random
import zlib
from contextlib import closing

import pytest

from exactstream.errors import ConfigurationError, DataError
from exactstream.storage import open_store
from exactstream.verification.data_files import iterate_file_rows, list_data_files
from tests.support.jsonl_files import (
    compress_gzip,
    compress_parts,
    compress_zstd,
    encode_rows,
    generate_rows,
    index_files,
    read_all_rows,
)

ROWS = generate_rows(40)
TEXT = encode_rows(ROWS)
BAD_LINES = {
    "gzip": b"\x1f\x8b\x08\0\0\0\0\0\0\x03",
    "gzip with a name": b"\x1f\x8b\x08\x08abcdef",
    "zstd": b"\x28\xb5\x2f\xfd\x04\x58",
    "skippable frame": b"P*M\x18",
    "parquet": b"PAR1\x15\x04",
    "encrypted parquet": b"PARENT process exited",
    "arrow file": b"ARROW1\0\0",
    "arrow stream": b"\xff" * 7,
    "zip": b"PK\x03\x04",
    "bzip2": b"BZh91AY&SY",
    "xz": b"\xfd7zXZ\0",
    "tar": b"a.jsonl".ljust(257, b"\0") + b"ustar".ljust(255, b"\0"),
    "utf-16": '{"a": 1}'.encode("utf-16"),
    "markup": b"<Error><Code>SlowDown</Code></Error>",
    "log": b"[12:00] started\nfinished [ok]",
    "braces": b"{\n}",
    "array": b'[{"a": 1},',
    "zeros": bytes(5000),
    "binary with zeros": b"\x7fELF" + bytes(600) + b"\x01",
    "long": b"\xa5" * 300_000,
    "many": b"\n".join([b'{"id": 1, "text": "cut'] * 5000),
}
COMPRESSORS = {
    "a.jsonl": bytes,
    "b.json": bytes,
    "c.jsonl.gz": compress_gzip,
    "d.gz": compress_parts(compress_gzip, 100_000),
    "e.jsonl.zst": compress_zstd,
    "f.zst": compress_zstd,
}


def read_rows(directory):
    """Return the rows of the index, with None for each bad one."""
    return [row if isinstance(row, dict) else None for row in read_all_rows(directory / "index")]


@pytest.mark.parametrize("kind", BAD_LINES)
def test_bad_first_and_last_lines_are_bad_rows(tmp_path, kind):
    lines = BAD_LINES[kind] + b"\n"
    text, bad_rows = lines + TEXT + lines, [None] * lines.count(b"\n")
    index_files(tmp_path, {name: compress(text) for name, compress in COMPRESSORS.items()})
    expected_rows = (bad_rows + ROWS + bad_rows) * len(COMPRESSORS)
    assert read_rows(tmp_path) == expected_rows
    with closing(open_store(tmp_path / "data")) as store:
        files = list_data_files(store, None)
        assert [r for file in files for r in iterate_file_rows(store, file, None)] == expected_rows


def test_stored_gzip_under_another_name_is_not_read_as_text(tmp_path):
    index_files(tmp_path, {"a.jsonl": compress_gzip(TEXT, 0) + b"\n"})
    assert read_rows(tmp_path) == ROWS


def test_largest_shard_without_a_valid_line_does_not_hide_its_series(tmp_path):
    contents = {"a.jsonl": TEXT, "b-1.json": TEXT, "b-2.json": b"Bad Gateway\n" * 5000}
    with pytest.raises(DataError, match=r"b-2\.json: .*no line is a JSON object"):
        index_files(tmp_path, contents)
    index_files(tmp_path, {}, allow_damaged=True)
    assert read_rows(tmp_path) == 2 * ROWS


@pytest.mark.parametrize("content", [b"", bytes(900), compress_gzip(TEXT)[:25]], ids=len)
def test_damaged_file_outside_a_series_is_refused(tmp_path, content):
    with pytest.raises(ConfigurationError, match=r"may be JSON Lines.*'books\.gz'"):
        index_files(tmp_path, {"a.jsonl": TEXT, "books.gz": content})


def test_rows_between_the_holes_of_a_segmented_download_are_kept(tmp_path):
    rows = generate_rows(1000)
    content = bytearray(encode_rows(rows))
    for offset in (20_000, 90_000, len(content) - 9000):
        content[offset : offset + 9000] = bytes(9000)
    with pytest.raises(DataError, match="zero bytes replace its rows at byte 20000"):
        index_files(tmp_path, {"a.jsonl": content})
    index_files(tmp_path, {}, allow_damaged=True)
    intact_rows = [row for row in rows if b"\n" + encode_rows([row]) in b"\n" + content]
    assert list(filter(None, read_rows(tmp_path))) == intact_rows


@pytest.mark.parametrize("level", [1, 6])
def test_zero_filled_gzip_file_has_the_rows_of_its_received_bytes(tmp_path, level):
    rows, generator = generate_rows(1500, mean_word_count=3), random.Random(level)
    content = compress_gzip(encode_rows(rows), level)
    sizes = [generator.randrange(2000, len(content) - 100) for _ in range(20)]
    contents = {f"{size}.jsonl.gz": content[:size].ljust(len(content), b"\0") for size in sizes}
    summary = index_files(tmp_path, contents, allow_damaged=True)
    assert [file.path for file in summary.damaged_files] == sorted(contents)
    expected_rows = []
    for name in sorted(contents):
        text = zlib.decompressobj(31).decompress(contents[name].rstrip(b"\0"))
        expected_rows += rows[: text.count(b"\n")]
    assert read_rows(tmp_path) == expected_rows


@pytest.mark.parametrize(
    ("encoding", "line_end", "cause"),
    [("utf-16", "\n", "UTF-16"), ("utf-8", "\r", "not separated by line feeds")],
)
def test_shard_of_long_undecodable_rows_is_damaged(tmp_path, encoding, line_end, cause):
    text = encode_rows([{"book": "page " * 30_000}] * 3).decode().replace("\n", line_end)
    with pytest.raises(DataError, match=rf"books\.json: .*{cause}"):
        index_files(tmp_path, {"a.jsonl": TEXT, "books.json": text.encode(encoding)})


def test_zstd_file_that_ends_in_its_first_block_is_refused(tmp_path):
    index_files(tmp_path, {"a.jsonl": TEXT, "log.zst": compress_zstd(b"")})
    with pytest.raises(ConfigurationError, match=r"may be JSON Lines.*'books\.zst'\n"):
        index_files(tmp_path, {"books.zst": compress_zstd(TEXT)[:200]})


def test_verifier_does_not_read_a_damaged_container_as_text(tmp_path):
    (tmp_path / "a.parquet").write_bytes(b"PAR1\n" + TEXT)
    with closing(open_store(tmp_path)) as store, pytest.raises(DataError, match="cannot read"):
        list(iterate_file_rows(store, list_data_files(store, None)[0], None))
