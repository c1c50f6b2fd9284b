"""Train a bigram model with NumPy alone, in one process. Run it again to resume."""

import os
from pathlib import Path

import numpy as np
from common import VOCABULARY_SIZE, create_parser, log_step, tokenize_row

from exactstream import Loader

arguments = create_parser(__doc__).parse_args()
output_directory = Path(arguments.output_directory)
counts = np.zeros((VOCABULARY_SIZE, VOCABULARY_SIZE), np.int64)

with Loader(
    arguments.index_location,
    global_batch_size=arguments.global_batch_size,
    transform=tokenize_row,
    collate=np.stack,
    checkpoint_location=output_directory / "data",
) as loader:
    if loader.resumed_checkpoint:
        counts = np.load(output_directory / loader.resumed_checkpoint.metadata["model"])
    for batch in loader:
        np.add.at(counts, (batch.collated[:, :-1], batch.collated[:, 1:]), 1)
        log_step(batch, loader.rank, loader.world_size)
        if batch.is_last_in_epoch or (batch.step + 1) % arguments.checkpoint_interval == 0:
            # The model is durable, under a new name, before the checkpoint that names it.
            name = f"model-{batch.step + 1}-{loader.run_number}.npy"
            with (output_directory / name).open("wb", buffering=0) as file:
                np.save(file, counts)
                os.fsync(file)
            loader.save_checkpoint({"model": name}, after_batch=batch)
