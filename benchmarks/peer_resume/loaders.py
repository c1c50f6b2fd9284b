"""One adapter per loader. Each runs in that loader's environment, and imports it when constructed.

`open_batches` yields each step's rows of this rank. `get_state` is called on all ranks at once.
"""

import json
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from itertools import islice
from pathlib import Path
from types import ModuleType

_CONVERSION_PROCESS_COUNT = 12


@cache
def _read_texts(path):
    return json.loads(Path(path).read_bytes())


def _iterate_rows(text_path, entries):
    for row_id, document_index in entries:
        yield {"uid": row_id, "text": _read_texts(text_path)[document_index]}


def _divide_entries(arguments):
    """Return one list of (row ID, document index) per process, each of whole shards."""
    entries, shard_rows = json.loads(Path(arguments.entry_path).read_bytes()), arguments.shard_rows
    length = -(-len(entries) // shard_rows // _CONVERSION_PROCESS_COUNT) * shard_rows
    return [entries[start : start + length] for start in range(0, len(entries), length)]


def _write_parts(write_part, arguments):
    parts = _divide_entries(arguments)
    with ProcessPoolExecutor(len(parts)) as executor:
        list(executor.map(partial(write_part, arguments), range(len(parts)), parts))


class ExactStream:
    def __init__(self):
        from exactstream import Loader

        self._loader_class = Loader

    def open_batches(self, arguments, state):
        self._loader = self._loader_class(
            arguments.url,
            global_batch_size=arguments.global_batch_size,
            checkpoint_location=arguments.checkpoint_location,
            transform=lambda row: {"uid": row["uid"], "text": row["text"] + ""},  # Null is bad.
        )
        self._is_resumed = state is not None
        self._batch = None
        return map(self._get_rows, self._loader)

    def _get_rows(self, batch):
        self._batch = batch
        return batch.rows

    def get_state(self):
        """Only the first launch, which is not timed, waits for the commit."""
        future = self._loader.save_checkpoint(after_batch=self._batch)
        if not self._is_resumed:
            future.result()
        return {}


class LitData:
    def __init__(self):
        os.environ["LITDATA_DISABLE_VERSION_CHECK"] = "1"
        import litdata

        self._library = litdata
        self._classes = (litdata.StreamingDataset, litdata.StreamingDataLoader)

    def convert_corpus(self, arguments):
        os.environ["DATA_OPTIMIZER_CACHE_FOLDER"] = f"{arguments.cache_directory}/chunks"
        os.environ["DATA_OPTIMIZER_DATA_CACHE_FOLDER"] = f"{arguments.cache_directory}/data"
        parts = _divide_entries(arguments)
        self._library.optimize(
            fn=partial(self._iterate_part, arguments.text_path),
            inputs=[json.dumps(part).encode() for part in parts],
            output_dir=arguments.output_directory,
            chunk_size=arguments.shard_rows,
            compression="zstd",
            num_workers=len(parts),
            start_method="fork",
            verbose=False,
        )

    @staticmethod
    def _iterate_part(text_path, encoded_entries):
        yield from _iterate_rows(text_path, json.loads(encoded_entries))

    @staticmethod
    def _retry_until_indexed(create_dataset):
        """A rank raises if another rank's download of index.json takes over 1 s."""
        while True:
            try:
                return create_dataset()
            except ValueError as error:
                if "doesn't contain any index.json" not in str(error):
                    raise

    def open_batches(self, arguments, state, num_workers=1, prefetch_factor=None, **options):
        os.environ.update(GLOBAL_RANK=os.environ["RANK"], NNODES="1")
        # No option lets its downloader use an endpoint without TLS.
        self._library.streaming.downloader._OBSTORE_CLIENT_OPTIONS["allow_http"] = True
        dataset_class, loader_class = self._classes
        create_dataset = partial(
            dataset_class, arguments.url, arguments.cache_directory, shuffle=True, **options
        )
        self._loader = loader_class(
            self._retry_until_indexed(create_dataset),
            batch_size=arguments.batch_size,
            num_workers=num_workers,
            prefetch_factor=prefetch_factor,
            collate_fn=list,
        )
        if state:
            self._loader.load_state_dict(state)
        return iter(self._loader)

    def get_state(self):
        return self._loader.state_dict()


class Mosaic:
    def __init__(self):
        for name in ("multimodal", "text", "vision"):  # Unused, and slow to import.
            sys.modules[f"streaming.{name}"] = ModuleType(name)
        import streaming

        self._library = streaming

    def convert_corpus(self, arguments):
        _write_parts(self._write_part, arguments)
        self._library.base.util.merge_index(arguments.output_directory, keep_local=True)

    @staticmethod
    def _write_part(arguments, part_index, entries):
        from streaming import MDSWriter

        with MDSWriter(
            out=f"{arguments.output_directory}/{part_index:02d}",
            columns={"uid": "int", "text": "str"},
            compression="zstd",
            size_limit=arguments.shard_rows << 14,  # It cannot limit the row count.
        ) as writer:
            for row in _iterate_rows(arguments.text_path, entries):
                writer.write(row)

    def open_batches(self, arguments, state, num_workers=1, prefetch_factor=None, **options):
        dataset = self._library.StreamingDataset(
            remote=arguments.url,
            local=arguments.cache_directory,
            batch_size=arguments.batch_size,
            shuffle=True,
            **options,
        )
        self._loader = self._library.StreamingDataLoader(
            dataset,
            batch_size=arguments.batch_size,
            num_workers=num_workers,
            prefetch_factor=prefetch_factor,
            collate_fn=lambda rows: {"rows": rows},
        )
        if state:
            self._loader.load_state_dict(state)
        return (batch["rows"] for batch in self._loader)

    def get_state(self):
        return self._loader.state_dict()


class Zephon:
    def __init__(self):
        from zephon import Pipeline
        from zephon.io import Dataset
        from zephon.work import StaticMixtureWorkSource

        self._classes = (Dataset, StaticMixtureWorkSource, Pipeline)

    def convert_corpus(self, arguments):
        from zephon.build_index import build_index

        _write_parts(self._write_part, arguments)
        build_index("jsonl", Path(arguments.output_directory), progress=False)

    @staticmethod
    def _write_part(arguments, part_index, entries):
        import msgspec
        import zstandard

        for start in range(0, len(entries), arguments.shard_rows):
            rows = _iterate_rows(arguments.text_path, entries[start : start + arguments.shard_rows])
            path = Path(arguments.output_directory, f"{part_index:02d}-{start:09d}.jsonl.zst")
            path.write_bytes(zstandard.compress(msgspec.json.Encoder().encode_lines(rows)))

    def open_batches(self, arguments, state, lane_count, prefetch=None, runtime=None, **options):
        dataset_class, source_class, pipeline_class = self._classes
        directory = arguments.cache_directory
        os.environ["ZEPHON_CATALOG_DIR"] = f"{directory}/catalog"
        dataset = dataset_class.from_path("web", arguments.url, fmt="jsonl")
        fetch_options = options.pop("fetch", {})
        source = source_class([dataset], {"web": 1.0}, shuffle_within_shard=True, **options)
        self._pipeline = pipeline_class(source).fetch(**fetch_options)
        if prefetch:
            self._pipeline.prefetch(**prefetch)
        self._pipeline.batch(arguments.global_batch_size // lane_count)
        self._pipeline.options(
            world_size=int(os.environ["WORLD_SIZE"]),
            global_rank=int(os.environ["RANK"]),
            canonical_replicas=lane_count,
            aggregate_dir=f"{directory}/states",
            io_options={"cache": {"enabled": True, "root": f"{directory}/shards"}},
            **(runtime or {}),
        )
        if state:
            self._pipeline.restore(state)
        rows = (record.payload for batch in self._pipeline for record in batch.records)
        return iter(lambda: list(islice(rows, arguments.batch_size)), [])

    def get_state(self):
        return self._pipeline.checkpoint()


ADAPTERS = {"exactstream": ExactStream, "litdata": LitData, "mosaic": Mosaic, "zephon": Zephon}
