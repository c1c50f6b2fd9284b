"""Compares the pipeline process's copy of a plain callable with the trainer's original."""

from collections.abc import Callable

from exactstream.transform.caller import TransformResult, TransformTask
from exactstream.transform.digests import compute_value_digest
from exactstream.transform.failures import FILTERED, FailureKind

# A difference must repeat this often. Otherwise it is a rare random choice or a transient fault.
COMPARISON_COUNT = 3

Outcome = int | FailureKind  # The digest of a row's result, or the kind of its failure.
_TaskRunner = Callable[[TransformTask], TransformResult]


def list_outcomes(result: TransformResult) -> list[Outcome]:
    values, failures = result
    return [
        failures[index].kind if index in failures else compute_value_digest(value)
        for index, value in enumerate(values)
    ]


def find_difference(
    create_task: Callable[[], TransformTask], run_copy: _TaskRunner, run_original: _TaskRunner
) -> str | None:
    """Describe a row for which the copy never has an outcome of the original, if there is one.

    `create_task` returns the sample with unmodified rows. If two runs of the copy differ, the
    transform is random. The original is then not called: it would advance the trainer's generators.
    """
    outcomes = list_outcomes(result := run_copy(task := create_task()))
    differing_indices = set(range(len(outcomes)))
    for _ in range(COMPARISON_COUNT):
        if list_outcomes(run_copy(create_task())) != outcomes:
            return None
        for index, outcome in enumerate(list_outcomes(run_original(create_task()))):
            if outcome in (outcomes[index], FailureKind.ENVIRONMENT):
                differing_indices.discard(index)
        if not differing_indices:
            return None
    failure = result[1].get(index := min(differing_indices), FILTERED)
    cause = "" if failure == FILTERED else f" ({failure.error_type}: {failure.message})"
    return f"its copy in a child process has another result for {task.describe_row(index)}{cause}"
