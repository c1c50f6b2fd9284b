"""The gradient of one step must equal that of a single forward pass over all of its rows."""

import subprocess
import sys
from pathlib import Path

import pytest
import torch
import transformers

from exactstream import Loader
from exactstream.integrations.huggingface import LoaderTrainer
from tests.integrations.jobs import WORKER_ENVIRONMENT
from tests.integrations.row_counts.launch import Launch
from tests.support.loader_jobs import create_corpus

ROW_COUNT = 7
SIZES = {"vocab_size": 32, "hidden_size": 16, "num_hidden_layers": 1, "num_attention_heads": 2}


def tokenize_row(row):
    """Rows have 0 to 6 labels."""
    token_ids = [2 + (5 * row["id"] + index) % 29 for index in range(8)]
    labels = [token if index >= 8 - row["id"] else -100 for index, token in enumerate(token_ids)]
    return {"input_ids": token_ids, "labels": labels}


def create_model(model_type):
    transformers.set_seed(0)
    if model_type in ("bert", "esm"):  # ESM sets `accepts_loss_kwargs = False`.
        dropout = {"hidden_dropout_prob": 0.0, "attention_probs_dropout_prob": 0.0}
        config = transformers.AutoConfig.for_model(model_type, **SIZES, **dropout, pad_token_id=0)
        return transformers.AutoModelForMaskedLM.from_config(config)
    return transformers.LlamaForCausalLM(transformers.LlamaConfig(**SIZES, intermediate_size=16))


def divide_by_label_count(outputs, labels, num_items_in_batch):
    """Normalize over the whole step without `num_items_in_batch`."""
    loss = torch.nn.functional.cross_entropy(outputs.logits.mT, labels, reduction="sum")
    return loss / sum(range(ROW_COUNT))


def compare_gradients(launch):
    inputs = transformers.default_data_collator([tokenize_row({"id": i}) for i in range(ROW_COUNT)])
    for model_type, size, is_static, compute_loss in [
        ("llama", 2, False, None),
        ("esm", 2, False, None),
        ("bert", 1, False, None),
        ("bert", 2, True, None),
        ("bert", 3, False, divide_by_label_count),
    ]:
        directory = launch.directory / f"{model_type}-{size}"
        arguments = transformers.TrainingArguments(
            directory,
            max_steps=1,
            per_device_train_batch_size=size,
            ddp_static_graph=is_static,
            optim="sgd",
            learning_rate=1,
            max_grad_norm=0,
            use_cpu=True,
        )
        trainer = LoaderTrainer(
            create_model(model_type),
            arguments,
            compute_loss_func=compute_loss,
            padding_row=tokenize_row({"id": 3}),
            create_loader=lambda location=directory / "data": Loader(
                launch.index_location,
                global_batch_size=ROW_COUNT,
                transform=tokenize_row,
                checkpoint_location=location,
            ),
        )
        trainer.train()
        (expected := create_model(model_type))(**inputs).loss.backward()
        torch.optim.SGD(expected.parameters(), lr=1).step()
        torch.testing.assert_close(trainer.model.state_dict(), expected.state_dict())
    return torch.zeros(0)


@pytest.mark.parametrize("process_count", [1, 3])
def test_gradient_does_not_depend_on_the_microbatches(tmp_path, monkeypatch, process_count):
    for name, value in WORKER_ENVIRONMENT.items():
        monkeypatch.setenv(name, value)
    command = [sys.executable, "-m", "tests.integrations.test_huggingface_gradients"]
    command += [create_corpus(tmp_path / "corpus", ROW_COUNT), tmp_path, str(process_count)]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True)


if __name__ == "__main__":  # A process without threads forks the workers.
    launch = Launch(sys.argv[1], Path(sys.argv[2]), ROW_COUNT, int(sys.argv[3]))
    exit_code, records = launch.run_workers(compare_gradients)
    sys.exit(records.get("errors") or exit_code)
