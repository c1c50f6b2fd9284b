"""Tests that use JAX in their own process, with two devices. test_jax.py runs this file."""

import shutil
import traceback
from contextlib import contextmanager
from itertools import islice

import jax
import numpy as np
import orbax.checkpoint as ocp
import pytest
from jax.sharding import Mesh, NamedSharding, PartitionSpec

from exactstream import (
    BalanceOptions,
    Loader,
    LoaderOptions,
    PackingOptions,
    TransformOptions,
    list_checkpoints,
    roll_back_to_checkpoint,
)
from exactstream.errors import (
    CheckpointError,
    ConfigurationError,
    RolledBackError,
    RunSupersededError,
)
from exactstream.integrations.jax import GlobalArrayBuilder, get_mesh_position
from exactstream.integrations.orbax import LoaderRestore, LoaderSave, OrbaxCheckpointer
from tests.support.loader_jobs import create_corpus, run_ranks

ROW_COUNT = 41
SHARDING = NamedSharding(Mesh(np.array(jax.devices()), ("data",)), PartitionSpec("data"))
IN_TRAINER = LoaderOptions(transform=TransformOptions(process_count=0))


@pytest.fixture(scope="module")
def index_location(tmp_path_factory):
    return create_corpus(tmp_path_factory.mktemp("corpus"), ROW_COUNT)


def build_steps(index_location, transform, builder_arguments, **arguments):
    arguments = {"global_batch_size": 5, "transform": transform, "options": IN_TRAINER} | arguments
    with Loader(index_location, **arguments) as loader:
        builder = GlobalArrayBuilder(loader, SHARDING, **builder_arguments)
        return [builder.build_arrays(batch) for batch in loader]


def test_shape_follows_the_batch_size_but_not_a_short_step(index_location):
    arguments = {"global_batch_size": {0: 5, 2: 9, 3: 4}, "epoch_count": 2}
    steps = build_steps(index_location, lambda row: row["id"], {"padding_row": -1}, **arguments)
    assert [len(step.values) for step in steps] == [6, 6, 10] + [4] * (len(steps) - 3)
    assert all(step.values.sharding == step.mask.sharding == SHARDING for step in steps)
    row_ids = [value for step in steps for value in np.asarray(step.values)[np.asarray(step.mask)]]
    assert sorted(row_ids) == sorted([*range(ROW_COUNT)] * 2)


def test_rows_take_the_dtypes_of_the_padding_row(index_location):
    zeros = (np.zeros((), dtype) for dtype in (jax.numpy.bfloat16, np.uint64, bool))
    row, padding_row = ([1, 2], 0.5, 2**32 - 1, True), (np.zeros(2, np.uint8), *zeros)
    values, _ = build_steps(index_location, lambda _: row, {"padding_row": padding_row})[0]
    assert [str(array.dtype) for array in values] == ["uint8", "bfloat16", "uint32", "bool"]
    assert tuple(array[0].tolist() for array in values) == row


@pytest.mark.parametrize(
    ("row", "padding_row", "message"),
    [
        (0, None, "padding_row is required"),
        (0, "text", "pytree of numeric arrays"),
        ([1], [0, 0], r"row ID \d+: row has int64 of shape \(1,\), but padding_row has int64"),
        ({"a": 0.5}, {"a": 0}, r"row\['a'\] has float64 of shape \(\)"),
        ({"a": "secret"}, {"a": 0}, r"has <U6 of shape"),
        ({"a": 0, "b": "secret"}, {"a": 0}, "must have the structure of padding_row"),
        ([[1], ["secret", 2]], [0, 0], "a rectangular array"),
        (2**31, 0, "row has an integer outside the range of int32"),
        (256, np.uint8(0), "outside the range of uint8"),
    ],
)
def test_row_that_contradicts_the_padding_row_is_refused(index_location, row, padding_row, message):
    with pytest.raises(ConfigurationError, match=message) as error:
        build_steps(index_location, lambda _: row, {"padding_row": padding_row})
    assert "secret" not in "".join(traceback.format_exception(error.value))


@pytest.mark.parametrize(
    ("builder_arguments", "balance", "message"),
    [
        ({"padding_row": 0}, None, "not allowed with packing"),
        ({"rows_per_shard": 0}, None, "rows_per_shard must be"),
        ({"rows_per_shard": 2}, None, "Use iterate_microbatches"),
        ({}, BalanceOptions(unit="fragment"), "needs max_microbatch_tokens"),
        ({}, BalanceOptions(unit="fragment", max_microbatch_tokens=8), "Use iterate_microbatches"),
    ],
)
def test_arguments_without_one_shape_are_refused(
    index_location, builder_arguments, balance, message
):
    arguments = {"packing": PackingOptions(4, None), "balance": balance}
    with pytest.raises(ConfigurationError, match=message):
        build_steps(index_location, lambda row: [1, 2, 3], builder_arguments, **arguments)


def test_payloads_are_refused(index_location):
    options = {"split_documents": False, "overlong_rows": "reject", "payload_fields": ["image"]}
    packing = PackingOptions(4, None, **options)
    with pytest.raises(ConfigurationError, match="have no fixed shape"):
        build_steps(index_location, lambda row: {"input_ids": [1], "image": 0}, {}, packing=packing)


def test_loader_at_another_position_is_refused(index_location, tmp_path):
    def create_builder(loader):
        with pytest.raises(ConfigurationError, match=r"Pass \*\*get_mesh_position\(sharding\)"):
            GlobalArrayBuilder(loader, SHARDING, padding_row=0)

    run_ranks(2, create_builder, index_location, global_batch_size=4, checkpoint_location=tmp_path)
    with pytest.raises(ConfigurationError, match="sharding must be a NamedSharding"):
        get_mesh_position(SHARDING.mesh)


class OrbaxJob:
    """Its model counts how often it has been trained on each row."""

    def __init__(self, index_location, directory):
        self.index_location = index_location
        self.data_directory, self.model_directory = directory / "data", directory / "model"

    def create_loader(self, **arguments):
        arguments |= {"global_batch_size": 5, "checkpoint_location": self.data_directory}
        return Loader(self.index_location, **arguments)

    @contextmanager
    def start_run(self, manager_options=None, **arguments):
        options = ocp.CheckpointManagerOptions(**manager_options or {})
        with (
            ocp.CheckpointManager(self.model_directory, options=options) as manager,
            self.create_loader(**arguments) as loader,
        ):
            yield loader, manager, OrbaxCheckpointer(loader, manager)

    def train_steps(self, step_count, **arguments):
        """Return the resumed step and the model."""
        with self.start_run(**arguments) as (loader, manager, checkpointer):
            counts = np.zeros(ROW_COUNT, int)
            if (step := checkpointer.resumed_step) is not None:
                items = ocp.args.Composite(model=ocp.args.JsonRestore())
                counts += manager.restore(step, args=items).model
            for batch in islice(loader, step_count):
                counts[batch.row_ids] += 1
                checkpointer.save_checkpoint(batch, model=ocp.args.JsonSave(counts.tolist()))
            checkpointer.wait_until_finished()
        return step, counts.tolist()


@pytest.fixture
def job(index_location, tmp_path):
    return OrbaxJob(index_location, tmp_path)


@pytest.mark.parametrize("saved_step", [0, 2])
def test_model_that_fails_after_the_commit_is_ignored(job, saved_step):
    options = {"options": LoaderOptions(retained_checkpoint_count=1)}
    job.train_steps(saved_step, **options)
    with pytest.raises(TypeError), job.start_run(**options) as (loader, _, checkpointer):
        checkpointer.save_checkpoint(next(loader), model=ocp.args.JsonSave(object()))
        checkpointer.wait_until_finished()
    assert list_checkpoints(job.data_directory)[-1].step == saved_step + 1
    assert job.train_steps(100, **options) == (saved_step or None, [1] * ROW_COUNT)
    assert 4 not in [checkpoint.step for checkpoint in list_checkpoints(job.data_directory)]


def test_step_is_not_saved_if_a_worker_cannot_report(job):
    def save_on_rank_0(loader):
        batch = next(loader)
        if loader.rank == 0:
            with (
                ocp.CheckpointManager(job.model_directory) as manager,
                pytest.raises(CheckpointError, match="rank 1"),
            ):
                manager.save(1, args=ocp.args.Composite(loader=LoaderSave(loader, batch)))

    arguments = {"global_batch_size": 5, "checkpoint_location": job.data_directory}
    run_ranks(2, save_on_rank_0, job.index_location, **arguments)
    assert job.train_steps(100) == (None, [1] * ROW_COUNT)


def test_superseded_run_saves_and_deletes_no_step(job):
    job.train_steps(2)
    with (
        pytest.raises(RunSupersededError),
        job.start_run({"max_to_keep": 1}) as (loader, _, checkpointer),
    ):
        batch = next(loader)
        job.train_steps(0, supersede=True)
        checkpointer.save_checkpoint(batch, model=ocp.args.JsonSave([]))
    assert job.train_steps(100) == (2, [1] * ROW_COUNT)


def test_restart_does_not_fall_behind_a_lost_model(job):
    job.train_steps(3)
    shutil.rmtree(job.model_directory / "3")
    with pytest.raises(CheckpointError, match="has saved another since"):
        job.train_steps(1)
    shutil.rmtree(job.model_directory)
    with pytest.raises(CheckpointError, match="its rows would repeat"):
        job.train_steps(1)


def test_rollback_names_the_step_to_resume(job):
    options = {"manager_options": {"step_prefix": "step", "enable_async_checkpointing": False}}
    job.train_steps(3, **options)
    target = next(c for c in list_checkpoints(job.data_directory) if c.step == 2)
    roll_back_to_checkpoint(job.data_directory, target.checkpoint_id)
    with pytest.raises(RolledBackError, match="the model of loader step 2 with no later step left"):
        job.train_steps(1, **options)
    shutil.rmtree(job.model_directory / "step_3")
    assert job.train_steps(100, **options) == (2, [1] * ROW_COUNT)


def test_saves_follow_the_policy_of_the_manager(job):
    with job.start_run({"save_interval_steps": 3}) as (loader, manager, checkpointer):
        for batch in islice(loader, 4):
            checkpointer.save_checkpoint(batch)
        assert [checkpointer.save_checkpoint(batch, force=True) for _ in "ab"] == [True, False]
        assert manager.all_steps() == [1, 3, 4]
        with pytest.raises(ConfigurationError, match="'loader' is reserved"):
            checkpointer.save_checkpoint(batch, loader=ocp.args.JsonSave({}))
        with pytest.raises(ConfigurationError, match="before the first batch"):
            OrbaxCheckpointer(loader, manager)


def test_step_without_a_loader_state_is_refused(job):
    with ocp.CheckpointManager(job.model_directory) as manager:
        manager.save(7, args=ocp.args.Composite(model=ocp.args.JsonSave([])))
    with pytest.raises(
        CheckpointError, match="step 7 of the CheckpointManager has no valid loader"
    ):
        job.train_steps(1)


def test_handler_restores_an_older_step_without_the_checkpointer(job):
    job.train_steps(3)
    with ocp.CheckpointManager(job.model_directory) as manager:
        assert manager.restore(3).loader["step"] == 3
        with job.create_loader(read_only=True) as loader:
            manager.restore(2, args=ocp.args.Composite(loader=LoaderRestore(loader)))
            assert next(loader).step == 2
    with job.create_loader(read_only=True) as loader:
        ocp.Checkpointer(ocp.CompositeCheckpointHandler()).restore(
            job.model_directory / "1", args=ocp.args.Composite(loader=LoaderRestore(loader))
        )
        assert next(loader).step == 1
