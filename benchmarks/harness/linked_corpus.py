"""A corpus of billions of rows whose shards are hard links, and checkpoints at any of its steps."""

import time
from contextlib import closing
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.harness.corpus import Corpus, create_once
from benchmarks.harness.workspace import Workspace
from benchmarks.readers.common import LINKED_SHARD_ROW_COUNT, SEED, link_shards
from exactstream import Source, build_index
from exactstream.checkpoint.run_log import RunLog, RunLogSettings
from exactstream.index import open_index
from exactstream.order.layout import create_layout, read_row_ids
from exactstream.order.resume import create_initial_state
from exactstream.order.settings import DEFAULT_SOURCE_NAME, JobSettings
from exactstream.order.state import SourceCursors
from exactstream.runtime.sources import describe_source
from exactstream.storage import open_store

SPLIT_COUNT = GLOBAL_BATCH_SIZE = 3072
_SAVED_WORLD_SIZE = 1024


class LinkedCorpus:
    """Each row's `uid` is its index in its shard."""

    def __init__(self, workspace: Workspace, shard_count: int) -> None:
        self._workspace = workspace
        self._shard_count = shard_count
        self._template = Corpus(workspace.directory, LINKED_SHARD_ROW_COUNT, 1, 8)
        self.row_count = shard_count * LINKED_SHARD_ROW_COUNT
        self._names = [f"{number:06d}.jsonl" for number in range(shard_count)]
        (template_path,) = self._template.write_files("jsonl").iterdir()
        self.data_directory = create_once(
            self._template.directory / f"jsonl-{shard_count}",
            lambda directory: link_shards(template_path, directory, self._names),
        )
        self.index_directory = workspace.index_directory / f"linked-{shard_count}"
        if not self.index_directory.exists():
            build_index(self.data_directory, self.index_directory, pattern="*.jsonl")
        self.loader_arguments = {
            "index_location": self.index_directory,
            "global_batch_size": GLOBAL_BATCH_SIZE,
            "seed": SEED,
        }

    def get_shard_path(self, row_id: int) -> Path:
        return self.data_directory / self._names[row_id // LINKED_SHARD_ROW_COUNT]

    def write_peer_files(self, peer_name: str) -> Path:
        source = self._workspace.convert_files(peer_name, self._template.write_files("parquet"))
        arguments = {"source_directory": source, "shard_count": self._shard_count}
        return create_once(
            self._template.directory / f"{peer_name}-{self._shard_count}",
            lambda directory: self._workspace.run_peer_trial(
                f"readers.{peer_name}:replicate_shard", arguments | {"output_directory": directory}
            ),
        )

    def list_row_ids(self, step: int, split_ids: range) -> list[int]:
        """With no bad rows and one round per step, a step takes position `step` of each split."""
        settings = self._create_settings()
        state = create_initial_state(settings)
        positions = np.array([state.split_tables[0][i][0][0] + step for i in split_ids])
        with open_index(self.index_directory) as index:
            layout = create_layout(settings, state.phase, 0, index)
            return read_row_ids(layout, index, positions).tolist()

    def _create_settings(self) -> JobSettings:
        with open_index(self.index_directory) as index:
            source = describe_source(DEFAULT_SOURCE_NAME, Source(self.index_directory), index)
        return JobSettings((source,), GLOBAL_BATCH_SIZE, SPLIT_COUNT, seed=SEED)

    def write_checkpoint(self, location: Path, step: int) -> None:
        """Commit computed cursors, since iterating to a late step would take hours."""
        settings = self._create_settings()
        with closing(open_store(location)) as store:
            log = RunLog(store, RunLogSettings(settings, _SAVED_WORLD_SIZE, "writer", time.time()))
            state = log.start_run(log.read_resume_point()).state
            log.write_file_tables()
            cursors = SourceCursors([step] * SPLIT_COUNT, [0] * SPLIT_COUNT)
            state = replace(state, step=step, slot=step * SPLIT_COUNT, cursors=[cursors])
            log.commit_checkpoint(state, "null", [])
            log.maintain_location()
