"""Writes small corpora that together contain every kind of stored block.

Each function returns the rows of each file by name, with None for a row that fails to decode.
"""

import datetime
import decimal
import gzip
import random
import shutil
import zlib
from unittest import mock

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import zstandard

from exactstream import TokenFileOptions, build_index
from exactstream.formats import jsonl_gzip
from exactstream.index.building import publish
from exactstream.index.shuffled import groups
from tests.formats.tokens import files as token_formats
from tests.support.columnar_files import write_arrow
from tests.support.jsonl_files import (
    SKIPPABLE_FRAME,
    compress_parts,
    compress_zstd_with_small_window,
    encode_rows,
    generate_rows,
)


def write_plain_corpus(directory):
    """The index has the structure of a large one: table objects, and segments of several blocks."""
    rows = generate_rows(600, mean_word_count=3)
    for row_index in [*range(0, 600, 37), *range(200, 240)]:
        rows[row_index] = None
    lines = [encode_rows([row]) if row else b'{"id": \n' for row in rows]
    windows_text = b"\xef\xbb\xbf" + b"\n".join(lines[400:]).replace(b"\n", b"\r\n").rstrip()
    (directory / "data/unix.jsonl").write_bytes(b"".join(lines[:400]))
    (directory / "data/windows.jsonl").write_bytes(windows_text)
    limits = {"_MAX_INLINE_TABLE_BYTES": 0, "_TABLE_OBJECT_BYTES": 1024, "MAX_SEGMENT_COUNT": 64}
    with mock.patch.multiple(publish, _MIN_BLOCKS_PER_PAGE=16, **limits):
        build_index(directory / "data", directory / "index", block_bytes=128)
    return {"unix.jsonl": rows[:400], "windows.jsonl": rows[400:]}


def generate_repetitive_rows(row_count, repeat_count):
    """Return long rows that take little space once compressed."""
    generator = random.Random(1)
    phrases = [row["text"] + " " for row in generate_rows(8, mean_word_count=3)]
    return [
        {
            "id": row_index,
            "text": f"{generator.random()} {generator.choice(phrases) * repeat_count}",
        }
        for row_index in range(row_count)
    ]


def compress_gzip_with_small_blocks(text):
    compressor = zlib.compressobj(wbits=31, memLevel=2)
    return compressor.compress(text) + compressor.flush()


def write_compressed_corpus(directory):
    """Blocks are large here, because small ones get no seek points."""
    rows = generate_repetitive_rows(2400, 30)
    compress_frames = compress_parts(compress_zstd_with_small_window, 300_000, SKIPPABLE_FRAME)
    files = {
        "members.jsonl.gz": (rows[:700], compress_parts(gzip.compress, 300_000)),
        "seek-points.jsonl.gz": (rows, compress_gzip_with_small_blocks),
        "frames.jsonl.zst": (rows[:700], compress_frames),
        "seek-points.jsonl.zst": (rows, compress_zstd_with_small_window),
    }
    for name, (file_rows, compress) in files.items():
        (directory / "data" / name).write_bytes(compress(encode_rows(file_rows)))
    # This text compresses so well that one chunk of the default size passes its seek points.
    with mock.patch.object(jsonl_gzip, "_MAX_CHUNK_BYTES", 1024):
        build_index(
            directory / "data",
            directory / "index",
            pattern="*",
            block_bytes=128 << 10,
            prefer_in_place=True,
            process_count=1,
        )
    return {name: file_rows for name, (file_rows, _) in files.items()}


def create_typed_table(row_count):
    """Return a column of each `ColumnKind`, with nulls in every fifth row."""
    columns = {
        "integer": (pa.int16(), lambda i: -i),
        "float": (pa.float32(), lambda i: i / 4),
        "string": (pa.string(), lambda i: f"größe {i}"),
        "binary": (pa.large_binary(), lambda i: bytes([255, i])),
        "list": (pa.list_(pa.int32()), lambda i: [i, None, 7][: i % 4]),
        "boolean": (pa.bool_(), lambda i: i % 3 == 0),
        "decimal": (pa.decimal128(6, 2), lambda i: decimal.Decimal(i) / 4),
        "time": (pa.timestamp("us", "UTC"), lambda i: datetime.datetime(2000 + i, 1, 2)),
        "messages": (pa.list_(pa.struct({"role": pa.string()})), lambda i: [{"role": str(i)}] * 2),
        "label": (pa.dictionary(pa.int32(), pa.string()), lambda i: "ab"[i % 2]),
    }
    return pa.table(
        {
            name: pa.array([create(i) if i % 5 else None for i in range(row_count)], data_type)
            for name, (data_type, create) in columns.items()
        }
    )


def write_tables(directory, files):
    for name, (table, options) in files.items():
        write_table = pq.write_table if name.endswith(".parquet") else write_arrow
        write_table(table, directory / "data" / name, **options)
    return {name: table.to_pylist() for name, (table, _) in files.items()}


def write_columnar_corpus(directory):
    typed = create_typed_table(20)
    texts = pa.Table.from_pylist([*generate_rows(30), {"id": 30, "text": None}])
    long_texts = pa.Table.from_pylist(generate_repetitive_rows(120, 50))
    tokens = pa.table({"tokens": [[i * j % 7 for j in range(i * 9 % 800)] for i in range(120)]})
    vectors = pa.array([[i / 2] * 16 for i in range(40)], pa.list_(pa.float32(), 16))
    lists = pa.table({"tokens": [list(range(i % 20)) for i in range(40)], "vector": vectors})
    version_1 = {"data_page_version": "1.0", "write_statistics": False}
    version_2 = {**version_1, "data_page_version": "2.0", "use_dictionary": False}
    small_pages = {"compression": "zstd", "data_page_size": 1024, "write_batch_size": 4}
    files = {
        "row-groups.parquet": (typed, {**version_1, "row_group_size": 12}),
        "plain-slices.parquet": (texts, {**version_2, "compression": "none"}),
        "snappy-slices.parquet": (long_texts, version_2),
        "dictionary-slices.parquet": (long_texts, version_1),
        "pages.parquet": (texts, {**version_2, **small_pages}),
        "dictionary-pages.parquet": (tokens, {**version_1, **small_pages}),
        "batches.arrow": (typed, {"batch_rows": 12, "new_writer": pa.ipc.new_file}),
        "string-slices.arrow": (texts, {}),
        "list-slices.arrow": (lists, {}),
        "compressed.arrow": (texts, {"compression": "zstd"}),
    }
    rows = write_tables(directory, files)
    build_index(directory / "data", directory / "index", block_bytes=1024, prefer_in_place=True)
    return rows


def write_copied_corpus(directory):
    files = write_tables(directory, {"copy.parquet": (create_typed_table(40), {})})
    rows = generate_rows(25, mean_word_count=5, seed=2)
    for name, compress in ("copy.jsonl.gz", gzip.compress), ("copy.jsonl.zst", zstandard.compress):
        (directory / "data" / name).write_bytes(compress(encode_rows(rows) + b"[]\n"))
        files[name] = [*rows, None]
    build_index(
        directory / "data", directory / "index", pattern="*", block_bytes=4096, always_copy=True
    )
    return files


def write_list_corpus(directory):
    """A copy stores each of these int64 columns in another integer type."""
    offsets = {"small": 0, "tokens": 50_000, "labels": -200, "large": 1 << 20, "wide": 1 << 40}
    columns = {
        name: [list(range(offset, offset + i % 20)) for i in range(40)]
        for name, offset in offsets.items()
    }
    files = write_tables(directory, {"lists.parquet": (pa.table(columns), {})})
    build_index(directory / "data", directory / "index", block_bytes=4096, always_copy=True)
    return files


def write_token_corpus(directory):
    documents = token_formats.generate_documents(120, max_length=30)
    token_formats.write_flat_array(directory / "data/flat.bin", documents[:50])
    token_formats.write_megatron(directory / "data/megatron.bin", documents[50:])
    options = TokenFileOptions(dtype="uint16", eos_token_id=token_formats.EOS_TOKEN_ID)
    paths = ["flat.bin", "megatron.bin"]
    build_index(directory / "data", directory / "index", paths=paths, token_files=options)
    rows = [{"token_ids": document} for document in documents]
    return {"flat.bin": rows[:50], "megatron.bin": rows[50:]}


def write_sample_corpus(directory):
    texts = [row["text"].encode() for row in generate_rows(30, mean_word_count=5)]
    token_formats.write_mds(directory / "data/shard.mds", texts)
    members = [(f"{index}.txt", text) for index, text in enumerate(texts)]
    token_formats.write_tar(directory / "data/shard.tar.gz", members)
    build_index(directory / "data", directory / "index", pattern="shard.*")
    return {
        "shard.mds": [{"text": text.decode()} for text in texts],
        "shard.tar.gz": [
            {"__key__": str(index), "__url__": "shard.tar.gz", "txt": text}
            for index, text in enumerate(texts)
        ],
    }


def write_shuffled_corpus(directory):
    """The copy has several groups and buckets, and pages in table objects."""
    rows = generate_rows(1200, mean_word_count=2, seed=3)
    files = {f"{number:02d}.jsonl.zst": rows[number::12] for number in range(12)}
    for name, file_rows in files.items():
        (directory / "data" / name).write_bytes(zstandard.compress(encode_rows(file_rows)))
    limits = {"GROUP_FILE_COUNT": 4, "MAX_GROUP_FILE_COUNT": 4, "_MIN_BUCKET_ROW_COUNT": 32}
    with (
        mock.patch.multiple(groups, **limits),
        mock.patch.multiple(publish, _MIN_BLOCKS_PER_PAGE=16, _MAX_INLINE_TABLE_BYTES=0),
    ):
        build_index(directory / "data", directory / "index", block_bytes=512, always_copy=True)
    return files


def write_csv_and_lance_corpus(directory):
    import lance

    rows = [{"id": str(index), "text": f'größe, "{index}"\n'} for index in range(30)]
    pyarrow.csv.write_csv(pa.Table.from_pylist(rows), directory / "data/rows.csv")
    with (directory / "data/rows.csv").open("a") as file:
        file.write("1,2,3\n")
    lance.write_dataset(table := create_typed_table(20), directory / "data/table.lance")
    build_index(directory / "data", directory / "index", pattern=["*.csv", "**/data/*.lance"])
    return {"rows.csv": [*rows, None], "table.lance": table.to_pylist()}


def write_delta_corpus(directory):
    """The blocks are read in place, and their contexts hold the partition column."""
    import deltalake

    files = {lang: [{**row, "lang": lang} for row in generate_rows(10)] for lang in ("de", "en")}
    table = pa.Table.from_pylist([*files["de"], *files["en"]])
    deltalake.write_deltalake(directory / "data", table, partition_by=["lang"])
    build_index(directory / "data", directory / "index", prefer_in_place=True)
    return files


def write_detached_corpus(directory):
    rows = generate_rows(40, mean_word_count=2, seed=4)
    (directory / "data/rows.jsonl").write_bytes(encode_rows(rows))
    build_index(directory / "data", directory / "index", detach=True)
    shutil.rmtree(directory / "data")
    return {"rows.jsonl": rows}


def build_keyed_corpus(directory, file_count):
    """Index `file_count` files of 100 rows, whose keys equal their row IDs."""
    rows = generate_rows(100 * file_count, mean_word_count=2, seed=5)
    (directory / "data").mkdir(parents=True, exist_ok=True)
    for number in range(file_count):
        if not (path := directory / f"data/{number}.jsonl").exists():
            path.write_bytes(encode_rows(rows[100 * number : 100 * number + 100]))
    options = {"key_columns": ["id"], "always_copy": True, "block_bytes": 512}
    return build_index(directory / "data", directory / "index", **options)


CORPUS_WRITERS = {
    "plain": write_plain_corpus,
    "compressed": write_compressed_corpus,
    "columnar": write_columnar_corpus,
    "copied": write_copied_corpus,
    "lists": write_list_corpus,
    "tokens": write_token_corpus,
    "samples": write_sample_corpus,
    "shuffled": write_shuffled_corpus,
    "csv_and_lance": write_csv_and_lance_corpus,
    "delta": write_delta_corpus,
    "detached": write_detached_corpus,
}
