"""Finds out whether a worker that waits for others has missed the failure of its launch."""

import itertools
import time

from exactstream.coordination.coordinator.restarts import SAME_STATE_REMEDY
from exactstream.coordination.messages import RunSettings
from exactstream.coordination.transport.failure_record import read_failure
from exactstream.coordination.transport.rendezvous import Rendezvous
from exactstream.errors import ExactStreamError, LaunchError
from exactstream.runtime.launch.environment import was_launched_before
from exactstream.runtime.launch.setup import create_run_log
from exactstream.runtime.lifecycle import RunLifecycle
from exactstream.runtime.resources import LoaderResources

launch_counter = itertools.count()  # Advances with each launch that this process takes part in.


class LaunchFailureCheck:
    def __init__(
        self,
        resources: LoaderResources,
        settings: RunSettings,
        rendezvous: Rendezvous,
        lifecycle: RunLifecycle,
    ) -> None:
        self._resources = resources
        self._settings = settings
        self._rendezvous = rendezvous.in_store
        self._lifecycle = lifecycle
        self.is_first_launch = next(launch_counter) == 0
        self._arrival_time = time.time()

    def check_launch(self, absent_workers: list[int]) -> str:
        """Raise `LaunchError` if one of `absent_workers` has stored an error for this process.

        Any other process may belong to a later launch. If it has the refused settings, it checks
        them against the checkpoint location as rank 0 would, and predicts the same refusal.

        Returns:
            What may explain the absence, if it lasts until `join_seconds`.
        """
        record = self._rendezvous and read_failure(self._rendezvous)
        if not record or record.worker not in absent_workers:
            if self._settings.requested_checkpoint_id is not None:
                return SAME_STATE_REMEDY
            return "All workers need the same checkpoint location, run ID, worker count and release"
        name = self._settings.describe_workers([record.worker])
        worker = self._resources.topology.worker
        is_late = worker in record.late_workers and record.failure_time < self._arrival_time
        if is_late and self.is_first_launch and was_launched_before(record.failure_time):
            raise LaunchError(f"{name} closed before this rank arrived, after {record.error}")
        is_equal = record.settings_digest == self._settings.compute_digest()
        if is_equal and (run_log := create_run_log(self._resources, self._settings)):
            try:
                run_log.read_resume_point()
            except OSError:
                pass
            except ExactStreamError as error:
                self._lifecycle.predict_refusal(error)
        date = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(record.failure_time))
        return f"At {date}, {name} of this launch or an earlier one closed after {record.error}"
