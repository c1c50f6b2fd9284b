"""Damage to data files before and after indexing, and to the index itself."""

import bz2
import json
import random
import zlib

import pytest

from exactstream.errors import ConfigurationError, DataError
from exactstream.formats import compressed_scan, json_scan, jsonl
from exactstream.index import open_index
from exactstream.index.building import publish
from exactstream.index.layout import BACKUP_NAME, ROOT_NAME
from exactstream.index.reading.originals import check_original_files
from tests.support.jsonl_files import (
    BASIC_FILE_NAMES,
    ENCODERS,
    encode_rows,
    flip_bit,
    generate_rows,
    index_files,
    mutate_bytes,
    read_all_rows,
)

ROWS = generate_rows(100)
TEXT = encode_rows(ROWS)
COMPRESSED_FILE_NAMES = BASIC_FILE_NAMES[1:]


@pytest.mark.parametrize("name", BASIC_FILE_NAMES)
@pytest.mark.parametrize(
    ("content", "reason"),
    [
        (json.dumps(ROWS).encode(), "JSON array"),
        (json.dumps(ROWS, indent=2).encode(), "JSON array"),
        (b"[\n" + TEXT[:-1].replace(b"\n", b",\n") + b"\n]\n", "JSON array"),
        (json.dumps({"rows": ROWS, "more": [{}]}, indent=2).encode(), "indented"),
        (b"<!DOCTYPE html>\n<style>\n{ color: red }\n</style>503", "HTML"),
        (b'<html><script>\n{"status": 503}\n</script></html>\n', "HTML"),
        (TEXT.decode().encode("utf-16"), "UTF-16"),
        (TEXT.replace(b"\n", b"\r"), "not separated by line feeds"),
        (TEXT.replace(b"\n", b"") + b"\n", "not separated by line feeds"),
        (b"version https://git-lfs.github.com/spec/v1\nsize 5\n", "Git LFS"),
        (b"id,text\n1,a\n", "no line is a JSON object"),
        (bz2.compress(TEXT), "neither gzip nor zstd"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_file_in_another_format_is_named(tmp_path, name, content, reason):
    contents = {"good.jsonl": TEXT, name: ENCODERS[name](content)}
    with pytest.raises(DataError, match=f"{name}: .*{reason}"):
        index_files(tmp_path, contents)
    with pytest.raises(ConfigurationError, match="no index"):
        open_index(tmp_path / "index")
    (damaged_file,) = index_files(tmp_path, contents, allow_damaged=True).damaged_files
    assert (damaged_file.path, damaged_file.row_count) == (name, 0)
    assert read_all_rows(tmp_path / "index") == ROWS


@pytest.mark.parametrize("name", COMPRESSED_FILE_NAMES)
def test_error_page_with_a_compressed_extension(tmp_path, name):
    with pytest.raises(DataError, match=f"{name}: .*HTML"):
        index_files(tmp_path, {name: b"<html>Service Unavailable</html>"})


@pytest.mark.parametrize("name", [*BASIC_FILE_NAMES, "small-window.jsonl.zst"])
def test_truncated_file_keeps_its_complete_rows(tmp_path, name):
    rows = generate_rows(5000)
    content = ENCODERS[name](encode_rows(rows))
    contents = {name: content[: len(content) * 3 // 4]}
    with pytest.raises(DataError, match=f"{name}: truncated"):
        index_files(tmp_path, contents, block_bytes=64 << 10)
    summary = index_files(tmp_path, contents, block_bytes=64 << 10, allow_damaged=True)
    assert 0.65 * len(rows) < summary.row_count < 0.8 * len(rows)
    assert read_all_rows(tmp_path / "index") == rows[: summary.row_count]


@pytest.mark.parametrize("name", COMPRESSED_FILE_NAMES)
def test_every_truncation_of_a_compressed_file_is_reported(tmp_path, name):
    content = ENCODERS[name](encode_rows(ROWS[:2]))
    contents = {f"{size}-{name}": content[:size] for size in range(1, len(content))}
    summary = index_files(tmp_path, contents | {name: content}, allow_damaged=True)
    assert {file.path for file in summary.damaged_files} == set(contents)


@pytest.mark.parametrize("name", COMPRESSED_FILE_NAMES)
def test_rows_of_a_corrupt_member_are_dropped(tmp_path, name):
    member = ENCODERS[name](TEXT)
    contents = {name: member + flip_bit(member, 8 * len(member) - 1)}
    assert index_files(tmp_path, contents, allow_damaged=True).damaged_files
    assert read_all_rows(tmp_path / "index") == ROWS


@pytest.mark.parametrize("name", COMPRESSED_FILE_NAMES)
def test_mutation_before_indexing_is_reported_or_harmless(tmp_path, name):
    generator, rows = random.Random(1), ROWS[:6]
    text = encode_rows(rows)
    content = ENCODERS[name](text[:900]) + ENCODERS[name](text[900:])
    contents = {f"{number}-{name}": mutate_bytes(content, generator) for number in range(300)}
    index_files(tmp_path, contents, allow_damaged=True, block_bytes=200)
    actual, first_row_id = iter(read_all_rows(tmp_path / "index")), 0
    with open_index(tmp_path / "index") as index:
        for file in index.list_files():
            expected = rows[: file.row_count] if file.damage else rows
            if [next(actual) for _ in range(file.row_count)] != expected:
                # Corruption can remove the end of a member, and with it the checksum. The result
                # is then a valid truncated file with other text, which zlib must confirm.
                assert file.damage.startswith("truncated"), file
                lines = inflate_truncated_file(contents[file.path]).split(b"\n")[:-1]
                row_ids = range(first_row_id, first_row_id + file.row_count)
                assert list(map(index.read_row_bytes, row_ids)) == lines, file
            first_row_id += file.row_count


def inflate_truncated_file(data):
    inflater = zlib.decompressobj(31)
    text = inflater.decompress(data)
    assert data, "the file is not truncated"
    return text + inflate_truncated_file(inflater.unused_data) if inflater.eof else text


@pytest.mark.parametrize("name", BASIC_FILE_NAMES)
def test_row_above_the_size_limit_is_refused(tmp_path, monkeypatch, name):
    for module in (json_scan, jsonl, compressed_scan):  # A later import would keep the low limit.
        monkeypatch.setattr(module, "MAX_ROW_BYTES", 50_000)
    index_files(tmp_path, {name: ENCODERS[name](TEXT + encode_rows([{"a": "x" * 49_990}]))})
    with pytest.raises(DataError, match=f"{name}: .*limit of 50000 bytes"):
        index_files(tmp_path, {name: ENCODERS[name](TEXT + encode_rows([{"a": "x" * 49_991}]))})


def iterate_damaged_states(path):
    """Put `path` in one damaged state per iteration, and restore it at the end."""
    content = path.read_bytes()
    bit_indices = [0, 33, *random.Random(2).sample(range(8 * len(content)), 20)]
    truncations = [b"", content[:10], content[:-1]]
    for damaged_content in [*truncations, *(flip_bit(content, index) for index in bit_indices)]:
        yield path.write_bytes(damaged_content)
    yield path.unlink()
    path.write_bytes(content)


@pytest.mark.parametrize(
    "name", ["plain.jsonl", "member-per-row.jsonl.gz", "frame-per-row.jsonl.zst"]
)
def test_data_file_changed_after_indexing_is_named(tmp_path, name):
    index_files(tmp_path, {name: ENCODERS[name](TEXT)})
    for _ in iterate_damaged_states(tmp_path / "data" / name):
        with pytest.raises(DataError, match=name):
            read_all_rows(tmp_path / "index")


def test_truncated_original_of_a_seekable_copy_is_named(tmp_path):
    content = ENCODERS["one-frame.jsonl.zst"](TEXT)
    index_files(tmp_path, {"a.jsonl.zst": content}, always_copy=True)
    (tmp_path / "data/a.jsonl.zst").write_bytes(content[:-1])
    with pytest.raises(DataError, match=r"a\.jsonl\.zst has changed"):
        check_original_files(open_index(tmp_path / "index"))


def test_every_damaged_index_object_is_named(tmp_path, monkeypatch):
    monkeypatch.setattr(publish, "_MAX_INLINE_TABLE_BYTES", 0)
    index_files(tmp_path, {"a.jsonl.zst": ENCODERS["one-frame.jsonl.zst"](TEXT)})
    paths = [path for path in (tmp_path / "index").rglob("*") if path.is_file()]
    paths.remove(tmp_path / "index" / BACKUP_NAME)  # Only a repair reads it.
    paths = [p for p in paths if p.parent.name not in ("keys", "lookups")]  # No job reads them.
    paths = [path for path in paths if path.parent.name != "exactstream-log"]
    paths = [path for path in paths if not path.name.startswith(("root", "backup-"))]
    assert len(paths) == 4
    for path in paths:
        for _ in iterate_damaged_states(path):
            error_type = DataError if (tmp_path / "index" / ROOT_NAME).exists() else ValueError
            with pytest.raises(error_type, match=path.name):
                read_all_rows(tmp_path / "index")
                open_index(tmp_path / "index").list_files()
    assert read_all_rows(tmp_path / "index") == ROWS
