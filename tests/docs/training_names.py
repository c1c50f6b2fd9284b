"""The names that the manual's code fragments leave to the reader."""

from functools import partial
from types import SimpleNamespace

import lightning
import prometheus_client
import torch
import transformers
from common import VOCABULARY_SIZE, tokenize_row
from language_model import COLLATOR, LanguageModel
from lightning.pytorch.callbacks import ModelCheckpoint
from torch.distributed.device_mesh import init_device_mesh

from exactstream import (
    BalanceOptions,
    Loader,
    PackedCollator,
    PackingOptions,
    PreemptionMonitor,
    TransformFactory,
)
from exactstream.integrations.distributed_checkpoint import DistributedCheckpointer
from exactstream.integrations.huggingface import LoaderTrainer, find_last_checkpoint
from exactstream.integrations.lightning import LoaderDataModule
from exactstream.integrations.pytorch import get_mesh_position


class LanguageModule(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.model = LanguageModel()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=0.01)

    def training_step(self, batch):
        return sum(self.model(microbatch.collated) for microbatch in batch.iterate_microbatches())


class BigramModel(torch.nn.Embedding):
    def forward(self, inputs):
        logits, labels = super().forward(inputs["input_ids"][0]), inputs["labels"][0]
        return torch.nn.functional.cross_entropy(logits, labels, reduction="sum")


def create_transform(tokenizer_name):
    return tokenize_row


def create_single_process_mesh(device_type, shape, mesh_dim_names):
    store = torch.distributed.HashStore()
    torch.distributed.init_process_group("gloo", store=store, rank=0, world_size=1)
    return init_device_mesh("cpu", (1,) * len(shape), mesh_dim_names=mesh_dim_names)


def create_names(code, run_location):
    is_packed = "PackedCollator" in code
    model = BigramModel(VOCABULARY_SIZE, VOCABULARY_SIZE) if is_packed else LanguageModel()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    imported = [Loader, LoaderDataModule, LoaderTrainer, ModelCheckpoint]
    imported += [PreemptionMonitor, PackedCollator, find_last_checkpoint, get_mesh_position]
    imported += [TransformFactory, lightning.Trainer, transformers.TrainingArguments]
    names = {value.__name__: value for value in imported} | {
        "index_location": "web-index",
        "validation_index_location": "code-index",
        "run_location": run_location,
        "create_transform": create_transform,
        "transform": TransformFactory(create_transform, "gpt2"),
        "eos_token_id": 0,
        "collator": COLLATOR,
        "model": model,
        "module": LanguageModule(),
        "optimizer": optimizer,
        "train": print,
        "evaluate": print,
        "local_rank": 0,
    }
    start_server = partial(prometheus_client.start_http_server, 0, "127.0.0.1")
    names["prometheus_client"] = SimpleNamespace(
        REGISTRY=prometheus_client.REGISTRY, start_http_server=lambda port: start_server()
    )
    names["init_device_mesh"] = create_single_process_mesh
    create_loader = partial(
        Loader, "web-index", global_batch_size=64, checkpoint_location=run_location
    )
    if "LoaderTrainer" in code:
        configuration = transformers.GPT2Config(
            vocab_size=VOCABULARY_SIZE, n_embd=8, n_layer=1, n_head=1
        )
        names["model"] = transformers.GPT2LMHeadModel(configuration)
        names["output_directory"] = f"{run_location}-model"
        names["create_loader"] = partial(
            create_loader,
            transform=tokenize_row,
            packing=PackingOptions(64, 0),
            balance=BalanceOptions(unit="fragment", max_microbatch_tokens=256),
        )
    elif "Loader(" not in code:
        loader = names["loader"] = create_loader()
        names["checkpointer"] = DistributedCheckpointer(loader, model, optimizer, run_location)
    return names
