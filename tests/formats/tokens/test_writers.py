"""The files and directories that tokenization tools write give each token exactly once."""

import base64
import hashlib
import json
import shlex
import struct
from functools import partial

import numpy as np
import pytest
import xxhash
import zstandard

from exactstream import TokenFileOptions, build_index
from exactstream.cli import main
from exactstream.errors import ConfigurationError, DataError
from exactstream.formats import megatron
from exactstream.index import open_index
from tests.formats.tokens.files import (
    EOS_TOKEN_ID,
    generate_documents,
    read_rows,
    read_verifier_rows,
    write_flat_array,
    write_mds,
    write_megatron,
)
from tests.formats.tokens.test_files import DOCUMENTS, UINT16_OPTIONS, check_token_rows


def encode_llm_c_header(magic, version, token_count):
    return struct.pack("<3i", magic, version, token_count).ljust(1024, b"\0")


HEADERS = {
    "llm.c GPT-2": ("uint16", lambda count: encode_llm_c_header(20240520, 1, count)),
    "llm.c Llama 3": ("uint32", lambda count: encode_llm_c_header(20240801, 7, count)),
    "lit-gpt uint16": ("uint16", lambda count: struct.pack("<7sQBQ", b"LITPKDS", 1, 8, count)),
    "lit-gpt int32": ("int32", lambda count: struct.pack("<7sQBQ", b"LITPKDS", 1, 4, count)),
}


@pytest.mark.parametrize("writer", HEADERS)
def test_header_gives_the_dtype_and_token_count(tmp_path, writer):
    dtype, encode_header = HEADERS[writer]
    tokens = np.concatenate(documents := generate_documents(100, dtype))
    (path := tmp_path / "a.bin").write_bytes(data := encode_header(len(tokens)) + tokens.tobytes())
    options = TokenFileOptions(eos_token_id=EOS_TOKEN_ID)
    check_token_rows(tmp_path, documents, options)
    rows = np.split(tokens, range(513, len(tokens), 513))
    check_token_rows(tmp_path, rows, TokenFileOptions(dtype, row_length=513))
    with pytest.raises(DataError, match=f"header says dtype {dtype}"):
        read_rows(tmp_path, token_files=TokenFileOptions("int64", EOS_TOKEN_ID))
    for damaged_data in (data[: -documents[-1].nbytes], 2 * data):
        path.write_bytes(damaged_data)
        with pytest.raises(DataError, match=f"ends at byte {len(data)}"):
            read_rows(tmp_path, token_files=options)


@pytest.mark.parametrize("writer", ["lit-gpt uint16", "lit-gpt int32"])
@pytest.mark.parametrize(
    ("token_id", "run_length", "kept_count"),
    [(EOS_TOKEN_ID, 2, 1), (EOS_TOKEN_ID, 300_000, 1), (77, 5000, 1), (77, 40, 40)],
)
def test_lit_gpt_padding_is_removed(tmp_path, writer, token_id, run_length, kept_count):
    dtype, encode_header = HEADERS[writer]
    documents = [*generate_documents(50, dtype), np.array([5, 6] + [token_id] * run_length, dtype)]
    tokens = np.concatenate(documents)
    (tmp_path / "a.bin").write_bytes(encode_header(len(tokens)) + tokens.tobytes())
    documents[-1] = documents[-1][: 2 + kept_count]
    check_token_rows(tmp_path, documents, TokenFileOptions(eos_token_id=EOS_TOKEN_ID))
    if run_length > 2:  # Only `eos_token_id` identifies a short run as padding.
        rows = np.split(tokens := np.concatenate(documents), range(513, len(tokens), 513))
        check_token_rows(tmp_path, rows, TokenFileOptions(row_length=513))


def encode_litdata_chunk(documents):
    offsets = np.cumsum([4 * len(documents) + 8, *(tokens.nbytes for tokens in documents)])
    return b"".join(map(bytes, [np.array([len(documents), *offsets], "<u4"), *documents]))


@pytest.mark.parametrize(
    ("name", "data", "cause"),
    [
        ("renamed.bin", encode_litdata_chunk(DOCUMENTS), "LitData"),
        ("one-item.bin", encode_litdata_chunk(DOCUMENTS[:1]), "LitData"),
        ("long-table.bin", encode_litdata_chunk([DOCUMENTS[0][-2:]] * 20_000), "LitData"),
        ("chunk-0-1.bin", encode_litdata_chunk(DOCUMENTS) + b"LDARW01\0", "LitData"),
        ("chunk-3-0.zstd.bin", zstandard.compress(encode_litdata_chunk(DOCUMENTS)), "LitData"),
        ("framed.bin", b"LDFZ01\0\0" + bytes(100), "LitData"),
        ("hellaswag.bin", encode_llm_c_header(20240522, 1, 4) + bytes(8), r"llm\.c.*20240522"),
        ("version-2.bin", struct.pack("<7sQBQ", b"LITPKDS", 2, 8, 0), "lit-gpt.*version 2"),
        ("truncated.bin", b"LITPKDS\1", "lit-gpt header"),
        ("hdf5.bin", b"\x89HDF\r\n\x1a\n" + bytes(100), "HDF5"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_unsupported_header_is_refused_by_name(tmp_path, name, data, cause):
    (tmp_path / name).write_bytes(data)
    with pytest.raises(DataError, match=f"{name}.*{cause}"):
        read_rows(tmp_path, token_files=TokenFileOptions("uint16", row_length=8))


@pytest.mark.parametrize("writer", ["torch.save", "numpy.savez", "safetensors"])
def test_tensor_container_is_refused_by_name(tmp_path, writer):
    tokens = np.concatenate(DOCUMENTS).astype(np.int32)
    with (tmp_path / "tokens.bin").open("wb") as file:
        if writer == "torch.save":
            torch = pytest.importorskip("torch")
            torch.save(torch.from_numpy(tokens), file)
        elif writer == "numpy.savez":
            np.savez_compressed(file, tokens)
        else:
            file.write(pytest.importorskip("safetensors.numpy").save({"tokens": tokens}))
    with pytest.raises(DataError, match=rf"tokens\.bin: it is .*{writer}"):
        read_rows(tmp_path, token_files=TokenFileOptions("int32", EOS_TOKEN_ID))


@pytest.mark.parametrize("first_values", [[20240520, 1], [1, 12, 300], [0x04034B50, 0]])
def test_tokens_that_start_like_a_header_are_read(tmp_path, first_values):
    first_tokens = np.array(first_values, "<u4").view("<u2")
    documents = [np.append(first_tokens, DOCUMENTS[0]), *DOCUMENTS]
    write_flat_array(tmp_path / "a.bin", documents)
    write_flat_array(tmp_path / "chunk-0-0.bin", DOCUMENTS)
    check_token_rows(tmp_path, documents + DOCUMENTS, UINT16_OPTIONS)


def test_datatrove_files_are_flat_arrays(tmp_path):
    documents = generate_documents(100, "uint32")
    write_flat_array(path := tmp_path / "00000_00000_doc_shuffled.ds", documents)
    np.cumsum(list(map(len, documents)), dtype="<u8").tofile(f"{path}.index")
    path.with_suffix(".ds.metadata").write_text("tokenizer|4\n6000\n6.00 kT")
    check_token_rows(tmp_path, documents, TokenFileOptions("uint32", EOS_TOKEN_ID))
    for pattern in (None, "*.ds"):
        with pytest.raises((ConfigurationError, DataError), match=r"\.ds: .*--token-dtype"):
            read_rows(tmp_path, pattern=pattern)


@pytest.mark.parametrize("pattern", [None, "*.ds"])
def test_datatrove_loss_masks_are_refused_until_they_are_excluded(tmp_path, pattern):
    write_flat_array(tmp_path / "a.ds", DOCUMENTS)
    (np.concatenate(DOCUMENTS) % 2).astype(bool).tofile(tmp_path / "a.ds.loss")
    options = {"pattern": pattern, "token_files": UINT16_OPTIONS}
    with pytest.raises(ConfigurationError, match=r"a\.ds\.loss.*--exclude '\*\*/\*\.loss'"):
        build_index(tmp_path, tmp_path / "index", **options)
    summary = build_index(tmp_path, tmp_path / "index", exclude="**/*.loss", **options)
    assert summary.row_count == len(DOCUMENTS)


@pytest.mark.parametrize("boundaries", [[], [0], [0, 3], list(range(100))])
def test_each_megatron_sequence_outside_documents_is_a_row(tmp_path, boundaries, monkeypatch):
    monkeypatch.setattr(megatron, "_CHUNK_ENTRY_COUNT", 10)
    write_megatron(tmp_path / "document.bin", DOCUMENTS, boundaries)
    has_joined_row = boundaries == [0, 3]
    expected = [np.concatenate(DOCUMENTS[:3]), *DOCUMENTS[3:]] if has_joined_row else DOCUMENTS
    check_token_rows(tmp_path, expected)


def write_documents(path, documents):
    path.parent.mkdir(parents=True, exist_ok=True)
    if path.suffix == ".bin":
        write_megatron(path, documents)
    else:
        path.write_text("".join(f'{{"text": "{tokens.tolist()}"}}\n' for tokens in documents))


@pytest.mark.parametrize(
    ("merged_path", "part_path", "part_indices"),
    [
        ("web_text_document.bin", "web_{}_text_document.bin", range(12)),
        ("web_text_document.bin", "web_{}_text_document.bin", [11]),
        ("v_1/cc_2024_raw_text_sentence.bin", "v_1/cc_2024_{}_raw_text_sentence.bin", range(12)),
        ("web.jsonl", "web_{}.jsonl", range(12)),
        ("merged.bin", "source{}.bin", range(12)),
        ("output/merged.bin", "input/source{}.bin", range(12)),
    ],
)
def test_parts_beside_their_merged_file_are_refused_with_a_command(
    tmp_path, merged_path, part_path, part_indices
):
    parts = [DOCUMENTS[index::12] for index in range(12)]
    write_documents(tmp_path / "data" / merged_path, [row for part in parts[::-1] for row in part])
    write_documents(tmp_path / "data/other" / part_path.format(0), generate_documents(7))
    for index in part_indices:
        write_documents(tmp_path / "data" / part_path.format(index), parts[index])
    with pytest.raises(ConfigurationError, match=f"(of|into) '{merged_path}'") as refusal:
        build_index(tmp_path / "data", tmp_path / "index")
    assert main(shlex.split(str(refusal.value).splitlines()[-1])[1:]) == 0
    with open_index(tmp_path / "index") as index:
        row_counts = {file.path: file.row_count for file in index.list_files()}
    assert row_counts == {merged_path: 100, f"other/{part_path.format(0)}": 7}


@pytest.mark.parametrize("names", ["a.bin b.bin c.bin", "a.jsonl a_1.jsonl a_2.jsonl"])
def test_distinct_files_with_matching_sizes_or_names_are_read(tmp_path, names):
    rows = np.arange(1000, 1400, dtype=np.uint16).reshape(40, 10)
    for name, part in zip(names.split(), np.split(rows, [10, 20]), strict=True):
        write_documents(tmp_path / name, part)
    assert len(read_rows(tmp_path)) == 40


def test_links_share_a_scan_only_if_their_megatron_indexes_are_links(tmp_path):
    write_documents((directory := tmp_path / "data") / "a.bin", DOCUMENTS)
    write_megatron(directory / "d.bin", DOCUMENTS, [0, 50, 100])
    (directory / "d.bin").unlink()
    for name in ("b.bin", "b.idx", "d.bin"):
        (directory / name).hardlink_to(directory / f"a{name[1:]}")
    for name in ("c.bin", "c.idx"):
        (directory / name).symlink_to(f"a{name[1:]}")
    totals = set()
    build_index(directory, tmp_path / "index", report_progress=lambda _, total: totals.add(total))
    assert totals == {2 * (directory / "a.bin").stat().st_size}
    with open_index(tmp_path / "index") as index:
        assert [file.row_count for file in index.list_files()] == [100, 100, 100, 2]


@pytest.mark.parametrize("merged_indices", [[2, 0], [1, 2, 4], [4, 2, 0], [0, 4, 1]])
def test_merge_of_some_datasets_is_refused_with_a_command(tmp_path, merged_indices):
    parts = [DOCUMENTS[index::5] for index in range(5)]
    for name, part in zip(["books", "code", "more/news", "wiki"], parts, strict=False):
        write_documents(tmp_path / f"data/{name}.bin", part)
    write_documents(tmp_path / "data/mix.bin", [row for i in merged_indices for row in parts[i]])
    with pytest.raises(ConfigurationError, match=r"merged into 'mix\.bin'") as refusal:
        build_index(tmp_path / "data", tmp_path / "index")
    assert main(shlex.split(str(refusal.value).splitlines()[-1])[1:]) == 0
    with open_index(tmp_path / "index") as index:
        assert index.row_count == 20 * len({*range(4), *merged_indices})


@pytest.mark.parametrize(
    ("token_id", "run_length", "kept_count"),
    [(77, 5000, 5000), (EOS_TOKEN_ID, 3, 3), (EOS_TOKEN_ID, 900, 1)],
)
def test_lit_gpt_file_with_a_successor_keeps_its_tokens(tmp_path, token_id, run_length, kept_count):
    tokens = np.concatenate([*DOCUMENTS, [5] + [token_id] * run_length]).astype("<u2")
    for number in (9, 10):
        data = HEADERS["lit-gpt uint16"][1](len(tokens)) + tokens.tobytes()
        (tmp_path / f"web_3_{number:010}.bin").write_bytes(data)
    expected = np.concatenate([tokens[: len(tokens) - run_length + n] for n in (kept_count, 1)])
    for read in (read_rows, read_verifier_rows):
        rows = read(tmp_path, token_files=UINT16_OPTIONS)
        assert np.array_equal(np.concatenate([row["token_ids"] for row in rows]), expected)


@pytest.mark.parametrize("names", [("a_000.bin", "a_001.bin"), ("09.part.bin", "10.part.bin")])
def test_file_inside_a_document_needs_a_predecessor(tmp_path, names):
    first_path, last_path = (tmp_path / name for name in names)
    documents = [*DOCUMENTS, np.arange(1000, 1090, dtype="<u2")]
    write_flat_array(last_path, documents[-1:])
    with pytest.raises(DataError, match="does not occur"):
        read_rows(tmp_path, token_files=UINT16_OPTIONS)
    write_flat_array(first_path, DOCUMENTS)
    check_token_rows(tmp_path, documents, UINT16_OPTIONS)
    for failed_download in (b"404: Not Found", bytes(4096)):
        last_path.write_bytes(failed_download)
        with pytest.raises(DataError, match="does not occur"):
            read_rows(tmp_path, token_files=UINT16_OPTIONS)


@pytest.mark.parametrize("has_index", [False, True])
def test_encrypted_litdata_chunk_is_refused(tmp_path, has_index):
    ciphertext = np.random.default_rng(0).bytes(999)
    (tmp_path / "train").mkdir()
    if has_index:
        (tmp_path / "train/index.json").write_text(
            json.dumps({"chunks": [{"chunk_bytes": 998}] * 8})
        )
    else:
        ciphertext = base64.urlsafe_b64encode(b"\x80" + bytes(8) + ciphertext)
    (tmp_path / "train/chunk-2-7.bin").write_bytes(ciphertext[:998])
    options = TokenFileOptions("uint16", row_length=8)
    with pytest.raises(DataError, match="LitData chunk"):
        read_rows(tmp_path, paths=["train/chunk-2-7.bin"], token_files=options)


@pytest.mark.parametrize("name", ["b.mds", "b.mds.zstd"])
@pytest.mark.parametrize("other_texts", [[b"one", b"three"], [b"x" * 14]], ids=["size", "count"])
def test_mds_shard_that_differs_from_its_listing_is_damaged(tmp_path, name, other_texts):
    for shard_name in ("a.mds", name):
        write_mds(tmp_path / shard_name, [b"one", b"two"])
    listing = json.loads((tmp_path / "index.json").read_text())
    for shard in listing["shards"]:
        shard["samples"], shard["raw_data"]["bytes"] = 2, (tmp_path / "a.mds").stat().st_size
    write_mds(tmp_path / name, other_texts)
    (tmp_path / "index.json").write_text(json.dumps(listing))
    with pytest.raises(DataError, match=rf"{name}: .*index\.json lists 2"):
        read_rows(tmp_path)
    assert read_rows(tmp_path, allow_damaged=True) == [{"text": "one"}, {"text": "two"}]
    assert len(read_rows(tmp_path, paths=[name])) == len(other_texts)


def set_mds_hashes(directory, hashes):
    """Set the hashes of the last shard in `index.json`."""
    listing = json.loads((directory / "index.json").read_text())
    listing["shards"][-1]["raw_data"]["hashes"] = hashes
    (directory / "index.json").write_text(json.dumps(listing))


@pytest.mark.parametrize("name", ["b.mds", "b.mds.zstd"])
@pytest.mark.parametrize(("module", "algorithm"), [(hashlib, "sha1"), (xxhash, "xxh64")])
def test_mds_shard_with_another_hash_is_damaged(tmp_path, name, module, algorithm):
    write_mds(tmp_path / "a.mds", [b"intact"])
    write_mds(path := tmp_path / name, [b"one", b"x" * (5 << 20), b"two"])
    is_compressed = path.suffix == ".zstd"
    data = zstandard.decompress(path.read_bytes()) if is_compressed else path.read_bytes()
    set_mds_hashes(tmp_path, {algorithm: getattr(module, algorithm)(data).hexdigest()})
    assert [row["text"][:3] for row in read_rows(tmp_path)] == ["int", "one", "xxx", "two"]
    data = data.replace(b"two", b"TWO")
    path.write_bytes(zstandard.compress(data) if is_compressed else data)
    with pytest.raises(DataError, match=rf"{name}: its {algorithm} hash"):
        read_rows(tmp_path)
    assert read_rows(tmp_path, allow_damaged=True) == [{"text": "intact"}]
    assert read_rows(tmp_path, paths=[name])[-1] == {"text": "TWO"}


@pytest.mark.parametrize("hashes", [None, [], {"sha1": None}, {"sha1": ""}, {"unknown": "00"}])
def test_mds_shard_without_a_usable_hash_is_read(tmp_path, hashes):
    write_mds(tmp_path / "a.mds", [b"one"])
    set_mds_hashes(tmp_path, hashes)
    assert read_rows(tmp_path) == [{"text": "one"}]


@pytest.mark.parametrize("always_copy", [False, True])
def test_rebuild_compares_an_unchanged_mds_shard_with_a_changed_listing(tmp_path, always_copy):
    (data := tmp_path / "data").mkdir()
    for name in ("a.mds", "b.mds"):
        write_mds(data / name, [name.encode()])
    digest = xxhash.xxh64_hexdigest((data / "b.mds").read_bytes())
    build = partial(build_index, data, tmp_path / "index", always_copy=always_copy)
    set_mds_hashes(data, {"xxh64": "0" * 16})
    assert build(allow_damaged=True).row_count == 1
    set_mds_hashes(data, {"xxh64": digest})
    assert build().row_count == 2
    set_mds_hashes(data, {"xxh64": "1" * 16})
    with pytest.raises(DataError, match="its xxh64 hash"):
        build()


def test_truncated_mds_shard_with_a_hash_keeps_its_complete_rows(tmp_path):
    write_mds(path := tmp_path / "a.mds", [b"one", b"two"])
    set_mds_hashes(tmp_path, {"xxh64": xxhash.xxh64_hexdigest(path.read_bytes())})
    path.write_bytes(path.read_bytes()[:-1])
    assert read_rows(tmp_path, allow_damaged=True) == [{"text": "one"}]


@pytest.mark.parametrize("text", ["\ufeff<Error>Gone</Error>", "Accès refusé", "\0" * 64], ids=len)
def test_failed_download_in_a_token_series_has_no_row(tmp_path, text):
    write_flat_array(tmp_path / "a_0.bin", DOCUMENTS)
    (tmp_path / "a_1.bin").write_bytes(text.encode())
    with pytest.raises(DataError, match=r"a_1\.bin: .*does not occur"):
        read_rows(tmp_path, token_files=UINT16_OPTIONS)
    rows = read_rows(tmp_path, token_files=UINT16_OPTIONS, allow_damaged=True)
    assert len(rows) == len(DOCUMENTS)


def test_shard_of_another_tokenizer_does_not_continue_a_document(tmp_path):
    write_flat_array(tmp_path / "a_0.bin", DOCUMENTS)
    np.tile(np.arange(1000, 5096, dtype="<u2"), 4097).tofile(tmp_path / "a_1.bin")
    with pytest.raises(DataError, match=r"a_1\.bin: .*does not occur"):
        read_rows(tmp_path, token_files=UINT16_OPTIONS)


def test_megatron_files_with_one_prompt_and_padding_are_not_merged(tmp_path):
    for number, name in enumerate(["chat", "code", "math"]):
        sample = np.concatenate([np.arange(3000), [100 + number] * 50, [0] * 5000])
        write_documents(tmp_path / f"{name}.bin", [sample] * (number + 1))
    assert len(read_rows(tmp_path)) == 6


def test_compressed_mds_shard_of_an_earlier_run_is_ignored(tmp_path):
    write_mds(tmp_path / "shard.00001.mds.zstd", [b"old"])
    (tmp_path / "index.json").unlink()
    write_mds(tmp_path / "shard.00000.mds.zstd", [b"new"])
    assert read_rows(tmp_path) == [{"text": "new"}]


def test_wrong_end_token_is_refused_without_the_first_file(tmp_path):
    for number in range(3):
        np.arange(1000, 1900, dtype="<u2").tofile(tmp_path / f"a_{number}.bin")
    with pytest.raises(DataError, match="does not occur"):
        read_rows(tmp_path, token_files=UINT16_OPTIONS, exclude=["a_0.bin"])


def test_document_may_span_files_whose_first_is_not_selected(tmp_path):
    np.append(np.arange(1000, 41000), UINT16_OPTIONS.eos_token_id).astype("<u2").tofile(
        tmp_path / "a_0.bin"
    )
    for number in (1, 2):
        np.arange(1000, 1900, dtype="<u2").tofile(tmp_path / f"a_{number}.bin")
    assert len(read_rows(tmp_path, token_files=UINT16_OPTIONS, exclude=["a_0.bin"])) == 2


@pytest.mark.parametrize("dtype", ["uint16", "uint32"])
@pytest.mark.parametrize(
    "header",
    [
        b"MY-TOKENS-V1\0\0\0\0",
        b"TOKBIN\x01\0\0\0\0\0",
        (1 << 17).to_bytes(8, "little"),
        np.array([0xC0DE, 1, 1 << 17, *[0] * 61], "<u4").tobytes(),
    ],
    ids=["name", "version", "count", "padded"],
)
def test_unknown_header_with_a_name_or_a_token_count_is_refused(tmp_path, header, dtype):
    tokens = np.random.default_rng(0).integers(50_000, size=1 << 17).astype(dtype)
    (path := tmp_path / "a.bin").write_bytes(header + tokens.tobytes())
    options = TokenFileOptions(dtype, row_length=1024)
    with pytest.raises(DataError, match=r"unknown header.*numpy\.save"):
        read_rows(tmp_path, token_files=options)
    np.save(tmp_path / "a.npy", np.fromfile(path, dtype, offset=len(header)))
    path.unlink()
    rows = read_rows(tmp_path, token_files=options)
    assert np.array_equal(np.concatenate([row["token_ids"] for row in rows]), tokens)
