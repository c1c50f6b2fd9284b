"""Resumes Lightning's DeepSpeed strategy from each checkpoint. Arguments: INDEX DIRECTORY.

The further argument `decoupled` selects DeepSpeed's asynchronous writer.
"""

import json
import os
import sys
from pathlib import Path

os.environ["DS_ACCELERATOR"] = "cpu"

import deepspeed
import lightning
import torch
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.strategies import DDPStrategy, DeepSpeedStrategy

from exactstream import Loader
from exactstream.integrations.lightning import LoaderDataModule

ACCUMULATED_BATCH_COUNT = 3  # An epoch has 4.


class CpuStrategy(DeepSpeedStrategy):
    """Omits the calls that need CUDA."""

    setup_environment = DDPStrategy.setup_environment

    def setup_distributed(self):
        self.set_world_ranks()
        self._init_deepspeed_distributed()

    def _setup_model_and_optimizer(self, model, optimizer, lr_scheduler=None):
        return deepspeed.initialize(config=self.config, model=model, optimizer=optimizer)[:2]


class CountingModule(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.counts = torch.nn.Parameter(torch.zeros(50))

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=1)

    def training_step(self, batch):
        """Lightning and DeepSpeed each divide the loss by the accumulated batches."""
        return -self.counts[batch.row_ids].sum() * ACCUMULATED_BATCH_COUNT**2


def create_loader():
    location = f"{directory}/data"
    return Loader(index_location, global_batch_size=16, epoch_count=2, checkpoint_location=location)


def fit_model(path, **settings):
    strategy = CpuStrategy(stage=2, reduce_bucket_size=1000, allgather_bucket_size=1000)
    if "decoupled" in options and path is None:
        writer = {"type": "python", "decoupled": True, "data_parallel": "replica"}
        strategy.config["checkpoint"] = {"writer": writer}
    lightning.Trainer(
        accelerator="cpu",
        strategy=strategy,
        accumulate_grad_batches=ACCUMULATED_BATCH_COUNT,
        max_epochs=-1,
        logger=False,
        enable_progress_bar=False,
        enable_model_summary=False,
        **settings,
    ).fit(module := CountingModule(), LoaderDataModule(create_loader), ckpt_path=path)
    counts = module.counts.tolist()
    strategy.model.destroy()  # Ends the process of an asynchronous writer.
    return counts


if __name__ == "__main__":
    os.dup2(2, 1)  # The launcher parses the standard output, to which DeepSpeed logs.
    deepspeed.ops.__compatible_ops__["deepspeed_shm_comm"] = False  # It would be compiled.
    os.environ.update(CROSS_SIZE="1", CROSS_RANK="0", LOCAL_SIZE="1")
    index_location, directory, *options = sys.argv[1:]
    callback = ModelCheckpoint(f"{directory}/model", every_n_train_steps=1, save_top_k=-1)
    results = [fit_model(None, callbacks=callback)]
    for path in sorted(Path(callback.dirpath).iterdir()):
        results.append(fit_model(path, enable_checkpointing=False))
    Path(directory, "counts.json").write_text(json.dumps(results))
