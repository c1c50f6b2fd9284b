"""Time that a loader adds to an eager PyTorch step that takes 2 sequences of 4,096 tokens.

Every step after the first batch counts, so the queue fills during the measurement. Only waits for
data in the first 32 steps are listed apart: no loader can have tokenized a long row by then.
"""

import tempfile
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.harness.corpus import create_once
from benchmarks.harness.report import format_number, format_range, print_table
from benchmarks.harness.text import generate_prose, generate_texts
from benchmarks.harness.transforms import TRANSFORM_NAMES, download_tokenizer, prepare_environment
from benchmarks.harness.workspace import Workspace

_STEP_COUNT = 400  # Of 0.5 s. Three repeats give enough steps for p99.9.
_SHORT_STEPS = {"step_count": 10_000, "step_seconds": 0.03}
_ROW_COUNT = 4000
_LONG_ROW_INTERVAL = 200
_LONG_ROW_LENGTHS = (10_000_000, 1_000_000)
_WORLD_SIZE = 4
_HEADER = [
    "Case",
    "Mean, %",
    "Median, ms",
    "p99.9, ms",
    "Added CPU, mean, ms",
    "Added CPU, p99.9, ms",
    "Early waits, s",
    "Later waits, s",
    "Loader threads, CPU us a step",
    "next() median, us",
    "save_checkpoint() median, us",
    "Longest row, MB",
]


def write_corpus(directory: Path) -> None:
    texts = generate_texts(np.random.default_rng(0), _ROW_COUNT, 16_000)
    for number, row_id in enumerate(range(0, _ROW_COUNT, _LONG_ROW_INTERVAL)):
        texts[row_id] = generate_prose()[row_id : row_id + _LONG_ROW_LENGTHS[number % 2]]
    (directory / "rows.jsonl").write_bytes(
        msgspec.json.Encoder().encode_lines({"text": text} for text in texts)
    )


def list_cases() -> dict[str, dict]:
    cases = {"no loader": {"source": "none"}, "no transform": {}}
    for name in TRANSFORM_NAMES:
        cases[f"{name}, only worker"] = {"transform_name": name}
        cases[f"{name}, one of {_WORLD_SIZE}"] = {"transform_name": name, "world_size": _WORLD_SIZE}
        cases[f"{name}, DataLoader"] = {"transform_name": name, "source": "DataLoader"}
    # The slower transforms cannot supply the tokens of a short step from one core.
    fast_names = [name for name in cases if name.startswith(("no ", "tokenizers 1.0"))]
    return cases | {f"30 ms, {name}": cases[name] | _SHORT_STEPS for name in fast_names}


def run_case(workspace: Workspace, arguments: dict, cores: list[int]) -> dict:
    """The last rank is measured. The others sleep through their steps, on any core."""
    target = arguments.pop("target", "trials.step_cost:measure_steps")
    version = arguments.pop("version")
    arguments["step_count"] = int(arguments["step_count"] * workspace.scale)
    environment = prepare_environment(arguments.get("transform_name"), workspace.directory)
    *other_ranks, measured_rank = range(arguments.get("world_size", 1))
    with (
        tempfile.TemporaryDirectory(dir=workspace.directory) as checkpoint_location,
        ThreadPoolExecutor(_WORLD_SIZE) as pool,
    ):
        arguments["checkpoint_location"] = checkpoint_location
        run_rank = partial(version.run_trial, target, environment=environment)
        others = pool.map(run_rank, [arguments | {"rank": r, "sleeps": True} for r in other_ranks])
        result = run_rank(arguments | {"rank": measured_rank}, cores=cores)
        list(others)
    return result


def format_results(results: list[dict]) -> list[str]:
    def format_percentile(key: str, percentile: float, unit: float) -> str:
        values = np.concatenate([result[key] for result in results])
        return format_number(np.percentile(values, percentile) / unit) if len(values) else ""

    return [
        format_range([np.mean(result["added"]) / result["step"] for result in results], 0.01),
        format_percentile("added", 50, 1e-3),
        format_percentile("added", 99.9, 1e-3),
        format_number(np.mean([result["cpu"] for result in results]) / 1e-3),
        format_percentile("cpu", 99.9, 1e-3),
        *(format_number(max(r[key] for r in results)) for key in ("early_waits", "later_waits")),
        format_number(np.mean([result["background"] for result in results]) / 1e-6),
        format_percentile("next", 50, 1e-6),
        format_percentile("save", 50, 1e-6),
        format_number(max(result["max_row_length"] for result in results) / 1e6),
    ]


def compare_cases(workspace: Workspace, cases: Mapping[str, dict]) -> None:
    cases = {
        version.label_case(name): case | {"version": version}
        for name, case in cases.items()
        for version in workspace.versions[: 1 if "source" in case else None]
        if workspace.is_selected(version.label_case(name))
    }
    data_directory = create_once(workspace.directory / "long-documents", write_corpus)
    for case in cases.values():
        case["index_location"] = case["version"].index_files(data_directory, data_directory.name)
        prepare_environment(case.get("transform_name"), workspace.directory)
    arguments = {
        "data_path": data_directory / "rows.jsonl",
        "tokenizer_path": download_tokenizer(),
        "step_count": _STEP_COUNT,
    }
    seeds = range(workspace.repeat_count)
    trials = [arguments | case | {"seed": seed} for seed in seeds for case in cases.values()]
    if results := workspace.map_over_cores(partial(run_case, workspace), trials, cores_per_case=2):
        rows = [[name, *format_results(results[i :: len(cases)])] for i, name in enumerate(cases)]
        print_table("Time added to an eager PyTorch step, by default of 0.5 s", _HEADER, rows)


def run_benchmark(workspace: Workspace) -> None:
    compare_cases(workspace, list_cases())
