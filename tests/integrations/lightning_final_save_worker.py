"""Saves a model after `fit` with DeepSpeed's asynchronous writer. Arguments: INDEX DIRECTORY."""

import os
import sys
from functools import partial

os.environ["DS_ACCELERATOR"] = "cpu"

import deepspeed
import lightning

from exactstream import Loader
from exactstream.integrations.lightning import LoaderDataModule
from tests.integrations.lightning_deepspeed_worker import CountingModule, CpuStrategy

if __name__ == "__main__":
    os.dup2(2, 1)  # The launcher parses the standard output, to which DeepSpeed logs.
    deepspeed.ops.__compatible_ops__["deepspeed_shm_comm"] = False  # It would be compiled.
    os.environ.update(CROSS_SIZE="1", CROSS_RANK="0", LOCAL_SIZE="1")
    index_location, directory = sys.argv[1:]
    strategy = CpuStrategy(stage=2, reduce_bucket_size=1000, allgather_bucket_size=1000)
    writer = {"type": "python", "decoupled": True, "data_parallel": "replica"}
    strategy.config["checkpoint"] = {"writer": writer}
    trainer = lightning.Trainer(accelerator="cpu", strategy=strategy, max_epochs=-1, barebones=True)
    create_loader = partial(
        Loader, index_location, global_batch_size=16, checkpoint_location=f"{directory}/data"
    )
    try:
        trainer.fit(CountingModule(), LoaderDataModule(create_loader))
        trainer.save_checkpoint(f"{directory}/final.ckpt")
    finally:
        strategy.model.destroy()  # Ends the process of the writer.
