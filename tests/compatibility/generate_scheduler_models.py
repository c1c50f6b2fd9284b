"""Writes the models of a release that left a `scheduler.step()` for the resume to complete.

PYTHONPATH=OLD_RELEASE/src python tests/compatibility/generate_scheduler_models.py VERSION
"""

import os
import sys
import tarfile
import tempfile
from contextlib import contextmanager
from itertools import islice
from pathlib import Path
from typing import NamedTuple

import torch

from exactstream import Loader
from exactstream.integrations.distributed_checkpoint import DistributedCheckpointer

DIRECTORY = Path(__file__).resolve().parent


class Job(NamedTuple):
    order: str
    saved_step: int
    step_count: int  # Of the run that saves.
    scheduler_interval: int = 1
    overflow_step: int | None = None


JOBS = {
    "current": Job("schedule save", 2, 3),
    "pending": Job("save schedule", 2, 3),
    "pending-first": Job("save schedule", 0, 1),
    "periodic-first": Job("schedule save", 0, 1, scheduler_interval=3),
    "periodic-marked": Job("schedule save", 0, 2, scheduler_interval=3),
    "overflow-marked": Job("save schedule", 2, 4, overflow_step=2),
}


@contextmanager
def open_job(name, **options):
    model = torch.nn.Linear(1, 1)
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
    options["extra_state"] = {"other": torch.nn.Linear(1, 1), "scheduler": scheduler}
    options.setdefault("check_optimizer_step", JOBS[name].overflow_step is None)
    index_location = DIRECTORY / "version_1/corpora/plain/index"
    with Loader(index_location, global_batch_size=2, checkpoint_location=f"{name}/data") as loader:
        location = f"{name}/model"
        yield (
            loader,
            DistributedCheckpointer(loader, model, optimizer, location, **options),
            scheduler,
        )


def write_job(name, job):
    with open_job(name) as (loader, checkpointer, scheduler):
        for batch in islice(loader, job.step_count):
            if batch.step != job.overflow_step:
                scheduler.optimizer.step()
            for action in job.order.split():
                if action == "save" and batch.step == job.saved_step:
                    checkpointer.save_checkpoint(batch).result()
                elif action == "schedule" and (batch.step + 1) % job.scheduler_interval == 0:
                    scheduler.step()


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as directory,
        tarfile.open(DIRECTORY / f"scheduler_models_{sys.argv[1]}.tar.xz", "w:xz") as archive,
    ):
        os.chdir(directory)
        for name, job in JOBS.items():
            write_job(name, job)
            archive.add(name)
