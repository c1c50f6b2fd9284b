"""Shuffled rows per CPU second of all processes, beside the peers and the roofline."""

import sys
from functools import partial
from statistics import geometric_mean
from typing import NamedTuple

from benchmarks.harness.processes import run_alternately, run_trial
from benchmarks.harness.report import divide_medians, format_range, print_table
from benchmarks.harness.workspace import Workspace

_FORMAT_NAMES = ("jsonl", "jsonl.gz", "jsonl.zst", "parquet", "arrow")
_PEER_SECONDS = 6  # Our loader and the roofline always read the whole epoch.
_CONTENT_CHECK_SECONDS = 2


class Case(NamedTuple):
    format_name: str
    row_size: str
    has_filter: bool = False

    @property
    def name(self) -> str:
        return f"{self.format_name}{'+filter' * self.has_filter} {self.row_size}"


def list_peer_settings(case: Case) -> list[tuple[str, dict]]:
    """Return the peers and settings that can be the fastest. Each is tried once."""
    builder_options = [{}]
    if "jsonl" in case.format_name:
        builder_options.append({"chunksize": 1 << 20})
    settings = [
        ("datasets", {"buffer_size": buffer_size, **options})
        for buffer_size in (1000, 10_000)
        for options in builder_options
    ]
    if case.format_name == "arrow":
        threaded = {"num_workers": 1, "backend": "thread"}
        return [*settings, ("litdata", {}), ("litdata", threaded), ("grain", {})]
    if case.format_name == "parquet":
        settings.append(("zephon", {"max_batch": 1024, "caches_row_groups": True}))
    return [*settings, ("zephon", {"max_batch": 16_384})]


def prepare_locations(workspace: Workspace, case: Case) -> dict:
    corpus = workspace.get_text_corpus(case.row_size)
    directory = corpus.write_files(case.format_name)
    locations = {v.name: v.index_corpus(corpus, case.format_name) for v in workspace.versions}
    locations |= {"roofline": directory, "datasets": directory}
    for peer_name, _ in list_peer_settings(case) if workspace.includes_peers else ():
        if peer_name not in locations:
            source = directory if peer_name == "zephon" else corpus.write_files("parquet")
            locations[peer_name] = workspace.convert_files(peer_name, source)
    return locations


def measure_row_rate(
    workspace: Workspace,
    case: Case,
    cores: list[int],
    reader: str,
    options: dict,
    checks_content=False,
) -> float:
    arguments = options | {
        "reader": reader,
        "location": prepare_locations(workspace, case)[reader],
        "has_filter": case.has_filter,
        "expected_path": workspace.get_text_corpus(case.row_size).expected_path,
        "checks_content": checks_content,
    }
    max_seconds = float("inf")
    if version := next((v for v in workspace.versions if v.name == reader), None):
        run, arguments["reader"] = version.run_trial, "exactstream"
    elif reader == "roofline":
        run = run_trial
    else:
        run = workspace.run_peer_trial
        max_seconds = _CONTENT_CHECK_SECONDS if checks_content else _PEER_SECONDS
    arguments["max_seconds"] = max_seconds
    return run("trials.throughput:measure_row_rate", arguments, cores=cores)


def run_case(workspace: Workspace, case: Case, cores: list[int]) -> dict[str, list[float]]:
    """Return the rates of each version, the roofline, other settings and the fastest peer."""
    measure = partial(measure_row_rate, workspace, case, cores)
    names = [*(version.name for version in workspace.versions), "roofline"]
    candidates = {name: partial(measure, name, {}) for name in names}
    if case.has_filter:
        candidates["factory"] = partial(measure, "exactstream", {"is_factory": True})
    if workspace.includes_peers:
        settings = list_peer_settings(case)
        trial_rates = [measure(*setting) for setting in settings]
        for setting, rate in zip(settings, trial_rates, strict=True):
            print(f"{case.name}: {rate:,.0f} rows/s with {setting}", file=sys.stderr)
        peer_name, options = settings[trial_rates.index(max(trial_rates))]
        candidates[peer_name] = partial(measure, peer_name, options)
    for run_candidate in candidates.values():
        run_candidate(checks_content=True)
    return run_alternately(candidates, workspace.repeat_count)


def print_rates(workspace: Workspace, cases: list[Case], results: list[dict]) -> None:
    names = [*(version.name for version in workspace.versions), "roofline", "factory"]
    rows, ratios = [], []
    for case, rates in zip(cases, results, strict=True):
        rows.append(
            [case.name, *(format_range(rates[n], 1e3) if n in rates else "" for n in names)]
        )
        if workspace.includes_peers:
            peer_name, peer_rates = rates.popitem()
            own = [rates[name] for name in ("exactstream", "factory") if name in rates]
            default_ratio, *others = (divide_medians(values, peer_rates) for values in own)
            ratios.append((default_ratio, max([default_ratio, *others])))
            rows[-1] += [f"{peer_name} {format_range(peer_rates, 1e3)}"]
            rows[-1] += [f"{ratio:.2f}x" for ratio in ratios[-1]]
    if ratios:
        means = [f"{geometric_mean(column):.2f}x" for column in zip(*ratios, strict=True)]
        rows.append(["Geometric mean", *[""] * (len(names) + 1), *means])
        names += ["Fastest peer", "Ratio", "With a factory"]
    print_table("Thousand rows per CPU second, on one core", ["Files", *names], rows)


def run_benchmark(workspace: Workspace) -> None:
    cases = [Case(name, row_size) for row_size in ("16KB", "500B") for name in _FORMAT_NAMES]
    cases += [Case("jsonl", row_size, has_filter=True) for row_size in ("16KB", "500B")]
    cases = [case for case in cases if workspace.is_selected(case.name)]
    for case in cases:
        corpus = workspace.get_text_corpus(case.row_size)
        corpus.write_files(case.format_name)
        if case.format_name == "arrow" and workspace.includes_peers:
            corpus.write_files("parquet")
    distinct_files = {case._replace(has_filter=False) for case in cases}
    workspace.map_over_cores(lambda case, _: prepare_locations(workspace, case), distinct_files)
    if workspace.repeat_count:
        print_rates(workspace, cases, workspace.map_over_cores(partial(run_case, workspace), cases))
