"""The arguments that the next launch will pass, and their translation to the public API."""

from dataclasses import dataclass, field

from exactstream import Source, compile_excluded_row_ids
from tests.histories.corpus import SUBSETS, MarkerFilter


def get_value(schedule, step_number):
    return schedule[max(number for number in schedule if number <= step_number)]


def format_schedule(schedule, past_values):
    """Return a plain number, or a mapping whose entries for consumed steps are `past_values`."""
    if len(schedule) == 1:
        return schedule[0]
    numbers = range(len(past_values), max(*schedule, len(past_values)) + 1)
    values = [*past_values, *(get_value(schedule, number) for number in numbers)]
    return {n: value for n, value in enumerate(values) if n == 0 or value != values[n - 1]}


@dataclass
class SourceArguments:
    """Exclusions are kept as markers, and translated for the build that each launch reads."""

    corpus_index: int
    index_location: object
    subset_indexes: range
    weights: dict = field(default_factory=lambda: {0: 1})
    epoch_count: int = 1
    filter_divisor: int | None = None
    versioned_divisor: int = 5  # The only filter that this `transform_version` may have.
    is_omitted: bool = False
    allows_repeats: bool = True  # Whether to pass `allow_repeated_rows` if another source overlaps.
    excluded_files: set = field(default_factory=set)
    excluded_markers: set = field(default_factory=set)
    compiles_exclusions: bool = False

    def has_overlap(self, other):
        is_same_corpus = other is not self and other.corpus_index == self.corpus_index
        return is_same_corpus and not set(self.subset_indexes).isdisjoint(other.subset_indexes)

    def list_excluded_files(self, build):
        return [file for file in build.files if file.first_marker in self.excluded_files]

    def list_excluded_markers(self, build):
        markers = [row.marker for file in self.list_excluded_files(build) for row in file.rows]
        return markers + [r.marker for r in build.list_rows() if r.marker in self.excluded_markers]

    def create_source(self, build, past_weights, allow_repeated_rows, list_location, call):
        """`call(function, ...)` logs a call of the public API and makes it."""
        rows = enumerate(build.list_rows())
        row_ids = [row_id for row_id, row in rows if row.marker in self.excluded_markers]
        if row_ids and self.compiles_exclusions:
            arguments = (self.index_location, row_ids, list_location)
            call(compile_excluded_row_ids, *arguments, fingerprint=build.fingerprint)
            row_ids = list_location
        optional_arguments = {
            "filter": self.filter_divisor and MarkerFilter(self.filter_divisor),
            "allow_repeated_rows": allow_repeated_rows,
            "excluded_paths": [file.path for file in self.list_excluded_files(build)],
            "excluded_row_ids": row_ids,
        }
        return call(
            Source,
            self.index_location,
            format_schedule(self.weights, past_weights),
            epoch_count=self.epoch_count,
            subset=(SUBSETS[self.subset_indexes[0]][0], SUBSETS[self.subset_indexes[-1]][1]),
            **{name: value for name, value in optional_arguments.items() if value},
        )
