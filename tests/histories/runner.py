"""Generates a history from a seed, runs it, and minimizes it if it fails."""

import re
import tempfile
import traceback
from collections import Counter
from pathlib import Path
from random import Random
from typing import NamedTuple

from exactstream import ExactStreamError
from tests.histories.job import Job
from tests.histories.operations import OPERATION_WEIGHTS, add_source, finish_job, run_steps

OPERATION_COUNT = 24


class Outcome(NamedTuple):
    counts: Counter
    failure_kind: str | None = None
    report: str = ""


def is_replay_impossible(job):
    """Return whether unresolved skips need a transform, a filter or a file that is gone."""
    passed_sources = job.get_passed_sources()
    for step in job.lineage.states[-1].replayed_steps:
        if not job.corpora.deleted_files <= step.settings.excluded_files:
            return True
        if step.settings.transform_version != job.transform_version:
            return True
        for name, source in step.settings.sources.items():
            divisor = passed_sources[name].filter_divisor if name in passed_sources else None
            if source.filter_divisor not in (None, divisor):
                return True
    return False


def run_history(seed, operation_indexes=range(OPERATION_COUNT)):
    """Apply the selected operations of `seed`, and then run every location's job to its end."""
    random = Random(seed)
    with tempfile.TemporaryDirectory() as directory:
        job = Job(Path(directory), random)
        try:
            add_source(job, random)
            for index in operation_indexes:
                random = Random(f"{seed} {index}")
                (operation,) = random.choices(*zip(*OPERATION_WEIGHTS.items(), strict=True))
                operation = run_steps if index == 2 else operation
                job.log_lines.append(f"# Operation {index}: {operation.__name__}")
                operation(job, random)
            for lineage in [job.lineage, *job.other_lineages]:
                job.lineage = lineage
                finish_job(job, Random(seed))
        except Exception as error:
            is_refusal = isinstance(error, ExactStreamError) and "skip" in str(error)
            if is_refusal and is_replay_impossible(job):
                return Outcome(job.counts + Counter(impossible_replays=1))
            message = re.sub(r"'[^']*'|\S*[\d/]\S*", "_", str(error))[:70]
            kind = getattr(error, "kind", f"{type(error).__name__}: {message}")
            return Outcome(job.counts, kind, "\n".join([*job.log_lines, traceback.format_exc(-4)]))
    return Outcome(job.counts + Counter(excluded_rows=len(job.lineage.excluded_markers)))


def minimize_history(seed, operation_indexes, outcome):
    """Remove operations while the kind of failure stays. Return the rest, and their outcome."""
    indexes, previous_indexes = list(operation_indexes), None
    while indexes != previous_indexes:
        previous_indexes = indexes
        for removed_index in reversed(previous_indexes):
            candidate_indexes = [index for index in indexes if index != removed_index]
            candidate = run_history(seed, candidate_indexes)
            if candidate.failure_kind == outcome.failure_kind:
                indexes, outcome = candidate_indexes, candidate
    return indexes, outcome
