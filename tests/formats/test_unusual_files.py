"""Failed downloads, containers, padding, and rows or files whose size misleads."""

import io
import random
import tarfile
import zipfile

import pytest
from isal import igzip

from exactstream.errors import DataError
from exactstream.formats import json_rows, jsonl_gzip
from tests.support.jsonl_files import (
    BASIC_FILE_NAMES,
    ENCODERS,
    compress_gzip,
    compress_zstd,
    encode_rows,
    generate_rows,
    index_files,
    read_all_rows,
)

ROWS = generate_rows(50)
TEXT = encode_rows(ROWS)
FAILED_DOWNLOADS = {
    "error": b'{"error": "The token has expired."}',
    "status": b'{"message": "Not Found", "status": 404}\n',
    "indented": b'{\n  "error": {\n    "code": 403\n  }\n}\n',
    "xml": b'<?xml version="1.0"?>\n<Error><Code>AccessDenied</Code></Error>',
    "text": b"Entry not found",
    "zeros": bytes(50_000),
    "few zeros": bytes(3),
}


@pytest.mark.parametrize("extension", ["jsonl", "json.gz", "jsonl.zst", "parquet", "arrow"])
def test_failed_download_is_damaged_by_name(tmp_path, extension):
    downloads = dict(FAILED_DOWNLOADS)
    if extension != "jsonl":
        downloads |= {"empty": b"", "unknown keys": b'{"reason": "quota"}'}
    contents = {f"{name}.{extension}": content for name, content in downloads.items()}
    with pytest.raises(DataError, match=rf"error\.{extension}: .*error response"):
        index_files(tmp_path, contents | {"good.jsonl": TEXT})
    summary = index_files(tmp_path, {}, allow_damaged=True)
    assert {file.path for file in summary.damaged_files} == set(contents)
    assert read_all_rows(tmp_path / "index") == ROWS


def test_rows_that_resemble_an_error_response_are_read(tmp_path):
    rows = [{"error": "E501", "text": "a"}, {"message": "b"}, {"error": "c"}, {"error": "d"}]
    contents = {"a.jsonl": rows[:1], "b.jsonl": rows[1:2], "decompressed.jsonl.gz": rows[2:]}
    index_files(tmp_path, {name: encode_rows(value) for name, value in contents.items()})
    assert read_all_rows(tmp_path / "index") == rows


@pytest.mark.parametrize(
    ("content", "later_rows"),
    [(TEXT + bytes(4096), []), (TEXT + b'{"a' + bytes(4096) + TEXT[5:], [None, *ROWS[1:]])],
    ids=["end", "middle"],
)
def test_hole_in_a_preallocated_file_is_damage(tmp_path, content, later_rows):
    (file,) = index_files(tmp_path, {"a.jsonl": content}, allow_damaged=True).damaged_files
    assert "zero bytes replace its rows" in file.damage
    rows = [row if isinstance(row, dict) else None for row in read_all_rows(tmp_path / "index")]
    assert rows == ROWS + later_rows


def create_tar_archive(tar_format):
    output = io.BytesIO()
    with tarfile.open(fileobj=output, mode="w", format=tar_format) as archive:
        for name in ("a.jsonl", "b.jsonl"):
            member = tarfile.TarInfo(name)
            member.size, member.mtime = len(TEXT), 1.5  # A fraction needs a PAX header.
            archive.addfile(member, io.BytesIO(TEXT))
    return output.getvalue()


def create_zip_archive():
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w") as archive:
        archive.writestr(zipfile.ZipInfo("a.jsonl"), TEXT)
    return output.getvalue()


@pytest.mark.parametrize("name", BASIC_FILE_NAMES)
@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (create_tar_archive(tarfile.GNU_FORMAT), "tar archive"),
        (create_tar_archive(tarfile.PAX_FORMAT), "tar archive"),
        (create_zip_archive(), "neither gzip nor zstd"),
    ],
    ids=["gnu", "pax", "zip"],
)
def test_archive_with_verbatim_rows_is_refused(tmp_path, name, content, cause):
    with pytest.raises(DataError, match=f"{name}: .*{cause}"):
        index_files(tmp_path, {name: ENCODERS[name](content)})


@pytest.mark.parametrize("name", BASIC_FILE_NAMES[1:])
@pytest.mark.parametrize(
    "content", [compress_gzip(TEXT, 0), compress_zstd(TEXT)], ids=["gz", "zst"]
)
def test_double_compression_is_named(tmp_path, name, content):
    with pytest.raises(DataError, match=f"{name}: .*compressed twice"):
        index_files(tmp_path, {name: ENCODERS[name](content)})


@pytest.mark.parametrize("name", BASIC_FILE_NAMES[1:])
@pytest.mark.parametrize("padding", [b"\n", b"\r\n", bytes(100)], ids=["lf", "crlf", "zeros"])
def test_padding_after_compressed_data_is_ignored(tmp_path, name, padding):
    index_files(tmp_path, {name: ENCODERS[name](TEXT) + padding})
    assert read_all_rows(tmp_path / "index") == ROWS
    with pytest.raises(DataError, match=f"{name}: invalid"):
        index_files(tmp_path, {name: ENCODERS[name](TEXT) + padding + TEXT})


def test_gzip_file_of_one_deflate_block_prints_nothing(tmp_path, monkeypatch, capfd):
    monkeypatch.setattr(jsonl_gzip, "_SEARCH_BYTES", 1 << 20)
    generator = random.Random(0)
    rows = [{"text": generator.randbytes(500).hex()} for _ in range(2000)]
    contents = {"a.jsonl.gz": igzip.compress(encode_rows(rows), 0)}
    index_files(tmp_path, contents, block_bytes=256 << 10)
    assert capfd.readouterr().err == ""
    assert read_all_rows(tmp_path / "index") == rows


def test_row_with_too_many_values_is_bad_and_a_long_string_is_not(tmp_path):
    containers = b"{}," * json_rows.MAX_CONTAINER_COUNT
    lines = [
        b'{"a": [' + containers + b"0]}",
        b'{"a": [' + b"0," * json_rows.MAX_VALUE_COUNT + b"0]}",
        b'{"a": "\\"' + containers + b'"}',
    ]
    index_files(tmp_path, {"a.jsonl": b"\n".join(lines)})
    container_error, value_error, row = read_all_rows(tmp_path / "index")
    assert "more than 4194304 objects and arrays" in container_error.args[0]
    assert "more than 33554432 values" in value_error.args[0]
    assert len(row["a"]) == 1 + len(containers)
