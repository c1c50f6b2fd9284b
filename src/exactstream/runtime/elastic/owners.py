"""Connects an elastic worker's `OwnerSet` to its pipelines."""

import dataclasses
from collections import defaultdict, deque
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any

from exactstream.coordination.messages import ErrorDescription
from exactstream.elastic.member.owned_steps import describe_owned_step
from exactstream.elastic.member.owner_set import OwnerSet, PipelineOutput
from exactstream.elastic.messages import Grant, GroupStart, NextBlocks, OwnerFailure, OwnerReport
from exactstream.index import Index
from exactstream.metrics import LoaderMetrics
from exactstream.order.events import PlannerEvent
from exactstream.order.state import JobState
from exactstream.pipeline.records import decode_record
from exactstream.pipeline.settings import OwnerWindow
from exactstream.pipeline.step_queue import PipelineFailure, ResumeBlocks
from exactstream.runtime.launch.replaced_indexes import select_indexes
from exactstream.runtime.metrics import add_pipeline_metrics
from exactstream.runtime.resources import LoaderResources
from exactstream.threads import DaemonThreadPool, disable_wakeup_preemption


@dataclasses.dataclass(eq=False)
class _PipelineProxy:
    """An `OwnedPipeline`. Its steps have been described up to `stop_item`."""

    runtime: "OwnerRuntime"
    number: int
    send_outputs: Callable[[list[PipelineOutput]], None]
    stop_item: int
    has_failed: bool = False

    def handle_event(self, event: PlannerEvent) -> None:
        self.runtime.call_group("handle_event", self.number, event)

    def set_window(self, window: OwnerWindow) -> None:
        self.runtime.call_group("set_window", self.number, window)

    def close(self) -> None:
        del self.runtime.proxies[self.number]
        self.runtime.call_group("stop_pipeline", self.number)


class OwnerRuntime(OwnerSet):
    """An `OwnerSet` with real pipelines. The network thread, which `call_soon` reaches, uses it.

    One thread passes its commands to the pipelines, since opening an index or a pipeline can block.
    Another unpickles their steps and calls `row_cost`. `fail` gets an error that ends the worker.
    """

    def __init__(
        self,
        resources: LoaderResources,
        call_soon: Callable[..., None],
        send_message: Callable[[OwnerReport], None],
        fail: Callable[[Exception], None],
    ) -> None:
        super().__init__(self._create_pipeline, send_message)
        self.proxies: dict[int, _PipelineProxy] = {}
        self._resources = resources
        self._call_soon = call_soon
        self._fail = fail
        self._indexes: dict[str, Index] = dict(resources.pipeline.indexes)
        self._source_key: object = None
        self._pipeline_count = 0
        self._outputs: deque[tuple[int, PipelineOutput]] = deque()
        self._is_flush_scheduled = False
        self._command_thread = DaemonThreadPool(1, "commands")
        self._step_thread = DaemonThreadPool(1, "offers")
        self._group, self.call_monitors = resources.launcher.start_group(
            self._indexes, self._receive_output, fail
        )

    def handle_group_start(self, message: GroupStart) -> None:
        if message.state:
            self._submit_command(self._select_sources, message.state)
        super().handle_group_start(message)

    def call_group(self, method_name: str, *arguments: object) -> None:
        self._submit_command(self._group.call_group, method_name, *arguments)

    def wait_for_indexes(self) -> dict[str, Index]:
        """Return the builds of the job's sources, with its exclusions."""
        self._command_thread.submit_task(lambda: None).result()  # It may be selecting them.
        return self._indexes

    def transform_rows(self, source_index: int, epoch: int, row_ids: list[int]) -> list[Any]:
        """See `StepQueue.transform_rows`."""
        self.wait_for_indexes()
        return self._group.transform_rows(source_index, epoch, row_ids)

    def find_blocking_read(self) -> tuple[float, str] | None:
        return self._group.find_blocking_read()

    def check_timers(self, now: float) -> None:
        for monitor in self.call_monitors:
            monitor.check_calls(now)

    def add_metrics(self, metrics: LoaderMetrics) -> LoaderMetrics:
        """Return `metrics` with the counters of the pipelines. Any thread may call this."""
        status = self._group.get_status()
        return dataclasses.replace(
            add_pipeline_metrics(metrics, status, self._indexes.values(), self.call_monitors),
            prefetched_row_count=max(0, status.item_count),
            prefetched_byte_count=max(0, status.byte_count),
        )

    def close(self) -> None:
        self._command_thread.close()
        self._step_thread.close()
        super().close()
        self._group.close()

    def _create_pipeline(
        self, grant: Grant, send_outputs: Callable[[list[PipelineOutput]], None]
    ) -> _PipelineProxy:
        self._pipeline_count = number = self._pipeline_count + 1
        self.proxies[number] = _PipelineProxy(self, number, send_outputs, grant.start_item)
        self._submit_command(self._select_sources, grant.state)
        arguments = (grant.split_ids, grant.state, grant.start_item, grant.starting_split_count)
        self.call_group("start_pipeline", number, *arguments)
        return self.proxies[number]

    def _submit_command(self, function: Callable[..., None], *arguments: object) -> None:
        future = self._command_thread.submit_task(partial(function, *arguments))
        future.add_done_callback(self._check_command)

    def _check_command(self, future: Future[None]) -> None:
        if not future.cancelled() and isinstance(error := future.exception(), Exception):
            self._fail(error)

    def _select_sources(self, state: JobState) -> None:
        key = ([source.settings.fingerprint for source in state.phase.sources], state.exclusions)
        if key != self._source_key:
            settings = select_indexes(self._resources.pipeline, state)
            self._group.set_sources(settings, state)
            self._indexes |= settings.indexes
            self._source_key = key

    def _receive_output(self, number: int, output: Any) -> None:
        if isinstance(output, list):
            self._step_thread.submit_task(partial(self._describe_steps, number, output))
        elif isinstance(output, ResumeBlocks):
            self._queue_outputs(number, NextBlocks(output.item_number, output.blocks))
        elif isinstance(output, PipelineFailure):
            error = ErrorDescription.from_error(output.error)
            self._queue_outputs(number, OwnerFailure(output.stop_item, error))
        else:
            self._queue_outputs(number, output)

    def _describe_steps(self, number: int, entries: list[Any]) -> None:
        """After a failure, no later step is offered either, so no consumer delivers one."""
        disable_wakeup_preemption()
        if not (proxy := self.proxies.get(number)) or proxy.has_failed:
            return
        resources, outputs = self._resources, list[PipelineOutput]()
        row_cost = resources.balance.row_cost if resources.balance else None
        try:
            for entry in entries:
                decoded = decode_record(memoryview(entry)) if isinstance(entry, bytes) else entry
                assert decoded
                step = describe_owned_step(
                    decoded.step,
                    resources.balance_settings,
                    row_cost,
                    has_row_ids=resources.pipeline.job.drop_last,
                )
                outputs.append(step)
                proxy.stop_item = step.offer.stop_item
        except BaseException as error:
            proxy.has_failed = True
            outputs.append(OwnerFailure(proxy.stop_item, ErrorDescription.from_error(error)))
        self._queue_outputs(number, *outputs)

    def _queue_outputs(self, number: int, *outputs: PipelineOutput) -> None:
        self._outputs.extend([(number, output) for output in outputs])
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._call_soon(self._flush_outputs)

    def _flush_outputs(self) -> None:
        self._is_flush_scheduled = False
        outputs_by_number: defaultdict[int, list[PipelineOutput]] = defaultdict(list)
        for _ in range(len(self._outputs)):
            number, output = self._outputs.popleft()
            outputs_by_number[number].append(output)
        for number, outputs in outputs_by_number.items():
            if proxy := self.proxies.get(number):
                proxy.send_outputs(outputs)
