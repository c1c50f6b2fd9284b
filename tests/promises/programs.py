"""Records random programs whose arguments change at resumes, rollbacks and forks.

Each rank is a thread with default options, so its transform runs in a child process.
"""

import random
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from functools import partial

import exactstream
from tests.promises import client, corpus


@dataclass(frozen=True)
class SourceArguments:
    weight: float | dict
    epoch_count: float
    subset: tuple
    filter_modulus: int | None
    has_own_transform: bool

    def keeps_row(self, row):
        return not self.filter_modulus or keep_row(self.filter_modulus, row.get_fields())


@dataclass(frozen=True)
class Arguments:
    """Everything that determines rows. `excluded` has all `(source, row_id)` pairs so far."""

    sources: dict
    global_batch_size: int | dict
    sequence_length: int | None
    keywords: dict
    split_documents: bool = True
    excluded: frozenset = frozenset()
    overlong_rows: str = "split"

    def is_overlong(self, row, overlong_rows):
        return self.overlong_rows == overlong_rows and row.token_count + 1 > self.sequence_length


@dataclass
class Step:
    arguments: Arguments
    batches: list  # A `Received` for each rank.


@dataclass
class Recording:
    """`lineages` has, for each launch, the steps from 0 that led to its last one."""

    subset_row_ids: dict
    lineages: list = field(default_factory=list)
    bad_rows: list = field(default_factory=list)
    event_counts: Counter = field(default_factory=Counter)


def keep_row(modulus, row):
    return row["first_token_id"] // corpus.MAX_TOKEN_COUNT % modulus == 0


def transform_row(is_packed, source_names, row):
    if row["is_rejected"] or corpus.find_source(row) not in source_names:
        raise ValueError("rejected")
    return corpus.tokenize_row(row) if is_packed else corpus.digest_row(row)


def draw_arguments(generator):
    choose = generator.choice
    names = generator.sample(["code", "math", "tiny"], choose([1, 2, 3]))
    sources = {}
    for name in names:
        weights = [0.3, 1, 3, {0: 3, generator.randint(1, 20): 1}]
        if name != names[0]:
            weights += [{0: 0, generator.randint(1, 9): 2}, {0: 1, 3: 0, 7: 1}]
        sources[name] = SourceArguments(
            choose(weights) if len(names) > 1 else 1,
            choose([1, 4, 7.5] if name == "tiny" else [1, 1, 2, 0.5, 1.25]),
            choose([(0.0, 1.0)] * 3 + [(0.0, 0.3), (0.8, 1.0)]),
            choose([None, None, 2, 5]),
            generator.random() < 0.3,
        )
    schedule = {0: 8, generator.randint(1, 9): 48, generator.randint(10, 30): 24}
    keywords = {
        "seed": generator.randrange(100),
        "shuffle": generator.random() < 0.85,
        "split_count": choose([None, None, None, 1, 12]),
    }
    batch_size = choose([12, 24, 31, 64, 200, schedule, schedule])
    length = choose([None, None, 8, 16, 64])
    arguments = Arguments(sources, batch_size, length, keywords, generator.random() < 0.6)
    if not length or arguments.split_documents:
        return arguments
    overlong_rows = ("split", "truncate", "reject")[keywords["seed"] % 3]
    if overlong_rows == "reject":
        keywords["max_bad_row_fraction"] = 1
    return replace(arguments, overlong_rows=overlong_rows)


def change_arguments(generator, arguments):
    choose, changes = generator.choice, {}
    if arguments.sequence_length and generator.random() < 0.3:
        changes["sequence_length"] = choose([5, 16, 64])
        if arguments.overlong_rows == "reject":  # The checks need one set of bad rows.
            changes.clear()
    if generator.random() < 0.2:
        changes["global_batch_size"] = choose([7, 24, 64])
    if len(arguments.sources) > 1 and generator.random() < 0.2:
        changes["sources"] = {
            name: replace(source, weight=choose([0.5, 1, 4]))
            for name, source in arguments.sources.items()
        }
    return replace(arguments, **changes)


def read_subset(index_location, subset):
    """Return the decodable rows of `subset`, under another seed than any program's."""
    source = exactstream.Source(index_location, subset=subset)
    with exactstream.Loader(source, global_batch_size=64, seed=100, world_size=1) as loader:
        return {row_id for batch in loader for row_id in batch.row_ids}


class Program:
    def __init__(self, seed, corpus_location, checkpoint_location):
        self.generator = random.Random(seed)
        self.corpus_location, self.checkpoint_location = corpus_location, checkpoint_location
        self.arguments = draw_arguments(self.generator)
        self.exclusions = {}  # Only the newest: the job must remember the others.
        self.saved_lineages = {}  # By checkpoint ID.

    def create_loader(self, rank, world_size):
        arguments, length = self.arguments, self.arguments.sequence_length
        create_transform = partial(partial, transform_row, bool(length))
        sources = {
            name: exactstream.Source(
                f"{self.corpus_location}/{name}-index",
                source.weight,
                epoch_count=source.epoch_count,
                subset=source.subset,
                filter=source.filter_modulus and partial(keep_row, source.filter_modulus),
                transform=create_transform([name]) if source.has_own_transform else None,
                **self.exclusions.get(name, {}),
            )
            for name, source in arguments.sources.items()
        }
        names = [name for name, source in arguments.sources.items() if not source.has_own_transform]
        token_ids = (corpus.SEPARATOR_TOKEN_ID, corpus.PADDING_TOKEN_ID)
        return exactstream.Loader(
            sources if len(sources) > 1 else next(iter(sources.values())),
            global_batch_size=arguments.global_batch_size,
            transform=create_transform(names),
            checkpoint_location=self.checkpoint_location,
            rank=rank,
            world_size=world_size,
            packing=length
            and exactstream.PackingOptions(
                length,
                *token_ids,
                split_documents=arguments.split_documents,
                overlong_rows=arguments.overlong_rows,
            ),
            **arguments.keywords,
        )

    def run_rank(self, barrier, saved_counts, step_count, rank):
        batches, checkpoints = [], []
        try:
            with self.create_loader(rank, barrier.parties) as loader:
                resumed = loader.resumed_checkpoint
                batch = None
                for batch in loader:
                    batches.append(client.describe_batch(batch))
                    barrier.wait()
                    if len(batches) in saved_counts:
                        checkpoints.append(loader.save_checkpoint(after_batch=batch).result())
                    if len(batches) == step_count:
                        break
                else:
                    checkpoints.append(loader.save_checkpoint(after_batch=batch).result())
        except BaseException:
            barrier.abort()
            raise
        if len(self.arguments.sources) == 1:
            for item in (item for batch in batches for item in batch.items):
                (item.source,) = self.arguments.sources
        return resumed, checkpoints, batches

    def run_launch(self, step_count):
        """Return the lineage after `step_count` steps, or at the end of the data if it is None."""
        world_size = self.generator.choice([1, 2, 2, 3, 4])
        saved_counts = {self.generator.randint(1, step_count or 50) for _ in range(2)}
        shown = replace(self.arguments, excluded=len(self.arguments.excluded))
        print(f"{world_size=} {step_count=} {saved_counts=} {shown}", flush=True)
        run_rank = partial(self.run_rank, threading.Barrier(world_size), saved_counts, step_count)
        with ThreadPoolExecutor(world_size) as pool:
            futures = [pool.submit(run_rank, rank) for rank in range(world_size)]
        if errors := [future.exception() for future in futures if future.exception()]:
            raise min(errors, key=lambda error: "BrokenBarrierError" in repr(error))
        resumed, checkpoints, _ = futures[0].result()
        lineage = list(self.saved_lineages[resumed.checkpoint_id] if resumed else [])
        steps = zip(*(future.result()[2] for future in futures), strict=True)
        lineage += [Step(self.arguments, list(batches)) for batches in steps]
        for checkpoint in checkpoints:
            self.saved_lineages[checkpoint.checkpoint_id] = lineage[: checkpoint.step]
        return lineage

    def add_exclusions(self, lineage):
        """Exclude a file or random rows, and rows of the last steps, which are partly delivered."""
        name = self.generator.choice(list(self.arguments.sources))
        rows = corpus.generate_rows(name)
        items = [item for step in lineage[-2:] for item in step.batches[0].items[::2]]
        row_ids = {item.row_id for item in items[:10] if item.source == name}
        row_ids |= set(self.generator.sample(range(len(rows)), len(rows) // 20))
        paths = self.generator.choice([[], [self.generator.choice(rows).path] * (name != "tiny")])
        self.exclusions = {name: {"excluded_row_ids": sorted(row_ids), "excluded_paths": paths}}
        row_ids |= {row_id for row_id, row in enumerate(rows) if row.path in paths}
        excluded = self.arguments.excluded | {(name, row_id) for row_id in row_ids}
        self.arguments = replace(self.arguments, excluded=excluded)

    def prepare_resume(self, lineage):
        """Yield the name of each event between two launches."""
        self.arguments = change_arguments(self.generator, self.arguments)
        if self.generator.random() < 0.3:
            self.add_exclusions(lineage)
            yield "exclusion"
        location = self.checkpoint_location
        target_id = self.generator.choice(exactstream.list_checkpoints(location)).checkpoint_id
        yield (name := self.generator.choice(["resume", "resume", "rollback", "fork"]))
        if name == "rollback":
            exactstream.roll_back_to_checkpoint(location, target_id)
        elif name == "fork":
            self.checkpoint_location += "-fork"
            exactstream.fork_checkpoint(location, target_id, self.checkpoint_location)

    def record_launches(self):
        recording = Recording(
            {
                name: read_subset(f"{self.corpus_location}/{name}-index", source.subset)
                for name, source in self.arguments.sources.items()
            }
        )
        for _ in range(self.generator.randint(2, 5)):
            recording.lineages.append(self.run_launch(self.generator.choice([1, 2, 5, 12, 30])))
            events = list(self.prepare_resume(recording.lineages[-1]))
            print(len(recording.lineages[-1]), "steps, then", events, flush=True)
            recording.event_counts.update(events)
        recording.lineages.append(self.run_launch(None))
        only_name = next(iter(self.arguments.sources))
        recording.bad_rows = [
            (only_name if row.source == "default" else row.source, row.epoch, row.row_id)
            for row in exactstream.iterate_bad_rows(self.checkpoint_location)
        ]
        return recording
