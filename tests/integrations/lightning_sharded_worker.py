"""Resumes a sharded Lightning model. Arguments: INDEX DIRECTORY STOP_STEP PROCESS_COUNT.

With the further arguments MODEL_URL and PLUGIN_NAME, it uses DDP and an object store instead.
"""

import json
import os
import signal
import sys
import time
from datetime import timedelta
from pathlib import Path

import lightning
import torch
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.plugins import TorchCheckpointIO
from lightning.pytorch.strategies import DDPStrategy, ModelParallelStrategy
from torch.distributed.fsdp import fully_shard

from exactstream import Loader
from exactstream.integrations.lightning import LoaderDataModule


class CountingModule(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.counts = torch.nn.Embedding.from_pretrained(torch.zeros(50, 1), freeze=False)

    def configure_callbacks(self):
        """Lightning calls this after its selection of a model, and before the group's start."""
        Path(directory, f"selected-{stop_step}").touch()

    def configure_model(self):
        if not model_url:
            fully_shard(self.counts, mesh=self.device_mesh["data_parallel"])

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=1)

    def training_step(self, batch):
        if plugin_name == "StepSignalPlugin" and self.global_rank == batch.step == 1:
            signal.raise_signal(signal.SIGTERM)
        row_ids = torch.tensor(batch.row_ids, dtype=torch.long)
        return -self.counts(row_ids).sum() * self.trainer.world_size


class SubclassedPlugin(TorchCheckpointIO):
    def save_checkpoint(self, *arguments, **keywords):
        super().save_checkpoint(*arguments, **keywords)


class SignalingPlugin(TorchCheckpointIO):
    def save_checkpoint(self, checkpoint, *arguments, **keywords):
        if checkpoint["global_step"] == 2:
            signal.raise_signal(signal.SIGTERM)
        super().save_checkpoint(checkpoint, *arguments, **keywords)


class StepSignalPlugin(TorchCheckpointIO):
    """Selects a signal to rank 1 before its backward pass."""


def create_strategy():
    if not model_url:
        return ModelParallelStrategy(int(process_count), 1)
    return DDPStrategy(checkpoint_io=globals()[plugin_name](), timeout=timedelta(seconds=60))


def complete_model_after_selection():
    """As if rank 0 were still restoring `last.ckpt` when another rank selects it."""
    if os.environ["RANK"] == "0" and (path := Path(directory, "meta.pt")).exists():
        while not Path(directory, f"selected-{stop_step}").exists():
            time.sleep(0.01)
        path.rename(f"{directory}/model/last.ckpt/meta.pt")


def create_loader():
    return Loader(index_location, global_batch_size=8, checkpoint_location=f"{directory}/data")


if __name__ == "__main__":
    index_location, directory, stop_step, process_count = sys.argv[1:5]
    model_url, plugin_name = sys.argv[5:] or (None, None)
    trainer = lightning.Trainer(
        accelerator="cpu",
        strategy=create_strategy(),
        devices=int(process_count),
        max_steps=int(stop_step),
        callbacks=ModelCheckpoint(model_url or f"{directory}/model", every_n_train_steps=2),
        logger=False,
        enable_progress_bar=False,
        enable_model_summary=False,
    )
    complete_model_after_selection()
    trainer.fit(module := CountingModule(), LoaderDataModule(create_loader), ckpt_path="last")
    weight = module.counts.weight
    counts = (weight if model_url else weight.full_tensor()).flatten().tolist()
    if trainer.is_global_zero:
        Path(directory, "counts.json").write_text(json.dumps(counts))
