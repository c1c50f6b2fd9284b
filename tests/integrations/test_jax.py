"""JAX's ranks, global arrays and Orbax. Its threads stay out of pytest's process, which forks."""

import json
import os
import subprocess
import sys
from contextlib import ExitStack
from importlib.util import find_spec
from pathlib import Path

import pytest

from tests.integrations.jobs import (
    WORKER_ENVIRONMENT,
    Job,
    assert_same_training,
    list_step_numbers,
    merge_ranks,
)
from tests.support.loader_jobs import create_corpus
from tests.support.minio import find_free_port

pytestmark = pytest.mark.skipif(not find_spec("jax"), reason="jax is not installed")

JAX_ENVIRONMENT = {"JAX_PLATFORMS": "cpu", "JAX_NUM_CPU_DEVICES": "2"}
ROW_COUNT = 96
PRELUDE = """
import json, sys
from itertools import islice
import jax, jax_on_loopback
from exactstream import Loader
from exactstream.errors import ConfigurationError

index_location, address, process_count, process_id = sys.argv[1:]

def initialize_jax():
    jax.distributed.initialize(
        address,
        int(process_count),
        int(process_id),
        cluster_detection_method="deactivate",
        coordinator_bind_address=address,
    )
"""


@pytest.fixture
def run_processes(tmp_path):
    index_location = create_corpus(tmp_path, ROW_COUNT, [])

    def run_program(process_count, program):
        """Return the `result` of each process."""
        source = f"{PRELUDE}{program}\nprint(json.dumps(result))"
        command = [sys.executable, "-c", source, index_location, f"127.0.0.1:{find_free_port()}"]
        options = {"env": os.environ | WORKER_ENVIRONMENT | JAX_ENVIRONMENT}
        options["stdout"] = subprocess.PIPE
        with ExitStack() as stack:
            processes = []
            for process_id in range(process_count):
                arguments = [*command, str(process_count), str(process_id)]
                processes.append(stack.enter_context(subprocess.Popen(arguments, **options)))
                stack.callback(processes[-1].kill)
            outputs = [process.communicate(timeout=180)[0] for process in processes]
        assert [process.returncode for process in processes] == [0] * process_count
        return [json.loads(output.splitlines()[-1]) for output in outputs]

    return run_program


def test_processes_divide_the_rows_without_a_checkpoint_location(run_processes):
    program = """
initialize_jax()
result = []
for _ in range(2):  # As for repeated validation.
    with Loader(index_location, global_batch_size=8) as loader:
        result.append([row_id for batch in loader for row_id in batch.row_ids])
"""
    for first, second in zip(*run_processes(2, program), strict=True):
        assert sorted(first + second) == list(range(ROW_COUNT))
        assert len(first) == len(second)


def test_job_resumes_with_another_process_count(run_processes):
    program = """
initialize_jax()
result, location = [], f"{index_location}-job"
with Loader(index_location, global_batch_size=12, checkpoint_location=location) as loader:
    assert (loader.rank, loader.world_size) == (jax.process_index(), jax.process_count())
    for batch in islice(loader, 4):
        result += batch.row_ids
    loader.save_checkpoint(after_batch=batch)
"""
    results = run_processes(2, program) + run_processes(3, program)
    assert sorted(row_id for result in results for row_id in result) == list(range(ROW_COUNT))


def test_loader_that_precedes_the_initialization_is_refused(run_processes):
    program = """
with Loader(index_location, global_batch_size=8) as loader:
    initialize_jax()  # It raises if the loader has started a backend.
    try:
        result = str(next(loader))
    except ConfigurationError as error:
        result = str(error)
with Loader(index_location, global_batch_size=8, world_size=1) as loader:
    assert len(next(loader).rows) == 8
"""
    assert all("has 2 ranks. Create the Loader after" in text for text in run_processes(2, program))


def run_workers(process_count, script, *arguments, kill_step=None):
    with Job(script, *arguments) as job:
        job.start_workers(process_count, "jax_on_loopback", **JAX_ENVIRONMENT)
        if kill_step is None:
            return job.wait_for_success()
        job.read_through_step(kill_step)
        job.kill_processes(job.processes)
        return job.read_remaining_records()


def test_example_killed_and_resized(corpus, tmp_path):
    """Two ranks of two replicas become three ranks, whose six shards do not divide 16 rows."""
    arguments = ("train_jax.py", corpus.index_location)
    expected_steps = merge_ranks(run_workers(1, *arguments, tmp_path / "reference"))
    assert sorted(i for step in expected_steps for i in step.row_ids) == corpus.good_row_ids
    records = run_workers(4, *arguments, tmp_path, "--model-parallel-size=4", kill_step=24)
    steps = merge_ranks(records + run_workers(3, *arguments, tmp_path))
    assert_same_training(steps, expected_steps)
    assert list_step_numbers(steps, 3)[0] in (1, 20, 40)  # Orbax also saves the first step.


def test_global_arrays_on_meshes_of_four_processes(tmp_path):
    index_location = create_corpus(tmp_path, 32, [7])
    run_workers(4, Path(__file__).with_name("jax_mesh_worker.py"), index_location)


def test_builder_and_orbax_in_one_process(tmp_path):
    command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider"]
    command += [Path(__file__).with_name("jax_cases.py"), "--basetemp", tmp_path / "cases"]
    subprocess.run(command, env=os.environ | JAX_ENVIRONMENT, check=True)
