"""With every assignment, a resized trainer must end with the weights of one plain process."""

import subprocess
import sys
from contextlib import nullcontext
from functools import partial
from pathlib import Path
from typing import NamedTuple
from unittest import mock

import lightning
import pytest
import torch
import transformers
from lightning.pytorch.callbacks import ModelCheckpoint
from torch import distributed

from exactstream import (
    BalanceOptions,
    ElasticBatchSize,
    Loader,
    PackedCollator,
    PackedSequence,
    PackingOptions,
)
from exactstream.errors import ConfigurationError
from exactstream.integrations.huggingface import LoaderTrainer, find_last_checkpoint
from exactstream.integrations.lightning import LoaderDataModule
from tests.integrations.jobs import WORKER_ENVIRONMENT
from tests.integrations.row_counts.launch import Launch
from tests.support.loader_jobs import create_corpus

ROW_COUNT = 50
SEQUENCE_LENGTH = 16
FIRST_STEP_COUNT = 2  # On 3 processes. The job then ends on 2.
LEARNING_RATE = 0.5
SIZES = {"vocab_size": 32, "hidden_size": 16, "num_hidden_layers": 1, "num_attention_heads": 2}
COLLATOR = PackedCollator(shift_labels=False)
FRAGMENTS = BalanceOptions(unit="fragment", attention_cost=0.01)
FRAGMENT_MICROBATCHES = BalanceOptions(unit="fragment", max_microbatch_tokens=20)


class Case(NamedTuple):
    balance: BalanceOptions | None
    is_packed: bool = True
    is_elastic: bool = False
    has_replicas: bool = False  # All processes are then replicas of one rank.
    collator: object = COLLATOR
    loss: str = "model"  # For `LoaderTrainer`. "mean" is declared as such, and "sum" is a function.


def tokenize_row(row):
    """Rows have 2 to 24 tokens, of which the first 1 to 4 are no labels."""
    token_ids = [2 + (5 * row["id"] + index) % 29 for index in range(2 + 7 * row["id"] % 23)]
    labels = [token if index > row["id"] % 4 else -100 for index, token in enumerate(token_ids)]
    return {"input_ids": token_ids, "labels": labels}


def count_tokens(row):
    return len(row["input_ids"])


def pad_rows(rows):
    pad = partial(torch.nn.utils.rnn.pad_sequence, batch_first=True)
    return {
        name: pad([torch.tensor(row[name]) for row in rows], padding_value=value)
        for name, value in (("input_ids", 0), ("labels", -100))
    }


ROW_MICROBATCHES = BalanceOptions(unit="row", row_cost=count_tokens, max_microbatch_tokens=24)
CASES = [
    Case(BalanceOptions(attention_cost=0.01)),
    Case(BalanceOptions(attention_cost=0.01), is_elastic=True),
    Case(BalanceOptions(unit="row", max_microbatch_tokens=32)),
    Case(FRAGMENTS),
    Case(FRAGMENT_MICROBATCHES, collator=PackedCollator(shift_labels=False, pad_to_multiple_of=64)),
    Case(FRAGMENT_MICROBATCHES, is_elastic=True),
    Case(FRAGMENTS, has_replicas=True),
    Case(ROW_MICROBATCHES, is_packed=False, collator=pad_rows),
]
TRAINER_CASES = [
    Case(FRAGMENT_MICROBATCHES, loss="mean"),
    Case(FRAGMENT_MICROBATCHES, loss="sum"),
    Case(FRAGMENT_MICROBATCHES, collator=partial(COLLATOR)),
    Case(BalanceOptions(unit="row", row_cost=count_tokens), is_packed=False, collator=pad_rows),
    Case(None, is_packed=False, is_elastic=True, collator=pad_rows),
]


def create_model():
    """GPT-2 has no position beyond the sequence length, which a flat batch exceeds."""
    transformers.set_seed(0)
    dropout = dict.fromkeys(["resid_pdrop", "embd_pdrop", "attn_pdrop"], 0.0)
    config = transformers.GPT2Config(**SIZES, **dropout, n_positions=SEQUENCE_LENGTH + 8)
    return transformers.GPT2LMHeadModel(config)


def create_loader(index_location, case, **arguments):
    defaults = {
        "global_batch_size": ElasticBatchSize(8) if case.is_elastic else 8,
        "packing": PackingOptions(SEQUENCE_LENGTH, None) if case.is_packed else None,
        "balance": case.balance,
    }
    return Loader(index_location, split_count=4, transform=tokenize_row, **defaults | arguments)


def train_reference(index_location, case):
    model, sizes = create_model(), {0: 9, FIRST_STEP_COUNT: 8} if case.is_elastic else 8
    optimizer = torch.optim.SGD(model.parameters(), LEARNING_RATE)
    with create_loader(index_location, case, balance=None, global_batch_size=sizes) as loader:
        for batch in loader:
            model(**(COLLATOR if case.is_packed else pad_rows)(batch.rows)).loss.backward()
            optimizer.step()
            optimizer.zero_grad()
    assert batch.step > FIRST_STEP_COUNT
    return model.state_dict()


def divide_summed_loss(outputs, labels, num_items_in_batch):
    logits, targets = outputs.logits[:, :-1].mT, labels[:, 1:]
    return torch.nn.functional.cross_entropy(logits, targets, reduction="sum") / num_items_in_batch


def train_with_trainer(model, case, create_loader, directory, max_steps, **options):
    arguments = transformers.TrainingArguments(
        directory,
        max_steps=max_steps,
        per_device_train_batch_size=2,
        optim="sgd",
        learning_rate=LEARNING_RATE,
        lr_scheduler_type="constant",
        max_grad_norm=0,
        use_cpu=True,
    )
    if not case.is_packed:
        options.setdefault("padding_row", tokenize_row({"id": 0}))
    trainer = LoaderTrainer(
        model,
        arguments,
        case.collator,
        compute_loss_func=divide_summed_loss if case.loss == "sum" else None,
        create_loader=create_loader,
        **options,
    )
    if case.loss == "mean":
        trainer.loss_is_scaled_for_ga = False
    with mock.patch.object(trainer.accelerator, "gather", wraps=trainer.accelerator.gather) as spy:
        trainer.train(find_last_checkpoint(directory))
    assert spy.called == (type(case.collator) is not PackedCollator), "the gather of label counts"


class LanguageModule(lightning.LightningModule):
    def __init__(self, model, case):
        super().__init__()
        self.model, self.case, self.automatic_optimization = model, case, False

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), LEARNING_RATE)

    def training_step(self, batch):
        optimizer = self.optimizers()
        if self.case.is_packed:
            target_count = batch.global_target_count
        else:
            labels = [label for row in batch.rows for label in row["labels"] if label != -100]
            target_count = self.all_gather(len(labels)).sum()
        world_size = 1 if self.case.has_replicas else self.trainer.world_size
        for microbatch in batch.iterate_microbatches():
            inputs = microbatch.collated or pad_rows([{"input_ids": [0], "labels": [-100]}])
            with optimizer.toggle_model(sync_grad=microbatch.is_last):
                output = self.model(**inputs, num_items_in_batch=target_count)
                self.manual_backward(output.loss * world_size)
        optimizer.step()
        optimizer.zero_grad()


def train_with_lightning(model, case, create_loader, directory, max_steps, process_count=1):
    trainer = lightning.Trainer(
        accelerator="cpu",
        strategy="ddp" if process_count > 1 else "auto",
        devices=process_count,
        max_steps=max_steps,
        callbacks=ModelCheckpoint(directory, every_n_train_steps=1, save_last=True),
        logger=False,
        enable_progress_bar=False,
    )
    data = LoaderDataModule(partial(create_loader, collate=case.collator))
    trainer.fit(LanguageModule(model, case), datamodule=data, ckpt_path="last")


def list_cases(trainer_name):
    return CASES + TRAINER_CASES if trainer_name == "huggingface" else CASES


def train_cases(trainer_name, max_steps, launch):
    train_model = train_with_trainer
    if trainer_name == "lightning":
        train_model = partial(train_with_lightning, process_count=launch.process_count)
    for index, case in enumerate(list_cases(trainer_name)):
        model, directory = create_model(), launch.directory / str(index)
        model.register_forward_pre_hook(forward_hook := mock.Mock(return_value=None))
        create = partial(
            create_loader, launch.index_location, case, checkpoint_location=directory / "data"
        )
        if case.has_replicas:
            replicas = {"replica_index": launch.rank, "replica_count": launch.process_count}
            create = partial(create, rank=0, world_size=1, **replicas)
        train_model(model, case, create, directory / "model", max_steps)
        distributed.all_gather_object(counts := [0] * launch.process_count, forward_hook.call_count)
        assert len(set(counts)) == 1, f"{case} gave the forward pass counts {counts}"
        if launch.rank == 0:
            torch.save(model.state_dict(), directory / "weights.pt")
    return torch.zeros(0)


@pytest.mark.parametrize("trainer_name", ["huggingface", "lightning"])
def test_weights_do_not_depend_on_the_assignment(tmp_path, monkeypatch, trainer_name):
    for name, value in WORKER_ENVIRONMENT.items():
        monkeypatch.setenv(name, value)
    index_location = create_corpus(tmp_path / "corpus", ROW_COUNT)
    command = [sys.executable, "-m", "tests.integrations.test_balanced_trainers", trainer_name]
    subprocess.run([*command, index_location, tmp_path], cwd=Path(__file__).parents[2], check=True)
    for index, case in enumerate(list_cases(trainer_name)):
        torch.testing.assert_close(
            torch.load(tmp_path / str(index) / "weights.pt"),
            train_reference(index_location, case),
            msg=lambda message, case=case: f"{case}: {message}",
        )


@pytest.fixture
def train_case(tmp_path):
    index_location = create_corpus(tmp_path / "corpus", ROW_COUNT)

    def train_case(train_model, model, case, **options):
        create = partial(create_loader, index_location, case, checkpoint_location=tmp_path / "data")
        train_model(model, case, create, tmp_path / "model", 1, **options)

    return train_case


@pytest.mark.parametrize("unit", ["fragment", "row"])
@pytest.mark.parametrize(
    "train_model",
    [partial(train_with_trainer, allow_cross_document_attention=True), train_with_lightning],
    ids=["huggingface", "lightning"],
)
def test_fragments_are_refused_if_the_model_ignores_boundaries(train_case, train_model, unit):
    model = transformers.BloomForCausalLM(transformers.BloomConfig(**SIZES))
    refusal = pytest.raises(ConfigurationError, match=r"ignores the boundaries.*unit='row'")
    with refusal if unit == "fragment" else nullcontext():
        train_case(train_model, model, Case(BalanceOptions(unit=unit)))


@pytest.mark.parametrize(
    "change_inputs",
    [
        lambda inputs: {name: inputs[name] for name in ("input_ids", "labels")},
        lambda inputs: inputs | {"attention_mask": torch.ones_like(inputs["input_ids"])},
    ],
    ids=["no_boundaries", "attention_mask"],
)
def test_fragments_are_refused_if_the_collator_hides_boundaries(train_case, change_inputs):
    case = Case(FRAGMENTS, collator=lambda rows: change_inputs(COLLATOR(rows)))
    with pytest.raises(ConfigurationError, match="needs a data_collator that returns"):
        train_case(train_with_trainer, create_model(), case)


def test_fragments_are_refused_with_context_parallelism(train_case, monkeypatch):
    monkeypatch.setattr(LoaderTrainer, "get_cp_size", lambda self: 2)
    monkeypatch.setattr(
        "exactstream.integrations.huggingface.open_training_loader", lambda create, *_: create()
    )
    with pytest.raises(ConfigurationError, match="context parallelism"):
        train_case(train_with_trainer, create_model(), Case(FRAGMENTS))


def test_padding_row_is_needed_without_packing(train_case):
    case = Case(ROW_MICROBATCHES, is_packed=False, collator=pad_rows)
    with pytest.raises(ConfigurationError, match="pass padding_row"):
        train_case(train_with_trainer, create_model(), case, padding_row=None)


def test_flat_sequences_may_exceed_the_positions_of_the_model(train_case):
    case = Case(BalanceOptions(), collator=PackedCollator(shift_labels=False, flatten=True))
    padding_row = PackedSequence.create_padding(SEQUENCE_LENGTH)
    train_case(train_with_trainer, model := create_model(), case, padding_row=padding_row)
    assert not torch.equal(model.lm_head.weight, create_model().lm_head.weight)


if __name__ == "__main__":  # A process without threads forks the workers.
    for process_count, max_steps in [(3, FIRST_STEP_COUNT), (2, 100)]:
        launch = Launch(sys.argv[2], Path(sys.argv[3]), ROW_COUNT, process_count)
        exit_code, records = launch.run_workers(partial(train_cases, sys.argv[1], max_steps))
        if exit_code:
            sys.exit(records.get("errors") or exit_code)
