"""JSONL corpora whose rows and tokens identify themselves. It imports nothing from exactstream.

Each row has a unique marker, which no rename or rebuild changes. Token `i` of that row has the ID
`marker * MAX_TOKEN_COUNT + i`. A job without packing is treated as having one token per row.
"""

import json
from dataclasses import dataclass
from typing import NamedTuple

import zstandard

MAX_TOKEN_COUNT = 100
SEPARATOR_TOKEN_ID = 1
# Disjoint subsets that cover a corpus. The last is the validation set.
SUBSETS = ((0.0, 0.45), (0.45, 0.8), (0.8, 1.0))


class Row(NamedTuple):
    marker: int
    token_count: int
    failure_stage: str | None

    def format_line(self):
        line = json.dumps(self._asdict())
        return f"{line[:-1] if self.failure_stage == 'decode' else line}\n"


class File(NamedTuple):
    path: str
    rows: tuple[Row, ...]

    @property
    def first_marker(self):
        """Identifies the file after renames and appends."""
        return self.rows[0].marker

    def write_rows(self, data_directory):
        data = "".join(row.format_line() for row in self.rows).encode()
        path = data_directory / self.path
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(zstandard.compress(data) if path.suffix == ".zst" else data)


@dataclass(frozen=True, eq=False)
class Build:
    """One result of `build_index`. `files` is sorted by path, as row IDs are."""

    data_directory: object
    index_location: object
    fingerprint: str
    files: tuple[File, ...]

    def list_rows(self):
        return [row for file in self.files for row in file.rows]


def tokenize_row(row):
    if row["failure_stage"]:
        raise ValueError("the row is marked as bad")
    return [row["marker"] * MAX_TOKEN_COUNT + offset for offset in range(row["token_count"])]


@dataclass(frozen=True)
class MarkerFilter:
    """Rejects the rows whose marker is a multiple of `divisor`."""

    divisor: int

    def __call__(self, row):
        return row["marker"] % self.divisor != 0
