"""What a compiled list that excludes one row in 24 adds to a resume."""

import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.harness.linked_corpus import SPLIT_COUNT, LinkedCorpus
from benchmarks.harness.processes import run_alternately
from benchmarks.harness.report import print_table
from benchmarks.harness.workspace import Workspace
from benchmarks.readers.common import LINKED_SHARD_ROW_COUNT
from benchmarks.reference_job.corpus import draw_excluded_row_ids
from benchmarks.resume import _RANK, _WORLD_SIZE, ResumeCase, format_results
from exactstream import Loader, Source, compile_excluded_row_ids

_MAX_EXCLUDED_RUN_LENGTH = 12


def record_exclusions(list_location, index_location, **arguments) -> None:
    with Loader(Source(index_location, excluded_row_ids=list_location), **arguments):
        pass


class ExclusionCase(ResumeCase):
    """The first resume after the list was added."""

    def exclude_rows(self, row_ids: np.ndarray, list_location: Path) -> None:
        corpus, step = self._corpus, self._expected["step"]
        arguments = corpus.loader_arguments | {"checkpoint_location": self._saved_directory}
        record_exclusions(list_location, **arguments)
        split_ids = range(_RANK, SPLIT_COUNT, _WORLD_SIZE)
        steps = range(step, step + _MAX_EXCLUDED_RUN_LENGTH)
        candidates = np.array([corpus.list_row_ids(step, split_ids) for step in steps])
        is_kept = row_ids.take(row_ids.searchsorted(candidates), mode="clip") != candidates
        expected = candidates[is_kept.argmax(axis=0), np.arange(len(split_ids))]
        uids = expected % LINKED_SHARD_ROW_COUNT
        self._expected |= {"row_ids": expected.tolist(), "uids": uids.tolist()}


def run_benchmark(workspace: Workspace) -> None:
    corpus = LinkedCorpus(workspace, int(60_000 * workspace.scale))
    row_ids = draw_excluded_row_ids(corpus.row_count)
    with tempfile.TemporaryDirectory(dir=workspace.directory) as path:
        shuffled_ids, start_time = np.random.default_rng(1).permutation(row_ids), time.monotonic()
        compile_excluded_row_ids(corpus.index_directory, shuffled_ids, Path(path, "list"))
        seconds = time.monotonic() - start_time
        byte_count = sum(file.stat().st_size for file in Path(path, "list").iterdir())
        print(f"Compiled {len(row_ids):,} IDs into {byte_count / 1e6:.0f} MB in {seconds:.1f} s")
        arguments = (corpus, Path(path), 0.5, workspace.cores[0])
        plain, excluding = ResumeCase(*arguments), ExclusionCase(*arguments)
        excluding.exclude_rows(row_ids, Path(path, "list"))
        cases = {"No exclusions": plain, f"{len(row_ids):,} IDs": excluding}
        candidates = {name: case.resume_from_files for name, case in cases.items()}
        results = run_alternately(candidates, workspace.repeat_count)
    print_table(
        f"Launch to first batch of one of 384 ranks, with {corpus.row_count:,} rows",
        ["Case", "Seconds", "Ratio", "Peak MB", "Ratio"],
        [[name, *format_results(results[name], results["No exclusions"])[:4]] for name in cases],
    )
