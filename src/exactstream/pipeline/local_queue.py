"""A pipeline that runs in a thread of the trainer."""

from typing import Any

from exactstream.order.events import PlannerEvent
from exactstream.order.state import JobState
from exactstream.pipeline.pipeline import Pipeline
from exactstream.pipeline.step_queue import BatchStage, PipelineStatus, StepQueue


class LocalStepQueue(StepQueue):
    """Starts `pipeline` with itself as the `PipelineOutput`."""

    def __init__(self, pipeline: Pipeline, state: JobState, stage: BatchStage) -> None:
        super().__init__(pipeline.settings, state, pipeline.boundary, stage)
        self._pipeline = pipeline
        self._status = PipelineStatus()
        pipeline.start(self)

    def set_status(self, status: PipelineStatus) -> None:
        self._status = status

    def get_status(self) -> PipelineStatus:
        return self._status

    def describe_main_cause(self) -> str | None:
        return self._pipeline.describe_main_cause()

    def find_blocking_read(self) -> tuple[float, str] | None:
        return self._pipeline.find_blocking_read()

    def transform_rows(self, source_index: int, epoch: int, row_ids: list[int]) -> list[Any]:
        return self._pipeline.transform_rows(source_index, epoch, row_ids)

    def _demand_steps(self, step_count: int) -> None:
        self._pipeline.demanded_step_count = step_count
        self._pipeline.wake_thread()

    def close(self) -> None:
        super().close()  # First, because the pipeline returns the freed memory to the system.
        self._pipeline.close()

    def _forward_event(self, event: PlannerEvent) -> None:
        self._pipeline.handle_event(event)

    def wake_refill_thread(self) -> None:
        self._pipeline.wake_thread()

    def check_consumer(self) -> float:
        if (step_count := self._start_refill()) >= self._timer.due_step_count:
            self._pipeline.consumed_step_count = step_count
            self._timer.schedule_refill(*self._choose_release_counts(step_count))
        return self._get_wake_time()
