"""Observes where a transform runs, without making its results depend on the process."""

import os
from collections import defaultdict

MAX_SAMPLE_ROW_COUNT = 33


class CallLog:
    """Wraps `transform`, and appends each call's process ID and row ID to a file."""

    def __init__(self, directory, transform):
        self._path, self._transform = directory / "calls.log", transform

    def __call__(self, row):
        with self._path.open("a") as file:
            file.write(f"{os.getpid()} {row['id']}\n")
        return self._transform(row)

    def read_row_ids(self):
        """Return the IDs of the transformed rows by process ID."""
        row_ids = defaultdict(set)
        for process_id, row_id in map(str.split, self._path.read_text().splitlines()):
            row_ids[int(process_id)].add(int(row_id))
        return row_ids

    def list_process_ids(self):
        """Return the processes that have transformed more rows than the sample."""
        return [i for i, ids in self.read_row_ids().items() if len(ids) > MAX_SAMPLE_ROW_COUNT]
