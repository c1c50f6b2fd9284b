"""Resumes a sharded Lightning model. Arguments: INDEX DIRECTORY STOP_STEP PROCESS_COUNT."""

import json
import sys
from pathlib import Path

import lightning
import torch
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.strategies import ModelParallelStrategy
from torch.distributed.fsdp import fully_shard

from exactstream import Loader
from exactstream.integrations.lightning import LoaderDataModule


class CountingModule(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.counts = torch.nn.Embedding.from_pretrained(torch.zeros(50, 1), freeze=False)

    def configure_model(self):
        fully_shard(self.counts, mesh=self.device_mesh["data_parallel"])

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=1)

    def training_step(self, batch):
        row_ids = torch.tensor(batch.row_ids, dtype=torch.long)
        return -self.counts(row_ids).sum() * self.trainer.world_size


def create_loader():
    return Loader(index_location, global_batch_size=8, checkpoint_location=f"{directory}/data")


if __name__ == "__main__":
    index_location, directory, stop_step, process_count = sys.argv[1:]
    trainer = lightning.Trainer(
        accelerator="cpu",
        strategy=ModelParallelStrategy(int(process_count), 1),
        devices=int(process_count),
        max_steps=int(stop_step),
        callbacks=ModelCheckpoint(f"{directory}/model", every_n_train_steps=2),
        logger=False,
        enable_progress_bar=False,
        enable_model_summary=False,
    )
    trainer.fit(module := CountingModule(), LoaderDataModule(create_loader), ckpt_path="last")
    counts = module.counts.weight.full_tensor().flatten().tolist()
    if trainer.is_global_zero:
        Path(directory, "counts.json").write_text(json.dumps(counts))
