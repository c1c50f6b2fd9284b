"""Runs one launch of a small job to its end, with a thread for each rank."""

import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple

import exactstream
from tests.promises import client, corpus
from tests.promises.program_checks import get_scheduled_value

VERSIONS = ("0", "1", "2")
MAX_STEP_COUNT = 3000


class Arguments(NamedTuple):
    schedules: dict  # The weights by source, and the batch size under None.
    sequence_length: int | None
    version: str

    def get_settings(self, number):
        """Return what applies to step `number`. The batch size is first."""
        values = (get_scheduled_value(schedule, number) for schedule in self.schedules.values())
        return (*values, self.sequence_length, self.version)

    def omit_entries_after(self, number):
        schedules = {
            name: {key: value for key, value in schedule.items() if key <= number}
            for name, schedule in self.schedules.items()
        }
        return self._replace(schedules=schedules)


class Step(NamedTuple):
    arguments: Arguments
    skips: dict  # By number, the steps whose tokens this step's run had to withhold.
    items: list
    labels: list  # Of `PackedCollator`, for each item.
    is_last_in_epoch: bool


class Branch(NamedTuple):
    """The history of a checkpoint, or of a finished launch."""

    steps: dict
    skips: dict
    dropped_rows: list  # `(epoch, row ID)`, as often as `dropped_row_ids` reported it.
    next_number: int = 0
    checkpoint_ids: tuple = ()
    runs: tuple = ()  # The first step, arguments and skips of each, even if it had no step.
    launch_batches: tuple = ()  # Of a finished launch: for each step, the batch of each rank.


def tokenize_row(version, row):
    """Two rows in three have other tokens in each version, and one also has another length."""
    start, kind = row["first_token_id"], row["first_token_id"] // corpus.MAX_TOKEN_COUNT % 3
    start += 300 * int(version) * (kind > 0)
    return list(range(start, start + row["token_count"] + 3 * int(version) * (kind == 2)))


def is_target(token_id):
    return token_id % 5 != 0


def transform_row(arguments, row):
    if row["is_rejected"]:
        raise ValueError("rejected")
    if not arguments.sequence_length:
        return corpus.digest_row(row)
    token_ids = tokenize_row(arguments.version, row)
    return {"token_ids": token_ids, "loss_mask": [int(is_target(i)) for i in token_ids]}


def create_loader(job, rank, world_size):
    arguments, token_ids = job.arguments, (corpus.SEPARATOR_TOKEN_ID, corpus.PADDING_TOKEN_ID)
    sources = {
        name: exactstream.Source(weight=arguments.schedules.get(name, 1), **keywords)
        for name, keywords in job.source_keywords.items()
    }
    packing = arguments.sequence_length and exactstream.PackingOptions(
        arguments.sequence_length, *token_ids, split_documents=job.split_documents
    )
    return exactstream.Loader(
        sources.get("default", sources),
        global_batch_size=arguments.schedules[None],
        transform=partial(transform_row, arguments),
        transform_version=arguments.version,
        accepted_transform_versions=VERSIONS,
        collate=packing and exactstream.PackedCollator(shift_labels=True, return_tensors="np"),
        rank=rank,
        world_size=world_size,
        packing=packing,
        **job.loader_keywords,
    )


def run_rank(job, barrier, saved_numbers, rank):
    """Return the batches with their labels, and the dropped rows at each checkpoint and the end."""
    batches, snapshots = [], []

    def add_snapshot(checkpoint):
        rows = [(epoch, i) for epoch, ids in loader.dropped_row_ids.items() for i in ids]
        snapshots.append((checkpoint, rows))

    try:
        with create_loader(job, rank, barrier.parties) as loader:
            batch = None
            for batch in loader:
                assert batch.step < MAX_STEP_COUNT, "the job does not end"
                record = client.describe_batch(batch)
                for item, name in zip(record.items, batch.source_names, strict=True):
                    item.source = name
                labels = batch.collated["labels"].tolist() if batch.collated else batch.rows
                batches.append((record, labels))
                barrier.wait()
                if batch.step in saved_numbers:
                    add_snapshot(loader.save_checkpoint(after_batch=batch).result())
            if None in saved_numbers:
                add_snapshot(loader.save_checkpoint(after_batch=batch).result())
            add_snapshot(None)
    except BaseException:
        barrier.abort()
        raise
    return batches, snapshots


def run_launch(job, parent, world_size, saved_numbers):
    """Return the branch of each checkpoint by ID, and that of the whole launch under None.

    It saves after the steps in `saved_numbers`, and at the end if that includes None.
    """
    barrier = threading.Barrier(world_size)
    with ThreadPoolExecutor(world_size) as pool:
        futures = [pool.submit(run_rank, job, barrier, saved_numbers, r) for r in range(world_size)]
    if errors := [future.exception() for future in futures if future.exception()]:
        raise min(errors, key=lambda error: "BrokenBarrierError" in repr(error))
    batch_lists, snapshot_lists = zip(*(future.result() for future in futures), strict=True)
    steps, branches, ids = dict(parent.steps), {}, parent.checkpoint_ids
    for batches in zip(*batch_lists, strict=True):
        pairs = [
            pair for batch, labels in batches for pair in zip(batch.items, labels, strict=True)
        ]
        items, labels = map(list, zip(*sorted(pairs, key=lambda p: p[0].slot), strict=True))
        ((number, is_last),) = {(batch.step, batch.is_last_in_epoch) for batch, _ in batches}
        assert number not in steps, f"step {number} was consumed"
        steps[number] = Step(job.arguments, parent.skips, items, labels, is_last)
    for snapshots in zip(*snapshot_lists, strict=True):
        checkpoint = snapshots[0][0]
        stop = checkpoint.step if checkpoint else max(steps, default=-1) + 1
        ids += (checkpoint.checkpoint_id,) if checkpoint else ()
        dropped = parent.dropped_rows + list({row for _, rows in snapshots for row in rows})
        earlier_steps = {number: step for number, step in steps.items() if number < stop}
        runs = (*parent.runs, (parent.next_number, job.arguments, parent.skips))
        branches[checkpoint and ids[-1]] = Branch(
            earlier_steps, parent.skips, dropped, stop, ids, runs
        )
    launch_batches = tuple([batch for batch, _ in step] for step in zip(*batch_lists, strict=True))
    return branches | {None: branches[None]._replace(launch_batches=launch_batches)}
