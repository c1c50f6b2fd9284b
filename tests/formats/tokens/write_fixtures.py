"""Writes files with each format's own library, and compares its reader's rows with ours.

    python -m tests.formats.tokens.write_fixtures WORK_DIRECTORY [--row-count 3000]

`WORK_DIRECTORY/fixtures` receives the files and the library's rows. With the default row count,
that directory is a replacement for `tests/formats/tokens/fixtures`.
"""

import argparse
import gzip
import json
import pickle
import shutil
import tempfile
from decimal import Decimal
from functools import partial
from pathlib import Path

import numpy as np
import torch
from PIL import Image

from benchmarks.token_formats.libraries import import_streaming, install_libraries
from tests.formats.tokens.files import describe_value, read_rows, read_verifier_rows


def write_megatron(directory, generator, row_count, dtype, multimodal=False):
    from megatron.core.datasets.indexed_dataset import IndexedDataset, IndexedDatasetBuilder

    prefix = str(directory / "corpus_text_document")
    builder = IndexedDatasetBuilder(f"{prefix}.bin", dtype, multimodal)
    for _ in range(row_count):
        for length in generator.integers(1, 20, generator.integers(0, 4)):
            builder.add_item(torch.from_numpy(generator.integers(0, 60_000, length)))
        builder.end_document()
    builder.finalize(f"{prefix}.idx")
    dataset = IndexedDataset(prefix)
    bounds = dataset.document_indices.tolist()
    return [
        {"token_ids": np.concatenate([np.empty(0, dtype), *map(dataset.get, sequence_ids)])}
        for sequence_ids in map(range, bounds, bounds[1:])
    ]


def create_mds_sample(generator, index):
    """Return a value for each encoding."""
    image = Image.fromarray(generator.integers(0, 255, (2, 3, 3), np.uint8))
    scalar_names = [f"{kind}{bits}" for kind in ("uint", "int", "float") for bits in (16, 32, 64)]
    return {
        "str": f"größe {index}" * (index % 3),
        "int": -index,
        "ndarray:int32": generator.integers(0, 9, 300 if index == 1 else 3, np.int32),
        "bytes": generator.bytes(index % 5),
        "ndarray": generator.random((2, 1 + index % 3)).astype(np.float16),
        "ndarray:uint8:2,2": generator.integers(0, 9, (2, 2), np.uint8),
        "str_int": 10**30 + index,
        "str_float": index / 7,
        "str_decimal": Decimal(index) / 7,
        "json": [{"a": [index, None]}, "text", float("inf")][index % 3],
        "pkl": {"index": index},
        **dict.fromkeys(["uint8", "int8", *scalar_names], index % 100),
        **dict.fromkeys(["pil", "png", "jpeg"], image),
        **dict.fromkeys(["list[pil]", "list[png]", "list[jpeg]"], (image,) * (index % 3)),
        "jpeg_array": [import_streaming().base.format.mds.encodings.mds_encode("jpeg", image)] * 2,
    }


def write_mds(directory, generator, row_count, compression):
    streaming = import_streaming()
    encodings = list(create_mds_sample(generator, 0))[: 3 if compression else None]
    with streaming.MDSWriter(
        out=str(directory),
        columns={name: name for name in encodings},
        compression=compression,
        size_limit=max(row_count * (10 if compression else 2500), 1600),
    ) as writer:
        for index in range(row_count):
            sample = create_mds_sample(generator, index)
            writer.write({k: list(v) if type(v) is tuple else v for k, v in sample.items()})
    with tempfile.TemporaryDirectory() as cache:
        dataset = streaming.StreamingDataset(
            remote=str(directory), local=cache, batch_size=1, allow_unsafe_types=True
        )
        rows = [dataset[index] for index in range(row_count)]
    # The library unpickles. We deliver the stored bytes.
    return [row | {"pkl": pickle.dumps(row["pkl"])} if "pkl" in row else row for row in rows]


def write_webdataset(directory, generator, row_count, name):
    import webdataset

    with webdataset.TarWriter(str(directory / name), user="user", group="group") as writer:
        for index in range(row_count):
            prefix = ["", "a.b/", "größe-", "long/" * 30][index % 4]
            sample = {"__key__": f"{prefix}{index}", "txt": "text " * (index % 200), "cls": index}
            if index % 2:
                sample |= {"meta.json": {"index": index}, "npy": generator.integers(0, 99, 3)}
            writer.write(sample)
    dataset = webdataset.WebDataset(str(directory / name), shardshuffle=False)
    return [
        {key: value for key, value in row.items() if key != "__local_path__"} | {"__url__": name}
        for row in dataset
    ]


WRITERS = {
    "megatron-uint16": partial(write_megatron, dtype=np.uint16),
    "megatron-multimodal": partial(write_megatron, dtype=np.int32, multimodal=True),
    "megatron-int64": partial(write_megatron, dtype=np.int64),
    **{
        f"mds-{name or 'encodings'}": partial(write_mds, compression=name)
        for name in (None, "zstd", "gz", "bz2", "br", "snappy")
    },
    "webdataset": partial(write_webdataset, name="shard-000000.tar"),
    "webdataset-gzip": partial(write_webdataset, name="shard-000000.tar.gz"),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("--row-count", type=int, default=8)
    arguments = parser.parse_args()
    install_libraries(arguments.work_directory)
    output_directory = arguments.work_directory.resolve() / "fixtures"
    shutil.rmtree(output_directory, ignore_errors=True)
    expected = {}
    for name, write_files in WRITERS.items():
        (directory := output_directory / name).mkdir(parents=True)
        rows = write_files(directory, np.random.default_rng(0), arguments.row_count)
        expected[name] = describe_value(rows)
        assert describe_value(read_rows(directory)) == expected[name], name
        assert describe_value(read_verifier_rows(directory)) == expected[name], name
        print(f"{name}: {len(rows)} rows are equal")
    data = gzip.compress(json.dumps(expected).encode(), mtime=0)
    (output_directory / "expected-rows.json.gz").write_bytes(data)


if __name__ == "__main__":
    main()
