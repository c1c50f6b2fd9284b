"""A fixed sample of the campaign's host faults, each of which must take effect."""

import pytest

from tests.faults.host_scenarios import HostFaultJob, inject_host_fault
from tests.faults.scenarios import parse_faults

HOST_FAULTS = {
    "plain-transform": """
        transform-brief:first-launch:all transform-lasting:resume:all
        transform-counted:mid-step:coordinator transform-lasting:mid-step:worker
    """,
    "packed-transform": """
        transform-lasting:first-launch:worker transform-brief:mid-step:worker
        transform-counted:resume:all transform-lasting:mid-step:all
    """,
    "plain-exit": """
        exception:during-model-save:worker exit-without-close:after-save:coordinator
        crash:mid-step:worker
    """,
    "packed-exit": """
        exit:before-save:worker exception:mid-step:coordinator crash:before-commit:coordinator
    """,
    "large-children": """
        crash-pipeline-process:before-report:worker
        crash-coordinator-process:after-report:coordinator
    """,
}


@pytest.mark.parametrize("name", HOST_FAULTS)
def test_host_faults_lose_no_row_and_block_no_process(tmp_path, name):
    faults = parse_faults(HOST_FAULTS[name])
    job = HostFaultJob(
        tmp_path, name, len(faults), is_large="large" in name, is_packed_mixture="packed" in name
    )
    for fault in faults:
        assert inject_host_fault(job, fault), f"{fault} had no effect"
    assert job.finish_and_verify().violations == []
