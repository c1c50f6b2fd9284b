"""A fixed sample of the campaign's faults, each of which must take effect."""

import pytest

from tests.faults import campaign
from tests.faults.job import FaultJob
from tests.faults.scenarios import inject_fault, parse_faults

FILE_SYSTEM_FAULTS = {
    "plain-kill": """
        kill:before-report:worker kill:before-manifest:coordinator kill:unsynced-commit:all
        kill:after-outcome:coordinator kill:after-expiry:all kill:after-split-table:all
    """,
    "packed-kill": """
        kill:after-start-record:all kill:before-commit:all kill:acknowledged:all
        kill:before-split-summary:all relaunch:after-commit:no-run-id
    """,
    "plain-pause": """
        short-pause:before-save:worker long-pause:before-commit:coordinator
        supersede:before-commit:reused-run-id supersede:before-expiry:no-run-id
    """,
    "packed-pause": """
        short-pause:after-report:coordinator supersede:before-start-record:no-run-id
        rollback:before-commit overlap:acknowledged:reused-run-id
    """,
    "plain-disk": """
        full-disk:before-bad-rows full-disk:before-commit full-disk:unsynced-commit
        io-error:unsynced-manifest
    """,
    "packed-connection": """
        close-connection:before-report truncate-message:before-split-table
        drop-messages:before-outcome
    """,
}
OBJECT_STORE_FAULTS = {
    "plain": """
        lost_response:before-commit kill:after-commit:coordinator
        supersede:before-commit:new-run-id
    """,
    "packed": "reset:mid-step kill:before-commit:all unavailable:before-manifest",
}


def inject_and_verify(directory, name, fault_text, proxy=None):
    faults = parse_faults(fault_text)
    launch_count = sum(fault.launch_count for fault in faults)
    job = FaultJob(directory, name, launch_count, is_packed_mixture="packed" in name, proxy=proxy)
    for fault in faults:
        assert inject_fault(job, fault), f"{fault} had no effect"
    assert job.finish_and_verify().violations == []


@pytest.mark.parametrize("name", FILE_SYSTEM_FAULTS)
def test_job_on_a_file_system_is_exact(tmp_path, name):
    inject_and_verify(tmp_path, name, FILE_SYSTEM_FAULTS[name])


@pytest.mark.parametrize("name", OBJECT_STORE_FAULTS)
def test_job_on_minio_is_exact(tmp_path, fault_proxy, name):
    inject_and_verify(tmp_path, name, OBJECT_STORE_FAULTS[name], fault_proxy)


@pytest.mark.parametrize("job_index", [8, 83], ids=["refused", "unknown"])
def test_campaign_job_whose_pause_costs_a_last_checkpoint(tmp_path, request, job_index):
    *_, plan = campaign.plan_jobs(seed=0, job_count=job_index + 1, fault_substring="")
    result = campaign.JobResult(plan)
    proxy = request.getfixturevalue("fault_proxy") if plan.is_remote else None
    campaign.inject_and_verify(result, tmp_path, proxy)
    assert result.problems == []
