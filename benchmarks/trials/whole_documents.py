"""Packs whole rows of given lengths. This module also runs in the environment of the peers."""

import time
from itertools import islice
from unittest.mock import patch

import numpy as np

from benchmarks.harness.checks import check_answer

_RESUME_STEP = 8


class _Tokenizer:
    """Costs almost nothing, so that the packing dominates. A row's tokens are its ID plus 1."""

    def __init__(self, max_length: int, image_bytes: int) -> None:
        self.call_count, self._max_length, self._image_bytes = 0, max_length, image_bytes

    def __call__(self, row: dict) -> dict:
        self.call_count += 1
        result = {"input_ids": np.full(min(row["length"], self._max_length), row["id"] + 1, "i4")}
        if self._image_bytes:
            result["pixel_values"] = np.zeros((1, self._image_bytes), np.uint8)
        return result


def _measure_epoch(sequences, expected_lengths: np.ndarray, length: int) -> dict:
    """`sequences` yields token IDs, with 0 as the padding."""
    start_time, start_cpu = time.perf_counter(), time.process_time()
    sample = [token_ids for token_ids in sequences]  # noqa: C416
    seconds, cpu_seconds = time.perf_counter() - start_time, time.process_time() - start_cpu
    counts = np.zeros(len(expected_lengths) + 1, np.int64)
    for start in range(0, len(sample), 1024):
        counts += np.bincount(np.concatenate(sample[start : start + 1024]), minlength=len(counts))
    check_answer((counts[1:] == expected_lengths).all(), "every token once")
    padding = counts[0] / (len(sample) * length)
    return {"seconds": seconds, "cpu_seconds": cpu_seconds, "padding": padding}


def _create_loader(index_location, length, overlong_rows, tokenizer, image_bytes=0, **arguments):
    from exactstream import Loader, LoaderOptions, PackingOptions, TransformOptions

    options = {"overlong_rows": overlong_rows, "payload_fields": ["pixel_values"][:image_bytes]}
    return Loader(
        index_location,
        transform=tokenizer,
        packing=PackingOptions(length, None, split_documents=False, **options),
        options=LoaderOptions(transform=TransformOptions(process_count=0)),
        **arguments,
    )


def pack_epoch(lengths_path, index_location, length, overlong_rows, image_bytes, order_version):
    import exactstream.loader  # noqa: F401  No loader's imports are timed.

    def iterate_sequences():
        tokenizer = _Tokenizer(1 << 31, image_bytes)
        arguments = (index_location, length, overlong_rows, tokenizer, image_bytes)
        with _create_loader(*arguments, global_batch_size=64) as loader:
            yield from (sequence.token_ids for batch in loader for sequence in batch.rows)

    lengths = np.load(lengths_path).clip(max=length if overlong_rows == "truncate" else None)
    with patch("exactstream.order.resume.ORDER_VERSION", order_version):
        return _measure_epoch(iterate_sequences(), lengths, length)


def measure_resume(index_location, checkpoint_location, length, batch_size, order_version):
    """Return the transform calls and the requests up to the first batch of a resume."""
    arguments = {"global_batch_size": batch_size, "checkpoint_location": checkpoint_location}
    with patch("exactstream.order.resume.ORDER_VERSION", order_version):
        tokenizer = _Tokenizer(length, 0)
        with _create_loader(index_location, length, "truncate", tokenizer, **arguments) as loader:
            *_, batch = islice(loader, _RESUME_STEP)
            loader.save_checkpoint(after_batch=batch).result()
    tokenizer, start_time = _Tokenizer(length, 0), time.perf_counter()
    with _create_loader(index_location, length, "truncate", tokenizer, **arguments) as loader:
        check_answer(next(loader).step == _RESUME_STEP, "the resumed step")
        return {
            "call_count": tokenizer.call_count,
            "request_count": loader.get_metrics().request_count,
            "seconds": time.perf_counter() - start_time,
        }


def pack_with_grain(lengths_path, length, image_bytes, bin_count):
    """Grain reads its rows from memory. It cannot split a row, so overlong ones are truncated."""
    import grain

    lengths, tokenizer = np.load(lengths_path), _Tokenizer(length, image_bytes)
    rows = [{"id": index, "length": count} for index, count in enumerate(lengths.tolist())]
    source = grain.MapDataset.source(rows).shuffle(0).map(tokenizer)
    image_count = 4 * round(length / lengths.mean())  # Each bin has a fixed number of images.
    dataset = grain.experimental.BestFitPackIterDataset(
        source.to_iter_dataset(grain.ReadOptions(num_threads=0, prefetch_buffer_size=0)),
        length_struct={"input_ids": length}
        | ({"pixel_values": image_count} if image_bytes else {}),
        num_packing_bins=bin_count,
        meta_features=["pixel_values"] if image_bytes else [],
    )
    sequences = (sequence["input_ids"].copy() for sequence in dataset)
    result = _measure_epoch(sequences, lengths.clip(max=length), length)
    next(iterator := iter(dataset))
    state, tokenizer.call_count = iterator.get_state(), 0
    (iterator := iter(dataset)).set_state(state)
    next(iterator)
    return result | {"call_count": tokenizer.call_count}
