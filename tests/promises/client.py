"""A client of the public API that records its requests and their results."""

import copy
import os
import random
import resource
import secrets
import signal
import socket
import tempfile
import threading
import time
from concurrent.futures import Future, wait
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

import exactstream
from tests.promises import corpus, records
from tests.promises.peer_proxy import PeerProxy

MAX_OPEN_FILE_COUNT = 1024
SAVE_FAILURE = "injected model save failure"
HOST_ERRORS = {
    "disk": OSError(5, "injected"),
    "memory": MemoryError(),
    "device": RuntimeError("injected device failure"),
    "vocabulary": KeyError("injected"),
    "tokenizer": ValueError("injected"),  # The type with which the transform rejects rows.
}


class InjectedTrainingError(Exception):
    """Raised in the training loop after SIGUSR2."""


class UnencodableDigest(str):
    """Only pickle can copy it, so a rank to which its row moves transforms that row again."""


def create_transform(job, failure_probability, host_fault_paths):
    """Return a transform that also raises an environment error, once, on a few random rows.

    It fails on all rows while one of `host_fault_paths` is a link to a key of `HOST_ERRORS`.
    """
    failed_rows = set()

    def transform_row(row):
        for path in host_fault_paths:
            with suppress(FileNotFoundError):
                raise copy.copy(HOST_ERRORS[path.readlink().name])
        if random.random() < failure_probability and row["first_token_id"] not in failed_rows:
            failed_rows.add(row["first_token_id"])
            raise random.choice([OSError, MemoryError, TimeoutError])("injected")
        if path := os.environ.get("TRANSFORM_CALL_PATH"):  # It gets one byte for each call.
            with Path(path).open("ab") as file:
                file.write(b".")
        if row["is_rejected"]:
            raise ValueError(f"rejected {row['first_token_id']}")
        if job.has_payloads:
            image = np.array(payload) if (payload := corpus.create_payload(row)) else None
            return {"input_ids": corpus.tokenize_row(row), "image": image}
        if job.is_packed:
            return corpus.tokenize_row(row)
        is_unencodable = job.is_balanced and row["first_token_id"] % 17 == 0
        return (UnencodableDigest if is_unencodable else str)(corpus.digest_row(row))

    return transform_row


def create_row_collate():
    return lambda rows: list(map(str, rows))


def create_balance_arguments(start):
    """Return `balance`, and a `collate` that runs in the background or inside `next()`."""
    if not (balance := start.balance):
        return {}
    collate = random.choice(
        [create_row_collate(), exactstream.TransformFactory(create_row_collate)]
    )
    if start.job.is_packed:
        collate = exactstream.PackedCollator(
            shift_labels=start.shift_labels,
            pad_to_multiple_of=random.choice([1, balance.max_microbatch_tokens or 8]),
            return_tensors="np",
        )
    options = exactstream.BalanceOptions(
        unit=balance.unit,
        attention_cost=balance.attention_cost,
        row_cost=corpus.get_row_cost if balance.has_row_cost else None,
        max_microbatch_tokens=balance.max_microbatch_tokens,
    )
    return {"balance": options, "collate": collate}


def list_fault_paths(start, record_directory, suffix):
    return [record_directory / f"{start.launch_name}-{r}.{suffix}" for r in (start.rank, "all")]


def create_loader(start, arguments, **keywords):
    """Return a loader with random values of the options that must not change the rows."""
    job, timeout = start.job, arguments.timeout
    sources = {}
    for name, weight in start.weights.items():
        entries = {s: weights[name] for s, weights in arguments.weight_changes if name in weights}
        sources[name] = exactstream.Source(
            f"{arguments.corpus_location}/{name}-index",
            {0: weight} | entries if entries else weight,
            epoch_count=job.epoch_counts[name],
            excluded_paths=start.excluded_paths if name == "web" else (),
            excluded_row_ids=start.excluded_row_ids if name == "web" else (),
        )
    packing = exactstream.PackingOptions(
        corpus.SEQUENCE_LENGTH,
        corpus.SEPARATOR_TOKEN_ID,
        corpus.PADDING_TOKEN_ID,
        split_documents=job.split_documents,
        overlong_rows="truncate" if job.has_payloads else "split",
        payload_fields=["image"] * job.has_payloads,
    )
    pool_sizes = [{}] * 4 + [{"thread_count": 2}] * 2 + [{"process_count": n} for n in range(3)]
    options = {"retained_checkpoint_count": job.retained_checkpoint_count}
    prefetch_rows = arguments.prefetch_rows
    if not arguments.default_options:
        prefetch_rows = prefetch_rows or random.choice([None, 0, 30, 500, 20_000])
        options["transform"] = exactstream.TransformOptions(**random.choice(pool_sizes))
        options["timeouts"] = exactstream.TimeoutOptions(
            join_seconds=10 * timeout, checkpoint_seconds=timeout, peer_seconds=2 * timeout
        )
    fault_paths = list_fault_paths(start, arguments.record_directory, "host-fault")
    transform_arguments = (job, 0 if arguments.reference else 0.001, fault_paths)
    batch_size = start.global_batch_size
    if job.batch_size_target:
        batch_size = exactstream.ElasticBatchSize(job.batch_size_target, arguments.multiple_of)
    factory = exactstream.TransformFactory(create_transform, *transform_arguments)
    create = partial(
        exactstream.Loader,
        sources if job.is_mixture else sources["web"].index_location,
        global_batch_size=batch_size,
        seed=11,
        transform=random.choice([factory, create_transform(*transform_arguments)]),
        checkpoint_location=arguments.checkpoint_location,
        rank=start.rank,
        world_size=start.world_size,
        replica_index=start.replica_index,
        replica_count=start.replica_count,
        split_count=job.split_count,
        epoch_count=1 if job.is_mixture else job.epoch_counts["web"],
        drop_last=job.drop_last,
        prefetch_rows=prefetch_rows,
        read_only=start.read_only,
        # With `supersede`, the start record alone must keep the promises beside a live run.
        supersede=not arguments.default_options,
        packing=packing if job.is_packed else None,
        options=exactstream.LoaderOptions(**options),
        **create_balance_arguments(start),
    )
    return create(**keywords)


def convert_result(value, record_type):
    return msgspec.convert(value, record_type, from_attributes=True)


def describe_payload(values):
    return values["image"].tolist() if "image" in values else []


def describe_batch(batch):
    def describe_row(row):
        if isinstance(row, str):
            return str(row)
        lists = (row.token_ids, row.row_ids, row.document_boundaries)
        integer_lists = [list(map(int, values)) for values in lists]
        payloads = list(map(describe_payload, row.payloads))
        return records.TokenSequence(
            *integer_lists, row.token_offsets, row.padding_token_count, row.next_token_id, payloads
        )

    sources = map(get_source_name, batch.source_names)
    values = map(describe_row, batch.rows)
    columns = (batch.split_ids, sources, batch.source_epochs, batch.row_ids, values)
    columns += (batch.slots, batch.fragment_indices)
    return records.Received(
        batch.step,
        batch.epoch,
        [records.Item(*fields) for fields in zip(*columns, strict=True)],
        batch.global_row_count,
        batch.max_rank_row_count,
        batch.is_last_in_epoch,
        list(batch.dropped_row_ids),
        batch.global_slot_count,
    )


def describe_balanced_batch(batch, start):
    def describe_microbatch(microbatch):
        collated, token_count, payload = microbatch.collated, 0, []
        if start.job.is_packed:
            labels, payload = collated["labels"], describe_payload(collated)
            collated, token_count = labels[labels != -100].tolist(), labels.size
        return records.Microbatch(
            microbatch.row_ids, microbatch.is_last, collated, token_count, payload
        )

    return msgspec.structs.replace(
        describe_batch(batch),
        has_fragments=start.balance.unit == "fragment",
        microbatches=list(map(describe_microbatch, batch.iterate_microbatches())),
        global_target_count=batch.global_target_count if start.job.is_packed else None,
    )


def get_source_name(name):
    return "web" if name == "default" else name


def save_checkpoint(loader, batch, step, recorder, failure_probability):
    """Save with a `commit_after` future that finishes later, and sometimes fails."""
    metadata = {"nonce": secrets.token_hex(4)}
    model_save, recorded = Future(), Future()

    def finish_model_save():
        if random.random() < failure_probability:
            model_save.set_exception(RuntimeError(SAVE_FAILURE))
        else:
            recorder.write_record(records.ReportAllowed(step, metadata))
            model_save.set_result(None)

    def record_outcome(future):
        if error := future.exception():
            record = records.SaveFinished(step, error_type=type(error).__name__, message=str(error))
        else:
            checkpoint = convert_result(future.result(), records.SavedCheckpoint)
            record = records.SaveFinished(step, checkpoint)
        recorder.write_record(record)
        recorded.set_result(None)

    loader.save_checkpoint(metadata, after_batch=batch, commit_after=model_save).add_done_callback(
        record_outcome
    )
    threading.Timer(random.expovariate(100), finish_model_save).start()
    return recorded


def consume_batches(loader, start, arguments, recorder):
    """Iterate without a barrier. At most two checkpoints are pending, which bounds the skew."""
    pending_saves, step, saved_step, stop_step = [], None, None, None

    def save_step(batch):
        if start.job.uses_state_dict:
            recorder.write_record(records.ReportAllowed(step, None))
            recorder.write_record(
                records.SaveFinished(step, state=loader.state_dict(after_batch=batch))
            )
        else:
            wait(pending_saves[-2:-1])
            failure_probability = min(0.01, 0.07 / arguments.process_count) * start.expects_faults
            if arguments.default_options:  # It must survive, and three failures in a row raise.
                failure_probability *= len(pending_saves) % 4 == 0
            else:  # It must reach its fault. The mean rate stays the same.
                failure_probability *= 1.5 * bool(len(pending_saves) % 3)
            pending_saves.append(
                save_checkpoint(loader, batch, step, recorder, failure_probability)
            )

    failure_signals = []
    signal.signal(signal.SIGUSR2, lambda number, _: failure_signals.append(number))
    for batch_count, batch in enumerate(loader, 1):
        record = describe_balanced_batch(batch, start) if start.balance else describe_batch(batch)
        recorder.write_record(record)
        if failure_signals:
            raise InjectedTrainingError
        time.sleep(random.expovariate(1) * arguments.step_seconds)
        # Skipped steps that end an epoch precede the checkpoint of its last batch.
        step = loader.get_metrics().step if batch.is_last_in_epoch else batch.step + 1
        if not start.read_only and (step % 5 == 0 or batch.is_last_in_epoch):
            save_step(batch)
            saved_step = step
        if loader.should_stop(batch) or batch_count == arguments.step_count:
            stop_step = batch.step
            break
    recorder.write_record(records.Ended(stop_step))
    if not start.read_only and step != saved_step:
        save_step(batch)
    wait(pending_saves)


def cut_connections(*_):
    """Shut down this process's established TCP connections."""
    for path in list(Path("/proc/self/fd").iterdir()):
        with suppress(OSError):
            descriptor = os.dup(int(path.name))
            try:
                connection = socket.socket(fileno=descriptor)
            except OSError:
                os.close(descriptor)
                continue
            with connection:
                if connection.family != socket.AF_UNIX and connection.getpeername():
                    connection.shutdown(socket.SHUT_RDWR)


def compute_batch_size(job, arguments):
    """An elastic size is the multiple that is nearest to the target, or the larger of two."""
    if not (target := job.batch_size_target):
        return arguments.global_batch_size
    unit = arguments.process_count // arguments.replica_count * arguments.multiple_of
    sizes = range(unit, target + unit + 1, unit)
    return min(sizes, key=lambda size: (abs(size - target), -size))


def run_worker(arguments):
    """SIGUSR1 cuts the connections, SIGHUP stalls the loop, and SIGTERM calls `request_stop`."""
    signal.signal(signal.SIGHUP, lambda *_: time.sleep(1.5))
    signal.signal(signal.SIGUSR1, cut_connections)
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (MAX_OPEN_FILE_COUNT, hard_limit))
    job = records.create_job(arguments.job, arguments.epoch_count)
    if arguments.reference:
        job = msgspec.structs.replace(job, uses_state_dict=False)
    rank, replica_index = divmod(arguments.process_index, arguments.replica_count)
    start = records.Started(
        job,
        arguments.launch_name,
        rank,
        arguments.process_count // arguments.replica_count,
        replica_index,
        arguments.replica_count,
        compute_batch_size(job, arguments),
        dict(zip(job.epoch_counts, arguments.weights if job.is_mixture else [1], strict=True)),
        arguments.read_only,
        arguments.state,
        not arguments.no_faults,
        arguments.transform_faults,
        msgspec.json.decode(arguments.balance, type=records.Balance | None),
        bool(arguments.shift_labels),
    )
    recorder = records.Recorder(arguments.record_directory, arguments.launch_name)
    recorder.write_record(start)
    if arguments.peer_proxy:
        fault_paths = list_fault_paths(start, arguments.record_directory, "peer-fault")
        PeerProxy(fault_paths, recorder).install()
    try:
        with create_loader(start, arguments) as loader:
            if job.uses_state_dict and not start.read_only:
                loader.load_state_dict(start.state)
            signal.signal(signal.SIGTERM, lambda *_: loader.request_stop())
            resumed = convert_result(loader.resumed_checkpoint, records.SavedCheckpoint | None)
            recorder.write_record(records.Joined(loader.run_number, resumed))
            consume_batches(loader, start, arguments, recorder)
    except Exception as error:
        recorder.write_record(records.Closed(type(error).__name__, str(error)))
        raise
    recorder.write_record(records.Closed())


def audit_location(checkpoint_location, record_directory):
    """Record the listed checkpoints and bad rows."""
    record = records.Audited(
        time.time(),
        convert_result(
            exactstream.list_checkpoints(checkpoint_location), list[records.SavedCheckpoint]
        ),
        [
            msgspec.structs.replace(
                convert_result(row, records.ListedBadRow), source=get_source_name(row.source)
            )
            for row in exactstream.iterate_bad_rows(checkpoint_location)
        ],
    )
    records.Recorder(record_directory, "audit").write_record(record)
    return record


def roll_back_job(checkpoint_location, record_directory, skip_count):
    """Roll back by one checkpoint, and skip `skip_count` of the steps that follow it."""
    if not (checkpoints := audit_location(checkpoint_location, record_directory).checkpoints):
        return
    target, start_time = checkpoints[-2:][0], time.time()
    first_step = target.step + random.randrange(7)
    steps = range(first_step, first_step + skip_count)
    exactstream.roll_back_to_checkpoint(
        checkpoint_location, target.checkpoint_id, skip_steps=steps or None
    )
    record = records.RolledBack(start_time, target.checkpoint_id, list(steps))
    records.Recorder(record_directory, "rollback").write_record(record)


def open_object_store(location):
    from obstore.store import LocalStore, from_url

    if "://" in str(location):
        return from_url(location, client_options={"allow_http": True})
    return LocalStore(location, mkdir=True)


def copy_location(source_location, target_location):
    """Copy all files between directories or S3 prefixes."""
    source, target = map(open_object_store, (source_location, target_location))
    for entry in source.list().collect():
        target.put(entry["path"], bytes(source.get(entry["path"]).bytes()))


def create_corpus(corpus_location, unindexed_sources=()):
    """Write every source, and index all but `unindexed_sources`."""
    for source in corpus.FILE_COUNTS:
        with tempfile.TemporaryDirectory() as directory:
            corpus.write_source(source, Path(directory))
            copy_location(directory, location := f"{corpus_location}/{source}")
        if source not in unindexed_sources:
            exactstream.build_index(location, f"{location}-index")
