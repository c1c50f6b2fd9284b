"""Launches with equal run IDs stay apart if their launcher's variables differ."""

import pytest

TORCHRUN = {"TORCHELASTIC_RUN_ID": "none", "WORLD_SIZE": "2"}
SRUN = {"SLURM_JOB_ID": "7", "SLURM_ARRAY_JOB_ID": "7", "SLURM_STEP_NUM_TASKS": "2"}

pytestmark = pytest.mark.timeout(120)


@pytest.mark.parametrize(
    ("variables", "name", "read_only"),
    [
        (TORCHRUN, "MASTER_PORT", True),
        (SRUN, "SLURM_JOB_ID", True),
        (SRUN, "SLURM_STEP_ID", False),
        (SRUN, "SLURM_RESTART_COUNT", False),
    ],
)
def test_worker_of_another_launch_claims_no_rank(start_worker, variables, name, read_only):
    def start_rank(rank, launch_number, program):
        prelude = f"os.environ.update({variables | {name: str(launch_number)}})\n"
        return start_worker(prelude + program, rank=rank, world_size=2, read_only=read_only)

    program = "loader = Loader(**arguments); wait_for_test(); next(loader)"
    (first := start_rank(0, 2, program)).wait_until_blocked()
    other_program = (
        "from exactstream import LoaderOptions, TimeoutOptions\n"
        "from exactstream.errors import CoordinationError\n"
        "options = LoaderOptions(timeouts=TimeoutOptions(join_seconds=1.5))\n"
        "try: next(Loader(**arguments, options=options))\n"
        "except CoordinationError as error: print(error)"
    )
    assert "published no address" in start_rank(1, 1, other_program).stdout.read()
    for worker in (workers := [first, start_rank(1, 2, program)]):
        worker.unblock_program()
    assert [worker.wait() for worker in workers] == [0, 0]
