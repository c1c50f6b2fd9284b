"""The coordinator calls `take_merged` after every message of every worker."""

from unittest.mock import PropertyMock, patch

from exactstream.coordination.coordinator import quorum
from exactstream.coordination.coordinator.validator import RunValidator
from exactstream.coordination.messages import CursorReport
from exactstream.order.resume import create_initial_state
from exactstream.order.settings import JobSettings, SourceSettings
from tests.support.memory_job import MemoryJob


def test_reports_are_compared_once_while_a_checkpoint_waits_for_the_audit():
    settings = JobSettings((SourceSettings("web", "", 1000),), 8, 8)
    job = MemoryJob(settings, create_initial_state(settings), 4, None, None)
    for rank, boundary in enumerate(job.boundaries):
        report = CursorReport((0, 0), 0, 0, boundary.cursors.list_cursors(), [])
        job.collector.add_report(rank, report, 0)
    compare_reports = quorum.list_deviating_workers
    with patch.object(quorum, "list_deviating_workers", wraps=compare_reports) as spy:
        with patch.object(RunValidator, "is_idle", PropertyMock(return_value=False)):
            for _ in range(10):
                assert not list(job.collector.take_merged())
        assert len(list(job.collector.take_merged())) == 1
    assert spy.call_count == 1
