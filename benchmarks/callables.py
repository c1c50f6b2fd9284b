"""A step's cost and a resume's time with the GPT-2 tokenizer, and a row's CPU time, by callable."""

import tempfile
from functools import partial

from benchmarks.harness.corpus import Corpus, create_once
from benchmarks.harness.processes import run_alternately
from benchmarks.harness.report import format_range, print_table
from benchmarks.harness.transforms import download_tokenizer
from benchmarks.harness.workspace import Workspace
from benchmarks.step_cost import compare_cases, write_corpus

_CASES = {
    "factory": {"is_factory": True},
    "plain callable": {},
    "plain callable in the trainer": {"process_count": 0},
}
_TRAINER_GIBIBYTES = (0, 4)
_HEADER = ["Case", "Trainer's arrays, GiB", "Constructor, s", "First batch, s", "CPU, s"]


def _measure_resume(workspace: Workspace, version, arguments: dict) -> dict:
    with tempfile.TemporaryDirectory(dir=workspace.directory) as checkpoint_location:
        arguments = arguments | {"checkpoint_location": checkpoint_location}
        version.run_trial("trials.callables:save_checkpoint", arguments)
        return version.run_trial("trials.callables:measure_resume", arguments)


def compare_resumes(workspace: Workspace) -> None:
    data_directory = create_once(workspace.directory / "long-documents", write_corpus)
    # All versions read one index, because the first batch's rows decide its time.
    index_location = workspace.versions[-1].index_files(data_directory, data_directory.name)
    candidates = {}
    for name, case in _CASES.items():
        for gibibytes in _TRAINER_GIBIBYTES:
            for version in workspace.versions:
                arguments = case | {
                    "index_location": index_location,
                    "tokenizer_path": download_tokenizer(),
                    "trainer_bytes": int(gibibytes * workspace.scale * 2**30),
                }
                if workspace.is_selected(label := version.label_case(f"resume, {name}")):
                    key = (label, f"{gibibytes * workspace.scale:g}")
                    candidates[key] = partial(_measure_resume, workspace, version, arguments)
    _print_trials(workspace, "From loading the tokenizer to the first batch", _HEADER, candidates)


def compare_rows(workspace: Workspace) -> None:
    corpus = Corpus(workspace.directory, int(200_000 * workspace.scale), 10, 500)
    candidates = {
        (label,): partial(
            version.run_trial,
            "trials.callables:measure_rows",
            case | {"index_location": version.index_corpus(corpus, "jsonl")},
        )
        for name, case in _CASES.items()
        for version in workspace.versions
        if workspace.is_selected(label := version.label_case(f"rows, {name}"))
    }
    header = ["Case", "All processes", "Trainer"]
    _print_trials(workspace, "CPU us a row with a cheap transform", header, candidates)


def _print_trials(workspace: Workspace, title: str, header: list[str], candidates: dict) -> None:
    rows = [
        [*key, *(format_range([result[name] for result in results]) for name in results[0])]
        for key, results in run_alternately(candidates, workspace.repeat_count).items()
        if results
    ]
    if rows:
        print_table(title, header, rows)


def run_benchmark(workspace: Workspace) -> None:
    cases = {
        f"step, {n}": case | {"transform_name": "tokenizers 0.23"} for n, case in _CASES.items()
    }
    compare_cases(workspace, cases)
    compare_resumes(workspace)
    compare_rows(workspace)
