"""Drives the real `GroupLog` and `GroupCheckpoints` over a step log of an in-memory job."""

import random
import time
from concurrent.futures import Future

from exactstream import TimeoutOptions
from exactstream.checkpoint.run_log import RunLog, RunLogSettings
from exactstream.coordination.messages import CursorReport
from exactstream.elastic.checkpoints import GroupCheckpoints, NextBlockTable
from exactstream.elastic.group_log import GroupLog
from exactstream.elastic.launch import Launch
from exactstream.elastic.validator import GroupValidator
from exactstream.order.settings import BatchSizeTarget, JobSettings, SourceSettings
from tests.step_log.test_log_states import LoggedJob

BATCH_SIZE = 8
LENGTHS = [None if row_id % 7 == 3 else 1 for row_id in range(1000)]
JOB = JobSettings((SourceSettings("default", "fingerprint", len(LENGTHS)),), BATCH_SIZE, 4)
ELASTIC_JOB = JobSettings(
    JOB.sources, BATCH_SIZE, 4, batch_size_targets=((0, BatchSizeTarget(BATCH_SIZE, 1)),)
)


def run_task(task, callback):
    future = Future()
    try:
        future.set_result(task())
    except Exception as error:
        future.set_exception(error)
    callback(future)


def create_static_log(store, job=JOB):
    return RunLog(store, RunLogSettings(job, 1, random.randbytes(16).hex(), time.time()))


class LoggedCoordinator:
    """Has read its launch. `log` has the rest of the epoch, as if owners had reported it."""

    def __init__(self, store, launch_id="a", job=JOB, retained_count=None, requested_id=None):
        writer_id = Launch(launch_id, "").create_writer_id()
        settings = RunLogSettings(job, 1, writer_id, time.time(), requested_id, retained_count)
        self.group_log = GroupLog(store, settings)
        self.point = self.group_log.read_launch()
        self.lineage = self.point.lineage
        self.outcomes, self.errors = [], []
        self.submit_task, self.next_blocks = run_task, NextBlockTable()

    def load_log(self):
        if not self.lineage.read_segments(0):
            job = LoggedJob(
                self.group_log.job, self.point.state, 1, lambda *_: LENGTHS, random.Random(0)
            )
            while job.take_step():
                job.save_checkpoint()
            for segment in job.segments:
                self.lineage.index_snapshot(self.lineage.append_segment(segment))
        self.log = self.lineage.read_log(item_number=0)
        while segments := self.lineage.read_segments(self.log.next_segment_number):
            for segment in segments:
                self.log.add_segment(segment)

    def start_group(self, step, last_run_number=0, world_size=2, item_number=None, position=None):
        self.record = self.group_log.start_group(
            world_size, step, last_run_number > 0, last_run_number, item_number, position=position
        )
        self.world_size, self._keys = world_size, []
        if not hasattr(self, "log"):
            self.load_log()
        self.validator = GroupValidator(self.group_log.job, self.point.state, lambda *_: None)
        self.checkpoints = GroupCheckpoints(
            self.group_log,
            self.record.run_number,
            world_size,
            1,
            TimeoutOptions(),
            lambda: self.log,
            self.validator,
            lambda *arguments: self.submit_task(*arguments),
            lambda member, outcome: self.outcomes.append((member, outcome)),
            self.errors.append,
            self.next_blocks,
        )
        return self.record.run_number

    def send_reports(self, step, members=None, item_number=None, **fields):
        item_number = BATCH_SIZE * step if item_number is None else item_number
        report = CursorReport((step, self._keys.count(step)), item_number, None, [], [], **fields)
        self._keys.append(step)
        for member in range(self.world_size) if members is None else members:
            self.checkpoints.handle_message(member, report, 0)

    def save_checkpoint(self, step, item_number=None):
        """Return the outcome, which all members must have received."""
        self.outcomes.clear()
        self.send_reports(step, item_number=item_number)
        for _ in range(2):  # The first call may have to read the state.
            self.checkpoints.advance(0)
        outcome = self.outcomes[0][1]
        assert self.outcomes == [(member, outcome) for member in range(self.world_size)]
        return outcome
