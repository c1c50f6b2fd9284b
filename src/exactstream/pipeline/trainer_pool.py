"""Runs the trainer's original of a transform on behalf of a pipeline process."""

import logging
import sys
import threading
from collections.abc import Mapping
from concurrent.futures import Future
from dataclasses import replace
from functools import partial
from typing import Any

from exactstream.errors import TransformError
from exactstream.index import Index
from exactstream.ipc.child_process import ChildProcess
from exactstream.options import TransformOptions
from exactstream.order.steps import Step
from exactstream.pipeline.call_locks import CallLocks
from exactstream.pipeline.settings import PipelineSettings
from exactstream.reading.source_rows import SourceRow
from exactstream.threads import map_requests
from exactstream.transform.call_monitor import describe_task_row
from exactstream.transform.caller import TransformCaller, TransformResult, TransformTask
from exactstream.transform.digests import compute_value_digest
from exactstream.transform.executor import TransformPool
from exactstream.transform.failure_classifier import FailureClassifier
from exactstream.transform.isolation import isolate_tokenizers
from exactstream.transform.results import Definitions, MissingResult, PickledResult, pickle_result
from exactstream.transform.watchdog import start_watchdog

logger = logging.getLogger(__name__)


class WatchedPool(TransformPool):
    """Runs the transform in the trainer. On Linux, the first row of a step starts a watchdog."""

    def __init__(self, caller: TransformCaller, options: TransformOptions) -> None:
        super().__init__(caller, options)
        self.call_locks = CallLocks([], 0)
        self._watchdog: ChildProcess | None = None
        self._needs_watchdog = sys.platform == "linux"
        self._watchdog_lock = threading.RLock()

    def close(self) -> None:
        with self._watchdog_lock:
            self._needs_watchdog = False
        if self._watchdog:
            self._watchdog.close()
        super().close()

    def _run_in_this_thread(self, task: TransformTask) -> TransformResult:
        with self._watchdog_lock:
            if self._needs_watchdog and not task.is_unbatched:
                self._watchdog = start_watchdog(self.calls, self.options)
                self._needs_watchdog = False
        with self.call_locks.hold_locks():
            return super()._run_in_this_thread(task)


class TrainerPool(WatchedPool):
    """Copies no tokenizer and calls no factory until a task needs it. Any thread may call it."""

    def __init__(self, caller: TransformCaller, options: TransformOptions) -> None:
        thread_options = replace(options, thread_count=options.thread_count or 1, process_count=0)
        super().__init__(caller, thread_options)
        self._original_caller = caller
        self._process_count = options.process_count
        self._isolation_lock = threading.Lock()
        self._has_warned = False

    def answer_task(
        self, task: TransformTask, indexes: Mapping[str, Index], definitions: Definitions
    ) -> Future[TransformResult]:
        """Run a task of `ChildPool` in the background."""
        task = task._replace(describe_row=partial(describe_task_row, indexes, task.row_keys))

        def compute_result() -> TransformResult:
            values, failures = self._run_in_this_thread(task)
            if not self._original_caller.convert_result:  # Packing needs the token IDs.
                names = {id(value): name for name, value in definitions.items()}
                for index, value in enumerate(values):
                    digest = compute_value_digest(value) if task.is_unbatched else 0
                    values[index] = PickledResult(pickle_result(value, names), digest)
            return values, failures

        return self._threads.submit_task(compute_result)

    def recompute_result(self, classifier: FailureClassifier, row: SourceRow, problem: str) -> Any:
        """Transform a good row again. `problem` says why its result did not reach the trainer."""
        if self._process_count:
            location = row.describe_location()
            raise TransformError(f"process_count is set, but {problem}, at {location}")
        if not self._has_warned:
            self._has_warned = True
            logger.warning(
                "Some rows are read and transformed again in the training process, because %s. "
                "If that applies to most rows, TransformOptions(process_count=0) is faster",
                problem,
            )
        [value], failures = classifier.transform_rows([row])
        if (failure := failures.get(0)) is not None:
            value, failure = classifier.classify_failure(row, failure)
        if failure is not None:
            raise TransformError(
                f"the transform accepted {row.describe_location()} in another process, but fails "
                f"in this one; set TransformOptions(process_count=0)\n{failure.traceback}"
            )
        return value

    def _run_in_this_thread(self, task: TransformTask) -> TransformResult:
        with self._isolation_lock:
            if self.caller is self._original_caller:
                self.caller = isolate_tokenizers(self._original_caller)
        return super()._run_in_this_thread(task)


def replace_missing_results(
    step: Step, settings: PipelineSettings, pool: TrainerPool | None, *, checks_images: bool
) -> None:
    """Replace each `MissingResult` in `step` by reading and transforming its row again."""
    if not isinstance(results := step.rows, list) or MissingResult not in map(type, results):
        return
    offsets = [i for i, result in enumerate(results) if type(result) is MissingResult]
    names, epochs, row_ids = step.source_names, step.source_epochs, step.row_ids
    indexes = settings.indexes
    rows = map_requests(
        lambda offset: indexes[names[offset]].read_row(row_ids[offset]),
        offsets,
        is_concurrent=any(index.has_high_latency for index in indexes.values()),
    )
    for offset, row in zip(offsets, rows, strict=True):
        if pool:
            index = indexes[names[offset]]
            classifier = FailureClassifier(
                pool, settings.job, names[offset], index, (), checks_images=checks_images
            )
            source_row = SourceRow(index, row_ids[offset], epochs[offset], row)
            row = pool.recompute_result(classifier, source_row, results[offset].problem)
        results[offset] = row
