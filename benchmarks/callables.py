"""A step's cost and a resume's time for each way to run the GPT-2 tokenizer."""

import tempfile
from functools import partial

from benchmarks.harness.corpus import create_once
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
    candidates = {}
    for name, case in _CASES.items():
        for gibibytes in _TRAINER_GIBIBYTES:
            for version in workspace.versions:
                arguments = case | {
                    "index_location": version.index_files(data_directory, data_directory.name),
                    "tokenizer_path": download_tokenizer(),
                    "trainer_bytes": int(gibibytes * workspace.scale * 2**30),
                }
                if workspace.is_selected(label := version.label_case(f"resume, {name}")):
                    key = (label, f"{gibibytes * workspace.scale:g}")
                    candidates[key] = partial(_measure_resume, workspace, version, arguments)
    rows = [
        [*key, *(format_range([r[name] for r in results]) for name in results[0])]
        for key, results in run_alternately(candidates, workspace.repeat_count).items()
        if results
    ]
    if rows:
        print_table("From loading the tokenizer to a resume's first batch", _HEADER, rows)


def run_benchmark(workspace: Workspace) -> None:
    cases = {
        f"step, {n}": case | {"transform_name": "tokenizers 0.23"} for n, case in _CASES.items()
    }
    compare_cases(workspace, cases)
    compare_resumes(workspace)
