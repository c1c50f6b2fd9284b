"""Trains a model of 16 weights with one of the integrations. The model and data must not change.

    torchrun --standalone --nproc-per-node 3 model_job.py TRAINER DIRECTORY STOP_STEP

`generate.py` runs it for a release's models.
"""

import json
import os
import sys
from pathlib import Path

import torch

from exactstream import Loader

trainer_name, directory, stop_step = sys.argv[1], Path(sys.argv[2]), int(sys.argv[3])
rank, world_size = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])


class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.weights = torch.nn.Parameter(torch.zeros(16))

    def forward(self, row_ids):
        targets = torch.sin(row_ids[:, None] * torch.arange(1, 17))
        return {"loss": (self.weights - targets).square().mean()}


def create_loader():
    return Loader(
        Path(__file__).parent / "version_1/corpora/plain/index",
        global_batch_size=12,
        split_count=12,
        transform=lambda row: row["id"],
        checkpoint_location=directory / "data",
    )


def log_step(batch):
    """Log the norm of the weights as the loss, since it also depends on the optimizer's state."""
    record = {"step": batch.step, "rank": rank, "world_size": world_size, "row_ids": batch.row_ids}
    record["loss"] = model.weights.norm().item() / world_size
    os.write(1, f"{json.dumps(record)}\n".encode())


def train_with_checkpointer():
    from exactstream.integrations.distributed_checkpoint import DistributedCheckpointer

    torch.distributed.init_process_group("gloo")
    parallel_model = torch.nn.parallel.DistributedDataParallel(model)
    with create_loader() as loader:
        checkpointer = DistributedCheckpointer(
            loader, parallel_model, optimizer, directory / "model"
        )
        for batch in loader:
            parallel_model(torch.tensor(batch.rows))["loss"].backward()
            optimizer.step()
            optimizer.zero_grad()
            log_step(batch)
            if batch.step + 1 == stop_step:
                checkpointer.save_checkpoint(batch).result()
                break
    torch.distributed.destroy_process_group()


def train_with_lightning():
    import lightning

    from exactstream.integrations.lightning import LoaderDataModule

    class Module(lightning.LightningModule):
        def configure_optimizers(self):
            return optimizer

        def training_step(self, batch):
            return self.model(torch.tensor(batch.rows))["loss"]

        def on_train_batch_end(self, outputs, batch, batch_index):
            log_step(batch)

    module, path = Module(), directory / "model.ckpt"
    module.model = model
    trainer = lightning.Trainer(
        accelerator="cpu",
        strategy="ddp",
        devices=world_size,
        max_steps=stop_step,
        logger=False,
        enable_checkpointing=False,
        enable_progress_bar=False,
    )
    data_module = LoaderDataModule(create_loader)
    trainer.fit(module, datamodule=data_module, ckpt_path=path if path.exists() else None)
    trainer.save_checkpoint(path)


def train_with_huggingface():
    import transformers

    from exactstream.integrations.huggingface import LoaderTrainer, find_last_checkpoint

    class StepLogger(transformers.TrainerCallback):
        def on_step_end(self, args, state, control, **kwargs):
            log_step(trainer.current_batch)

    arguments = transformers.TrainingArguments(
        str(directory / "model"),
        max_steps=stop_step,
        lr_scheduler_type="constant",
        use_cpu=True,
        disable_tqdm=True,
    )
    trainer = LoaderTrainer(
        model,
        arguments,
        data_collator=lambda rows: {"row_ids": torch.tensor(rows)},
        optimizers=(optimizer, None),
        callbacks=[StepLogger()],
        create_loader=create_loader,
        padding_row=0,
    )
    trainer.train(resume_from_checkpoint=find_last_checkpoint(arguments.output_dir))


TRAINERS = {
    "checkpointer": train_with_checkpointer,
    "lightning": train_with_lightning,
    "huggingface": train_with_huggingface,
}
model = Model()
optimizer = torch.optim.SGD(model.parameters(), lr=0.5, momentum=0.9)
TRAINERS[trainer_name]()
