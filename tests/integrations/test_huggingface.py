import errno
import os
import pickle
import re
import shutil
import signal
import time
from functools import partial
from pathlib import Path

import pytest
import torch
from transformers import TrainerCallback, TrainingArguments

from exactstream import (
    Loader,
    LoaderOptions,
    fork_checkpoint,
    list_checkpoints,
    roll_back_to_checkpoint,
)
from exactstream.errors import CheckpointError, ConfigurationError, RolledBackError
from exactstream.integrations.huggingface import LoaderTrainer, find_last_checkpoint
from exactstream.integrations.huggingface.checkpoints import list_zero_types


class RowCounter(torch.nn.Module):
    """Returns a mean loss, so each full step adds 1/7 to the weights of its rows."""

    def __init__(self):
        super().__init__()
        self.counts = torch.nn.Parameter(torch.zeros(51))

    def forward(self, input_ids):
        return {"loss": -self.counts[input_ids].mean()}


@pytest.fixture
def create_trainer(small_corpus, tmp_path):
    create_loader = partial(
        Loader,
        small_corpus.index_location,
        global_batch_size=7,
        transform=lambda row: row["text"] and {"input_ids": [row["id"]]},
        epoch_count=2,
    )
    create_arguments = partial(
        TrainingArguments,
        tmp_path / "model",
        max_steps=100,
        per_device_train_batch_size=3,
        optim="sgd",
        learning_rate=7,
        lr_scheduler_type="constant",
        max_grad_norm=0,
        save_steps=1,
        use_cpu=True,
        disable_tqdm=True,
        include_num_input_tokens_seen="all",
    )

    def create_trainer(
        trainer_type=LoaderTrainer, retained_count=None, location="data", **arguments
    ):
        options = LoaderOptions(retained_checkpoint_count=retained_count)
        return trainer_type(
            RowCounter(),
            create_arguments(**arguments),
            create_loader=partial(
                create_loader, options=options, checkpoint_location=tmp_path / location
            ),
            eval_dataset=[{"input_ids": [0]}],
            padding_row={"input_ids": [50]},
        )

    return create_trainer


def assert_trained_two_epochs(trainer, corpus):
    expected_counts = [2 * (row_id in corpus.good_row_ids) for row_id in range(51)]
    assert trainer.model.counts.tolist() == pytest.approx(expected_counts)
    assert trainer.state.global_step == 14
    assert trainer.state.num_input_tokens_seen == 98


def test_resume_from_every_checkpoint_weights_all_rows_equally(
    create_trainer, small_corpus, tmp_path
):
    (trainer := create_trainer()).train()
    assert_trained_two_epochs(trainer, small_corpus)
    for step in range(1, 15):
        trainer = create_trainer(save_strategy="no")
        trainer.train(str(tmp_path / f"model/checkpoint-{step}"))
        assert_trained_two_epochs(trainer, small_corpus)


def test_overridden_compute_loss_is_weighted(create_trainer, small_corpus):
    class CustomTrainer(LoaderTrainer):
        def compute_loss(self, model, inputs, **arguments):
            return model(**inputs)["loss"]

    trainer = create_trainer(CustomTrainer)
    trainer.train()
    assert_trained_two_epochs(trainer, small_corpus)


def test_resume_at_max_steps_trains_no_further(create_trainer):
    create_trainer(max_steps=3).train()
    assert create_trainer(max_steps=3).train(resume_from_checkpoint=True).global_step == 3


def test_half_written_checkpoints_are_not_resumed(create_trainer, small_corpus, tmp_path):
    assert find_last_checkpoint(tmp_path / "model") is None
    create_trainer(max_steps=12).train()
    (tmp_path / "model/checkpoint-12/trainer_state.json").unlink()
    (tmp_path / "model/checkpoint-11/trainer_state.json").write_text('{"global_step": 11')
    assert find_last_checkpoint(tmp_path / "model") == str(tmp_path / "model/checkpoint-10")
    with pytest.raises(CheckpointError, match="checkpoint-12") as refusal:
        create_trainer().train(True)
    roll_back_to_checkpoint(*re.search(r"rollback (\S+) (\S+)`", str(refusal.value)).groups())
    trainer = create_trainer()
    trainer.train(find_last_checkpoint(tmp_path / "model"))
    assert_trained_two_epochs(trainer, small_corpus)


def test_gradient_accumulation_steps_is_refused(create_trainer):
    with pytest.raises(ConfigurationError, match="gradient_accumulation_steps must be 1, got 4"):
        create_trainer(gradient_accumulation_steps=4)


def call_at_event(trainer, event, step, function):
    """Call `function` at a callback event of the loader's `step`, before the other callbacks."""

    def handle_event(*_, **__):
        if trainer.current_batch.step == step:
            function()

    callback = TrainerCallback()
    setattr(callback, event, handle_event)
    trainer.callback_handler.callbacks.insert(0, callback)


@pytest.mark.parametrize("event", ["on_step_begin", "on_pre_optimizer_step", "on_step_end"])
def test_sigterm_saves_after_the_optimizer_step(create_trainer, small_corpus, event):
    def send_signal():
        signal.raise_signal(signal.SIGTERM)
        while not manager.is_checkpoint_requested:
            time.sleep(0.001)

    original_handler = signal.getsignal(signal.SIGTERM)
    trainer = create_trainer(enable_jit_checkpoint=True, save_strategy="no")
    manager = trainer.callback_handler.callbacks[-1].jit_manager
    manager.kill_wait = 0
    call_at_event(trainer, event, 4, send_signal)
    assert trainer.train().global_step == 5
    assert signal.getsignal(signal.SIGTERM) == original_handler
    (trainer := create_trainer(save_strategy="no")).train(True)
    assert_trained_two_epochs(trainer, small_corpus)


@pytest.mark.parametrize("step", [0, 3])
def test_checkpoint_within_a_step_excludes_its_batch(create_trainer, small_corpus, step):
    trainer = create_trainer(save_strategy="no", max_steps=5)
    save_checkpoint = partial(trainer._save_checkpoint, trainer.model, None)
    call_at_event(trainer, "on_step_begin", step, save_checkpoint)
    trainer.train()
    (trainer := create_trainer(save_strategy="no")).train(True)
    assert_trained_two_epochs(trainer, small_corpus)


def test_interrupted_save_overwrites_no_directory(create_trainer, small_corpus, tmp_path):
    class InterruptedTrainer(LoaderTrainer):
        def _save_rng_state(self, directory):
            raise InterruptedError

    create_trainer(max_steps=3).train()
    files = {path: path.read_bytes() for path in tmp_path.glob("model/checkpoint-3/*")}
    with pytest.raises(InterruptedError):
        create_trainer(InterruptedTrainer).train(tmp_path / "model/checkpoint-2")
    assert files == {path: path.read_bytes() for path in tmp_path.glob("model/checkpoint-3/*")}
    (trainer := create_trainer(save_strategy="no")).train(resume_from_checkpoint=True)
    assert_trained_two_epochs(trainer, small_corpus)


def test_discarded_directory_is_replaced_only_if_it_is_the_last(create_trainer, tmp_path):
    create_trainer(max_steps=5).train()
    roll_back_to_checkpoint(tmp_path / "data", list_checkpoints(tmp_path / "data")[1].checkpoint_id)
    with pytest.raises(RolledBackError, match=r"resume_from_checkpoint='.*/checkpoint-2'"):
        create_trainer().train(tmp_path / "model/checkpoint-4")
    assert create_trainer(max_steps=3, save_strategy="no").train(True).global_step == 3
    (tmp_path / "model/checkpoint-2/trainer_state.json").unlink()
    with pytest.raises(RolledBackError, match="saved at loader step 2"):
        create_trainer().train(True)


@pytest.mark.parametrize("failing_step", [0, 2])
def test_auto_find_batch_size_repeats_no_rows(create_trainer, small_corpus, failing_step):
    def exhaust_memory():
        if trainer._train_batch_size == 3:
            raise RuntimeError("CUDA out of memory.")

    trainer = create_trainer(auto_find_batch_size=True, save_strategy="no")
    call_at_event(trainer, "on_step_begin", failing_step, exhaust_memory)
    if failing_step:
        with pytest.raises(ConfigurationError, match="per_device_train_batch_size of at most 2"):
            trainer.train()
    else:
        trainer.train()
        assert_trained_two_epochs(trainer, small_corpus)


def test_tensor_parallelism_without_replicas_is_refused(create_trainer):
    trainer = create_trainer()
    trainer.model._tp_size = 2
    with pytest.raises(ConfigurationError, match=r"over 2 processes.*replica_count=1"):
        trainer.train()


def test_retention_keeps_the_state_of_the_last_complete_model(create_trainer, tmp_path):
    create_trainer(retained_count=1, max_steps=5).train()
    assert [checkpoint.step for checkpoint in list_checkpoints(tmp_path / "data")] == [4, 5]


def create_evaluating_trainer(create_trainer, best_step, **arguments):
    class EvaluatingTrainer(LoaderTrainer):
        def evaluate(self, *_, **__):
            return {"eval_loss": abs(self.state.global_step - best_step)}

    arguments |= {"eval_strategy": "steps", "eval_steps": 3, "save_steps": 3, "save_total_limit": 1}
    return create_trainer(EvaluatingTrainer, 1, load_best_model_at_end=True, **arguments)


def test_preemption_keeps_the_last_checkpoint_beside_the_best(create_trainer, tmp_path):
    trainer = create_evaluating_trainer(create_trainer, 3, enable_jit_checkpoint=True)
    manager = trainer.callback_handler.callbacks[-1].jit_manager
    request_stop = partial(setattr, manager, "is_checkpoint_requested", True)
    call_at_event(trainer, "on_step_begin", 9, request_stop)
    trainer.train()
    assert sorted(path.name for path in tmp_path.glob("model/*")) == [
        "checkpoint-10",
        "checkpoint-3",
    ]
    (trainer := create_evaluating_trainer(create_trainer, 3)).train(True)
    assert trainer.state.best_model_checkpoint == str(tmp_path / "model/checkpoint-3")
    assert trainer.state.num_input_tokens_seen == 98


def test_last_step_of_the_loader_is_evaluated(create_trainer, small_corpus):
    (trainer := create_evaluating_trainer(create_trainer, 14)).train()
    assert_trained_two_epochs(trainer, small_corpus)


@pytest.mark.parametrize("name", ["model", "model/checkpoint-2"])
def test_unreadable_directory_is_not_taken_for_empty(tmp_path, name):
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).symlink_to(Path(name).name)  # A loop also fails for root.
    with pytest.raises(OSError, match=os.strerror(errno.ELOOP)):
        find_last_checkpoint(tmp_path / "model")


def test_last_directory_with_an_expired_state_is_replaced(create_trainer, tmp_path):
    """Skips carry the loader past the discarded state before the trainer reaches its directory."""
    create_trainer(max_steps=6).train()
    checkpoint_id = list_checkpoints(tmp_path / "data")[1].checkpoint_id
    roll_back_to_checkpoint(tmp_path / "data", checkpoint_id, skip_steps=range(2, 7))
    create_trainer(retained_count=1, max_steps=4).train(True)
    (trainer := create_trainer(retained_count=1)).train(True)
    assert trainer.model.counts.sum().item() == pytest.approx(7 * 9)


def test_fork_replaces_and_rotates_only_its_links(create_trainer, small_corpus, tmp_path):
    create_trainer(max_steps=4).train()
    base = (tmp_path / "model").rename(tmp_path / "base")
    files = {path: path.read_bytes() for path in base.glob("*/*")}
    (tmp_path / "model").mkdir()
    for path in base.iterdir():
        (tmp_path / "model" / path.name).symlink_to(path)
    checkpoint_id = list_checkpoints(tmp_path / "data")[1].checkpoint_id
    fork_checkpoint(tmp_path / "data", checkpoint_id, tmp_path / "fork")
    (trainer := create_trainer(location="fork", save_total_limit=4)).train(True)
    assert_trained_two_epochs(trainer, small_corpus)
    assert len(list(tmp_path.glob("model/*"))) == 4
    assert files == {path: path.read_bytes() for path in base.glob("*/*")}


def test_new_model_needs_a_new_location(create_trainer, small_corpus):
    create_trainer(max_steps=1).train()
    with pytest.raises(CheckpointError, match="use another checkpoint_location"):
        create_trainer().train()
    (trainer := create_trainer(location="other")).train()
    assert_trained_two_epochs(trainer, small_corpus)


def test_sequence_parallelism_is_refused(create_trainer):
    class ParallelTrainer(LoaderTrainer):
        def get_sp_size(self):
            return 2

    with pytest.raises(ConfigurationError, match="sp_size=2"):
        create_trainer(ParallelTrainer)


@pytest.mark.parametrize(("name", "step"), [("kept/checkpoint-1", 1), ("model/checkpoint-5", 5)])
def test_named_model_is_loaded_although_no_sibling_has_a_higher_step(
    create_trainer, small_corpus, tmp_path, name, step
):
    create_trainer(max_steps=5).train()
    shutil.copytree(tmp_path / "model/checkpoint-1", tmp_path / "kept/checkpoint-1")
    create_trainer(max_steps=3).train(tmp_path / "model/checkpoint-2")
    (trainer := create_trainer()).train(str(tmp_path / name))
    checkpoints = list_checkpoints(tmp_path / "data")
    steps = [c.step for c in checkpoints if c.run_number == checkpoints[-1].run_number]
    assert steps == list(range(step + 1, 15))
    assert_trained_two_epochs(trainer, small_corpus)


def test_upload_to_the_hub_follows_the_rotation(create_trainer, tmp_path):
    class ListingTrainer(LoaderTrainer):
        def _push_from_checkpoint(self, directory):
            listings.append([path.name for path in (tmp_path / "model").iterdir()])

    trainer, listings = create_trainer(ListingTrainer, max_steps=2, save_total_limit=1), []
    trainer.args.push_to_hub = True  # The constructor would create a repository.
    trainer.train()
    assert listings == [["checkpoint-1"], ["checkpoint-2"]]


def test_epoch_strategies_follow_the_loader(create_trainer, small_corpus, tmp_path):
    create_trainer = partial(create_trainer, save_strategy="epoch", eval_strategy="epoch")
    for path in (None, str(tmp_path / "model/checkpoint-7")):
        (trainer := create_trainer()).train(path)
        assert_trained_two_epochs(trainer, small_corpus)
        history = trainer.state.log_history
        assert [entry["step"] for entry in history if "eval_runtime" in entry] == [7, 14]
        assert int(trainer.state.epoch) == 1


def test_resume_at_the_end_of_an_epoch_keeps_its_evaluation(create_trainer, tmp_path):
    class EvaluatingTrainer(LoaderTrainer):
        def evaluate(self, *_, **__):
            return {"eval_loss": 1}

    arguments = {"eval_strategy": "epoch", "lr_scheduler_type": "reduce_lr_on_plateau"}
    arguments |= {"lr_scheduler_kwargs": {"patience": 0}, "save_steps": 7}
    (expected := create_trainer(EvaluatingTrainer, **arguments)).train()
    trainer = create_trainer(EvaluatingTrainer, **arguments)
    trainer.train(str(tmp_path / "model/checkpoint-7"))
    assert trainer.get_learning_rates() == expected.get_learning_rates()


def test_zero_stage_of_python_3_11_2_loads_without_allowing_getattr(tmp_path):
    stages = pytest.importorskip("deepspeed.runtime.zero.config").ZeroStageEnum

    def load_attribute(*arguments):
        class Attribute:
            def __reduce__(self):
                return getattr, arguments

        torch.save(Attribute(), tmp_path / "state.pt")
        with torch.serialization.safe_globals(list_zero_types()):
            return torch.load(tmp_path / "state.pt")

    assert load_attribute(stages, "gradients") is stages.gradients
    with pytest.raises(pickle.UnpicklingError, match="needs an enumeration"):
        load_attribute(torch.ones(1), "__class__")


def test_callback_may_end_the_epoch_with_the_loader(create_trainer, small_corpus):
    class EpochCallback(TrainerCallback):
        def on_step_end(self, args, state, control, **kwargs):
            control.should_epoch_stop = trainer.current_batch.is_last_in_epoch

    (trainer := create_trainer(save_strategy="no")).add_callback(EpochCallback())
    trainer.train()
    assert_trained_two_epochs(trainer, small_corpus)


def test_padding_microbatch_with_labels_that_are_no_tensor(create_trainer, small_corpus):
    class DetectionTrainer(LoaderTrainer):
        def _collate_microbatches(self, batch):
            """Add the microbatch of a rank with fewer rows than another."""
            for microbatch in super()._collate_microbatches(batch):
                microbatch.inputs["labels"] = [{"boxes": torch.ones(1, 4)}]
                yield microbatch
            yield microbatch._replace(mean_loss_weight=0, has_rows=False)

        def compute_loss(self, model, inputs, **arguments):
            return model(inputs["input_ids"])["loss"]

    (trainer := create_trainer(DetectionTrainer, save_strategy="no")).train()
    assert_trained_two_epochs(trainer, small_corpus)


def test_zero_types_stay_loadable_when_auto_find_batch_size_starts_over(
    create_trainer, monkeypatch
):
    stages = pytest.importorskip("deepspeed.runtime.zero.config").ZeroStageEnum

    def start_over(trainer, directory):
        trainer.current_batch = next(trainer._get_loader())
        trainer.get_train_dataloader()
        return torch.serialization.get_safe_globals()

    monkeypatch.setattr("transformers.Trainer.train", start_over)
    (trainer := create_trainer()).is_deepspeed_enabled = True
    assert stages in trainer.train()
