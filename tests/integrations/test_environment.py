import os

import pytest

from exactstream.errors import ConfigurationError
from exactstream.runtime.launch.environment import detect_rank, detect_run_id

SRUN = {"SLURM_JOB_ID": "7", "SLURM_PROCID": "1", "SLURM_NTASKS": "8", "SLURM_STEP_NUM_TASKS": "2"}
TORCHRUN = {"RANK": "5", "WORLD_SIZE": "16", "TORCHELASTIC_RUN_ID": "job"}


@pytest.mark.parametrize(
    ("environment", "expected_position", "expected_run_id"),
    [
        ({}, (0, 1), ""),
        (SRUN, (1, 2), "slurm-7"),
        ({"OMPI_COMM_WORLD_RANK": "3", "OMPI_COMM_WORLD_SIZE": "4"} | SRUN, (3, 4), "slurm-7"),
        ({"MV2_COMM_WORLD_RANK": "2", "MV2_COMM_WORLD_SIZE": "4"}, (2, 4), ""),
        ({"PMI_RANK": "1", "PMI_SIZE": "4"}, (1, 4), ""),
        ({"PMI_RANK": "1", "PMI_SIZE": "2"} | TORCHRUN, (5, 16), "job"),
        ({"FLUX_TASK_RANK": "1", "FLUX_JOB_SIZE": "3"}, (1, 3), ""),
        ({"LOCAL_RANK": "-1", "PMIX_RANK": "0"}, (0, 1), ""),
        (TORCHRUN, (5, 16), "job"),
        (SRUN | TORCHRUN, (5, 16), "job"),
        (TORCHRUN | {"EXACTSTREAM_RUN_ID": "launch"}, (5, 16), "launch"),
    ],
)
def test_launcher_variables(monkeypatch, environment, expected_position, expected_run_id):
    with monkeypatch.context() as patch:
        patch.setattr(os, "environ", environment)
        assert (detect_rank(), detect_run_id()) == (expected_position, expected_run_id)


@pytest.mark.parametrize(("name", "missing_name"), [("RANK", "WORLD_SIZE"), ("WORLD_SIZE", "RANK")])
def test_incomplete_variables_are_refused(monkeypatch, name, missing_name):
    monkeypatch.setenv(name, "2")
    monkeypatch.delenv(missing_name, raising=False)
    with pytest.raises(ConfigurationError, match=f"variable {missing_name} must be an integer"):
        detect_rank()


@pytest.mark.parametrize("name", ["PMIX_RANK", "PALS_RANKID", "PMI_RANK", "LOCAL_RANK"])
def test_a_rank_without_a_world_size_is_refused(monkeypatch, name):
    monkeypatch.setenv(name, "3")
    with pytest.raises(ConfigurationError, match=f"{name}='3' but no world size"):
        detect_rank()
