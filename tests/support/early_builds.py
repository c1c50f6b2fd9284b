"""Builds that publish each partition only once a job waits for it, and random jobs on them.

python -m tests.support.early_builds START_SEED STOP_SEED
"""

import json
import logging
import random
import sys
import threading
from collections import Counter
from contextlib import closing, contextmanager, suppress
from itertools import islice
from unittest.mock import patch

from exactstream import Loader, PackingOptions, Source, build_index
from exactstream.index import open_index
from exactstream.index.building import build, early_publication, publish
from tests.promises.seeds import run_seeds
from tests.support.elastic_jobs import ElasticJob, describe_batch
from tests.support.loader_jobs import run_ranks

FILE_COUNT = 27  # Partitions then have 3, 6 and 18 files.
SMALL_PARTITIONS = {"FIRST_FILE_COUNT": 3, "MIN_FIRST_BYTES": 0, "GROWTH_FACTOR": 3}


class PartitionPublishedError(Exception):
    """Ends a build between two partitions."""


def write_corpus(directory, seed=0, max_row_count=40, bad_share=0.05):
    """Return the keys of the good rows. A row's tokens repeat its key."""
    generator, good_keys = random.Random(seed), []
    directory.mkdir(parents=True)
    for number in range(FILE_COUNT):
        lines = []
        for key in range(1000 * number + 1, 1000 * number + generator.randint(2, max_row_count)):
            row = {"id": key, "text": generator.randbytes(generator.randint(10, 60)).hex()}
            is_good = key % 1000 == 1 or generator.random() >= bad_share
            lines.append(json.dumps(row) if is_good else "{bad")
            good_keys += [key] * is_good
        (directory / f"{number:02d}.jsonl").write_text("\n".join([*lines, ""]))
    return good_keys


def tokenize_row(row):
    return [row["id"]] * (len(row["text"]) // 10)


def finish_build(data_location, index_location, **options):
    options = {"publish_early": True, "process_count": 1, "block_bytes": 512} | options
    with patch.multiple(early_publication, **SMALL_PARTITIONS):
        return build_index(data_location, index_location, **options)


def publish_partition(data_location, index_location, **options):
    def end_build(message, *_):
        if message.startswith("published"):
            raise PartitionPublishedError

    with patch.object(build.logger, "warning", end_build), suppress(PartitionPublishedError):
        finish_build(data_location, index_location, **options)


@contextmanager
def build_on_demand(data_location, index_location, **options):
    """Yield the file counts at which a job has said that it waits. Each gets one more partition."""
    counts, lock = [], threading.Lock()

    def publish_after(message):
        with lock, open_index(index_location) as index:
            if f"{index_location} has published only {index.file_count} of" in message:
                counts.append(index.file_count)
                publish_partition(data_location, index_location, **options)

    class Handler(logging.Handler):
        def emit(self, record):
            threads.append(threading.Thread(target=publish_after, args=[record.getMessage()]))
            threads[-1].start()

    publish_partition(data_location, index_location, **options)
    logger, handler, threads = logging.getLogger("exactstream.index.reading"), Handler(), []
    logger.addHandler(handler)
    try:
        with patch("exactstream.index.reading.growing._WARNING_SECONDS", 0):
            yield counts
    finally:
        logger.removeHandler(handler)
        for thread in threads:
            thread.join()


def merge_batches(batches):
    """Return what must be equal at every world size, from `describe_batch` of each rank."""
    columns = ("split_ids", "source_names", "source_epochs", "row_ids")
    items = (
        repr(item)
        for batch in batches
        for item in zip(*filter(None, map(batch.get, columns)), strict=True)
    )
    return (*map(batches[0].get, ("step", "epoch", "is_last_in_epoch")), sorted(items))


def read_steps(index_location, world_size=1, step_count=None, **arguments):
    def consume_batches(loader):
        batches = list(islice(loader, step_count))
        if batches and arguments.get("checkpoint_location"):
            loader.save_checkpoint(after_batch=batches[-1]).result()
        return list(map(describe_batch, batches))

    ranks = run_ranks(world_size, consume_batches, index_location, **arguments)
    return list(map(merge_batches, zip(*ranks, strict=True)))


def choose_job(generator, directory):
    """Return the arguments of `Loader`, and a function from an index's name to the sources."""
    choose = generator.choice
    arguments = {
        "global_batch_size": choose([6, 8, 12]),
        "split_count": choose([None, 1, 5, 12]),
        "seed": generator.randrange(100),
        "shuffle": generator.random() < 0.9,
    }
    if generator.random() < 0.4:
        packing = PackingOptions(16, 0, split_documents=generator.random() < 0.7)
        arguments |= {"transform": tokenize_row, "packing": packing}
    fields = {"subset": choose([(0, 1), (0, 1), (0, 0.8)]), "epoch_count": choose([1, 1, 2, 1.3])}
    weight = choose([None, None, 2, {0: 1, 2: 3, 9: 0.5}, {0: 0, 4: 2}])
    if weight is None:
        arguments["drop_last"] = generator.random() < 0.2
        return arguments, lambda name: Source(directory / name, **fields)
    write_corpus(directory / "other-data", "other", 6)
    build_index(directory / "other-data", directory / "other", process_count=1)
    fields["ends_job"] = generator.random() < 0.5
    other = Source(directory / "other", epoch_count=None if fields["ends_job"] else 2)
    return arguments, lambda name: {"a": Source(directory / name, weight, **fields), "b": other}


def check_rows(sources, good_keys, arguments):
    """Each whole epoch of the partitioned source has every good row, or token, once."""
    source = sources["a"] if isinstance(sources, dict) else sources
    if source.subset != (0, 1) or arguments.get("drop_last"):
        return
    counts, sizes = Counter(), []
    with Loader(sources, **arguments) as loader:
        for batch in loader:
            sizes += [len(batch.rows)] * (not batch.is_last_in_epoch)
            for row, name, epoch in zip(
                batch.rows, batch.source_names, batch.source_epochs, strict=True
            ):
                keys = row.token_ids.tolist() if "packing" in arguments else [row["id"]]
                counts.update((epoch, key) for key in keys if key and name != "b")
    assert set(sizes) == {arguments["global_batch_size"]}
    expected = Counter(good_keys)
    if "packing" in arguments:
        with Loader(source.index_location, global_batch_size=999, transform=tokenize_row) as rows:
            expected = Counter(key for batch in rows for row in batch.rows for key in row)
    assert expected.keys() == set(good_keys)
    for epoch in range(int(source.epoch_count)):
        assert {key: n for (e, key), n in counts.items() if e == epoch} == expected


def read_elastic_steps(generator, sources, arguments, directory):
    """Replace workers every few steps, and sometimes rewind."""
    steps = {}
    with closing(ElasticJob(arguments | {"index_location": sources}, directory)) as job:
        while True:
            kept = generator.sample(
                job.members, generator.randint(bool(job.members), len(job.members))
            )
            for worker in set(job.members) - set(kept):
                worker.loader.close()
            members = kept + job.start_workers(generator.randint(not kept, 3 - len(kept)))
            job.join_group(members, max(0, job.step - generator.choice([0, 0, 2])))
            for _ in range(generator.randint(3, 25)):
                if (batches := job.take_step()) is None:
                    return list(steps.values())
                step = merge_batches(batches)
                assert steps.setdefault(step[0], step) == step


def check_seed(seed, directory):
    """A job that overtakes its build, through resumes or resizes, equals one that starts later."""
    logging.disable(logging.NOTSET)  # `build_on_demand` needs the warnings.
    generator = random.Random(seed)
    good_keys = write_corpus(data := directory / "data", seed)
    arguments, create_sources = choose_job(generator, directory)
    print(arguments, sources := create_sources("early"))
    sizes = {  # Segments and pages then span the ends of partitions.
        "_MIN_BLOCKS_PER_PAGE": generator.choice([5, 256]),
        "_MIN_COPY_SEGMENT_COUNT": generator.choice([10, 40, 1024]),
        "_MAX_INLINE_TABLE_BYTES": generator.choice([0, 1 << 20]),
    }
    with patch.multiple(publish, **sizes), build_on_demand(data, directory / "early") as counts:
        finish_build(data, directory / "late")
        check_rows(create_sources("late"), good_keys, arguments)
        expected, steps = read_steps(create_sources("late"), **arguments), []
        if seed % 2:
            steps = read_elastic_steps(generator, sources, arguments, directory)
        while len(steps) < len(expected) and not seed % 2:
            counts_of_run = generator.randint(1, 3), generator.randint(1, 30)
            steps += read_steps(
                sources, *counts_of_run, checkpoint_location=directory / "job", **arguments
            )
    assert steps == expected
    assert counts == [3, 9]
    return Counter(steps=len(steps))


if __name__ == "__main__":
    sys.exit(run_seeds(check_seed, __doc__))
