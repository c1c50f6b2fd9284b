"""A resumed Lightning run has the counters, learning rates and weights of an uninterrupted one."""

import shutil
from functools import partial
from pathlib import Path

import pytest
import torch

pytest.importorskip("lightning")

from lightning.pytorch.callbacks import (
    BackboneFinetuning,
    EMAWeightAveraging,
    GradientAccumulationScheduler,
    ModelCheckpoint,
    OnExceptionCheckpoint,
    StochasticWeightAveraging,
    WeightAveraging,
)

from exactstream.integrations.lightning import LoaderDataModule
from tests.integrations import test_lightning
from tests.integrations.jobs import run_workers
from tests.integrations.test_lightning import RowCounter, fit_until_failure

create_loader, create_trainer = test_lightning.create_loader, test_lightning.create_trainer
pytestmark = test_lightning.pytestmark


class RecordingModule(RowCounter):
    def __init__(self):
        super().__init__()
        self.records = []

    def configure_optimizers(self):
        optimizer = super().configure_optimizers()
        return [optimizer], [torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)]

    def training_step(self, batch, batch_idx):
        self.records.append((batch.step, self.current_epoch, batch_idx, self.global_step))
        return super().training_step(batch)


class ValidatingModule(RecordingModule):
    def validation_step(self, batch):
        pass


class AccumulatingModule(RecordingModule):
    """Its optimizer steps ignore the ends of epochs."""

    automatic_optimization = False

    def training_step(self, batch, batch_idx):
        self.manual_backward(super().training_step(batch, batch_idx))
        if batch.step % 3 == 2 or batch.step == 7:
            self.optimizers().step()
            self.optimizers().zero_grad()


@pytest.fixture
def fit_model(create_loader, create_trainer):
    def fit_model(model, path=None, callbacks=(), schedule=None, **settings):
        callbacks = [*callbacks, *([GradientAccumulationScheduler(schedule)] if schedule else [])]
        create_validation_loader = partial(create_loader, checkpoint_location=None, epoch_count=1)
        trainer = create_trainer(callbacks=callbacks, num_sanity_val_steps=0, **settings)
        data_module = LoaderDataModule(create_loader, create_validation_loader)
        trainer.fit(model, data_module, ckpt_path=path)
        return model

    return fit_model


def check_resumed_model(model, expected):
    assert model.counts.tolist() == expected.counts.tolist()
    assert model.records == expected.records[len(expected.records) - len(model.records) :]


@pytest.mark.parametrize(
    ("model_type", "trigger", "settings"),
    [
        (RecordingModule, {"every_n_train_steps": 1}, {"accumulate_grad_batches": 3}),
        (RecordingModule, {"every_n_train_steps": 1}, {"schedule": {0: 2, 1: 3}}),
        (RecordingModule, {"every_n_train_steps": 2}, {"limit_train_batches": 3, "max_epochs": 3}),
        (RecordingModule, {}, {"limit_train_batches": 3, "max_steps": 9}),
        (ValidatingModule, {}, {"max_epochs": 2, "max_steps": 9}),
        (ValidatingModule, {"save_on_train_epoch_end": False}, {"limit_train_batches": 3}),
        (AccumulatingModule, {}, {"max_epochs": 2}),
    ],
    ids=str,
)
def test_resume_equals_an_uninterrupted_run(fit_model, tmp_path, model_type, trigger, settings):
    callback = ModelCheckpoint(tmp_path / "model", save_top_k=-1, **trigger)
    expected = fit_model(model_type(), callbacks=[callback], **settings)
    paths = sorted((tmp_path / "model").iterdir())
    assert len(paths) >= 2
    for path in paths:
        model = fit_model(model_type(), path, enable_checkpointing=False, **settings)
        check_resumed_model(model, expected)


def test_early_stop_uses_up_no_epoch(fit_model, tmp_path):
    """`max_time` and `should_stop` also make Lightning count an unfinished epoch."""
    expected = fit_model(RecordingModule(), max_epochs=2, enable_checkpointing=False)
    callback = ModelCheckpoint(tmp_path / "model")
    fit_model(RecordingModule(), callbacks=[callback], max_steps=2)
    model = fit_model(RecordingModule(), callback.best_model_path, max_epochs=2)
    check_resumed_model(model, expected)


def test_exception_before_the_last_batch_uses_up_no_epoch(
    fit_model, create_loader, create_trainer, tmp_path
):
    class FailingModule(RecordingModule):
        def on_before_batch_transfer(self, batch, dataloader_idx):
            if batch.is_last_in_epoch:
                raise RuntimeError("injected failure")
            return batch

    expected = fit_model(ValidatingModule(), max_epochs=2, enable_checkpointing=False)
    callback = OnExceptionCheckpoint(tmp_path)
    fit_until_failure(create_trainer(callbacks=callback), FailingModule(), create_loader)
    check_resumed_model(fit_model(ValidatingModule(), callback.ckpt_path, max_epochs=2), expected)


@pytest.mark.parametrize("trigger", [{"every_n_train_steps": 4}, {}], ids=str)
def test_checkpoint_of_4c9f779_at_the_end_of_an_epoch(fit_model, tmp_path, trigger):
    callback = ModelCheckpoint(tmp_path, "{step}", save_top_k=-1, **trigger)
    expected = fit_model(ValidatingModule(), callbacks=[callback], max_epochs=2, max_steps=9)
    checkpoint = torch.load(path := tmp_path / "step=4.ckpt")
    state = checkpoint["LoaderDataModule"]
    checkpoint["LoaderDataModule"] = {key: state[key] for key in ("global_step", "loader")}
    torch.save(checkpoint, path)
    check_resumed_model(fit_model(ValidatingModule(), path, max_epochs=2, max_steps=9), expected)


@pytest.mark.parametrize("step", [1, 3, 4, 7])
def test_resume_during_weight_averaging(fit_model, tmp_path, step):
    def fit_averaged_model(path, *callbacks):
        averaging = StochasticWeightAveraging(0.01, swa_epoch_start=2, annealing_epochs=3)
        callbacks = [averaging, *callbacks]
        return fit_model(RecordingModule(), path, callbacks, max_epochs=4, limit_train_batches=2)

    callback = ModelCheckpoint(tmp_path, "{step}", save_top_k=-1, every_n_train_steps=1)
    expected = fit_averaged_model(None, callback)
    check_resumed_model(fit_averaged_model(tmp_path / f"step={step}.ckpt"), expected)


@pytest.mark.parametrize(
    "create_callback",
    [partial(StochasticWeightAveraging, 0.01, swa_epoch_start=1), EMAWeightAveraging],
    ids=["swa", "ema"],
)
@pytest.mark.parametrize(
    "settings",
    [{}, {"max_epochs": 2}, {"max_epochs": 3}, {"max_epochs": 2, "max_steps": 6}],
    ids=str,
)
def test_resume_of_a_finished_job_has_the_averaged_weights(
    fit_model, tmp_path, create_callback, settings
):
    callback = ModelCheckpoint(tmp_path / "model", save_top_k=-1)
    expected = fit_model(RecordingModule(), None, [create_callback(), callback], **settings)
    for path in sorted((tmp_path / "model").iterdir()):
        model = fit_model(RecordingModule(), path, [create_callback()], **settings)
        check_resumed_model(model, expected)


class PlateauModule(RecordingModule):
    """Each step of its scheduler changes the learning rate or the count of bad epochs."""

    def __init__(self, monitor="validation", interval="epoch"):
        super().__init__()
        self.settings = {"monitor": monitor, "interval": interval}

    def configure_optimizers(self):
        optimizer = torch.optim.SGD(self.parameters(), lr=1)
        scheduler = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.5, patience=0)
        return {"optimizer": optimizer, "lr_scheduler": {"scheduler": scheduler, **self.settings}}

    def training_step(self, batch, batch_idx):
        self.log("step_value", float(batch.step % 3), batch_size=1)
        self.log("mean", float(batch.step), on_step=False, on_epoch=True, batch_size=1)
        return super().training_step(batch, batch_idx)

    def validation_step(self, batch):
        self.log("validation", float(self.global_step), batch_size=1)


def check_resumed_scheduler(model, expected):
    check_resumed_model(model, expected)
    assert model.lr_schedulers().state_dict() == expected.lr_schedulers().state_dict()


@pytest.mark.parametrize(
    ("schedule", "trigger", "settings"),
    [
        ((), {"every_n_train_steps": 1}, {"limit_train_batches": 2}),
        ((), {}, {"limit_train_batches": 3}),  # The second epoch has one batch and no validation.
        ((), {"save_on_train_epoch_end": False}, {"max_epochs": 2}),
        (("mean",), {}, {"limit_train_batches": 2}),
        (("mean",), {"every_n_train_steps": 1}, {}),
        (("mean",), {"every_n_train_steps": 1}, {"accumulate_grad_batches": 3}),
        (("step_value", "step"), {"every_n_train_steps": 1}, {"val_check_interval": 3}),
        (("step_value", "step"), {"every_n_train_steps": 1}, {"accumulate_grad_batches": 3}),
    ],
    ids=str,
)
def test_resume_keeps_the_steps_of_a_plateau_scheduler(
    fit_model, tmp_path, schedule, trigger, settings
):
    expected = fit_model(PlateauModule(*schedule), enable_checkpointing=False, **settings)
    shutil.rmtree(tmp_path / "data")
    callback = ModelCheckpoint(tmp_path / "model", save_top_k=-1, **trigger)
    check_resumed_scheduler(
        fit_model(PlateauModule(*schedule), None, [callback], **settings), expected
    )
    paths = sorted((tmp_path / "model").iterdir())
    assert len(paths) >= 2
    for path in paths:
        model = fit_model(PlateauModule(*schedule), path, enable_checkpointing=False, **settings)
        check_resumed_scheduler(model, expected)


def test_epoch_mean_survives_sigterm_and_a_resize(small_corpus, tmp_path):
    command = Path(__file__).with_name("lightning_plateau_worker.py"), small_corpus.index_location
    records = run_workers(3, *command, tmp_path, 2) + run_workers(2, *command, tmp_path, 0)
    assert sorted(record["step"] for record in records) == [0, 0, 0, 1, 1, 1, 2, 2, 3, 3]
    row_ids = [row_id for record in records for row_id in record["row_ids"]]
    (scheduler,) = torch.load(tmp_path / "last.ckpt")["lr_schedulers"]
    assert scheduler["best"] == pytest.approx(sum(row_ids) / len(row_ids))


_SAVED_BEFORE_VALIDATION = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the save precedes the metric"
)


@pytest.mark.parametrize(
    ("monitor", "saved_step"),
    [("mean", 2), pytest.param("validation", 4, marks=_SAVED_BEFORE_VALIDATION)],
)
def test_plateau_scheduler_resumes_inside_its_metric(fit_model, tmp_path, monitor, saved_step):
    class SavingModule(PlateauModule):
        def on_train_batch_end(self, *_):
            if self.global_step == saved_step:
                self.trainer.save_checkpoint(tmp_path / "manual.ckpt")

    expected = fit_model(SavingModule(monitor), enable_checkpointing=False)
    model = fit_model(PlateauModule(monitor), tmp_path / "manual.ckpt", enable_checkpointing=False)
    check_resumed_scheduler(model, expected)


@pytest.mark.parametrize(
    ("trigger", "settings"),
    [
        ({"every_n_train_steps": 1}, {}),
        ({"every_n_train_steps": 2}, {"max_steps": 6}),
        ({"save_on_train_epoch_end": False}, {}),
        ({}, {"max_steps": 6}),
    ],
    ids=str,
)
def test_resume_keeps_the_update_of_an_average_per_epoch(fit_model, tmp_path, trigger, settings):
    class EpochAveraging(WeightAveraging):
        def should_update(self, step_idx=None, epoch_idx=None):
            return epoch_idx is not None

    callback = ModelCheckpoint(tmp_path / "model", save_top_k=-1, **trigger)
    expected = fit_model(ValidatingModule(), None, [EpochAveraging(), callback], **settings)
    for path in sorted((tmp_path / "model").iterdir()):
        model = fit_model(ValidatingModule(), path, [EpochAveraging()], **settings)
        check_resumed_model(model, expected)


def test_recorded_model_restores_the_groups_of_a_finetuning_callback(fit_model, tmp_path):
    class FinetunedModule(RecordingModule):
        def __init__(self):
            super().__init__()
            self.backbone = torch.nn.Linear(1, 1)

        def configure_optimizers(self):
            return torch.optim.SGD([self.counts], lr=1)

    def fit_finetuned_model(path):
        """Without `save_last`, Lightning finds no file, and the adapter loads the recorded one."""
        callbacks = [BackboneFinetuning(1), ModelCheckpoint(tmp_path, every_n_train_steps=6)]
        return fit_model(FinetunedModule(), path, callbacks)

    expected = fit_finetuned_model(None)
    check_resumed_model(fit_finetuned_model("last"), expected)
