"""The data module in one process, under the trainer settings that affect its data fetcher."""

import json
import os
import pickle
import shutil
import signal
import subprocess
from contextlib import closing, suppress
from functools import partial
from importlib.util import find_spec
from pathlib import Path

import fsspec
import lightning
import pytest
import torch
from lightning.pytorch.callbacks import (
    BatchSizeFinder,
    LearningRateFinder,
    ModelCheckpoint,
    OnExceptionCheckpoint,
    StochasticWeightAveraging,
)
from lightning.pytorch.plugins import AsyncCheckpointIO, TorchCheckpointIO
from lightning.pytorch.plugins.environments import SLURMEnvironment
from lightning.pytorch.tuner import Tuner

from exactstream import (
    CheckpointError,
    Loader,
    LoaderOptions,
    Source,
    build_index,
    list_checkpoints,
    roll_back_to_checkpoint,
)
from exactstream.checkpoint.names import SAVED_MODEL_DIRECTORY
from exactstream.errors import ConfigurationError, RunSupersededError
from exactstream.integrations.lightning import LoaderDataModule
from tests.integrations.jobs import run_workers
from tests.support import minio
from tests.support.loader_jobs import create_corpus, wait_until

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")


class RowCounter(lightning.LightningModule):
    """Its weights are the number of times that each row's gradient was applied."""

    def __init__(self, failing_step=None):
        super().__init__()
        self.counts = torch.nn.Parameter(torch.zeros(50))
        self.failing_step = failing_step

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=1)

    def training_step(self, batch):
        if batch.step == self.failing_step:
            raise RuntimeError("injected failure")
        return -self.counts[batch.collated].sum() * self.trainer.accumulate_grad_batches


class ValidatingRowCounter(RowCounter):
    def __init__(self):
        super().__init__()
        self.validation_passes = []

    def on_validation_start(self):
        self.validation_passes.append([])

    def validation_step(self, batch):
        self.validation_passes[-1] += batch.row_ids


@pytest.fixture
def create_loader(small_corpus, tmp_path):
    return partial(
        Loader,
        small_corpus.index_location,
        global_batch_size=16,
        transform=lambda row: row["text"] and row["id"],
        collate=torch.tensor,
        checkpoint_location=tmp_path / "data",
        epoch_count=2,
    )


@pytest.fixture
def create_trainer(tmp_path):
    return partial(
        lightning.Trainer,
        accelerator="cpu",
        default_root_dir=tmp_path,
        max_epochs=-1,
        logger=False,
        enable_progress_bar=False,
        enable_model_summary=False,
    )


@pytest.fixture
def expected_counts(small_corpus):
    return [2 * (row_id in small_corpus.good_row_ids) for row_id in range(50)]


@pytest.mark.parametrize("model_type", [RowCounter, ValidatingRowCounter])
@pytest.mark.parametrize("trigger", [{"every_n_train_steps": 1}, {"every_n_epochs": 1}], ids=str)
@pytest.mark.parametrize(
    "settings",
    [
        {},
        {"max_epochs": 2},
        {"max_steps": 8},
        {"accumulate_grad_batches": 3, "val_check_interval": 2},
        {"accumulate_grad_batches": 2, "limit_train_batches": 3},
        {"reload_dataloaders_every_n_epochs": 1},
    ],
    ids=str,
)
def test_resume_from_every_checkpoint_applies_each_row_once_per_epoch(
    create_loader, create_trainer, expected_counts, tmp_path, settings, trigger, model_type
):
    def fit_model(checkpoint_path=None, **arguments):
        model = model_type()
        create_validation_loader = partial(create_loader, checkpoint_location=None, epoch_count=1)
        data_module = LoaderDataModule(create_loader, create_validation_loader)
        create_trainer(**settings, **arguments).fit(model, data_module, ckpt_path=checkpoint_path)
        return model.counts.tolist()

    callback = ModelCheckpoint(tmp_path / "model", save_top_k=-1, **trigger)
    assert fit_model(callbacks=callback) == expected_counts
    paths = sorted((tmp_path / "model").iterdir())
    assert len(paths) >= 2
    for path in paths:
        assert fit_model(path, enable_checkpointing=False) == expected_counts, path.name


@pytest.mark.parametrize("accumulation_count", [1, 2])
@pytest.mark.parametrize("failing_step", range(8))
def test_checkpoint_on_exception_excludes_unapplied_batches(
    create_loader, create_trainer, expected_counts, tmp_path, failing_step, accumulation_count
):
    create_trainer = partial(create_trainer, accumulate_grad_batches=accumulation_count)
    callback = OnExceptionCheckpoint(tmp_path)
    with pytest.raises(RuntimeError, match="injected failure"):
        trainer = create_trainer(callbacks=callback)
        trainer.fit(RowCounter(failing_step), LoaderDataModule(create_loader))
    model = RowCounter()
    create_trainer().fit(model, LoaderDataModule(create_loader), ckpt_path=callback.ckpt_path)
    assert model.counts.tolist() == expected_counts


def test_new_model_starts_at_step_0_and_can_be_saved_after_fit(
    create_loader, create_trainer, expected_counts, tmp_path
):
    data_module = LoaderDataModule(create_loader)
    for max_steps in (5, 2):
        trainer = create_trainer(max_steps=max_steps, enable_checkpointing=False)
        trainer.fit(RowCounter(), data_module)
    trainer.save_checkpoint(tmp_path / "final.ckpt")
    create_trainer().fit(model := RowCounter(), data_module, ckpt_path=tmp_path / "final.ckpt")
    assert model.counts.tolist() == expected_counts


def test_second_fit_continues_the_first(create_loader, create_trainer, expected_counts):
    model, data_module = RowCounter(), LoaderDataModule(create_loader)
    trainer = create_trainer(max_steps=2)
    trainer.fit(model, data_module)
    trainer.fit_loop.epoch_loop.max_steps = 8
    trainer.fit(model, data_module)
    assert model.counts.tolist() == expected_counts


def test_each_validation_pass_delivers_each_row_once(create_loader, create_trainer, small_corpus):
    create_validation_loader = partial(create_loader, checkpoint_location=None, epoch_count=1)
    model = ValidatingRowCounter()
    trainer = create_trainer(val_check_interval=2)
    trainer.fit(model, LoaderDataModule(create_loader, create_validation_loader))
    sanity_check, *passes = model.validation_passes
    assert len(sanity_check) == 32
    assert [sorted(row_ids) for row_ids in passes] == [small_corpus.good_row_ids] * 4


def test_checkpoint_without_loader_state_is_refused(create_loader, create_trainer):
    trainer = create_trainer(max_steps=2)
    trainer.fit(RowCounter(), LoaderDataModule(create_loader))
    path = trainer.checkpoint_callback.best_model_path
    checkpoint = torch.load(path)
    del checkpoint["LoaderDataModule"]
    torch.save(checkpoint, path)
    with pytest.raises(ConfigurationError, match=r"global_step=2 .* its checkpoint has none"):
        create_trainer().fit(RowCounter(), LoaderDataModule(create_loader), ckpt_path=path)


def test_plain_loader_is_refused(create_loader, create_trainer):
    with create_loader() as loader, pytest.raises(ConfigurationError, match="LoaderDataModule"):
        create_trainer().fit(RowCounter(), loader)


def test_training_step_with_an_iterator_is_refused(create_loader, create_trainer):
    class IteratingRowCounter(RowCounter):
        def training_step(self, dataloader_iter):
            return super().training_step(next(dataloader_iter)[0])

    with pytest.raises(ConfigurationError, match="instead of `dataloader_iter`"):
        create_trainer().fit(IteratingRowCounter(), LoaderDataModule(create_loader))


def test_slurm_requeue_signal_within_an_optimizer_step(
    create_loader, create_trainer, expected_counts, tmp_path, monkeypatch
):
    class SignaledRowCounter(RowCounter):
        def optimizer_step(self, *arguments):
            super().optimizer_step(*arguments)
            if self.global_step == 1:  # The weights are now one step ahead of `global_step`.
                signal.raise_signal(signal.SIGUSR1)

    (tmp_path / "scontrol").write_text('#!/bin/sh\necho "$@" >> "$0.log"\n')
    (tmp_path / "scontrol").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    for name, value in {"JOB_ID": 7, "NTASKS": 1, "PROCID": 0, "LOCALID": 0}.items():
        monkeypatch.setenv(f"SLURM_{name}", str(value))
    trainer = create_trainer(plugins=SLURMEnvironment(), enable_checkpointing=False)
    trainer.fit(SignaledRowCounter(), LoaderDataModule(create_loader))
    assert (tmp_path / "scontrol.log").read_text() == "requeue 7\n"
    create_trainer().fit(model := RowCounter(), LoaderDataModule(create_loader), ckpt_path="hpc")
    assert model.counts.tolist() == expected_counts


def test_exception_between_two_optimizer_steps_saves_nothing(
    create_loader, create_trainer, tmp_path
):
    class TwoOptimizers(RowCounter):
        def configure_optimizers(self):
            return [torch.optim.SGD(self.parameters(), lr=0.5) for _ in range(2)]

        def training_step(self, batch):
            self.manual_backward(super().training_step(batch))
            self.optimizers()[0].step()
            raise RuntimeError("injected failure")

    model = TwoOptimizers()
    model.automatic_optimization = False
    trainer = create_trainer(callbacks=OnExceptionCheckpoint(tmp_path))
    with pytest.raises(CheckpointError, match="after 1 of 2 optimizers"):
        trainer.fit(model, LoaderDataModule(create_loader))
    assert not list(tmp_path.glob("*.ckpt"))


@pytest.mark.parametrize("is_asynchronous", [False, True])
def test_retention_keeps_the_last_resumable_checkpoint(
    create_loader, create_trainer, expected_counts, tmp_path, is_asynchronous
):
    class SavingRowCounter(RowCounter):
        def on_train_batch_end(self, *_):
            step = self.global_step
            self.trainer.save_checkpoint(tmp_path / f"{step}.ckpt", weights_only=step > 4)
            self.trainer.strategy.checkpoint_io.teardown()  # Waits for an asynchronous write.

    create_loader = partial(create_loader, options=LoaderOptions(retained_checkpoint_count=1))
    plugins = AsyncCheckpointIO() if is_asynchronous else None
    trainer = create_trainer(plugins=plugins, enable_checkpointing=False)
    trainer.fit(SavingRowCounter(), LoaderDataModule(create_loader))
    assert list_checkpoints(tmp_path / "data")[0].step == 4
    model = RowCounter()
    create_trainer().fit(model, LoaderDataModule(create_loader), ckpt_path=tmp_path / "4.ckpt")
    assert model.counts.tolist() == expected_counts


def fit_until_failure(trainer, model, create_loader, **arguments):
    with pytest.raises(RuntimeError, match="injected failure"):
        trainer.fit(model, LoaderDataModule(create_loader), **arguments)


@pytest.fixture
def model_url(bucket, monkeypatch):
    pytest.importorskip("s3fs").S3FileSystem.clear_instance_cache()
    configuration = pytest.importorskip("fsspec.config").conf
    monkeypatch.setitem(configuration, "s3", {"endpoint_url": bucket.endpoint})
    return f"{bucket.url}/model"


def test_last_checkpoint_on_an_object_store(
    create_loader, create_trainer, expected_counts, model_url
):
    create_callback = partial(ModelCheckpoint, model_url, every_n_train_steps=2, save_last=True)
    fit_until_failure(create_trainer(callbacks=create_callback()), RowCounter(5), create_loader)
    trainer, model = create_trainer(callbacks=create_callback()), RowCounter(failing_step=3)
    trainer.fit(model, LoaderDataModule(create_loader), ckpt_path="last")
    assert model.counts.tolist() == expected_counts


@pytest.mark.parametrize("save_last", [True, "link"])
def test_other_callbacks_do_not_expire_the_state_of_the_last_checkpoint(
    create_loader, create_trainer, expected_counts, tmp_path, save_last
):
    create_loader = partial(create_loader, options=LoaderOptions(retained_checkpoint_count=1))
    create_callback = partial(
        ModelCheckpoint, tmp_path / "model", every_n_train_steps=4, save_last=save_last
    )
    callbacks = [create_callback(), ModelCheckpoint(tmp_path / "scratch", every_n_train_steps=1)]
    fit_until_failure(create_trainer(callbacks=callbacks), RowCounter(7), create_loader)
    shutil.rmtree(tmp_path / "scratch")
    assert list_checkpoints(tmp_path / "data")[0].step == 4
    trainer, model = create_trainer(callbacks=create_callback()), RowCounter(failing_step=3)
    trainer.fit(model, LoaderDataModule(create_loader), ckpt_path="last")
    assert model.counts.tolist() == expected_counts


def test_modification_time_does_not_select_an_older_model(
    create_loader, create_trainer, expected_counts, tmp_path
):
    create_callback = partial(
        ModelCheckpoint, tmp_path, "{step}", every_n_train_steps=2, save_last=True, save_top_k=-1
    )
    fit_until_failure(create_trainer(callbacks=create_callback()), RowCounter(7), create_loader)
    shutil.copy(tmp_path / "step=2.ckpt", tmp_path / "last-v1.ckpt")
    trainer, model = create_trainer(callbacks=create_callback()), RowCounter(failing_step=5)
    trainer.fit(model, LoaderDataModule(create_loader), ckpt_path="last")
    assert model.counts.tolist() == expected_counts


@pytest.mark.parametrize("is_resumed", [False, True])
def test_learning_rate_finder_consumes_no_rows(
    create_loader, create_trainer, expected_counts, tmp_path, is_resumed
):
    def create_searching_trainer():
        finder = LearningRateFinder(
            num_training_steps=3, early_stop_threshold=None, update_attr=False
        )
        callback = ModelCheckpoint(tmp_path / "model", every_n_train_steps=2, save_last=True)
        return create_trainer(callbacks=[finder, callback])

    if is_resumed:
        fit_until_failure(create_searching_trainer(), RowCounter(7), create_loader)
    model = RowCounter()
    create_searching_trainer().fit(model, LoaderDataModule(create_loader), ckpt_path="last")
    assert model.counts.tolist() == expected_counts


@pytest.mark.parametrize("has_batch_count", [True, False], ids=["current", "4c9f779"])
@pytest.mark.parametrize("failing_step", [4, 5])
def test_resume_keeps_the_batches_of_each_optimizer_step(
    create_loader, create_trainer, tmp_path, failing_step, has_batch_count
):
    create_loader = partial(create_loader, global_batch_size=4)
    create_trainer = partial(create_trainer, accumulate_grad_batches=3, max_steps=4)
    callback = OnExceptionCheckpoint(tmp_path)
    fit_until_failure(create_trainer(callbacks=callback), RowCounter(failing_step), create_loader)
    if not has_batch_count:
        checkpoint = torch.load(callback.ckpt_path)
        checkpoint["LoaderDataModule"].pop("batch_count", None)
        torch.save(checkpoint, callback.ckpt_path)
    model = RowCounter()
    trainer = create_trainer()
    trainer.fit(model, LoaderDataModule(create_loader), ckpt_path=callback.ckpt_path)
    assert trainer.fit_loop.total_batch_idx == 4 * 3 - 1
    assert model.counts.tolist().count(1) == 4 * 3 * 4


@pytest.mark.parametrize("is_automatic", [True, False])
def test_exception_within_an_optimizer_step_saves_nothing(
    create_loader, create_trainer, tmp_path, is_automatic
):
    class FailingOptimizer(torch.optim.Optimizer):
        def step(self, closure):
            closure()
            raise RuntimeError("injected failure")

    class InterruptedRowCounter(RowCounter):
        def configure_optimizers(self):
            return FailingOptimizer(self.parameters(), {})

        def training_step(self, batch):
            return super().training_step(batch) if is_automatic else self.optimizers().step()

    model = InterruptedRowCounter()
    model.automatic_optimization = is_automatic
    trainer = create_trainer(callbacks=OnExceptionCheckpoint(tmp_path))
    with pytest.raises(CheckpointError, match="interrupted optimizer"):
        trainer.fit(model, LoaderDataModule(create_loader))
    with pytest.raises(CheckpointError, match="no loader state matches"):
        trainer.save_checkpoint(tmp_path / "final.ckpt")
    assert not list(tmp_path.glob("*.ckpt"))


def test_save_after_an_interrupted_fit_replaces_no_checkpoint(
    create_loader, create_trainer, expected_counts, tmp_path
):
    path = tmp_path / "model.ckpt"
    (trainer := create_trainer(max_steps=2)).fit(RowCounter(), LoaderDataModule(create_loader))
    trainer.save_checkpoint(path)
    fit_until_failure(trainer := create_trainer(), RowCounter(3), create_loader, ckpt_path=path)
    with pytest.raises(CheckpointError, match="save_on_exception=True"):
        trainer.save_checkpoint(path)
    trainer = create_trainer(callbacks=ModelCheckpoint(save_on_exception=True))
    fit_until_failure(trainer, RowCounter(3), create_loader, ckpt_path=path)
    trainer.save_checkpoint(path)
    create_trainer().fit(model := RowCounter(2), LoaderDataModule(create_loader), ckpt_path=path)
    assert model.counts.tolist() == expected_counts


def test_steps_of_an_unwrapped_optimizer_are_recorded(
    create_loader, create_trainer, expected_counts, tmp_path
):
    class ManualRowCounter(RowCounter):
        automatic_optimization = False

        def training_step(self, batch):
            self.manual_backward(super().training_step(batch))
            (optimizer := self.optimizers(use_pl_optimizer=False)).step()
            optimizer.zero_grad()

        def on_train_batch_end(self, *_):
            self.trainer.save_checkpoint(path)

    path, model = tmp_path / "model.ckpt", ManualRowCounter()
    fit_until_failure(create_trainer(), ManualRowCounter(3), create_loader)
    create_trainer().fit(model, LoaderDataModule(create_loader), ckpt_path=path)
    assert model.counts.tolist() == expected_counts


@pytest.mark.parametrize("limit", [{"min_steps": 20}, {"min_epochs": 20}], ids=str)
def test_training_stops_with_the_loader_below_a_minimum(create_loader, create_trainer, limit):
    trainer = create_trainer(max_epochs=30, **limit)
    trainer.fit(RowCounter(), LoaderDataModule(create_loader))
    assert (trainer.global_step, trainer.current_epoch) == (8, 2)


class ScheduledRowCounter(RowCounter):
    def configure_optimizers(self):
        optimizer, step_count = (
            super().configure_optimizers(),
            self.trainer.estimated_stepping_batches,
        )
        scheduler = torch.optim.lr_scheduler.ConstantLR(optimizer, 1, step_count)
        return [optimizer], [{"scheduler": scheduler, "interval": "step"}]


@pytest.mark.parametrize(("save_last", "is_named"), [(True, False), (False, False), (False, True)])
def test_estimate_of_the_step_count_does_not_disturb_a_resume(
    create_loader, create_trainer, expected_counts, tmp_path, save_last, is_named
):
    def create_limited_trainer():
        callback = ModelCheckpoint(tmp_path, "{step}", every_n_train_steps=3, save_last=save_last)
        return create_trainer(callbacks=callback, max_epochs=2, max_steps=8)

    fit_until_failure(create_limited_trainer(), ScheduledRowCounter(5), create_loader)
    model, path = ScheduledRowCounter(2), tmp_path / "step=3.ckpt" if is_named else "last"
    create_limited_trainer().fit(model, LoaderDataModule(create_loader), ckpt_path=path)
    assert model.counts.tolist() == expected_counts
    assert (model.lr_schedulers().last_epoch, model.lr_schedulers().total_iters) == (8, 8)


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_script_with_a_tuner_can_be_restarted(
    create_loader, create_trainer, expected_counts, tmp_path, is_rolled_back
):
    def run_script(model):
        callback = ModelCheckpoint(tmp_path / "model", every_n_train_steps=2, save_last=True)
        trainer, data_module = create_trainer(callbacks=callback), LoaderDataModule(create_loader)
        Tuner(trainer).lr_find(model, datamodule=data_module, num_training=2, update_attr=False)
        trainer.fit(model, data_module, ckpt_path="last")
        return model.counts.tolist()

    with pytest.raises(RuntimeError, match="injected failure"):
        run_script(RowCounter(3))
    if is_rolled_back:
        roll_back_to_first_checkpoint(tmp_path / "data")
    for _ in range(2):  # The second launch finds a finished job.
        assert run_script(RowCounter()) == expected_counts


def test_named_checkpoint_is_resumed_after_the_learning_rate_finder(
    create_loader, create_trainer, expected_counts, tmp_path
):
    callback = ModelCheckpoint(tmp_path, "{step}", every_n_train_steps=2, save_top_k=-1)
    fit_until_failure(create_trainer(callbacks=callback), RowCounter(5), create_loader)
    trainer = create_trainer(callbacks=LearningRateFinder(num_training_steps=2, update_attr=False))
    model = RowCounter(failing_step=1)
    trainer.fit(model, LoaderDataModule(create_loader), ckpt_path=tmp_path / "step=2.ckpt")
    assert (trainer.global_step, model.counts.tolist()) == (8, expected_counts)


@pytest.mark.parametrize("failing_step", [0, 1, 3])
def test_exception_shifts_no_optimizer_step_of_a_later_resume(
    create_loader, create_trainer, tmp_path, failing_step
):
    create_loader = partial(create_loader, global_batch_size=4)
    create_trainer = partial(create_trainer, accumulate_grad_batches=3, max_steps=4)
    first, second = OnExceptionCheckpoint(tmp_path), ModelCheckpoint(every_n_train_steps=2)
    fit_until_failure(create_trainer(callbacks=first), RowCounter(failing_step), create_loader)
    trainer = create_trainer(callbacks=second)
    fit_until_failure(trainer, RowCounter(7), create_loader, ckpt_path=first.ckpt_path)
    model = RowCounter()
    create_trainer().fit(model, LoaderDataModule(create_loader), ckpt_path=second.best_model_path)
    assert model.counts.tolist().count(1) == 4 * 3 * 4


@pytest.mark.parametrize("is_named", [False, True])
@pytest.mark.parametrize("hook_name", ["setup", "configure_optimizers", "on_fit_start"])
def test_hook_that_reads_batches_does_not_disturb_a_resume(
    create_loader, create_trainer, expected_counts, tmp_path, hook_name, is_named
):
    def run_script(model, path):
        def read_samples(*arguments, **keywords):
            batches = trainer.datamodule.train_dataloader()
            assert [batch.is_last_in_epoch for batch in batches].count(True) == 1
            assert next(iter(batches)).rows
            return hook(*arguments, **keywords)

        hook = getattr(model, hook_name)
        setattr(model, hook_name, read_samples)
        callback = ModelCheckpoint(tmp_path, every_n_train_steps=3, save_last=True)
        (trainer := create_trainer(callbacks=callback, max_steps=8)).fit(
            model, LoaderDataModule(create_loader), ckpt_path=path
        )

    with pytest.raises(RuntimeError, match="injected failure"):
        run_script(ScheduledRowCounter(5), None)
    run_script(model := ScheduledRowCounter(2), tmp_path / "last.ckpt" if is_named else "last")
    assert (model.counts.tolist(), model.lr_schedulers().last_epoch) == (expected_counts, 8)


@pytest.mark.parametrize("is_callback", [False, True])
@pytest.mark.parametrize("saved_step", [3, 7])  # After step 7, the finder exhausts the loader.
def test_batch_size_finder_does_not_disturb_a_resume(
    create_loader, create_trainer, expected_counts, tmp_path, saved_step, is_callback
):
    def run_script(model):
        model.batch_size, settings = 1, {"steps_per_trial": 1, "max_trials": 2}
        callback = ModelCheckpoint(tmp_path, every_n_train_steps=saved_step, save_last=True)
        trainer = create_trainer(callbacks=[callback] + [BatchSizeFinder(**settings)] * is_callback)
        data_module = LoaderDataModule(create_loader)
        if not is_callback:
            Tuner(trainer).scale_batch_size(model, datamodule=data_module, **settings)
        trainer.fit(model, data_module, ckpt_path="last")

    with pytest.raises(RuntimeError, match="injected failure"):
        run_script(ScheduledRowCounter(saved_step))
    run_script(model := ScheduledRowCounter())
    assert (model.counts.tolist(), model.lr_schedulers().last_epoch) == (expected_counts, 8)


@pytest.mark.parametrize("save_last", [None, True, "link"])
def test_manual_save_is_recorded_beside_the_default_callback(
    create_loader, create_trainer, expected_counts, tmp_path, save_last
):
    def create_trainer(create_trainer=create_trainer):
        return create_trainer(callbacks=save_last and ModelCheckpoint(save_last=save_last))

    class SavingRowCounter(RowCounter):
        def on_train_batch_end(self, *_):
            self.trainer.save_checkpoint(tmp_path / f"manual-{self.global_step}.ckpt")

    fit_until_failure(create_trainer(), SavingRowCounter(2), create_loader)
    with pytest.raises(CheckpointError, match=r"manual-2\.ckpt"):
        create_trainer().fit(RowCounter(), LoaderDataModule(create_loader))
    create_trainer().fit(model := RowCounter(1), LoaderDataModule(create_loader), ckpt_path="last")
    assert model.counts.tolist() == expected_counts


def roll_back_to_first_checkpoint(location):
    roll_back_to_checkpoint(location, list_checkpoints(location)[0].checkpoint_id)


@pytest.mark.parametrize(
    ("method_name", "file_name"), [("save_checkpoint", "model"), ("remove_checkpoint", "{step}")]
)
def test_superseded_run_changes_no_model_on_an_object_store(
    create_loader, create_trainer, tmp_path, model_url, method_name, file_name
):
    def call_after_rollback(*arguments, **keywords):
        if trainer.global_step == 4:  # The run has just checked that it is not superseded.
            roll_back_to_first_checkpoint(tmp_path / "data")
        method(*arguments, **keywords)

    callback = ModelCheckpoint(model_url, file_name, every_n_train_steps=2)
    trainer = create_trainer(callbacks=callback)
    method = getattr(plugin := trainer.strategy.checkpoint_io, method_name)
    setattr(plugin, method_name, call_after_rollback)
    with pytest.raises(RunSupersededError):
        trainer.fit(RowCounter(), LoaderDataModule(create_loader))
    url = callback.format_checkpoint_name({"step": 2})
    assert callback.file_exists(url, trainer)
    assert plugin.load_checkpoint(url)["global_step"] == 2


def test_run_whose_backup_a_successor_deleted_is_superseded(
    create_loader, create_trainer, model_url
):
    def save_before_takeover(*arguments, **keywords):
        save(*arguments, **keywords)
        if trainer.global_step == 4:
            successor = create_trainer(callbacks=create_callback())
            take_over = partial(create_loader, supersede=True)
            fit_until_failure(successor, RowCounter(5), take_over, ckpt_path="last")

    create_callback = partial(
        ModelCheckpoint, model_url, "last", every_n_train_steps=2, enable_version_counter=False
    )
    trainer = create_trainer(callbacks=create_callback())
    save = (plugin := trainer.strategy.checkpoint_io).save_checkpoint
    plugin.save_checkpoint = save_before_takeover
    with pytest.raises(RunSupersededError):
        trainer.fit(RowCounter(), LoaderDataModule(create_loader))


@pytest.mark.parametrize("is_deleted", [False, True])
def test_late_request_does_not_lose_the_model_of_a_successor(
    create_loader, create_trainer, expected_counts, model_url, is_deleted
):
    def create_saving_trainer():
        return create_trainer(
            callbacks=ModelCheckpoint(
                model_url, "last", every_n_train_steps=2, enable_version_counter=False
            )
        )

    file_system, url = pytest.importorskip("s3fs").S3FileSystem(), f"{model_url}/last.ckpt"
    fit_until_failure(create_saving_trainer(), RowCounter(3), create_loader)
    outdated_model = file_system.cat_file(url)
    fit_until_failure(create_saving_trainer(), RowCounter(7), create_loader, ckpt_path="last")
    file_system.rm_file(url) if is_deleted else file_system.pipe_file(url, outdated_model)
    model = RowCounter(failing_step=5)
    create_saving_trainer().fit(model, LoaderDataModule(create_loader), ckpt_path="last")
    assert model.counts.tolist() == expected_counts
    assert len(file_system.ls(f"{model_url}/.exactstream-backups", refresh=True)) == 1


def test_restart_restores_a_replaced_rollback_target(
    create_loader, create_trainer, expected_counts, tmp_path, monkeypatch
):
    def create_saving_trainer():
        return create_trainer(
            callbacks=ModelCheckpoint(
                tmp_path, "last", every_n_train_steps=2, enable_version_counter=False
            )
        )

    def fail_after_rename(path):
        if trainer.global_step == 4:
            raise RuntimeError("injected failure")

    with monkeypatch.context() as patch:
        patch.setattr(
            "exactstream.integrations.trainers.model_directory.sync_entry", fail_after_rename
        )
        fit_until_failure(trainer := create_saving_trainer(), RowCounter(), create_loader)
    roll_back_to_first_checkpoint(tmp_path / "data")
    with pytest.raises(CheckpointError, match=r"pass ckpt_path=.*last\.ckpt"):
        create_saving_trainer().fit(RowCounter(), LoaderDataModule(create_loader), ckpt_path="last")
    model, path = RowCounter(failing_step=1), tmp_path / "last.ckpt"
    create_saving_trainer().fit(model, LoaderDataModule(create_loader), ckpt_path=path)
    assert model.counts.tolist() == expected_counts


class SubclassedPlugin(TorchCheckpointIO):
    def save_checkpoint(self, *arguments, **keywords):
        super().save_checkpoint(*arguments, **keywords)


class ShardingPlugin(TorchCheckpointIO):
    """It writes one pickle for each key."""

    def save_checkpoint(self, checkpoint, path, storage_options=None):
        for key, value in checkpoint.items():
            fsspec.filesystem("s3").pipe_file(f"{path}/{key}", pickle.dumps(value))

    def load_checkpoint(self, path, **_):
        objects = fsspec.filesystem("s3").cat(f"{path}/*")
        return {name.rpartition("/")[2]: pickle.loads(data) for name, data in objects.items()}


@pytest.mark.parametrize("plugin_type", [SubclassedPlugin, ShardingPlugin])
def test_late_deletion_does_not_lose_the_model_of_a_plugin(
    create_loader, create_trainer, expected_counts, model_url, plugin_type
):
    def create_saving_trainer():
        callback = ModelCheckpoint(model_url, "{step}", every_n_train_steps=2)
        return create_trainer(callbacks=callback, plugins=plugin_type())

    fit_until_failure(create_saving_trainer(), RowCounter(5), create_loader)
    fsspec.filesystem("s3").rm(f"{model_url}/step=4.ckpt", recursive=True)
    model = RowCounter(failing_step=3)
    create_saving_trainer().fit(model, LoaderDataModule(create_loader), ckpt_path="last")
    assert model.counts.tolist() == expected_counts
    backups = fsspec.filesystem("s3").ls(f"{model_url}/.exactstream-backups", refresh=True)
    assert len({name.removesuffix(".id") for name in backups}) == 1


@pytest.mark.parametrize("is_manual", [False, True])
def test_models_in_separate_directories_have_one_backup(
    create_loader, create_trainer, model_url, is_manual
):
    class SavingRowCounter(RowCounter):
        def on_train_batch_end(self, *_):
            if is_manual:
                self.trainer.save_checkpoint(f"{model_url}/{self.global_step}/model.ckpt")

    callback = ModelCheckpoint(model_url, "{step}/model", every_n_train_steps=1)
    settings = {"enable_checkpointing": False} if is_manual else {"callbacks": callback}
    create_trainer(max_steps=3, **settings).fit(SavingRowCounter(), LoaderDataModule(create_loader))
    names = fsspec.filesystem("s3", skip_instance_cache=True).find(model_url)
    assert sum(".exactstream-backups" in name for name in names) == 1


def check_resized_job(small_corpus, tmp_path, *options):
    script = Path(__file__).with_name("lightning_sharded_worker.py")
    for process_count, stop_step in ((2, 4), (3, 99)):
        arguments = small_corpus.index_location, tmp_path, stop_step, process_count
        run_workers(process_count, script, *arguments, *options)
    counts = json.loads((tmp_path / "counts.json").read_text())
    assert counts == pytest.approx(
        [int(row_id in small_corpus.good_row_ids) for row_id in range(50)]
    )


@pytest.mark.parametrize("plugin_name", ["SignalingPlugin", "StepSignalPlugin"])
def test_sigterm_stops_all_ranks(small_corpus, tmp_path, plugin_name):
    script, directory = Path(__file__).with_name("lightning_sharded_worker.py"), tmp_path / "model"
    run_workers(2, script, small_corpus.index_location, tmp_path, 99, 2, directory, plugin_name)
    assert [path.name for path in directory.iterdir()] == ["epoch=0-step=2.ckpt"]


@pytest.mark.parametrize("options", [[], ["decoupled"]], ids=str)
def test_deepspeed_steps_at_the_end_of_an_epoch(small_corpus, expected_counts, tmp_path, options):
    if not find_spec("deepspeed"):
        pytest.skip("needs deepspeed")
    script = Path(__file__).with_name("lightning_deepspeed_worker.py")
    run_workers(1, script, small_corpus.index_location, tmp_path, *options)
    results = json.loads((tmp_path / "counts.json").read_text())
    assert results == [pytest.approx(expected_counts)] * 5


def test_ranks_agree_on_a_model_that_rank_0_is_restoring(small_corpus, expected_counts, tmp_path):
    script = Path(__file__).with_name("lightning_sharded_worker.py")
    run_workers(2, script, small_corpus.index_location, tmp_path, 2, 2)
    last_path = (tmp_path / "model/epoch=0-step=2.ckpt").rename(tmp_path / "model/last.ckpt")
    (last_path / "meta.pt").rename(tmp_path / "meta.pt")
    run_workers(2, script, small_corpus.index_location, tmp_path, 99, 2)
    counts = json.loads((tmp_path / "counts.json").read_text())
    assert counts == pytest.approx([count / 2 for count in expected_counts])  # One epoch.


@pytest.mark.parametrize("has_partial_copy", [False, True])
def test_restart_finds_a_sharded_checkpoint(small_corpus, tmp_path, has_partial_copy):
    if has_partial_copy:  # As after a kill on a mount that cannot rename directories.
        (tmp_path / "model/last.ckpt").mkdir(parents=True)
    check_resized_job(small_corpus, tmp_path)


@pytest.mark.parametrize("plugin_name", ["TorchCheckpointIO", "SubclassedPlugin"])
def test_several_processes_save_to_an_object_store(
    small_corpus, tmp_path, bucket, model_url, monkeypatch, plugin_name
):
    monkeypatch.setenv("FSSPEC_S3_ENDPOINT_URL", bucket.endpoint)
    check_resized_job(small_corpus, tmp_path, model_url, plugin_name)


def test_restart_finds_a_model_whose_path_resembles_a_credential(
    create_loader, create_trainer, expected_counts, tmp_path
):
    class SavingRowCounter(RowCounter):
        def on_train_batch_end(self, *_):
            self.trainer.save_checkpoint(tmp_path / "has_secret=false/model.ckpt")

    fit_until_failure(create_trainer(), SavingRowCounter(2), create_loader)
    create_trainer().fit(model := RowCounter(1), LoaderDataModule(create_loader), ckpt_path="last")
    assert model.counts.tolist() == expected_counts


@pytest.mark.parametrize(("epoch_count", "limit"), [(2, None), (3, None), (2, 4), (3, 4)])
def test_averaged_weights_get_their_batch_norm_epoch(
    create_loader, create_trainer, epoch_count, limit
):
    class NormalizingRowCounter(RowCounter):
        def training_step(self, batch):
            self.norm(torch.rand(2, 1))
            return super().training_step(batch)

    def fit_model(epoch_count, limit, **arguments):
        model = NormalizingRowCounter()
        model.norm = torch.nn.BatchNorm1d(1)
        averaging = StochasticWeightAveraging(1.0, swa_epoch_start=1)
        trainer = create_trainer(max_epochs=2, limit_train_batches=limit, callbacks=averaging)
        data_module = LoaderDataModule(partial(create_loader, epoch_count=epoch_count))
        trainer.fit(model, data_module, **arguments)
        return model

    if (epoch_count, limit) != (3, 4):
        with pytest.raises(ConfigurationError, match="epoch_count to at least 3"):
            fit_model(epoch_count, limit)
    assert fit_model(3, 4, ckpt_path="last").norm.num_batches_tracked == 4


def test_late_write_to_one_object_of_a_model_is_detected(
    create_loader, create_trainer, expected_counts, model_url
):
    def fit_model(model, path="last"):
        callback = ModelCheckpoint(
            model_url, "last", every_n_train_steps=2, enable_version_counter=False
        )
        trainer = create_trainer(callbacks=callback, plugins=ShardingPlugin())
        trainer.fit(model, LoaderDataModule(create_loader), ckpt_path=path)

    file_system, url = fsspec.filesystem("s3"), f"{model_url}/last.ckpt/state_dict"
    weights = []
    for failing_step in (3, 5):
        with pytest.raises(RuntimeError, match="injected failure"):
            fit_model(RowCounter(failing_step))
        weights.append(file_system.cat_file(url))
    file_system.pipe_file(url, weights[0])
    with pytest.raises(CheckpointError, match="pass ckpt_path=") as refusal:
        fit_model(RowCounter())
    fit_model(model := RowCounter(3), str(refusal.value).split("'")[1])
    assert model.counts.tolist() == expected_counts


class WrappingPlugin(TorchCheckpointIO):
    def save_checkpoint(self, checkpoint, path, storage_options=None):
        super().save_checkpoint({**checkpoint, "author": "test"}, path)


@pytest.mark.parametrize("plugin_type", [TorchCheckpointIO, AsyncCheckpointIO, WrappingPlugin])
def test_save_after_fit_is_recorded(
    create_loader, create_trainer, expected_counts, tmp_path, plugin_type
):
    create_trainer = partial(create_trainer, enable_checkpointing=False, plugins=plugin_type())
    (trainer := create_trainer(max_steps=2)).fit(RowCounter(), LoaderDataModule(create_loader))
    trainer.save_checkpoint(tmp_path / "final.ckpt")
    with pytest.raises(CheckpointError, match=r"final\.ckpt"):
        create_trainer().fit(RowCounter(), LoaderDataModule(create_loader))
    create_trainer().fit(model := RowCounter(1), LoaderDataModule(create_loader), ckpt_path="last")
    assert model.counts.tolist() == expected_counts


def test_save_after_fit_may_replace_the_objects_of_a_model(
    create_loader, create_trainer, expected_counts, model_url
):
    for max_steps in (2, 8):
        callback = ModelCheckpoint(model_url, every_n_train_steps=2, save_last=True)
        trainer = create_trainer(callbacks=callback, plugins=ShardingPlugin(), max_steps=max_steps)
        trainer.fit(model := RowCounter(), LoaderDataModule(create_loader), ckpt_path="last")
        trainer.save_checkpoint(f"{model_url}/last.ckpt")
    assert model.counts.tolist() == expected_counts


def test_save_after_fit_with_a_plugin_that_writes_elsewhere(
    create_loader, create_trainer, tmp_path
):
    class SuffixPlugin(TorchCheckpointIO):
        def save_checkpoint(self, checkpoint, path, storage_options=None):
            super().save_checkpoint(checkpoint, f"{path}.pt")

    trainer = create_trainer(max_steps=2, enable_checkpointing=False, plugins=SuffixPlugin())
    trainer.fit(RowCounter(), LoaderDataModule(create_loader))
    trainer.save_checkpoint(tmp_path / "final.ckpt")
    with pytest.raises(CheckpointError, match=r"final\.ckpt"):
        create_trainer().fit(RowCounter(), LoaderDataModule(create_loader))


def test_archived_model_is_deleted(create_loader, create_trainer, model_url, monkeypatch):
    def copy_unless_archived(file_system, sources, targets):
        if sources[0].endswith("step=2.ckpt"):
            error = exceptions.ClientError({"Error": {"Code": "InvalidObjectState"}}, "CopyObject")
            raise s3fs.errors.translate_boto_error(error)
        file_system.cp_file(*sources, *targets)

    s3fs = pytest.importorskip("s3fs")
    exceptions = pytest.importorskip("botocore.exceptions")
    file_system = fsspec.url_to_fs(model_url)[0]
    monkeypatch.setattr(file_system, "copy", partial(copy_unless_archived, file_system))
    callback = ModelCheckpoint(model_url, "{step}", every_n_train_steps=2)
    create_trainer(callbacks=callback, max_steps=4).fit(
        RowCounter(), LoaderDataModule(create_loader)
    )
    assert [Path(path).name for path in file_system.glob(f"{model_url}/*.ckpt")] == ["step=4.ckpt"]


@pytest.mark.skipif(not shutil.which("openssl"), reason="SSE-C needs a TLS certificate")
def test_model_with_a_customer_key(
    create_loader, create_trainer, expected_counts, tmp_path, monkeypatch
):
    def create_bucket():
        with suppress(Exception):  # The server is starting.
            return fsspec.filesystem("s3").call_s3("create_bucket", Bucket="encrypted")

    pytest.importorskip("s3fs").S3FileSystem.clear_instance_cache()
    (certificates := tmp_path / ".minio/certs").mkdir(parents=True)
    command = "openssl req -x509 -newkey rsa:2048 -nodes -keyout private.key -out public.crt "
    command += "-subj /CN=127.0.0.1 -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(command.split(), cwd=certificates, check=True)
    server = minio.MinioServer(minio.find_free_port())
    settings = {
        "endpoint_url": f"https://127.0.0.1:{server.port}",
        "key": minio.ACCESS_KEY,
        "secret": minio.SECRET_KEY,
        "client_kwargs": {"verify": str(certificates / "public.crt"), "region_name": minio.REGION},
        "s3_additional_kwargs": {"SSECustomerAlgorithm": "AES256", "SSECustomerKey": "k" * 32},
    }
    monkeypatch.setitem(fsspec.config.conf, "s3", settings)
    create_callback = partial(ModelCheckpoint, "s3://encrypted/model", every_n_train_steps=2)
    with minio.start_process(server, tmp_path / "objects", tmp_path, None):
        wait_until(create_bucket)
        fit_until_failure(create_trainer(callbacks=create_callback()), RowCounter(5), create_loader)
        trainer, model = create_trainer(callbacks=create_callback()), RowCounter(failing_step=3)
        trainer.fit(model, LoaderDataModule(create_loader), ckpt_path="last")
    assert model.counts.tolist() == expected_counts


def test_hook_reads_the_build_of_the_named_model(create_trainer, tmp_path):
    class SamplingModule(RowCounter):
        def setup(self, stage):
            next(iter(self.trainer.datamodule.train_dataloader()))

    def create_loader(row_ids=()):
        source = Source(index, excluded_row_ids=row_ids)
        arguments = {"transform": lambda row: row["id"], "collate": torch.tensor}
        return Loader(
            source, global_batch_size=8, checkpoint_location=tmp_path / "job", **arguments
        )

    index = create_corpus(tmp_path, 48)
    create_trainer = partial(create_trainer, enable_checkpointing=False)
    (trainer := create_trainer(max_steps=1)).fit(RowCounter(), LoaderDataModule(create_loader))
    trainer.save_checkpoint(path := tmp_path / "first.ckpt")
    (tmp_path / "data/added.jsonl").write_text('{"id": 48}\n{"id": 49}\n')
    build_index(tmp_path / "data", index)
    with closing(create_loader()) as loader:  # A new trial, as earlier releases allowed.
        loader.load_state_dict(None)
        loader.state_dict(after_batch=next(loader))
    row_id = trainer.lightning_module.counts.tolist().index(0, 2)
    data_module = LoaderDataModule(partial(create_loader, [row_id]))
    create_trainer().fit(model := SamplingModule(), data_module, ckpt_path=path)
    assert model.counts.tolist() == [int(key not in (row_id, 48, 49)) for key in range(50)]


def test_asynchronous_deepspeed_save_after_fit_is_recorded(small_corpus, tmp_path):
    if not find_spec("deepspeed"):
        pytest.skip("needs deepspeed")
    script = Path(__file__).with_name("lightning_final_save_worker.py")
    run_workers(1, script, small_corpus.index_location, tmp_path)
    assert any((tmp_path / "data" / SAVED_MODEL_DIRECTORY).glob("*"))
