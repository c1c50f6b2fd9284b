"""The trials, each of which runs in a new process. A rate is per CPU second of all threads."""

import tempfile
import time
from collections import Counter, deque
from itertools import islice
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from benchmarks.token_formats import corpus
from benchmarks.token_formats.libraries import import_streaming, install_libraries
from exactstream import Loader, PackingOptions, Source

SEQUENCE_LENGTH = 4096
BATCH_SIZE = 256


def _iterate_sequences(index_location):
    packing = PackingOptions(SEQUENCE_LENGTH, corpus.EOS_TOKEN_ID, padding_token_id=0)
    with Loader(index_location, global_batch_size=BATCH_SIZE, packing=packing) as loader:
        for batch in loader:
            yield from batch.rows


def check_packing(index_location, path):
    """Compare every delivered token with the file, and check that each is delivered once."""
    tokens = np.fromfile(path, np.uint16)
    row_starts = [0, *((tokens == corpus.EOS_TOKEN_ID).nonzero()[0] + 1).tolist()]
    for sequence in _iterate_sequences(index_location):
        starts = np.array([row_starts[row_id] for row_id in sequence.row_ids])
        starts += np.subtract(sequence.token_offsets, (bounds := sequence.document_boundaries)[:-1])
        indices = starts.repeat(np.diff(bounds)) + np.arange(bounds[-1])
        assert np.array_equal(tokens[indices], sequence.token_ids[: bounds[-1]])
        tokens[indices] = 0
    assert not tokens.any()


def pack_with_exactstream(index_location):
    start_time = time.process_time()
    count = sum(s.document_boundaries[-1] for s in _iterate_sequences(index_location))
    return count / (time.process_time() - start_time)


def pack_in_steady_state(index_location):
    """Time 500 million tokens, after as many have opened the blocks."""
    sequences, count = _iterate_sequences(index_location), 2 * corpus.TOKEN_COUNT // SEQUENCE_LENGTH
    deque(islice(sequences, count), maxlen=0)
    start_time = time.process_time()
    token_count = sum(sequence.document_boundaries[-1] for sequence in islice(sequences, count))
    return token_count / (time.process_time() - start_time)


def pack_with_numpy(path):
    """Permute fixed windows of a memory map, with no checksums and no document boundaries."""
    start_time, tokens = time.process_time(), np.asarray(np.memmap(path, np.uint16, "r"))
    windows = tokens[: len(tokens) - len(tokens) % SEQUENCE_LENGTH].reshape(-1, SEQUENCE_LENGTH)
    order = np.random.default_rng(0).permutation(len(windows))
    batches = np.array_split(order, len(order) // BATCH_SIZE)
    count = sum(windows[indices].astype(np.int32).size for indices in batches)
    return count / (time.process_time() - start_time)


def _import_gpt_dataset(directory):
    """Return a function that builds Megatron's shuffled dataset for one epoch of a file."""
    install_libraries(Path(directory))
    from megatron.core.datasets.gpt_dataset import GPTDataset, GPTDatasetConfig
    from megatron.core.datasets.indexed_dataset import IndexedDataset
    from megatron.core.datasets.utils import Split

    def build_dataset(path):
        dataset = IndexedDataset(prefix := path.removesuffix(".bin"))
        with tempfile.TemporaryDirectory() as cache_directory:
            config = GPTDatasetConfig(
                random_seed=0,
                sequence_length=SEQUENCE_LENGTH,
                blend=([prefix], None),
                split="1,0,0",
                path_to_cache=cache_directory,
                tokenizer=SimpleNamespace(
                    eod=corpus.EOS_TOKEN_ID, vocab_size=50257, unique_identifiers={}
                ),
                reset_position_ids=False,
                reset_attention_mask=False,
                eod_mask_loss=False,
                create_attention_mask=False,
            )
            indices = np.arange(len(dataset), dtype=np.int32)
            return GPTDataset(dataset, prefix, indices, None, Split.train, config)

    return build_dataset


def pack_with_megatron(directory, path):
    """The index build is not timed, and samples are not collated."""
    dataset = _import_gpt_dataset(directory)(path)
    start_time = time.process_time()
    count = sum(len(dataset[index]["tokens"]) for index in range(len(dataset)))
    return count / (time.process_time() - start_time)


def time_megatron_build(directory, path, file_count):
    build_dataset = _import_gpt_dataset(directory)
    build_dataset(path)
    start_time = time.perf_counter()
    for _ in range(file_count):
        build_dataset(path)
    return time.perf_counter() - start_time


def _measure_rows(rows, id_name):
    start_time = time.process_time()
    pairs = [(row[id_name], len(row["text"])) for row in rows]
    rate = len(pairs) / (time.process_time() - start_time)
    lengths = corpus.generate_lengths(corpus.SAMPLE_COUNT, corpus.MEAN_SAMPLE_BYTES).tolist()
    assert Counter((int(key), size) for key, size in pairs) == Counter(enumerate(lengths))
    return rate


def read_with_exactstream(index_location, id_name):
    def iterate_rows():
        with Loader(index_location, global_batch_size=BATCH_SIZE) as loader:
            for batch in loader:
                yield from batch.rows

    return _measure_rows(iterate_rows(), id_name)


def read_with_streaming(directory, path, is_compressed):
    """Compressed shards are decompressed into a new cache; others are read where they are."""
    install_libraries(Path(directory))
    with tempfile.TemporaryDirectory() as cache_directory:
        locations = {"remote": path, "local": cache_directory} if is_compressed else {"local": path}
        dataset = import_streaming().StreamingDataset(
            **locations, batch_size=BATCH_SIZE, shuffle=True, num_canonical_nodes=1
        )
        return _measure_rows(dataset, "id")


def read_with_webdataset(directory, path):
    install_libraries(Path(directory))
    import webdataset

    paths = sorted(map(str, Path(path).glob("*.tar")))
    return _measure_rows(webdataset.WebDataset(paths, shardshuffle=100).shuffle(1000), "__key__")


def time_first_batch(index_locations, weights, sequence_length, checkpoint_location):
    """Start or resume a mixture, and save a checkpoint. Return the wall time to the first batch."""
    start_time = time.perf_counter()
    with Loader(
        {name: Source(index_locations[name], weight=weight) for name, weight in weights.items()},
        global_batch_size=8,
        packing=PackingOptions(sequence_length, corpus.EOS_TOKEN_ID),
        checkpoint_location=checkpoint_location,
    ) as loader:
        batch = next(loader)
        assert len(batch.rows[0].token_ids) == sequence_length
        seconds = time.perf_counter() - start_time
        loader.save_checkpoint(after_batch=batch).result()
    return seconds
