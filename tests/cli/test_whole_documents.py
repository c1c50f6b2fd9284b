"""`run --whole-documents` through kills and resizes, checked by `verify` and `show`."""

import pytest

from tests.cli.test_elastic_job import WEIGHTS, check_report, create_job
from tests.cli.test_resizing_job import RESIZES
from tests.cli.test_show import read_delivered_steps, show_steps
from tests.support.consume_job import TRANSFORM

PACKING = "--sequence-length 300 --separator-token-id 0 --global-batch-size 8 --whole-documents"


@pytest.mark.parametrize(
    ("options", "weights"),
    [("split", WEIGHTS), ("truncate --balance fragment", None), ("reject", None)],
)
@pytest.mark.parametrize("is_in_place", [False, True], ids=["restarted", "in_place"])
def test_kills_and_resizes_keep_every_step(tmp_path, cli, options, weights, is_in_place):
    job, options = create_job(tmp_path, weights), f"{PACKING} {options} --max-bad-row-fraction 0.9"
    if not is_in_place:
        fault = "--wait-for-checkpoints --inject-fault kill:mid-step:7"
        assert job.run_processes(2, f"{options} {fault}", weights).returncode
    result = job.run_processes(3, f"{options} {RESIZES * is_in_place}", weights)
    assert result.returncode == 0, result.stderr
    reference = create_job(tmp_path / "reference", weights)
    reference.run_threads(1, options, weights)
    report = check_report(job, reference_directory=reference.log_directory)
    assert len(report.runs) > 1 + is_in_place
    assert all(epoch.is_finished for epoch in report.epochs)
    if "balance" not in options:
        steps = read_delivered_steps(reference)
        for data_options in ((), ("--read-data", "--transform", TRANSFORM)):
            assert show_steps(cli, job, f"0:{len(steps)}", *data_options) == steps


@pytest.mark.parametrize("logged_value", ["split", "reject"])
def test_verify_finds_rows_that_should_not_be_truncated(tmp_path, logged_value):
    job = create_job(tmp_path, None)
    job.run_threads(1, f"{PACKING} truncate")
    check_report(job)
    for path in job.read_logs():
        path.write_text(path.read_text().replace('"truncate"', f'"{logged_value}"'))
    assert job.verify_logs().violations
