"""Jobs whose workers can have different transforms, and save a checkpoint after every step."""

from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import islice

from exactstream import Loader, iterate_bad_rows, list_checkpoints
from exactstream.errors import CheckpointError, CheckpointOutcomeUnknownError, CoordinationError
from tests.support.progress import save_progress


class TransformJob:
    def __init__(self, arguments):
        self.arguments = arguments
        self._step_row_ids = {}  # From the last run that delivered each step.

    def run_workers(self, workers, step_count=None, replica_count=1, **changes):
        """Run a thread per dict of loader arguments. Return row IDs, or raise the root cause."""
        world_size, step_row_ids = len(workers) // replica_count, defaultdict(list)

        def run_worker(worker):
            with Loader(
                **self.arguments | changes | workers[worker],
                rank=worker % world_size,
                world_size=world_size,
                replica_index=worker // world_size,
                replica_count=replica_count,
            ) as loader:
                for batch in islice(loader, step_count):
                    step_row_ids[batch.step].extend(batch.row_ids * (worker < world_size))
                    # If the run ends during a commit, the next step raises the cause.
                    with suppress(CheckpointOutcomeUnknownError):
                        save_progress(loader).result()

        with ThreadPoolExecutor(len(workers)) as executor:
            futures = [executor.submit(run_worker, worker) for worker in range(len(workers))]
        self._step_row_ids |= step_row_ids
        if errors := [error for future in futures if (error := future.exception())]:
            raise min(errors, key=lambda e: isinstance(e, CheckpointError | CoordinationError))
        return [row_id for row_ids in step_row_ids.values() for row_id in row_ids]

    def get_committed_step(self):
        checkpoints = list_checkpoints(self.arguments["checkpoint_location"])
        return max((checkpoint.step for checkpoint in checkpoints), default=0)

    def list_committed_row_ids(self):
        steps = range(self.get_committed_step())
        return [row_id for step in steps for row_id in self._step_row_ids[step]]

    def list_failures(self):
        """Return the ID and error type of each committed row that failed in the transform."""
        if not self.get_committed_step():
            return []
        rows = iterate_bad_rows(self.arguments["checkpoint_location"])
        return sorted((row.row_id, row.error_type) for row in rows if row.stage == "transform")
