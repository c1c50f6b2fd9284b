"""Deliberate bugs, each with a test that must detect it."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple
from xml.etree import ElementTree

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
PACKAGE_DIRECTORY = REPOSITORY_DIRECTORY / "src/exactstream"

_SIMULATION_TEST = "tests/simulation/test_schedules.py::test_schedules_keep_the_promises"
_ELASTIC_TEST = "tests/simulation/test_elastic_schedules.py::test_schedules_keep_the_promises"
_FSYNC_TEST = (
    "tests/storage/test_posix.py::test_file_is_synced_before_it_is_visible_and_directories_after"
)
_LOADER_TESTS = "tests/mutations/test_loader_promises.py"


class Mutation(NamedTuple):
    name: str
    path: str
    original: str
    replacement: str
    test_id: str
    # The test's failure must match this, so that a mutant that merely crashes does not count.
    failure_pattern: str

    def create_source(self):
        path = PACKAGE_DIRECTORY / self.path
        source = path.read_text() if path.exists() else ""
        if (count := source.count(self.original)) != 1:
            raise AssertionError(
                f"the mutation {self.name} no longer applies: src/exactstream/{self.path} contains "
                f"{self.original!r} {count} times, expected once. Update its entry in "
                "tests/mutations/mutations.py to put the same bug into the new code."
            )
        return source.replace(self.original, self.replacement)


MUTATIONS = [
    Mutation(
        "record_fetched_instead_of_consumed",
        "runtime/static/delivery.py",
        "self._consumed_boundary = step.boundary",
        "active = step.step == 0 and getattr(self.step_queue._pipeline, '_scheduler', None)\n"
        "        step.boundary = (active.sequencer.builder if active else step).boundary\n"
        "        self._consumed_boundary = step.boundary",
        f"{_LOADER_TESTS}::test_checkpoint_excludes_prefetched_rows",
        "rows were lost or repeated",
    ),
    Mutation(
        "commit_with_one_cursor_missing",
        "coordination/coordinator/quorum.py",
        "            if len(pending.reports) < self._settings.worker_count:\n",
        # With replicas, their comparison would refuse the checkpoint before any oracle sees it.
        "            reports = pending.reports\n"
        "            is_mutated = self._settings.replica_count == 1 and 0 in reports\n"
        "            if len(reports) == self._settings.worker_count - 1 and is_mutated:\n"
        "                (worker,) = set(range(len(reports) + 1)) - reports.keys()\n"
        "                size, first = self._settings.world_size, reports[0]\n"
        "                cursors = self._planner.start.select_rank(worker % size, size).cursors\n"
        "                old = CursorReport(key, first.slot, first.phase_index, cursors, [])\n"
        "                replicas = (r for w, r in reports.items() if w % size == worker % size)\n"
        "                reports[worker] = next(replicas, old)\n"
        "            if len(pending.reports) < self._settings.worker_count:\n",
        _SIMULATION_TEST,
        "the reporting workers|unconsumed positions|did not call save_checkpoint|listed bad rows"
        "|is outside split|a refused checkpoint was stored",
    ),
    Mutation(
        "drop_fencing",
        "checkpoint/record_writer.py",
        "        if not append_record(self._store, record):\n"
        "            raise create_superseded_error(self._store, read_record(self._store, "
        "record.number))\n",
        "        while not append_record(self._store, record):\n"
        "            from msgspec.structs import replace\n"
        "            record = replace(record, number=record.number + 1)\n",
        _SIMULATION_TEST,
        "promise 9: a superseded run appended a record",
    ),
    Mutation(
        "omit_file_fsync",
        "storage/posix/durable_file.py",
        "file.flush()\n                os.fsync(descriptor)\n",
        "file.flush()\n",
        _FSYNC_TEST,
        r"assert \(\d+, True\) == \(\d+, False\)",
    ),
    Mutation(
        "omit_directory_fsync",
        "storage/posix/durable_file.py",
        "        os.fsync(directory)\n",
        "",
        _FSYNC_TEST,
        r"assert \[\(\d+",
    ),
    Mutation(
        "store_later_split_table",
        "order/phase_planner.py",
        "PhaseTables:\n        return self._phases[phase_index]",
        "PhaseTables:\n        "
        "return PhaseTables(self._phases[phase_index][0], *self._phases[self.phase_index][1:])",
        _SIMULATION_TEST,
        "promises 2 and 4: a manifest's|no fault explains .* do not partition its positions",
    ),
    Mutation(
        "treat_read_error_as_bad_row",
        "index/reading/fetch.py",
        "except (FileNotFoundError, ObjectChangedError):",
        "except OSError:\n            return [b'unreadable']",
        f"{_LOADER_TESTS}::test_read_error_makes_no_row_bad",
        "rows were lost or repeated",
    ),
    Mutation(
        "treat_storage_error_in_transform_as_bad_row",
        "transform/failures.py",
        "failure = Failure(\n        FailureKind.ENVIRONMENT,",
        "failure = Failure(\n        FailureKind.BAD_ROW,",
        f"{_LOADER_TESTS}::test_storage_error_in_transform_makes_no_row_bad",
        "rows were lost or repeated",
    ),
    Mutation(
        "ignore_failed_control_rows",
        "transform/failure_classifier.py",
        "repeats = [failures.pop(offset) for offset in offsets]",
        "repeats, failures = [failures[offset] for offset in offsets], {}",
        f"{_LOADER_TESTS}::test_host_fault_in_transform_makes_no_row_bad",
        "rows were lost or repeated",
    ),
    Mutation(
        "skip_a_row_before_its_confirmation",
        "pipeline/confirmation_gate.py",
        "if task.report_count or not blocked_indices",
        "if not blocked_indices",
        _SIMULATION_TEST,
        "the good rows that a task skips",
    ),
    Mutation(
        "forget_bad_rows_of_failed_commit",
        "checkpoint/run_log.py",
        "self._uncommitted_chunks + first.chunks",
        "first.chunks",
        _SIMULATION_TEST,
        "the listed bad rows",
    ),
    Mutation(
        "report_unknown_outcome_as_refusal",
        "coordination/coordinator/quorum.py",
        "elif isinstance(result, CheckpointOutcomeUnknownError):",
        "elif False:",
        _SIMULATION_TEST,
        "promise 5: a (committed|refused) checkpoint",
    ),
    Mutation(
        "keep_prefetch_of_outdated_resume_point",
        "coordination/worker/session.py",
        "if (assignment.state, assignment.replay) != (self._state, self._replay):",
        "if self._state is None:",
        _SIMULATION_TEST,
        "Violation",
    ),
    Mutation(
        "omit_resend_after_reconnect",
        "coordination/channel.py",
        "in enumerate(self._unacknowledged, first_number):",
        "in ():",
        _SIMULATION_TEST,
        "no fault explains|liveness",
    ),
    Mutation(
        "deliver_before_the_segment_is_durable",
        "elastic/coordinator/log_replica.py",
        "self._start_request(partial(self._store.append_segment, segment), self._add_appended)",
        "self._start_request(partial(self._store.append_segment, segment), bool)\n"
        "        self.log.add_segment(segment)",
        _ELASTIC_TEST,
        "before its segment is durable",
    ),
    Mutation(
        "reuse_ownership_numbers",
        "elastic/coordinator/production.py",
        "run_number << 32",
        "0",
        _ELASTIC_TEST,
        "differs from the step log|the coordinator failed|liveness",
    ),
    Mutation(
        "drop_group_fence",
        "checkpoint/record_writer.py",
        "        if not append_record(self._store, record):\n",
        "        from msgspec.structs import replace\n"
        "        while type(record) is CommitRecord and not append_record(self._store, record):\n"
        "            record = replace(record, number=record.number + 1)\n"
        "        if not append_record(self._store, record):\n",
        _ELASTIC_TEST,
        "promise 9: the group that commits",
    ),
    Mutation(
        "let_survivors_undo_a_rollback",
        "elastic/launch_fence.py",
        "if start or is_newer or isinstance(record, RollbackRecord):",
        "if False:",
        _ELASTIC_TEST,
        "promise 9: a superseded launch started a group",
    ),
]


def run_test(test_id, mutation=None):
    """Run a test against a copy of the package. Return its first failure, or None if it passes."""
    with tempfile.TemporaryDirectory() as directory:
        package, report = Path(directory, "exactstream"), Path(directory, "report.xml")
        shutil.copytree(PACKAGE_DIRECTORY, package, ignore=shutil.ignore_patterns("__pycache__"))
        if mutation:
            (package / mutation.path).write_text(mutation.create_source())
        result = subprocess.run(
            [sys.executable, "-m", "pytest", "--exitfirst", f"--junitxml={report}", test_id],
            cwd=REPOSITORY_DIRECTORY,
            env={**os.environ, "PYTHONPATH": directory},
            capture_output=True,
            text=True,
        )
        results = ElementTree.parse(report)
    if (failure := results.find(".//failure")) is not None:
        return failure.get("message")
    if result.returncode or results.find(".//skipped") is not None:
        raise RuntimeError(f"{test_id} did not run:\n{result.stdout}{result.stderr}")
    return None
