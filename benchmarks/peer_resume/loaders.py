"""Converts the corpus for each peer, and runs one of its workers. Runs in the peers' environment.

Usage: python loaders.py PEER ACTION SETTINGS_AS_JSON
"""

import json
import os
import pickle
import sys
import time
from itertools import islice
from pathlib import Path
from types import ModuleType, SimpleNamespace

import zstandard

SAVED_STEP_COUNT = 20
MEAN_ROW_BYTES = 16_600


def iterate_lines(path):
    with zstandard.open(path, "rt", encoding="utf-8", newline="\n") as file:
        yield from file


def iterate_rows(path):
    yield from map(json.loads, iterate_lines(path))


class LitData:
    def __init__(self):
        import litdata

        self._library = litdata

    def convert_corpus(self, settings):
        os.environ["DATA_OPTIMIZER_CACHE_FOLDER"] = f"{settings.cache_directory}/chunks"
        os.environ["DATA_OPTIMIZER_DATA_CACHE_FOLDER"] = f"{settings.cache_directory}/data"
        self._library.optimize(
            fn=iterate_rows,
            inputs=[settings.corpus_path],
            output_dir=settings.output_directory,
            chunk_bytes=settings.shard_bytes,
            compression="zstd",
            num_workers=1,
            verbose=False,
        )

    def open_rows(self, settings, state):
        os.environ.update(GLOBAL_RANK=os.environ["RANK"], NNODES="1")
        # No option lets its downloader use an endpoint without TLS.
        self._library.streaming.downloader._OBSTORE_CLIENT_OPTIONS["allow_http"] = True
        dataset = self._library.StreamingDataset(
            settings.url, settings.cache_directory, shuffle=True, max_pre_download=1
        )
        self._loader = self._library.StreamingDataLoader(
            dataset, batch_size=settings.batch_size, collate_fn=list
        )
        if state:
            self._loader.load_state_dict(state)
        return (row for batch in self._loader for row in batch)

    def get_state(self):
        return self._loader.state_dict()


class Mosaic:
    def __init__(self):
        for name in ("multimodal", "text", "vision"):  # Unused, and slow to import.
            sys.modules[f"streaming.{name}"] = ModuleType(name)
        import streaming

        self._library = streaming

    def convert_corpus(self, settings):
        with self._library.MDSWriter(
            out=settings.output_directory,
            columns={"uid": "int", "text": "str"},
            compression="zstd",
            size_limit=settings.shard_bytes,
        ) as writer:
            for row in iterate_rows(settings.corpus_path):
                writer.write(row)

    def open_rows(self, settings, state):
        """`py1s` keeps the fewest shards open: one per canonical node."""
        dataset = self._library.StreamingDataset(
            remote=settings.url,
            local=settings.cache_directory,
            batch_size=settings.batch_size,
            predownload=settings.batch_size,
            shuffle=True,
            shuffle_algo="py1s",
            num_canonical_nodes=settings.open_shard_count,
        )
        self._loader = self._library.StreamingDataLoader(
            dataset, batch_size=settings.batch_size, collate_fn=lambda rows: {"rows": rows}
        )
        if state:
            self._loader.load_state_dict(state)
        return (row for batch in self._loader for row in batch["rows"])

    def get_state(self):
        return self._loader.state_dict()


class Zephon:
    def __init__(self):
        import zephon.io
        import zephon.work

        self._library = zephon

    def convert_corpus(self, settings):
        from zephon.build_index import build_index

        (directory := Path(settings.output_directory)).mkdir(parents=True)
        lines, number = iterate_lines(settings.corpus_path), 0
        while text := "".join(islice(lines, settings.shard_bytes // MEAN_ROW_BYTES)):
            path, number = directory / f"{number:06d}.jsonl.zst", number + 1
            path.write_bytes(zstandard.compress(text.encode()))
        build_index("jsonl", directory, progress=False)

    def open_rows(self, settings, state):
        zephon, world_size = self._library, int(os.environ["WORLD_SIZE"])
        os.environ["ZEPHON_CATALOG_DIR"] = f"{settings.cache_directory}/catalog"
        dataset = zephon.io.Dataset.from_path("web", settings.url, fmt="jsonl")
        source = zephon.work.StaticMixtureWorkSource(
            [dataset], {"web": 1.0}, chunk_size=64, shuffle_within_shard=True
        )
        self._pipeline = zephon.Pipeline(source).fetch().batch(settings.batch_size)
        self._pipeline.options(
            world_size=world_size,
            global_rank=int(os.environ["RANK"]),
            canonical_replicas=world_size,
            aggregate_dir=f"{settings.cache_directory}/states",
            io_options={"cache": {"enabled": True, "root": f"{settings.cache_directory}/shards"}},
        )
        if state:
            self._pipeline.restore(state)
        return (record.payload for batch in self._pipeline for record in batch.records)

    def get_state(self):
        return self._pipeline.checkpoint()


PEERS = {"litdata": LitData, "mosaic": Mosaic, "zephon": Zephon}


def run_worker(peer, settings, is_resumed):
    """Save a state or resume it, write the next batch's IDs and time, and wait to be killed."""
    import_time, state_path = time.time(), Path(settings.state_path)
    rows = peer.open_rows(settings, pickle.loads(state_path.read_bytes()) if is_resumed else None)
    if not is_resumed:
        list(islice(rows, SAVED_STEP_COUNT * settings.batch_size))
        state_path.write_bytes(pickle.dumps(peer.get_state()))
    row_ids = [int(row["uid"]) for row in islice(rows, settings.batch_size)]
    Path(f"{settings.result_path}.new").write_text(json.dumps([import_time, time.time(), row_ids]))
    Path(f"{settings.result_path}.new").rename(settings.result_path)
    sys.stdin.read()


if __name__ == "__main__":
    selected_peer, arguments = PEERS[sys.argv[1]](), SimpleNamespace(**json.loads(sys.argv[3]))
    if sys.argv[2] == "convert":
        selected_peer.convert_corpus(arguments)
    else:
        run_worker(selected_peer, arguments, is_resumed=sys.argv[2] == "resume")
