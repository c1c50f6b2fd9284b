"""Launches a job with real loaders, and tracks what each of its checkpoints has consumed."""

import re
from collections import Counter, defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import partial
from types import MappingProxyType
from typing import NamedTuple

from exactstream import LoaderOptions, PackingOptions, TimeoutOptions, TransformOptions
from exactstream.errors import ConfigurationError
from tests.histories import oracle
from tests.histories.arguments import format_schedule, get_value
from tests.histories.corpus import MAX_TOKEN_COUNT, SEPARATOR_TOKEN_ID, tokenize_row
from tests.histories.indexes import Corpora
from tests.support.loader_jobs import run_ranks
from tests.support.progress import save_progress

# A hang becomes an exception.
TIMEOUTS = TimeoutOptions(join_seconds=90, checkpoint_seconds=90, peer_seconds=90)
OMITTED_SOURCE_ERROR = re.compile("(compiled list|replaying them).* weight=0")
AMBIGUOUS_IDS_ERROR = re.compile(r"'(\S+)': the new excluded_row_ids are ambiguous.*? index (\w+)")


class SavedState(NamedTuple):
    checkpoint_id: str | None = None
    step_count: int = 0
    builds: Mapping = MappingProxyType({})  # By source name.
    skips: Mapping = MappingProxyType({})  # The tokens that each skipped step had.
    replayed_steps: tuple = ()  # Those that the next run must replay to resolve its skips.


@dataclass
class Lineage:
    """The current branch of one checkpoint location.

    Attributes:
        states: The latest checkpoint and its ancestors, oldest first.
        steps: By number. Those from the latest checkpoint on were discarded, and will be repeated.
        skipped_numbers: The discarded steps that a rollback has named.
        abandoned_branch: The states and steps before the last rollback that discarded checkpoints.
    """

    location: object
    states: list = field(default_factory=lambda: [SavedState()])
    steps: list = field(default_factory=list)
    skipped_numbers: frozenset = frozenset()
    abandoned_branch: tuple | None = None
    excluded_markers: frozenset = frozenset()
    excluded_files: frozenset = frozenset()


class Job:
    """Operations change the public attributes, and `run_steps` launches with them."""

    def __init__(self, directory, random):
        self.directory = directory
        self.log_lines = []
        self.counts = Counter()
        self.corpora = Corpora(directory, self.call_api)
        self.lineage = Lineage(directory / "run")
        self.other_lineages = []
        self.skip_builds = {}  # By a skipped step's number and tokens, the builds of its replay.
        self.sources = {}
        self._read_builds = defaultdict(set)  # By source name, the fingerprints of all launches.
        self.is_mixture = random.random() < 0.6
        self.batch_sizes = {0: random.randint(2, 10)}
        self.sequence_length = random.choice([None, None, 8, 24])
        self.transform_version = 0
        self._has_transform = bool(self.sequence_length) or random.random() < 0.5
        self._packing_arguments = {
            "separator_token_id": random.choice([None, SEPARATOR_TOKEN_ID]),
            "split_documents": random.random() < 0.7,
        }
        self._fixed_arguments = {
            "seed": random.randrange(100),
            "shuffle": random.random() < 0.85,
            "split_count": random.choice([None, 1, 3, 4, 8, 12]),
        }

    def call_api(self, function, *arguments, **keywords):
        texts = [*map(repr, arguments), *(f"{name}={value!r}" for name, value in keywords.items())]
        line = f"{function.__name__}({', '.join(texts)})"
        self.log_lines.append(line.replace(f"{self.directory}/", "").replace("PosixPath", "Path"))
        return function(*arguments, **keywords)

    def get_build(self, name):
        """Return the build that the checkpoint or its skips name, or else the latest."""
        latest_build = self.corpora.get_latest_build(self.sources[name].index_location)
        return self.lineage.states[-1].builds.get(name, latest_build)

    def get_markers(self, name):
        subset_indexes = self.sources[name].subset_indexes
        return self.corpora.subset_table.select_markers(self.get_build(name), subset_indexes)

    def get_passed_sources(self):
        return {name: source for name, source in self.sources.items() if not source.is_omitted}

    def run_steps(self, random, step_count):
        """Launch, take `step_count` steps (all if it is None), and check the lineage."""
        self._activate_a_source()
        lineage, state = self.lineage, self.lineage.states[-1]
        # Batch counts. A new job may also save before its first batch.
        first_count = 1 if state.checkpoint_id else 0
        save_counts = {n for n in range(first_count, 200) if random.random() < 0.3}
        results = self._launch_job(random, partial(consume_steps, step_count, save_counts))
        builds = {name: self.get_build(name) for name in self.get_passed_sources()}
        for name, build in builds.items():
            source = self.sources[name]
            self._read_builds[name].add(build.fingerprint)
            lineage.excluded_markers |= set(source.list_excluded_markers(build))
            lineage.excluded_files |= {f.first_marker for f in source.list_excluded_files(build)}
        old_steps, new_steps = lineage.steps[state.step_count :], self._merge_steps(results)
        lineage.steps = lineage.steps[: state.step_count] + new_steps
        self.log_lines.append(
            f"# Delivered steps {[step.number for step in new_steps if step.items]}, and saved "
            f"at {[checkpoint.step for checkpoint in results[0].checkpoints]}."
        )
        oracle.check_steps(lineage.steps)
        if results[0].has_ended:
            oracle.check_end([*lineage.steps, self._describe_step(len(lineage.steps))])
        repeated_count = oracle.check_repeated_steps(old_steps, new_steps, lineage.skipped_numbers)
        self.counts.update(runs=1, steps=len(new_steps), repeated_steps=repeated_count)
        lineage.skipped_numbers = frozenset()
        lineage.states[-1] = state._replace(replayed_steps=())
        lineage.states += [
            SavedState(saved.checkpoint_id, saved.step, state.builds | builds, state.skips)
            for saved in results[0].checkpoints
        ]

    def _describe_step(self, number):
        scheduled_names = {
            name
            for name, source in self.get_passed_sources().items()
            if any(weight for start, weight in source.weights.items() if start > number)
        }
        skips = self.lineage.states[-1].skips
        return oracle.Step(number, self._describe_settings(number), skips, scheduled_names)

    def _describe_settings(self, step_number):
        sources = {
            name: oracle.SourceSettings(
                self.get_build(name),
                self.get_markers(name),
                get_value(source.weights, step_number),
                source.epoch_count,
                source.filter_divisor,
            )
            for name, source in self.get_passed_sources().items()
        }
        return oracle.StepSettings(
            get_value(self.batch_sizes, step_number),
            self.sequence_length,
            self._has_transform,
            self.transform_version,
            self.is_mixture,
            sources,
            self.lineage.excluded_markers,
            self.lineage.excluded_files,
        )

    def _activate_a_source(self):
        """A valid job has a positive weight at every step."""
        schedules = [source.weights for source in self.get_passed_sources().values()]
        numbers = {0}.union(*schedules)
        if not all(any(get_value(schedule, n) for schedule in schedules) for n in numbers):
            self.sources["default"].weights, self.sources["default"].is_omitted = {0: 1}, False

    def _create_source(self, name, past_settings):
        source = self.sources[name]
        return source.create_source(
            self.get_build(name),
            [past.sources[name].weight if name in past.sources else 0 for past in past_settings],
            source.allows_repeats and any(map(source.has_overlap, self.sources.values())),
            self.directory / f"exclusions-{name}",
            self.call_api,
        )

    def _launch_job(self, random, consume):
        """Apply the remedy of each refusal that the history justifies."""
        while True:
            try:
                return self._launch_ranks(random, consume)
            except ConfigurationError as error:
                if not (self._restore_sources(str(error)) or self._compile_row_ids(str(error))):
                    raise

    def _restore_sources(self, message):
        """A compiled list or a replay can need an omitted source's index."""
        omitted_sources = [source for source in self.sources.values() if source.is_omitted]
        if not (omitted_sources and OMITTED_SOURCE_ERROR.search(message)):
            return False
        self.counts["refused_omissions"] += 1
        for source in omitted_sources:
            source.is_omitted, source.weights = False, {0: 0}
        return True

    def _compile_row_ids(self, message):
        """Plain IDs are ambiguous if a launch has read another build than the unpinned one."""
        match = AMBIGUOUS_IDS_ERROR.search(message)
        if not match or (name := match[1]) in self.lineage.states[-1].builds:
            return False
        other_builds = self._read_builds[name] - {self.get_build(name).fingerprint}
        if self.sources[name].compiles_exclusions or match[2] not in other_builds:
            return False
        self.counts["refused_row_ids"] += 1
        self.sources[name].compiles_exclusions = True
        return True

    def _launch_ranks(self, random, consume):
        past_settings = [
            s.settings for s in self.lineage.steps[: self.lineage.states[-1].step_count]
        ]
        sources = {
            name: self._create_source(name, past_settings) for name in self.get_passed_sources()
        }
        past_sizes = [past.batch_size for past in past_settings]
        arguments = self._fixed_arguments | {
            "global_batch_size": format_schedule(self.batch_sizes, past_sizes),
            "transform": tokenize_row if self._has_transform else None,
            "transform_version": str(self.transform_version),
        }
        if self.sequence_length:
            arguments["packing"] = PackingOptions(self.sequence_length, **self._packing_arguments)
        world_size = random.choice([1, 1, 2, 3])
        process_count = None if random.random() < 0.03 else 0  # A pipeline process starts slowly.
        self.log_lines.append(
            f"# Launch on {self.lineage.location.name}: {world_size=}, {process_count=}, "
            f"sources={list(sources) if self.is_mixture else 'no mixture'}, {arguments}"
        )
        transform_options = TransformOptions(process_count=process_count)
        return run_ranks(
            world_size,
            consume,
            sources if self.is_mixture else sources["default"],
            checkpoint_location=self.lineage.location,
            accepted_transform_versions=list(map(str, range(self.transform_version))),
            options=LoaderOptions(transform=transform_options, timeouts=TIMEOUTS),
            **arguments,
        )

    def _merge_steps(self, results):
        state, numbers, steps = self.lineage.states[-1], list(results[0].batches), []
        if any(list(result.batches) != numbers for result in results):
            raise oracle.ViolationError("ranks disagree", [list(r.batches) for r in results])
        oracle.check_empty("consumed steps arrived", [n for n in numbers if n < state.step_count])
        saved_steps = [saved.step for saved in results[0].checkpoints]  # They can follow skips.
        for number in range(state.step_count, max([max(numbers, default=-1) + 1, *saved_steps])):
            batches = [result.batches[number] for result in results if number in numbers]
            items = sorted(item for batch in batches for item in list_items(batch))
            may_be_short = all(batch.is_last_in_epoch for batch in batches)
            steps.append(
                self._describe_step(number)._replace(items=items, may_be_short=may_be_short)
            )
        return steps


class RankResult(NamedTuple):
    batches: dict
    checkpoints: list
    has_ended: bool


def consume_steps(step_count, save_counts, loader):
    batches, futures = {}, []
    while True:
        if len(batches) in save_counts:
            futures.append(save_progress(loader))
        if len(batches) == step_count or (batch := next(loader, None)) is None:
            checkpoints = [future.result() for future in futures]
            return RankResult(batches, checkpoints, len(batches) != step_count)
        assert batch.step not in batches
        batches[batch.step] = batch


def list_items(batch):
    return zip(batch.source_names, batch.source_epochs, map(get_token_ids, batch.rows), strict=True)


def get_token_ids(row):
    if isinstance(row, dict):
        return (row["marker"] * MAX_TOKEN_COUNT,)
    if isinstance(row, list):
        return (row[0],)
    return tuple(token_id for token_id in row.token_ids.tolist() if token_id)  # 0 is padding.
