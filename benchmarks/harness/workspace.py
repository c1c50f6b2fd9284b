"""The directories, cores and peer environment that the parts of the suite share."""

import subprocess
import sys
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import cycle
from pathlib import Path
from queue import SimpleQueue

from benchmarks.harness.corpus import Corpus, create_once
from benchmarks.harness.processes import run_trial
from benchmarks.harness.versions import Version

_REQUIREMENTS_PATH = Path(__file__).parents[1] / "peer-requirements.txt"
_PEER_VARIABLES = {
    "HF_HUB_OFFLINE": "1",
    "HF_HUB_DISABLE_TELEMETRY": "1",
    "LITDATA_DISABLE_VERSION_CHECK": "1",
}
# Row count, shard count and mean row length.
_TEXT_CORPORA = {
    "16KB": (200_000, 20, 16_000),
    "500B": (2_400_000, 60, 500),
    "pure Python": (12_000, 8, 16_000),
    "GPT-2": (4000, 8, 16_000),
}


@dataclass(frozen=True)
class Workspace:
    """`directory` keeps corpora and peers between invocations."""

    directory: Path
    index_directory: Path
    cores: list[int]
    repeat_count: int
    scale: float
    case_filters: list[str]
    includes_peers: bool
    other_checkouts: list[Path]

    @property
    def versions(self) -> list[Version]:
        """The installed version, followed by those to compare it with."""
        others = [
            Version(path.name, self.index_directory / f"version-{path.name}", path / "src")
            for path in self.other_checkouts
        ]
        return [Version("exactstream", self.index_directory), *others]

    @property
    def peer_python(self) -> Path:
        return self.directory / "peers/bin/python"

    def is_selected(self, case_name: str) -> bool:
        return not self.case_filters or any(text in case_name for text in self.case_filters)

    def get_text_corpus(self, row_size: str) -> Corpus:
        row_count, shard_count, mean_length = _TEXT_CORPORA[row_size]
        return Corpus(self.directory, int(row_count * self.scale), shard_count, mean_length)

    def install_peers(self) -> None:
        marker_path = self.directory / "peers/requirements.txt"
        requirements = _REQUIREMENTS_PATH.read_text()
        if not marker_path.exists() or marker_path.read_text() != requirements:
            print(f"Installing the peers into {marker_path.parent}", file=sys.stderr)
            subprocess.run([sys.executable, "-m", "venv", marker_path.parent], check=True)
            arguments = ["install", "--quiet", "--requirement", _REQUIREMENTS_PATH]
            subprocess.run([self.peer_python, "-m", "pip", *arguments], check=True)
            marker_path.write_text(requirements)

    def run_peer_trial(self, target: str, arguments: Mapping, cores: Iterable[int] = ()):
        return run_trial(
            target, arguments, cores=cores, python=self.peer_python, environment=_PEER_VARIABLES
        )

    def convert_files(self, peer_name: str, source_directory: Path) -> Path:
        """Return a directory with the rows of `source_directory` as the peer needs them."""

        def convert(output_directory: Path) -> None:
            arguments = {"source_directory": source_directory, "output_directory": output_directory}
            self.run_peer_trial(f"readers.{peer_name}:convert_files", arguments)

        name = f"{peer_name}-from-{source_directory.name}"
        return create_once(source_directory.with_name(name), convert)

    def map_over_cores(self, run_case: Callable, cases: Iterable, cores_per_case: int = 1) -> list:
        """Call `run_case(case, cores)` concurrently, with at most one case on each core."""
        groups, free_groups = self._group_cores(cores_per_case), SimpleQueue()
        for cores in groups:
            free_groups.put(cores)
        with ThreadPoolExecutor(len(groups)) as pool:
            return list(pool.map(partial(_run_on_free_cores, run_case, free_groups), cases))

    def map_concurrently(self, run_case: Callable, cases: Sequence, cores_per_case: int) -> list:
        """Like `map_over_cores`, but all cases run at once, on shared cores if necessary."""
        with ThreadPoolExecutor(len(cases)) as pool:
            return list(pool.map(run_case, cases, cycle(self._group_cores(cores_per_case))))

    def _group_cores(self, group_size: int) -> list[list[int]]:
        starts = range(0, max(1, len(self.cores) - group_size + 1), group_size)
        return [self.cores[start : start + group_size] for start in starts]


def _run_on_free_cores(run_case: Callable, free_groups: SimpleQueue, case):
    cores = free_groups.get()
    try:
        return run_case(case, cores)
    finally:
        free_groups.put(cores)
