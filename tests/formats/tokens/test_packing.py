"""Packing token files without a transform."""

import numpy as np
import pytest

from exactstream import (
    Loader,
    LoaderOptions,
    PackingOptions,
    PrefetchOptions,
    Source,
    TokenFileOptions,
    TransformOptions,
    build_index,
)
from exactstream.errors import ConfigurationError
from tests.formats.tokens.files import (
    EOS_TOKEN_ID,
    generate_documents,
    write_flat_array,
    write_megatron,
)


def index_documents(directory, documents, write_file=write_megatron, **options):
    (directory / "data").mkdir(parents=True)
    write_file(directory / "data/a.bin", documents)
    token_files = TokenFileOptions(**options)
    build_index(directory / "data", directory / "index", token_files=token_files)
    return directory / "index"


def read_sequences(index, separator_token_id, **arguments):
    packing = PackingOptions(64, separator_token_id)
    with Loader(index, global_batch_size=8, packing=packing, **arguments) as loader:
        return [sequence for batch in loader for sequence in batch.rows]


def reassemble_rows(sequences):
    """Return the delivered tokens by row ID."""
    fragments, rows = [], {}
    for sequence in sequences:
        parts = np.split(sequence.token_ids, sequence.document_boundaries)[1:-1]
        fragments += zip(sequence.row_ids, sequence.token_offsets, map(list, parts), strict=True)
    for row_id, _, tokens in sorted(fragments):
        rows.setdefault(row_id, []).extend(tokens)
    return rows


@pytest.mark.parametrize("dtype", ["uint16", ">u2", "uint32", "int64"])
@pytest.mark.parametrize(("separator", "suffix"), [(EOS_TOKEN_ID, []), (None, []), (7, [7])])
def test_flat_rows_get_no_second_separator(tmp_path, dtype, separator, suffix):
    documents = generate_documents(400, dtype)
    options = {"dtype": dtype, "eos_token_id": EOS_TOKEN_ID}
    index = index_documents(tmp_path, documents, write_flat_array, **options)
    expected = {row_id: [*tokens, *suffix] for row_id, tokens in enumerate(documents)}
    assert reassemble_rows(read_sequences(index, separator)) == expected


def get_token_ids(row):
    return row["token_ids"]


@pytest.mark.parametrize(
    "arguments",
    [
        {"options": LoaderOptions(prefetch=PrefetchOptions(max_bytes=1))},
        {"prefetch_rows": 0},
        {
            "transform": get_token_ids,
            "options": LoaderOptions(transform=TransformOptions(process_count=0)),
        },
    ],
)
def test_every_path_packs_the_same_sequences(tmp_path, arguments):
    """Documents are empty or bad, or end with zero, one or two separators."""
    documents, expected = [], {}
    for row_id, tokens in enumerate(generate_documents(500, max_length=300)):
        body = [*tokens[:-1]] if row_id % 7 else []
        if row_id % 50 == 1:
            body.append(60_000)
        else:
            expected[row_id] = body + [EOS_TOKEN_ID] * max(1, row_id % 3)
        documents.append(np.array(body + [EOS_TOKEN_ID] * (row_id % 3), np.uint16))
    index = index_documents(tmp_path, documents, vocabulary_size=EOS_TOKEN_ID + 1)
    sequences = read_sequences(index, EOS_TOKEN_ID)
    assert reassemble_rows(sequences) == expected
    other_sequences = read_sequences(index, EOS_TOKEN_ID, **arguments)
    assert np.array_equal([s.token_ids for s in sequences], [s.token_ids for s in other_sequences])


def test_sources_with_different_dtypes_are_mixed(tmp_path):
    documents = {"a": generate_documents(300), "b": generate_documents(40, "int32")}
    sources = {
        name: Source(index_documents(tmp_path / name, rows), weight=1, epoch_count=3)
        for name, rows in documents.items()
    }
    sequences = read_sequences(sources, EOS_TOKEN_ID)
    tokens = np.concatenate([s.token_ids[: s.document_boundaries[-1]] for s in sequences])
    expected = np.concatenate(3 * (documents["a"] + documents["b"]))
    assert np.array_equal(np.bincount(tokens), np.bincount(expected))


def has_even_length(row):
    return len(row["token_ids"]) % 2 == 0


def test_filter_needs_no_transform(tmp_path):
    documents = generate_documents(200)
    source = Source(index_documents(tmp_path, documents), filter=has_even_length)
    expected = {i: list(tokens) for i, tokens in enumerate(documents) if len(tokens) % 2 == 0}
    assert reassemble_rows(read_sequences(source, EOS_TOKEN_ID)) == expected


def add_labels(row):
    return row | {"labels": row["token_ids"].astype(np.int64)}


def test_row_with_fields_gets_no_second_separator(tmp_path):
    index = index_documents(tmp_path, documents := generate_documents(200))
    sequences = read_sequences(index, EOS_TOKEN_ID, transform=add_labels)
    assert reassemble_rows(sequences) == dict(enumerate(map(list, documents)))


def encode_text(row):
    return list(row["text"].encode())


def test_text_source_still_needs_a_transform(tmp_path):
    (tmp_path / "text").mkdir()
    (tmp_path / "text/a.jsonl").write_text('{"text": "a"}\n')
    sources = {
        "tokens": Source(index_documents(tmp_path, generate_documents(5))),
        "web": Source(build_index(tmp_path / "text", tmp_path / "web").index_location),
    }
    with pytest.raises(ConfigurationError, match=r"packing needs a transform.*web"):
        read_sequences(sources, None)
    sources["web"] = Source(tmp_path / "web", transform=encode_text)
    sequences = read_sequences(sources, EOS_TOKEN_ID)
    tokens = np.concatenate([s.token_ids[: s.document_boundaries[-1]] for s in sequences])
    assert sorted(tokens) == sorted([*np.concatenate(generate_documents(5)), 97, EOS_TOKEN_ID])
