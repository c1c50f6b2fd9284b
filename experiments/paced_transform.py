"""The rejected alternative to the pipeline process: a paced transform in the trainer's process.

    python -m experiments.paced_transform [the options of `python -m benchmarks`]

The transform runs only slightly faster than the steps consume tokens, so that its work is spread
evenly instead of coming in a burst while the queue fills. See journal/pipeline-process.md.
"""

import time
from collections.abc import Callable

from benchmarks.__main__ import open_workspace, parse_arguments
from benchmarks.harness.transforms import TRANSFORM_NAMES
from benchmarks.reference_job.job import SEQUENCE_LENGTH
from benchmarks.step_cost import compare_cases
from benchmarks.trials.step_cost import SEQUENCES_PER_STEP, STEP_SECONDS, measure_steps
from exactstream import LoaderOptions, TransformOptions

_TOKENS_PER_SECOND = 4 * SEQUENCES_PER_STEP * SEQUENCE_LENGTH / STEP_SECONDS
_MAX_PAUSE_SECONDS = STEP_SECONDS / 4


def pace_transform(transform: Callable) -> Callable:
    def call_and_pause(row: dict) -> object:
        token_ids = transform(row)
        time.sleep(min(len(token_ids) / _TOKENS_PER_SECOND, _MAX_PAUSE_SECONDS))
        return token_ids

    return call_and_pause


def measure_in_process(is_paced: bool, **arguments) -> dict:
    if is_paced:
        arguments["wrap_transform"] = pace_transform
    options = LoaderOptions(transform=TransformOptions(process_count=0))
    return measure_steps(options=options, **arguments)


if __name__ == "__main__":
    cases = {}
    for name in TRANSFORM_NAMES:
        case = {"transform_name": name, "target": "experiments.paced_transform:measure_in_process"}
        cases[f"{name}, in-process"] = case | {"is_paced": False}
        cases[f"{name}, in-process and paced"] = case | {"is_paced": True}
        cases[f"{name}, pipeline process"] = {"transform_name": name}
    with open_workspace(parse_arguments()) as workspace:
        compare_cases(workspace, cases)
