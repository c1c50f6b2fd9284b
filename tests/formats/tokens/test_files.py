"""The rows, refusals and damage reports of token files, MDS and WebDataset."""

import gzip
import json
import pickle
import shlex
import tarfile
from contextlib import closing
from itertools import islice
from pathlib import Path

import numpy as np
import pytest
import zstandard

from exactstream import Loader, TokenFileOptions, build_index
from exactstream.cli import main
from exactstream.errors import ConfigurationError, DataError
from exactstream.formats import megatron, token_array
from exactstream.index import open_index
from exactstream.storage import open_store
from tests.formats.tokens.files import (
    EOS_TOKEN_ID,
    describe_value,
    generate_documents,
    read_rows,
    read_verifier_rows,
    write_flat_array,
    write_mds,
    write_megatron,
    write_tar,
)
from tests.support.progress import save_progress

FIXTURES = Path(__file__).with_name("fixtures")
LIBRARY_ROWS = json.loads(gzip.decompress((FIXTURES / "expected-rows.json.gz").read_bytes()))
UINT16_OPTIONS = TokenFileOptions(np.uint16, EOS_TOKEN_ID)
DOCUMENTS = generate_documents(100)


def check_token_rows(directory, documents, token_files=None):
    expected = describe_value([{"token_ids": tokens} for tokens in documents])
    assert describe_value(read_rows(directory, token_files=token_files)) == expected
    assert describe_value(read_verifier_rows(directory, token_files)) == expected


@pytest.mark.parametrize("name", LIBRARY_ROWS)
def test_rows_equal_those_of_the_format_library(name):
    if name == "mds-encodings":
        pytest.importorskip("PIL")
    assert describe_value(read_rows(FIXTURES / name)) == LIBRARY_ROWS[name]
    assert describe_value(read_verifier_rows(FIXTURES / name)) == LIBRARY_ROWS[name]
    column = list(LIBRARY_ROWS[name][0])[-1]
    expected = [{column: row[column]} for row in LIBRARY_ROWS[name]]
    assert describe_value(read_rows(FIXTURES / name, [column])) == expected


@pytest.mark.parametrize("dtype", ["uint16", ">u2", "int32", "uint32", "int64"])
def test_arrays_written_by_numpy(tmp_path, dtype, monkeypatch):
    monkeypatch.setattr(token_array, "_CHUNK_BYTES", 136)
    documents = [*generate_documents(100, dtype), np.array([1, 2], dtype)]
    tokens = np.concatenate(documents).astype(dtype)
    np.save(tmp_path / "a.npy", tokens)
    np.memmap(tmp_path / "b.npy", dtype, "w+", shape=tokens.shape)[:] = tokens
    tokens.tofile(tmp_path / "c.BIN")
    check_token_rows(tmp_path, 3 * documents, TokenFileOptions(dtype, EOS_TOKEN_ID))
    rows = np.split(tokens, range(777, len(tokens), 777))
    check_token_rows(tmp_path, 3 * rows, TokenFileOptions(dtype, row_length=777))


def test_two_dimensional_array_has_its_own_rows(tmp_path):
    np.save(tmp_path / "a.npy", matrix := np.arange(6000, dtype=np.uint16).reshape(-1, 20))
    check_token_rows(tmp_path, matrix, TokenFileOptions())
    np.save(tmp_path / "a.npy", matrix.T)
    with pytest.raises(DataError, match=r"a\.npy.*fortran_order=True"):
        read_rows(tmp_path, token_files=TokenFileOptions())


def test_megatron_index_is_read_in_chunks(tmp_path, monkeypatch):
    monkeypatch.setattr(megatron, "_CHUNK_ENTRY_COUNT", 2)
    for name in ("megatron-uint16", "megatron-int64"):
        assert describe_value(read_rows(FIXTURES / name)) == LIBRARY_ROWS[name]
    write_megatron(tmp_path / "a.bin", DOCUMENTS)
    write_megatron(tmp_path / "b.bin", empty_documents := [DOCUMENTS[0][:0]] * 3)
    check_token_rows(tmp_path, DOCUMENTS + empty_documents)
    assert (
        len(read_rows(tmp_path, paths=["a.bin"])) == len(read_rows(tmp_path, pattern="a.*")) == 100
    )


@pytest.mark.parametrize(
    "magic", [b"\x1f\x8b\x08\0", b"\x28\xb5\x2f\xfd", b"PAR1", b"\xff" * 4, b'{"a"', b"\x93NUMPY"]
)
def test_tokens_that_look_like_a_magic_number(tmp_path, magic):
    documents = [np.append(np.frombuffer(magic, np.uint16), DOCUMENTS[0]), *DOCUMENTS]
    write_flat_array(tmp_path / "a.bin", documents)
    check_token_rows(tmp_path, documents, UINT16_OPTIONS)
    write_megatron(tmp_path / "a.bin", documents)
    check_token_rows(tmp_path, documents)


@pytest.mark.parametrize(
    ("stored_dtype", "options", "cause"),
    [
        ("uint32", UINT16_OPTIONS, "wider dtype"),
        ("int64", UINT16_OPTIONS, "wider dtype"),
        ("int64", TokenFileOptions("int32", row_length=8), "wider dtype"),
        ("uint16", TokenFileOptions("uint32", EOS_TOKEN_ID), "narrower dtype"),
        ("uint16", TokenFileOptions("int32", row_length=8), "narrower dtype"),
        ("uint16", TokenFileOptions("int16", row_length=8), "unsigned dtype"),
        (">u4", TokenFileOptions("uint32", row_length=8), "byte order"),
        ("uint16", TokenFileOptions("uint8", EOS_TOKEN_ID), "does not fit in dtype uint8"),
        ("uint16", TokenFileOptions("uint16", 60_000), "eos_token_id=60000 does not occur"),
        ("uint16", TokenFileOptions("uint16"), "eos_token_id.*or row_length"),
        ("uint16", TokenFileOptions(eos_token_id=EOS_TOKEN_ID), "--token-dtype"),
    ],
)
def test_wrong_options_are_refused_by_name(tmp_path, stored_dtype, options, cause):
    write_flat_array(tmp_path / "a.bin", generate_documents(100, stored_dtype))
    with pytest.raises(DataError, match=rf"a\.bin.*{cause}"):
        read_rows(tmp_path, token_files=options)


def test_large_token_ids_are_not_mistaken_for_pairs(tmp_path):
    matrix = np.arange(10**7, 10**7 + 1000, dtype=np.uint32).reshape(-1, 10)
    matrix[:, -1] = EOS_TOKEN_ID
    write_flat_array(tmp_path / "a.bin", matrix)
    check_token_rows(tmp_path, matrix, TokenFileOptions("uint32", EOS_TOKEN_ID))
    check_token_rows(tmp_path, matrix, TokenFileOptions("uint32", None, 10, vocabulary_size=10**8))


@pytest.mark.parametrize("name", ["megatron-uint16", "mds-encodings", "webdataset-gzip"])
def test_rows_keep_their_types_through_a_resume_on_s3(bucket, name):
    pytest.importorskip("PIL")
    with closing(open_store(bucket.url)) as store:
        for path in (FIXTURES / name).iterdir():
            store.upload_file(f"data/{path.name}", path)
    index, rows = build_index(f"{bucket.url}/data", f"{bucket.url}/index").index_location, {}
    for step_count in (2, None):
        with Loader(index, global_batch_size=1, checkpoint_location=f"{bucket.url}/job") as loader:
            for batch in islice(loader, step_count):
                rows[batch.row_ids[0]] = describe_value(batch.rows[0])
            save_progress(loader).result()
    assert rows == dict(enumerate(LIBRARY_ROWS[name]))


def test_dtype_must_agree_with_a_header(tmp_path):
    np.save(tmp_path / "a.npy", np.arange(9, dtype=np.int32))
    with pytest.raises(DataError, match=r"a\.npy.*int32.*uint16"):
        read_rows(tmp_path, token_files=UINT16_OPTIONS)
    write_megatron(tmp_path / "b.bin", generate_documents(3, "float32"))
    with pytest.raises(DataError, match=r"b\.bin.*float32"):
        read_rows(tmp_path)


@pytest.mark.parametrize(
    "arguments",
    [{"dtype": "float32"}, {"dtype": "u"}, {"row_length": 0}, {"eos_token_id": 0, "row_length": 8}],
)
def test_invalid_options_name_the_parameter(arguments):
    with pytest.raises(ConfigurationError, match=next(iter(arguments))):
        TokenFileOptions(**arguments)


@pytest.mark.parametrize("name", ["b.idx", "b.bin", "b.mds.zstd", "index.json"])
def test_missing_companion_is_refused_by_name(tmp_path, name):
    for stem in "ab":
        if name in ("b.idx", "b.bin"):
            write_megatron(tmp_path / f"{stem}.bin", DOCUMENTS)
        else:
            write_mds(tmp_path / f"{stem}.mds.zstd", [b"text"])
    (tmp_path / name).unlink()
    with pytest.raises((ConfigurationError, DataError), match=name):
        read_rows(tmp_path)


def write_any_format(path):
    """Write 100 rows, and return the options that index them."""
    if path.suffix == ".npy":
        np.save(path, np.concatenate(DOCUMENTS))
    elif path.suffix == ".bin":
        write_megatron(path, DOCUMENTS)
    elif ".mds" in path.name:
        write_mds(path, [tokens.tobytes() for tokens in DOCUMENTS], "bytes")
    else:
        write_tar(path, [(f"{i}.{e}", t.tobytes()) for i, t in enumerate(DOCUMENTS) for e in "ab"])
    return {"token_files": UINT16_OPTIONS}


@pytest.mark.parametrize("name", ["a.npy", "a.bin", "a.mds", "a.tar", "a.tar.gz"])
@pytest.mark.parametrize("size", [5001, 5120, 6144])
def test_truncated_file_keeps_only_complete_rows(tmp_path, name, size):
    options = write_any_format(path := tmp_path / name)
    expected = describe_value(read_rows(tmp_path, **options))
    path.write_bytes(path.read_bytes()[:size])
    with pytest.raises(DataError, match=rf"(?s)damaged.*{name}"):
        read_rows(tmp_path, **options)
    rows = describe_value(read_rows(tmp_path, allow_damaged=True, **options))
    assert 0 < len(rows) < 100
    assert rows == expected[: len(rows)]


@pytest.mark.parametrize("name", ["a.npy", "a.bin", "a.mds", "a.mds.zstd", "a.tar", "a.tar.gz"])
def test_corrupt_headers_give_damage_reports_or_bad_rows(tmp_path, name):
    (directory := tmp_path / "data").mkdir()
    options, generator = write_any_format(directory / name), np.random.default_rng(0)
    path = directory / name.replace(".bin", ".idx")
    original, report_count = path.read_bytes(), 0
    for _ in range(25):
        data = bytearray(original)
        data[int(2 ** generator.uniform(0, 11))] ^= 1 << generator.integers(8)
        path.write_bytes(data)
        try:
            assert len(read_rows(directory, **options)) >= 98  # An MDS offset bounds two rows.
        except DataError as error:
            assert name in str(error)
            report_count += 1
    assert report_count


def test_token_above_32_bits_makes_a_bad_row(tmp_path):
    write_megatron(tmp_path / "a.bin", [np.array([-100, 2**31 - 1]), np.array([2**31])])
    with open_index(build_index(tmp_path, tmp_path / "index").index_location) as index:
        assert index.read_row(0)["token_ids"].tolist() == [-100, 2**31 - 1]
        with pytest.raises(ValueError, match="2147483648"):
            index.read_row(1)


def test_pickled_values_stay_bytes(tmp_path):
    write_mds(tmp_path / "a.mds", [data := pickle.dumps([1])], "pkl")
    assert read_rows(tmp_path) == [{"text": data}]


def test_mds_shard_is_read_once_and_only_if_listed(tmp_path):
    write_mds(tmp_path / "a.mds.zstd", [b"text"])
    for name in ("a.mds", "stale.mds"):
        (tmp_path / name).write_bytes(zstandard.decompress((tmp_path / "a.mds.zstd").read_bytes()))
    assert read_rows(tmp_path) == [{"text": "text"}]
    with pytest.raises(ConfigurationError, match=r"'other'.*a\.mds"):
        read_rows(tmp_path, ["other"])


@pytest.mark.parametrize(
    "tar_format", [tarfile.USTAR_FORMAT, tarfile.GNU_FORMAT, tarfile.PAX_FORMAT]
)
def test_tar_members_outside_samples_are_skipped(tmp_path, tar_format):
    long_key = "directory/" * 12 + "b"
    members = [("./", None), ("./.hidden", b"1"), ("./a.TXT", b"2"), ("README", b"3")]
    members += [("./a.x.y", b""), ("__meta__/c.txt", b"4"), (f"{long_key}.txt", b"5")]
    write_tar(tmp_path / "a.tar", members, tar_format)
    expected = [
        {"__key__": "./a", "__url__": "a.tar", "txt": b"2", "x.y": b""},
        {"__key__": long_key, "__url__": "a.tar", "txt": b"5"},
    ]
    assert read_rows(tmp_path) == read_verifier_rows(tmp_path) == expected


def test_archives_that_would_lose_rows_are_refused(tmp_path):
    write_tar(path := tmp_path / "a.tar", [("a.txt", b"text")])
    path.write_bytes(2 * path.read_bytes())
    with pytest.raises(DataError, match="concatenation"):
        read_rows(tmp_path)
    write_tar(path, [("shard.jsonl", b"{}\n{}\n")])
    with pytest.raises(DataError, match="unpack it"):
        read_rows(tmp_path)


def test_text_beside_its_tokens_is_refused_with_a_command(tmp_path):
    (directory := tmp_path / "data").mkdir()
    (directory / "text.jsonl").write_text('{"text": "a"}\n')
    write_flat_array(directory / "train.bin", DOCUMENTS)
    write_flat_array(directory / "val.bin", DOCUMENTS[:5])
    assert read_rows(directory) == [{"text": "a"}]
    with pytest.raises(ConfigurationError, match=r"(?s)text\.jsonl.*val\.bin") as refusal:
        build_index(directory, tmp_path / "index", token_files=UINT16_OPTIONS)
    assert main(shlex.split(str(refusal.value).splitlines()[-1])[1:]) == 0
    with open_index(tmp_path / "index") as index:
        assert [(file.path, file.row_count) for file in index.list_files()] == [("train.bin", 100)]
