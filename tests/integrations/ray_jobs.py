"""The jobs of test_ray.py. They run inside the namespaces of `run_with_cluster`."""

import json
import runpy
import subprocess
import sys
import tempfile
import threading
from functools import partial
from itertools import islice
from pathlib import Path

import pytest

from exactstream import (
    Loader,
    LoaderOptions,
    PreemptionMonitor,
    fork_checkpoint,
    list_checkpoints,
    roll_back_to_checkpoint,
)
from exactstream.errors import CheckpointError, ConfigurationError
from exactstream.runtime.launch.environment import find_ray_context
from tests.integrations.jobs import EXAMPLES_DIRECTORY, TIMEOUT_SECONDS
from tests.support.loader_jobs import wait_until

KILL_STEPS = {3: 24, 2: 33}  # By world size, the step at which the workers wait for a node's loss.
NOTICE_STEP = 30
STATE_FILE_NAME = "exactstream-loader.json"


def log_step(directory, batch, rank, world_size, **values):
    """Replaces that of the example, and holds the workers at the steps of the faults."""
    record = {"step": batch.step, "rank": rank, "world_size": world_size, "row_ids": batch.row_ids}
    record |= values | {"node_id": sys.modules["ray"].get_runtime_context().get_node_id()}
    with Path(directory, "steps.jsonl").open("ab", buffering=0) as file:
        file.write(json.dumps(record).encode() + b"\n")
    if (world_size, rank, batch.step) == (2, 1, NOTICE_STEP):
        wait_until(lambda: find_ray_context().preemption_context.preemption_info)
    if batch.step == KILL_STEPS.get(world_size):
        threading.Event().wait()


def run_example_with_faults(cluster, index_location, directory):
    """Kill the node of rank 0 without notice, and then that of rank 1 after a notice."""
    nodes = {node.node_id: node for node in (cluster.add_node() for _ in range(3))}
    (log_path := Path(directory, "steps.jsonl")).touch()
    driver = subprocess.Popen([sys.executable, "-m", __name__, index_location, directory])

    def read_records():
        return [json.loads(line) for line in log_path.read_bytes().split(b"\n")[:-1]]

    def wait_for_step(world_size, step):
        """Return each rank's node."""

        def find_nodes():
            assert driver.poll() is None, "the driver has exited"
            records = [r for r in read_records() if r["world_size"] == world_size]
            return {r["rank"]: nodes[r["node_id"]] for r in records if r["step"] == step}

        wait_until(lambda: len(find_nodes()) == world_size, TIMEOUT_SECONDS)
        return find_nodes()

    def wait_for_registration(step):
        path = Path(directory, "model/checkpoint_manager_snapshot.json")
        wait_until(lambda: path.exists() and f'"{step:08d}-' in path.read_text())

    node = wait_for_step(3, KILL_STEPS[3])[0]
    wait_for_registration(20)
    cluster.kill_node(node)
    cluster.drain_node(node := wait_for_step(2, NOTICE_STEP)[1])
    wait_for_step(2, KILL_STEPS[2])
    wait_for_registration(KILL_STEPS[2])
    cluster.kill_node(node)
    assert driver.wait() == 0
    return read_records()


def run_checkpointer_cases(cluster, index_location, directory):
    from ray import train
    from ray.train.v2.api.data_parallel_trainer import DataParallelTrainer

    from exactstream.integrations.ray import RayCheckpointer

    with (
        Loader(index_location, global_batch_size=8) as loader,
        pytest.raises(ConfigurationError, match="needs the training function of Ray Train"),
    ):
        RayCheckpointer(loader)
    cluster.add_node(2)
    DataParallelTrainer(
        partial(check_checkpointer, index_location, directory),
        scaling_config=train.ScalingConfig(num_workers=2),
        run_config=train.RunConfig(name="model", storage_path=directory),
    ).fit()
    return [json.loads(Path(directory, f"model-{rank}.json").read_text()) for rank in range(2)]


def check_checkpointer(index_location, directory):
    """The training function of two workers without a process group. Each loader is a restart."""
    from ray import train
    from ray.train.collective import barrier, broadcast_from_rank_zero

    from exactstream.integrations.ray import RayCheckpointer

    rank, location = train.get_context().get_world_rank(), f"{directory}/data"

    def create_loader(checkpoint_location=location):
        barrier()
        options = LoaderOptions(retained_checkpoint_count=5)
        arguments = {"checkpoint_location": checkpoint_location, "options": options}
        return Loader(index_location, global_batch_size=8, transform=get_row_id, **arguments)

    def create_checkpoint(model):
        path = Path(tempfile.mkdtemp(dir=directory), f"{rank}.json")
        path.write_text(json.dumps(model))
        return train.Checkpoint.from_directory(path.parent)

    def train_steps(step_count, checkpoint_location=location):
        """Return the first step and the model, which lists the rows that this rank has had."""
        with create_loader(checkpoint_location) as loader:
            assert (loader.rank, loader.world_size) == (rank, 2)
            checkpointer, model = RayCheckpointer(loader), []
            if checkpoint := checkpointer.resumed_checkpoint:
                model = json.loads(Path(checkpoint.path, f"{rank}.json").read_text())
            first_step = loader.state_dict()["step"]
            for batch in islice(loader, step_count):
                model += batch.rows
                assert not checkpointer.is_preempted(batch)
                options = {"checkpoint_upload_mode": train.CheckpointUploadMode.ASYNC}
                checkpointer.report_checkpoint(batch, create_checkpoint(model), **options)
                train.get_all_reported_checkpoints()  # Waits until Ray has registered it.
            if batch := next(loader, None):  # A kill between a commit and its report does this.
                loader.state_dict(after_batch=batch)
        return first_step, model

    def list_checkpoint_steps():
        barrier()
        checkpoints = list_checkpoints(location) if rank == 0 else ()
        return broadcast_from_rank_zero([checkpoint.step for checkpoint in checkpoints])

    with create_loader(f"{directory}/earlier") as loader:
        state = loader.state_dict(after_batch=next(loader))
    checkpoint = create_checkpoint([])
    Path(checkpoint.path, STATE_FILE_NAME).write_text(json.dumps(state))
    with create_loader(f"{directory}/earlier") as loader:
        RayCheckpointer(loader, initial_checkpoint=checkpoint)
        assert next(loader).step == 1
    with (
        create_loader(f"{directory}/earlier") as loader,
        pytest.raises(CheckpointError, match=r"its rows would repeat.* as initial_checkpoint"),
    ):
        RayCheckpointer(loader)

    assert [train_steps(step_count)[0] for step_count in (0, 6, 2)] == [0, 0, 6]
    assert 2 not in list_checkpoint_steps(), "retention keeps only what a model can need"
    checkpoint = train.get_all_reported_checkpoints()[-2].checkpoint
    state = json.loads(Path(checkpoint.path, STATE_FILE_NAME).read_text())
    if rank == 0:
        fork_checkpoint(location, state["checkpoint_id"], f"{directory}/fork")
        roll_back_to_checkpoint(location, state["checkpoint_id"])
    assert train_steps(0, f"{directory}/fork")[0] == 7
    first_step, model = train_steps(100)
    assert first_step == 7
    Path(directory, f"model-{rank}.json").write_text(json.dumps(model))

    with create_loader() as loader:
        checkpointer = RayCheckpointer(loader)
        with pytest.raises(ConfigurationError, match=r"use RayCheckpointer\.is_preempted"):
            PreemptionMonitor(loader).__enter__()
        if rank == 0:
            with pytest.raises(ConfigurationError, match="checkpoint of worker 0 must be a"):
                checkpointer.report_checkpoint(None, None)
    train.report({}, create_checkpoint([]))
    with (
        create_loader() as loader,
        pytest.raises(CheckpointError, match=r"has no valid exactstream-loader\.json"),
    ):
        RayCheckpointer(loader)


def get_row_id(row):
    return row["id"]


if __name__ == "__main__":
    sys.path.insert(0, str(EXAMPLES_DIRECTORY))
    import common

    common.log_step = partial(log_step, sys.argv[2])
    runpy.run_path(str(EXAMPLES_DIRECTORY / "train_ray.py"), run_name="__main__")
