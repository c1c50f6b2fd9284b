"""A worker's memory beside the prediction of `plan`, by worker count, format and source count.

Each case is a single worker with the splits and rows of one rank of a job with 2,048 rows a step.
`--scale 1200 --cases "x jsonl,"` gives a corpus of 40 TB, whose indexes take about 4 GB each.
"""

from typing import NamedTuple

from benchmarks.harness.corpus import Corpus, create_once
from benchmarks.harness.report import format_range, print_table
from benchmarks.harness.versions import Version
from benchmarks.harness.workspace import Workspace
from benchmarks.readers.common import link_shards

_GLOBAL_BATCH_SIZE = 2048
_CORPUS_ROW_COUNT = 2_000_000
_SHARD_ROW_COUNTS = (2000, 40_000)  # At scale 1, and at most.
_ROWS_PER_SECOND = 2500  # Faster than a real job, so that the queues fill within the trial.
_TRIAL_SECONDS = 20


class Case(NamedTuple):
    world_size: int
    format_name: str = "jsonl"
    source_count: int = 1
    result: str = "rows"
    prefetch_rows: int | None = None

    @property
    def name(self) -> str:
        depth = f", prefetch_rows={self.prefetch_rows}" if self.prefetch_rows else ""
        sources = f"{self.source_count} x {self.format_name}"
        return f"1 of {self.world_size}, {sources}, {self.result}{depth}"


def list_cases() -> list[Case]:
    cases = [Case(size, prefetch_rows=rows) for size in (8, 64, 1024) for rows in (None, 20_000)]
    cases += [Case(8, name) for name in ("jsonl.gz", "jsonl.zst", "parquet", "arrow")]
    cases += [Case(size, result=result) for size in (8, 1024) for result in ("lists", "packed")]
    cases += [Case(size, source_count=count) for size in (8, 1024) for count in (6, 500)]
    return [*cases, Case(8, source_count=6, result="packed")]


def build_source(workspace: Workspace, version: Version, case: Case, number: int) -> str:
    """Index hard links to one shard. Their number varies, so that sources share no arrays."""
    row_count = int(min(_SHARD_ROW_COUNTS[0] * workspace.scale, _SHARD_ROW_COUNTS[1]))
    template, extension = (
        Corpus(workspace.directory / "memory", row_count, 1, 16_000),
        case.format_name,
    )
    (path,) = template.write_files(extension).iterdir()
    link_count = int(_CORPUS_ROW_COUNT * workspace.scale / case.source_count / row_count)
    link_count += number % 9
    names = [f"{link:05d}.{extension}" for link in range(link_count)]
    directory = template.directory / f"linked-{link_count}-{extension}"
    create_once(directory, lambda output: link_shards(path, output, names))
    name = f"memory-{template.directory.name}-{directory.name}"
    return version.index_files(directory, name, pattern=f"*.{extension}", process_count=1)


def run_case(version: Version, case: Case, locations: list[str], cores: list[int]) -> dict:
    batch_size = _GLOBAL_BATCH_SIZE // case.world_size
    arguments = {
        "locations": locations,
        "batch_size": batch_size,
        "result": case.result,
        "prefetch_rows": case.prefetch_rows,
        "step_seconds": batch_size / _ROWS_PER_SECOND,
        "seconds": _TRIAL_SECONDS,
    }
    arguments["includes_plan"] = not version.source_directory
    return version.run_trial("trials.memory:run_worker", arguments, cores=cores)


def format_results(results: list[dict]) -> list[str]:
    """Return the range of the peaks, and the other values of the run with the highest peak."""
    result = max(results, key=lambda result: result["peak"])
    sizes = [f"{result[key] / 2**20:.0f}" for key in ("used", "planned", "retained")]
    reads = [f"{result[key]:.2f}" for key in ("amplification", "planned_amplification")]
    return [format_range((result["peak"] for result in results), 2**20), *sizes, *reads]


def run_benchmark(workspace: Workspace) -> None:
    locations = {
        (version, case): [
            build_source(workspace, version, case, number) for number in range(case.source_count)
        ]
        for case in list_cases()
        for version in workspace.versions
        if workspace.is_selected(case.name)
    }
    trials = [(*key, value) for key, value in locations.items()] * workspace.repeat_count
    if results := workspace.map_over_cores(lambda trial, cores: run_case(*trial, cores), trials):
        print_table(
            "MiB of a worker with its children",
            ["Case", "Peak", "Less libraries", "Planned", "After close", "Reads", "Planned reads"],
            [
                [version.label_case(case.name), *format_results(results[i :: len(locations)])]
                for i, (version, case) in enumerate(locations)
            ],
        )
