"""Lightning with DDP."""

import lightning
import torch
from lightning.pytorch.callbacks import ModelCheckpoint, OnExceptionCheckpoint

from exactstream.integrations.lightning import LoaderDataModule


class CountingModule(lightning.LightningModule):
    def __init__(self, launch):
        super().__init__()
        self.launch = launch
        self.counts = torch.nn.Parameter(torch.zeros(launch.row_count))

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=1)

    def training_step(self, batch):
        # Lightning's SIGTERM handler is a collective operation.
        self.launch.start_step(batch, signals_all_ranks=True)
        return -self.counts[batch.rows].sum() * self.trainer.world_size


def train_model(launch, save_top_k=-1):
    directory, module = launch.directory / "model", CountingModule(launch)
    periodic = ModelCheckpoint(
        directory, every_n_train_steps=launch.save_interval, save_last=True, save_top_k=save_top_k
    )
    lightning.Trainer(
        accelerator="cpu",
        strategy="ddp",
        devices=launch.process_count,
        max_epochs=-1,
        callbacks=[periodic, OnExceptionCheckpoint(directory)],
        logger=False,
        enable_progress_bar=False,
        enable_model_summary=False,
    ).fit(module, LoaderDataModule(launch.create_loader), ckpt_path=launch.resume_path)
    return module.counts
