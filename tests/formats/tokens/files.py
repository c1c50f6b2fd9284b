"""Writers that can produce bad rows, and readers for comparisons."""

import io
import json
import struct
import tarfile
import tempfile
from contextlib import closing

import numpy as np
import zstandard

from exactstream import Loader, build_index
from exactstream.storage import open_store
from exactstream.verification.data_files import iterate_file_rows, list_data_files

EOS_TOKEN_ID = 50256


def generate_documents(count, dtype="uint16", max_length=120):
    """Return token arrays that end with `EOS_TOKEN_ID`."""
    generator = np.random.default_rng(count)
    return [
        np.append(generator.integers(0, EOS_TOKEN_ID, length), EOS_TOKEN_ID).astype(dtype)
        for length in generator.integers(0, max_length, count)
    ]


def write_flat_array(path, documents):
    path.write_bytes(b"".join(document.tobytes() for document in documents))


def write_megatron(path, documents, boundaries=None):
    """Write one sequence for each of `documents`. `boundaries` replaces the document indices."""
    boundaries = range(len(documents) + 1) if boundaries is None else boundaries
    write_flat_array(path, documents)
    dtype, lengths = documents[0].dtype, np.array([len(tokens) for tokens in documents])
    code = {"uint16": 8, "int32": 4, "int64": 5, "float32": 7}[dtype.name]
    path.with_suffix(".idx").write_bytes(
        struct.pack("<9sQBQQ", b"MMIDIDX", 1, code, len(lengths), len(boundaries))
        + lengths.astype("<i4").tobytes()
        + ((lengths.cumsum() - lengths) * dtype.itemsize).tobytes()
        + np.array(boundaries, "<i8").tobytes()
    )


def write_mds(path, texts, encoding="str"):
    """Write a shard with one column of encoded values, and add it to `index.json`."""
    columns = {"column_names": ["text"], "column_encodings": [encoding], "column_sizes": [None]}
    parts = [json.dumps(columns).encode(), *(struct.pack("<I", len(t)) + t for t in texts)]
    offsets = np.cumsum([len(part) for part in parts]) + 4 * len(texts) + 8
    data = np.array([len(texts), *offsets], "<u4").tobytes() + b"".join(parts)
    is_compressed = path.suffix == ".zstd"
    path.write_bytes(zstandard.compress(data) if is_compressed else data)
    index_path = path.with_name("index.json")
    shards = json.loads(index_path.read_text())["shards"] if index_path.exists() else []
    zip_data = {"basename": path.name} if is_compressed else None
    shards.append({"raw_data": {"basename": path.name.removesuffix(".zstd")}, "zip_data": zip_data})
    index_path.write_text(json.dumps({"version": 2, "shards": shards}))


def write_tar(path, members, tar_format=tarfile.PAX_FORMAT):
    """Write pairs of a name and bytes. None in place of the bytes makes a directory."""
    with tarfile.open(path, "w:gz" if path.suffix == ".gz" else "w", format=tar_format) as archive:
        for name, data in members:
            member = tarfile.TarInfo(name)
            member.size = len(data or b"")
            member.type = tarfile.DIRTYPE if data is None else tarfile.REGTYPE
            archive.addfile(member, io.BytesIO(data))


def read_rows(directory, columns=None, **index_options):
    """Index `directory`, and return the rows of one epoch in row ID order."""
    with tempfile.TemporaryDirectory() as index_directory:
        build_index(directory, index_directory, **index_options)
        with Loader(index_directory, global_batch_size=16, columns=columns) as loader:
            pairs = [p for batch in loader for p in zip(batch.row_ids, batch.rows, strict=True)]
    return [row for _, row in sorted(pairs, key=lambda pair: pair[0])]


def read_verifier_rows(directory, token_files=None):
    with closing(open_store(directory)) as store:
        files = list_data_files(store, None, (), token_files)
        return [row for file in files for row in iterate_file_rows(store, file, None, token_files)]


def describe_value(value):
    """Return a form of `value` for JSON that differs if any type or content differs."""
    if isinstance(value, dict):
        return {key: describe_value(item) for key, item in value.items()}
    if isinstance(value, list):
        return [describe_value(item) for item in value]
    if isinstance(value, np.ndarray):
        return f"{value.dtype.name} {value.tolist()}"
    if hasattr(value, "getpixel"):
        return f"{type(value).__name__} {value.mode} {value.size} {value.tobytes().hex()}"
    return f"{type(value).__name__} {value}"
