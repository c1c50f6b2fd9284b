"""Compares delivered rows and tokens with what `json` and pyarrow read from random files.

python -m tests.promises.file_variations FIRST_SEED STOP_SEED
"""

import faulthandler
import gzip
import json
import logging
import random
import struct
import sys
import tempfile
import traceback
from collections import defaultdict
from itertools import islice, pairwise, product
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import zstandard

import exactstream
from exactstream.errors import BadRowError

SEPARATOR_TOKEN_ID = 0  # In no row.
EXTENSIONS = ("jsonl", "JSONL", "json.gz", "jsonl.zst", "parquet", "parquet", "arrow")
JSON_VALUES = (
    *("NaN", "-Infinity", "1e400", "-0.0", "-0", "1E2", "0.1000000000000000055511151231257827"),
    *(str(2**64), str(-(2**63) - 1), '"\\ud800"', '"\\ud83d\\ude00"', '"\\u0000"', "null"),
    *('{"a": 1, "a": 2}', '"},{"', '[[], {"b": [true, "x"]}]', '"\u2028\x7f\x85"'),
)
BAD_LINES = (
    *(b'{"a": [1', b"2]}", b'{"a": 1},{"a": 2}', b'{"a": 1} {"a": 2}', b'{"a": 1},', b"null"),
    *(b'{"text": "\xc3"}', b'{"a": [1\n2]}\n{"a": 1},{"b": 2}', b'{"a":\n1}', b'{"a": "\t"}'),
)


def draw_rows(generator):
    scale = generator.choice([1, 30, 600])
    return [
        {
            "text": generator.choice(["", "é\r\n", "\ufeff", "😀\0"])
            + generator.randbytes(min(int(scale * generator.paretovariate(1.1)), 300_000)).hex()[2:]
            if generator.random() < 0.98
            else None,
            "tokens": generator.choices(range(1, 65536), k=generator.choice([0, 1, 7, scale])),
            "meta": {"score": generator.choice([None, generator.random()]), "tags": ["a", "ü"]},
        }
        for _ in range(generator.choice([2, 40, 700, 1500]))
    ]


def write_json_file(generator, path, rows):
    """Write `rows` with irregular lines, and return what `json` reads. None is a bad row."""
    lines, escapes = [], generator.random() < 0.5
    irregular_fraction = generator.choice([0, 0.01, 0.03])
    for row in rows:
        if lines and generator.random() < irregular_fraction:
            lines.append(generator.choice([*BAD_LINES, b"", b" \t"]))
        line = json.dumps(row, ensure_ascii=escapes)
        if generator.random() < irregular_fraction:
            line = f' {line[:-1]}, "meta": {generator.choice(JSON_VALUES)}}} '
        lines.append(line.encode())
    ending = generator.choice([b"\n", b"\r\n"])
    content = ending.join(lines) + generator.choice([b"", ending, 2 * ending])
    data = generator.choice([b"", b"\xef\xbb\xbf"]) + content
    compress = {".gz": gzip.compress, ".zst": zstandard.compress}.get(path.suffix, bytes)
    size = generator.choice([len(data), 5000, 65280])
    path.write_bytes(b"".join(compress(data[i : i + size]) for i in range(0, len(data), size)))
    return [parse_line(line) for line in content.split(b"\n") if line.strip()]


def parse_line(line):
    try:
        return json.loads(line.decode())
    except ValueError:
        return None


def write_table_file(generator, path, rows):
    choose = generator.choice
    token_type = choose([pa.list_, pa.large_list])(choose([pa.uint16(), pa.int32(), pa.int64()]))
    meta_type = pa.struct({"score": pa.float64(), "tags": pa.list_(pa.string())})
    text_type = choose([pa.string(), pa.large_string(), pa.dictionary(pa.int32(), pa.string())])
    schema = pa.schema({"text": text_type, "tokens": token_type, "meta": meta_type})
    table = pa.Table.from_pylist(rows, schema).slice(choose([0, 1]))
    if path.suffix == ".parquet":
        pq.write_table(
            table,
            path,
            row_group_size=choose([None, 100]),
            compression=choose(["snappy", "zstd", "none", "gzip"]),
            data_page_version=choose(["1.0", "2.0"]),
            data_page_size=choose([None, 4096]),
            use_dictionary=choose([True, False]),
        )
        return pq.read_table(path).to_pylist()
    options = pa.ipc.IpcWriteOptions(compression=choose([None, None, "lz4"]))
    with pa.ipc.new_stream(path, schema, options=options) as writer:
        writer.write_table(table, choose([None, 33, 1000]))
    return pa.ipc.open_stream(path).read_all().to_pylist()


def measure_text(row):
    """Modify the row, so that a second call on the same dict would give another result."""
    row["length"] = len(row.pop("text"))
    return row


def reverse_tokens(row):
    row["tokens"][:] = row["tokens"][::-1]
    return row["tokens"]


def encode_text(row):
    if row["text"] is None:
        raise BadRowError("the text is null")
    return np.frombuffer(row["text"].encode()[:900], np.uint8).astype(np.int64)[::2] + 1


def compute_expected(rows, columns, transform):
    expected = {}
    for row_id, row in enumerate(rows):
        if row is not None and (row["text"] is not None or transform in (None, reverse_tokens)):
            row = {name: row[name] for name in columns or row}
            expected[row_id] = transform(row) if transform else row
    return expected


def encode_value(value):
    return json.dumps(value, default=np.ndarray.tolist, sort_keys=True)


def unpack_sequences(sequences):
    fragments = defaultdict(list)
    for sequence in sequences:
        bounds = pairwise(sequence.document_boundaries)
        for row_id, offset, bound in zip(
            sequence.row_ids, sequence.token_offsets, bounds, strict=True
        ):
            fragments[row_id].append((offset, sequence.token_ids[slice(*bound)].tolist()))
    return [
        (row_id, [token for _, tokens in sorted(parts) for token in tokens])
        for row_id, parts in fragments.items()
    ]


def check_random_files(seed, directory):
    generator, rows = random.Random(seed), []
    choose = generator.choice
    (directory / "data").mkdir()
    for index in range(generator.randint(1, 4)):
        path = directory / "data" / f"shard-{index}.{choose(EXTENSIONS)}"
        write_file = write_json_file if "json" in path.name.lower() else write_table_file
        rows += write_file(generator, path, draw_rows(generator))
    index_options = choose([{}, {}, {"block_bytes": 65536}, {"prefer_in_place": True}])
    if seed % 2 and "prefer_in_place" not in index_options:
        index_options["always_copy"] = True
    exactstream.build_index(
        directory / "data", directory / "index", process_count=1, **index_options
    )
    transform = choose([None, None, measure_text, reverse_tokens, encode_text])
    is_packed = transform in (reverse_tokens, encode_text) and generator.random() < 0.6
    columns, uses_numpy = choose([None, None, ["tokens", "text"]]), generator.random() < 0.3
    expected = compute_expected(rows, columns, transform)
    if is_packed:
        expected = {key: [*map(int, value), SEPARATOR_TOKEN_ID] for key, value in expected.items()}
    compare_deliveries(
        generator, directory, expected, is_packed, uses_numpy, transform=transform, columns=columns
    )


def write_megatron_index(path, documents, dtype):
    """Write each document as two sequences, unless it has one token."""
    parts = [[n for n in (len(d) // 2, len(d) - len(d) // 2) if n] for d in documents]
    lengths = np.concatenate(parts).astype("<i4")
    pointers = (np.cumsum(lengths, dtype="<i8") - lengths) * dtype.itemsize
    boundaries = np.cumsum([0, *map(len, parts)], dtype="<i8")
    header = struct.pack("<QBQQ", 1, 8 if dtype == "uint16" else 4, len(lengths), len(boundaries))
    path.write_bytes(b"".join([b"MMIDIDX\0\0", header, lengths, pointers, boundaries]))


def increment_tokens(row):
    row["token_ids"][:-1] += 1
    return row["token_ids"]


def check_random_token_files(seed, directory):
    generator, rows = random.Random(seed), []
    choose = generator.choice
    kind, dtype = choose(["megatron", "bin", "npy"]), np.dtype(choose(["uint16", "int32"]))
    (directory / "data").mkdir()
    for index in range(generator.randint(1, 3)):
        documents, scale = [], choose([1, 20, 200])
        for _ in range(choose([3, 100, 1500])):
            length = min(int(scale * (generator.paretovariate(1.2) - 1)), 100_000)
            documents.append([*generator.choices(range(1, 65535), k=length), SEPARATOR_TOKEN_ID])
        documents[-1][-1] = choose([SEPARATOR_TOKEN_ID, 7])
        rows += documents
        path, tokens = directory / "data" / f"shard-{index}", np.concatenate(documents, dtype=int)
        if kind == "npy":
            np.save(path, tokens.astype(dtype))
        else:
            tokens.astype(dtype).tofile(path.with_suffix(".bin"))
        if kind == "megatron":
            write_megatron_index(path.with_suffix(".idx"), documents, dtype)
    options = exactstream.TokenFileOptions(dtype=dtype.name, eos_token_id=SEPARATOR_TOKEN_ID)
    exactstream.build_index(
        directory / "data",
        directory / "index",
        process_count=1,
        always_copy=bool(seed % 2),
        token_files=None if kind == "megatron" else options,
    )
    transform, is_packed = choose([None, None, increment_tokens]), generator.random() < 0.7
    if transform:
        rows = [transform({"token_ids": np.array(row)}).tolist() for row in rows]
    if is_packed:
        rows = [row + [SEPARATOR_TOKEN_ID] * (row[-1] != SEPARATOR_TOKEN_ID) for row in rows]
    elif not transform:
        rows = [{"token_ids": row} for row in rows]
    compare_deliveries(generator, directory, dict(enumerate(rows)), is_packed, transform=transform)


def compare_deliveries(generator, directory, expected, is_packed, uses_numpy=False, **keywords):
    """Read two epochs in three runs. Compare after `close`, so that a reused buffer shows."""
    batches, choose = [], generator.choice
    for step_count in (choose([1, 3]), choose([2, 9]), None):
        memory_limit = choose([{}, {}, {"max_bytes": 4 << 20}])
        prefetch = exactstream.PrefetchOptions(**memory_limit)
        with exactstream.Loader(
            directory / "index",
            global_batch_size=64,
            epoch_count=2,
            packing=exactstream.PackingOptions(128, SEPARATOR_TOKEN_ID) if is_packed else None,
            checkpoint_location=directory / "checkpoints",
            options=exactstream.LoaderOptions(lists_as_numpy=uses_numpy, prefetch=prefetch),
            **keywords,
        ) as loader:
            batch = None
            for batch in islice(loader, step_count):
                batches.append(batch)
            loader.save_checkpoint(after_batch=batch).result()
    for epoch in range(2):
        values = [value for batch in batches if batch.epoch == epoch for value in batch.rows]
        row_ids = [row_id for batch in batches if batch.epoch == epoch for row_id in batch.row_ids]
        pairs = unpack_sequences(values) if is_packed else list(zip(row_ids, values, strict=True))
        assert sorted(row_id for row_id, _ in pairs) == list(expected), f"row IDs of {epoch=}"
        for row_id, value in pairs:
            assert encode_value(value) == encode_value(expected[row_id]), f"{row_id=}, {epoch=}"


def main():
    logging.disable(logging.WARNING)
    seeds, failed_seeds = range(*map(int, sys.argv[1:])), []
    for seed, check_files in product(seeds, (check_random_files, check_random_token_files)):
        faulthandler.dump_traceback_later(180, exit=True)
        with tempfile.TemporaryDirectory() as directory:
            try:
                check_files(seed, Path(directory))
            except Exception:
                print(f"{check_files.__name__}({seed}): {traceback.format_exc(-1)}", flush=True)
                failed_seeds.append(seed)
    print(f"{len(seeds)} seeds, {failed_seeds=}")
    return bool(failed_seeds)


if __name__ == "__main__":
    sys.exit(main())
