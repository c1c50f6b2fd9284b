"""One rank: python -m tests.promises.lifecycles.worker ARGUMENTS_PATH RECORD_DIRECTORY

SIGUSR1 suspends the training loop between two steps, and SIGUSR2 resumes it.
"""

import os
import random
import signal
import sys
import threading
import time
from functools import partial
from pathlib import Path

import msgspec

import exactstream
from tests.promises import client, corpus, records


class WorkerArguments(msgspec.Struct):
    launch_name: str
    sources: dict[str, dict]  # The keywords of `Source`, with a modulus as `filter`.
    loader_keywords: dict
    packing_keywords: dict | None
    has_token_files: bool
    has_transform: bool
    replica_count: int
    step_seconds: float
    retry_timeout_seconds: float = 600
    launch_error_seconds: float = exactstream.TimeoutOptions().launch_error_seconds
    failing_process_index: int | None = None
    has_unpicklable_results: bool = False


class UnpicklableDigest(str):
    def __reduce__(self):
        raise TypeError("injected pickling failure")


def keep_row(modulus, row):
    key = row["first_token_id"] if "text" in row else row["token_ids"][0]
    return key // corpus.MAX_TOKEN_COUNT % modulus != 0


def digest_row(row):
    return corpus.digest_row(row) if "text" in row else str(list(map(int, row["token_ids"])))


def create_transform(is_packed, has_unencodable_results, has_unpicklable_results, is_batched):
    def transform_row(row):
        if row.get("is_rejected"):
            raise ValueError("rejected")
        if is_packed:
            return corpus.tokenize_row(row) if "text" in row else row["token_ids"]
        if has_unpicklable_results and not keep_row(7, row):
            return UnpicklableDigest(digest_row(row))
        is_unencodable = has_unencodable_results and not keep_row(7, row)
        return (client.UnencodableDigest if is_unencodable else str)(digest_row(row))

    return (lambda rows: list(map(transform_row, rows))) if is_batched else transform_row


def create_loader(arguments, process_index, process_count):
    """Each rank draws its own options and kind of transform. Replicas draw the same ones."""
    rank, replica_index = divmod(process_index, arguments.replica_count)
    choose = random.Random(f"{arguments.launch_name}/{rank}").choice
    pool = choose([{}] * 4 + [{"thread_count": 2}, {"process_count": 0}, {"batch_size": 5}])
    factory = exactstream.TransformFactory
    wrap_function = choose([factory, lambda function, *values: function(*values)])
    sources = {}
    for name, keywords in arguments.sources.items():
        row_filter = keywords["filter"] and wrap_function(partial, keep_row, keywords["filter"])
        if process_index == arguments.failing_process_index:
            keywords["index_location"] += "-absent"
        sources[name] = exactstream.Source(**keywords | {"filter": row_filter})
    packing, keywords = arguments.packing_keywords, arguments.loader_keywords
    if isinstance(sizes := keywords["global_batch_size"], dict):  # JSON keys are strings.
        keywords["global_batch_size"] = {int(step): size for step, size in sizes.items()}
    has_unencodable_results = choose([False, True])
    flags = (bool(packing), has_unencodable_results, arguments.has_unpicklable_results)
    transform = wrap_function(create_transform, *flags, "batch_size" in pool)
    return exactstream.Loader(
        sources if len(sources) > 1 else sources["default"],
        transform=transform if arguments.has_transform else None,
        rank=rank,
        world_size=process_count // arguments.replica_count,
        replica_index=replica_index,
        replica_count=arguments.replica_count,
        prefetch_rows=choose([None, None, 0, 30, 200]),
        packing=packing and exactstream.PackingOptions(**packing),
        options=exactstream.LoaderOptions(
            transform=exactstream.TransformOptions(**pool if arguments.has_transform else {}),
            prefetch=exactstream.PrefetchOptions(**choose([{}, {}, {"max_bytes": 1 << 20}])),
            timeouts=exactstream.TimeoutOptions(
                launch_error_seconds=arguments.launch_error_seconds
            ),
            storage=exactstream.StorageOptions(
                retry_timeout_seconds=arguments.retry_timeout_seconds
            ),
        ),
        **keywords,
    )


def consume_batches(loader, arguments, recorder, wait_start_times):
    """Iterate without a barrier, with at most one pending checkpoint."""
    suspension, pending_saves = threading.Event(), []
    signal.signal(signal.SIGUSR1, lambda *_: suspension.set())
    signal.signal(signal.SIGUSR2, lambda *_: suspension.clear())

    def record_pending_save():
        if pending_saves:
            saved = client.convert_result(pending_saves.pop().result(), records.SavedCheckpoint)
            recorder.write_record(records.SaveFinished(saved.step, saved))

    resumed = client.convert_result(loader.resumed_checkpoint, records.SavedCheckpoint | None)
    recorder.write_record(records.Joined(loader.run_number, resumed))
    batch = None
    for batch in loader:
        if not arguments.packing_keywords:
            batch.rows[:] = map(str if arguments.has_transform else digest_row, batch.rows)
        record = client.describe_batch(batch)
        for item, name in zip(record.items, batch.source_names, strict=True):
            item.source = name
        recorder.write_record(record)
        time.sleep(arguments.step_seconds)
        while suspension.is_set():
            time.sleep(0.02)
        wait_start_times.append(time.monotonic())
        if batch.step % 4 == 3:
            record_pending_save()
            pending_saves.append(loader.save_checkpoint(after_batch=batch))
    record_pending_save()
    recorder.write_record(records.Ended(None))
    pending_saves.append(loader.save_checkpoint(after_batch=batch))
    record_pending_save()


def run_worker(arguments_path, record_directory):
    arguments = msgspec.json.decode(arguments_path.read_bytes(), type=WorkerArguments)
    process_index = int(os.environ["RANK"])
    recorder = records.Recorder(record_directory, f"{arguments.launch_name}.{process_index:04}")
    try:
        with create_loader(arguments, process_index, int(os.environ["WORLD_SIZE"])) as loader:
            wait_start_times = [time.monotonic()]
            try:
                consume_batches(loader, arguments, recorder, wait_start_times)
            except Exception as error:  # Record its time before `close` waits.
                seconds = time.monotonic() - wait_start_times[-1]
                recorder.write_record(records.Closed(type(error).__name__, str(error), seconds))
                raise
    except Exception as error:
        recorder.write_record(records.Closed(type(error).__name__, str(error)))
        raise


if __name__ == "__main__":
    run_worker(*map(Path, sys.argv[1:]))
