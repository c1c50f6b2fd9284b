"""A loader with a fixed rank. It has one run, unless `load_state_dict` replaces that."""

from collections.abc import Mapping
from concurrent.futures import Future
from typing import Any

from exactstream.batch import Batch
from exactstream.checkpoint.records import Checkpoint, RequestedStep, encode_metadata
from exactstream.errors import ConfigurationError
from exactstream.metrics import LoaderMetrics
from exactstream.order.steps import StepBoundary
from exactstream.runtime import iteration_checks
from exactstream.runtime.backend import LoaderBackend
from exactstream.runtime.metrics import collect_metrics
from exactstream.runtime.resources import LoaderResources
from exactstream.runtime.state_dict import StateDictTracker, create_state_dict
from exactstream.runtime.static.run import Run


class StaticBackend(LoaderBackend):
    run: Run

    def __init__(self, resources: LoaderResources, *, is_world_size_detected: bool) -> None:
        super().__init__(resources)
        self._needs_world_size_check = is_world_size_detected
        self._is_stop_requested = False
        self._state = StateDictTracker(resources)
        self._start_run(None, None)

    def wait_until_started(self) -> None:
        self.find_resumed_checkpoint()

    def find_resumed_checkpoint(self) -> Checkpoint | None:
        return self._state.find_resumed_checkpoint(self.run)

    def get_batch_size(self) -> int:
        job = self.resources.pipeline.job
        if not job.batch_size_changes:
            return job.global_batch_size
        self.run.lifecycle.wait_until_started()
        return job.get_batch_size(self.run.delivery.next_step)

    def get_split_count(self) -> int:
        self.run.lifecycle.wait_until_started()
        return self.run.split_count

    def get_run_number(self) -> int:
        self.run.lifecycle.wait_until_started()
        return self.run.run_number

    def get_dropped_row_ids(self) -> dict[int, list[int]]:
        return self.run.delivery.dropped_row_ids

    def take_batch(self) -> Batch:
        run, resources = self.run, self.resources
        if self._needs_world_size_check:
            world_size = resources.topology.world_size
            self._needs_world_size_check = not iteration_checks.check_detected_world_size(
                world_size
            )
        if not run.delivery.has_iterated:
            iteration_checks.check_caller()
            self._state.check_implicit_resume(run)
        reference = run.boundary_references.advance_reference(run.delivery.boundary)
        if (entry := run.delivery.take_step()) is None:
            self.is_exhausted = True
            raise StopIteration
        batch_format = resources.batch_format
        get_position = run.wait_for_position if resources.saves_checkpoints else None
        batch = Batch(
            entry.step, entry.collated, batch_format, self.batch_owner, reference, get_position
        )
        self.last_batch_boundary = batch._boundary
        run.delivery.boundary_before_step = None
        return batch

    def save_checkpoint(
        self, metadata: Any, after_batch: Batch | None, commit_after: Future[Any] | None
    ) -> Future[Checkpoint]:
        run, boundary = self.run, self._get_boundary(after_batch)
        self._state.check_implicit_resume(run)
        metadata_json = encode_metadata(metadata if self.resources.topology.worker == 0 else None)
        reference = (
            after_batch._boundary_reference if after_batch else run.boundary_references.current
        )
        return run.saver.save_checkpoint(run, boundary, reference, metadata_json, commit_after)

    def create_state(self, after_batch: Batch | None) -> dict[str, Any]:
        self._get_boundary(after_batch)
        if not (self.run.delivery.has_iterated or self.run.has_requested_step):
            return self._state.create_start_state(self.run)
        future = self.save_checkpoint(self._state.metadata, after_batch, None)
        return create_state_dict(future.result())

    def mark_state_saved(self, state: Mapping[str, Any]) -> None:
        self._state.mark_saved(state)

    def load_state(self, state: Mapping[str, Any] | None) -> None:
        if (requested := self._state.choose_restart(self.run, state)) is not None:
            self.run.wait_for_restart_decision()
            if self.is_closed:
                raise ConfigurationError("the loader is closed")
            self.run.close_for_restart()
            self._start_run(requested, self.run)
            self.run.lifecycle.wait_until_started()
        self._state.is_loaded = True

    def request_stop(self) -> None:
        self._is_stop_requested = True
        self.run.request_stop()

    def should_stop(self, step: int) -> bool:
        return self.run.should_stop(step)

    def get_metrics(self) -> LoaderMetrics:
        return collect_metrics(self.run, self.resources.pipeline)

    def _start_run(self, requested: str | RequestedStep | None, previous_run: Run | None) -> None:
        try:
            self.run = Run(self.resources, requested, previous_run)
        except BaseException:
            self.is_closed = True
            self.resources.close()
            raise
        if self._is_stop_requested:
            self.run.request_stop()
        self.batch_owner = object()

    def _get_boundary(self, after_batch: Batch | None) -> StepBoundary:
        if not self.resources.saves_checkpoints:
            raise ConfigurationError("checkpoints need a checkpoint_location and read_only=False")
        self.run.delivery.check_usable()
        return self._choose_boundary(after_batch, self.run.delivery.boundary)
