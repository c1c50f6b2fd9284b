"""Steps `ReduceLROnPlateau` with the epoch's mean row ID. Arguments: INDEX DIRECTORY STOP_STEP."""

import json
import os
import signal
import sys
from functools import partial

import lightning
import torch
from lightning.pytorch.callbacks import ModelCheckpoint

from exactstream import Loader
from exactstream.integrations.lightning import LoaderDataModule


class MeanModule(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.weight = torch.nn.Parameter(torch.zeros(1))

    def configure_optimizers(self):
        optimizer = torch.optim.SGD(self.parameters(), lr=1)
        scheduler = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer)
        return {"optimizer": optimizer, "lr_scheduler": {"scheduler": scheduler, "monitor": "mean"}}

    def training_step(self, batch):
        if batch.step + 1 == int(stop_step) and self.global_rank == 1:
            signal.raise_signal(signal.SIGTERM)
        mean, size = sum(batch.row_ids) / len(batch.row_ids), len(batch.row_ids)
        self.log("mean", mean, on_step=False, on_epoch=True, sync_dist=True, batch_size=size)
        record = {"step": batch.step, "row_ids": batch.row_ids}
        os.write(1, f"{json.dumps(record)}\n".encode())
        return self.weight.sum()


if __name__ == "__main__":
    index_location, directory, stop_step = sys.argv[1:]
    create_loader = partial(
        Loader, index_location, global_batch_size=12, checkpoint_location=f"{directory}/data"
    )
    trainer = lightning.Trainer(
        accelerator="cpu",
        strategy="ddp",
        devices=int(os.environ["WORLD_SIZE"]),
        max_epochs=1,
        limit_train_batches=4,
        logger=False,
        enable_progress_bar=False,
        callbacks=[ModelCheckpoint(directory, save_last=True, save_on_exception=True)],
    )
    trainer.fit(MeanModule(), datamodule=LoaderDataModule(create_loader), ckpt_path="last")
