"""Checks delivered steps against the corpus. It imports nothing from exactstream."""

from collections import Counter
from dataclasses import dataclass, field
from typing import NamedTuple

from tests.histories.corpus import MAX_TOKEN_COUNT, SEPARATOR_TOKEN_ID, Build


class ViolationError(AssertionError):
    def __init__(self, kind, details):
        super().__init__(f"{kind}: {details}")
        self.kind = kind


class Token(NamedTuple):
    source_name: str
    epoch: int
    marker: int
    offset: int


class SourceSettings(NamedTuple):
    build: Build
    markers: frozenset  # Of the rows in the source's subset.
    weight: float
    epoch_count: int
    filter_divisor: int | None


class StepSettings(NamedTuple):
    """Everything that selects the rows of a step, apart from earlier steps and skips."""

    batch_size: int
    sequence_length: int | None
    has_transform: bool
    transform_version: int
    is_mixture: bool
    sources: dict[str, SourceSettings]
    excluded_markers: frozenset
    excluded_files: frozenset  # By first marker.


class Step(NamedTuple):
    """`items` holds the sorted (source name, epoch, token IDs), and is empty for a skipped step."""

    number: int
    settings: StepSettings
    skips: dict  # By step number, the tokens that this step's run had to withhold.
    scheduled_names: set  # The sources that have a positive weight at a later step.
    items: list = ()
    may_be_short: bool = True

    @property
    def skipped_tokens(self):
        return frozenset().union(*self.skips.values())

    def get_original_tokens(self):
        """Skipping a step again names the same tokens as before."""
        return self.skips.get(self.number, frozenset(self.list_tokens()))

    def list_paused_names(self):
        """Return the sources that have items in this step although their weight is 0."""
        return {name for name, _, _ in self.items if not self.settings.sources[name].weight}

    def list_tokens(self):
        return [
            Token(source_name, epoch, *divmod(token_id, MAX_TOKEN_COUNT))
            for source_name, epoch, token_ids in self.items
            for token_id in token_ids
            if token_id != SEPARATOR_TOKEN_ID
        ]


@dataclass
class SubsetTable:
    """The subset of each row, as first observed. No later build may move a row to another."""

    subset_indexes: dict = field(default_factory=dict)

    def add_build(self, build, markers_by_subset):
        delivered = Counter(marker for markers in markers_by_subset for marker in markers)
        expected = Counter(r.marker for r in build.list_rows() if r.failure_stage != "decode")
        check_empty("subsets are no partition", (delivered - expected) + (expected - delivered))
        for index, markers in enumerate(markers_by_subset):
            moved = [m for m in markers if self.subset_indexes.setdefault(m, index) != index]
            check_empty("a rebuild moved rows to another subset", moved)

    def select_markers(self, build, subset_indexes):
        markers = (row.marker for row in build.list_rows())
        return frozenset(m for m in markers if self.subset_indexes.get(m) in subset_indexes)


def check_empty(kind, values, context=""):
    if values:
        raise ViolationError(kind, f"{len(values)}{context}, such as {sorted(values)[:4]}")


def collect_tokens(steps):
    return frozenset(token for step in steps for token in step.list_tokens())


def check_steps(steps):
    """Raise if a lineage has a step of the wrong size, or a token that it must not have."""
    delivered_tokens = Counter()
    for step in steps:
        settings, tokens, context = step.settings, step.list_tokens(), f" in step {step.number}"
        delivered_tokens.update(tokens)
        for kind, is_violation in {
            "rows outside the source arrived": lambda t, s: t.marker not in s.markers,
            "an extra epoch arrived": lambda t, s: t.epoch >= s.epoch_count,
            "filtered rows arrived": lambda t, s: is_filtered(t.marker, [s.filter_divisor]),
        }.items():
            violations = [t for t in tokens if is_violation(t, settings.sources[t.source_name])]
            check_empty(kind, violations, context)
        if paused_names := step.list_paused_names():
            # A scheduled source starts early once all active sources have ended.
            check_empty("a paused source arrived", paused_names - step.scheduled_names, context)
            missing_tokens = find_missing_tokens(steps[: step.number + 1])
            check_empty("a scheduled source overtook tokens", missing_tokens, context)
        if step.items and step.number in step.skips:
            raise ViolationError("a skipped step arrived", step.number)
        excluded = [t for t in tokens if t.marker in settings.excluded_markers]
        check_empty("excluded rows arrived", excluded, context)
        check_empty("skipped tokens arrived", step.skipped_tokens.intersection(tokens), context)
        check_empty("tokens repeated", [t for t in tokens if delivered_tokens[t] > 1], context)
        min_size = 0 if step.may_be_short else settings.batch_size
        if not min_size <= len(step.items) <= settings.batch_size:
            details = f"{len(step.items)} instead of {settings.batch_size}{context}"
            raise ViolationError("wrong step size", details)


def is_filtered(marker, divisors):
    return any(divisor and marker % divisor == 0 for divisor in divisors)


def check_end(steps):
    """Raise if a job has ended too early. `steps[-1]` is the empty step that it did not deliver."""
    check_empty("tokens never arrived", find_missing_tokens(steps, steps[-1].scheduled_names))


def find_missing_tokens(steps, other_names=()):
    """Return what the last step's active sources and `other_names` have yet to deliver."""
    settings, expected_tokens = steps[-1].settings, set()
    for name, source in settings.sources.items():
        earlier = (step.settings.sources.get(name, source) for step in steps)
        divisors = {source.filter_divisor, *(other.filter_divisor for other in earlier)}
        expected_tokens |= {
            Token(name, epoch, row.marker, offset)
            for file in source.build.files
            if source.weight or name in other_names
            if file.first_marker not in settings.excluded_files
            for row in file.rows
            if row.marker in source.markers and row.marker not in settings.excluded_markers
            if not (row.failure_stage and settings.has_transform)
            if not is_filtered(row.marker, divisors)
            for offset in range(row.token_count if settings.sequence_length else 1)
            for epoch in range(source.epoch_count)
        }
    return expected_tokens - collect_tokens(steps) - steps[-1].skipped_tokens


def check_repeated_steps(old_steps, new_steps, skipped_numbers):
    """Compare two runs from one checkpoint while their settings agree. Return the step count."""
    old_tokens, compared_count = collect_tokens(old_steps), 0
    for old, new in zip(old_steps, new_steps, strict=False):
        if (old.settings, old.skipped_tokens) != (new.settings, new.skipped_tokens - old_tokens):
            break
        expected_items = [] if old.number in skipped_numbers else list(old.items)
        if list(new.items) != expected_items:
            details = f"step {old.number} has {new.items}, expected {expected_items}"
            raise ViolationError("a step changed under equal settings", details)
        compared_count += 1
    return compared_count
