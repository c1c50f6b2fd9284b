"""Stores the workers' reports for the row cache, and deletes old caches."""

from collections import defaultdict, deque
from collections.abc import Callable
from functools import partial

from exactstream.checkpoint import row_cache
from exactstream.checkpoint.row_cache import CacheReport, SplitCaches
from exactstream.checkpoint.run_log import ResumePoint
from exactstream.coordination.messages import RunSettings
from exactstream.storage import Store


class CacheCollector:
    """Writes the reports once their checkpoint is saved, and late ones at once.

    Earlier writes, of tens of megabytes, would share the coordinator's link with the commit.
    `submit_task` runs blocking functions one at a time, in a thread that no commit waits for.
    """

    def __init__(
        self,
        store: Store,
        settings: RunSettings,
        run_number: int,
        point: ResumePoint,
        submit_task: Callable[[Callable[[], None]], None],
    ) -> None:
        self._store = store
        self._run_number = run_number
        self._content_key = row_cache.compute_content_key(settings.job, point.state)
        self._submit_task = submit_task
        self._saved_step = -1
        self._held_reports: list[CacheReport] = []
        self._due_reports: deque[CacheReport] = deque()  # Shared with the task's thread.
        self._has_unstarted_task = False
        self._part_names: defaultdict[int, set[str]] = defaultdict(set)  # By step.
        # For each of the next commits, the earlier runs whose caches it leaves. The model of the
        # first checkpoint may never be written, so that the job resumes the same point again.
        self._kept_run_numbers: list[list[int]] = []
        if point.row_cache.has_earlier_caches:
            self._kept_run_numbers = [[point.entry.run_number] if point.entry else [], []]
        if point.row_cache.is_outdated:
            submit_task(partial(row_cache.delete_earlier_caches, store, run_number))

    def add_report(self, report: CacheReport) -> None:
        self._held_reports.append(report)
        if report.step <= self._saved_step:
            self._release_reports()

    def handle_commit(self, step: int) -> None:
        self._saved_step = step
        self._release_reports()
        if self._kept_run_numbers:
            arguments = (self._store, self._run_number, self._kept_run_numbers.pop(0))
            self._submit_task(partial(row_cache.delete_earlier_caches, *arguments))

    def _release_reports(self) -> None:
        self._due_reports += self._held_reports
        self._held_reports = []
        if self._due_reports and not self._has_unstarted_task:
            self._has_unstarted_task = True
            self._submit_task(self._write_reports)

    def _write_reports(self) -> None:
        self._has_unstarted_task = False
        steps: defaultdict[int, SplitCaches] = defaultdict(dict)
        while self._due_reports:
            report = self._due_reports.popleft()
            steps[report.step] |= report.splits
        for step, splits in steps.items():
            self._part_names[step].update(
                row_cache.write_parts(
                    self._store, self._run_number, self._content_key, step, splits
                )
            )
        for step in sorted(self._part_names)[: -row_cache.KEPT_CACHE_COUNT]:
            self._store.delete_objects(sorted(self._part_names[step]))
            del self._part_names[step]
