"""The ways of feeding a training step with packed bytes of one JSONL corpus."""

import json
from contextlib import contextmanager
from itertools import cycle, islice, repeat

import numpy as np
import torch
from torch.utils.data import DataLoader, IterableDataset, get_worker_info

from benchmarks.harness.text import generate_texts
from exactstream import Loader, PackedCollator, PackingOptions, build_index
from exactstream.integrations.pytorch import pin_results

_SHARD_COUNT = 8
_SEPARATOR_TOKEN_ID = 256


def tokenize_row(row):
    return np.frombuffer(row["text"].encode(), np.uint8)


class PackedShards(IterableDataset):
    """Packs each worker's shards in file order: no shuffle, document masks or checkpoints."""

    def __init__(self, paths, sequence_length):
        self.paths, self.sequence_length = paths, sequence_length

    def __iter__(self):
        worker, length, tokens = get_worker_info(), self.sequence_length, np.empty(0, np.int64)
        for path in cycle(self.paths[worker.id :: worker.num_workers]):
            with path.open("rb") as file:
                for row in map(json.loads, file):
                    tokens = np.concatenate([tokens, tokenize_row(row), [_SEPARATOR_TOKEN_ID]])
                    while len(tokens) > length:
                        yield {"input_ids": tokens[:length], "labels": tokens[1 : length + 1]}
                        tokens = tokens[length:]


class Inputs:
    def __init__(self, directory, device, batch_shape):
        self.directory, self.device = directory, device
        self.batch_size, self.sequence_length = batch_shape
        (directory / "data").mkdir()
        self.paths = [directory / "data" / f"{index}.jsonl" for index in range(_SHARD_COUNT)]
        for seed, path in enumerate(self.paths):
            texts = generate_texts(np.random.default_rng(seed), 1000, 4000)
            path.write_text("".join(json.dumps({"text": text}) + "\n" for text in texts))
        build_index(directory / "data", directory / "index")

    def create_loader(self, is_pinned=True, **arguments):
        collate = PackedCollator(shift_labels=True)
        return Loader(
            self.directory / "index",
            global_batch_size=self.batch_size,
            transform=tokenize_row,
            packing=PackingOptions(self.sequence_length, _SEPARATOR_TOKEN_ID),
            collate=pin_results(collate) if is_pinned else collate,
            epoch_count=None,
            **arguments,
        )

    def list_token_sums(self, open_batches, step_count):
        with open_batches() as batches:
            return [batch["input_ids"].sum().item() for batch in islice(batches, step_count)]

    @contextmanager
    def open_resident_batch(self):
        with self.open_loader() as batches:
            batch = {name: tensor.to(self.device) for name, tensor in next(batches).items()}
        yield repeat(batch)

    @contextmanager
    def open_loader(self, is_pinned=True):
        with self.create_loader(is_pinned) as loader:
            yield (batch.collated for batch in loader)

    @contextmanager
    def open_data_loader(self):
        dataset = PackedShards(self.paths, self.sequence_length)
        is_pinned = torch.cuda.is_available()
        yield iter(DataLoader(dataset, self.batch_size, num_workers=4, pin_memory=is_pinned))
