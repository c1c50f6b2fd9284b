"""The trainer's end of a `PipelineGroup`, wherever that runs."""

from collections.abc import Callable, Sequence
from typing import Any, Protocol

from exactstream.errors import TransformError
from exactstream.ipc.child_process import ChildHandle
from exactstream.order.state import JobState
from exactstream.pipeline.client import ProcessClient
from exactstream.pipeline.handle import PipelineHandle
from exactstream.pipeline.settings import PipelineSettings, SettingsSnapshot
from exactstream.pipeline.step_queue import PipelineStatus
from exactstream.storage import StorageOptions
from exactstream.transform.call_monitor import CallMonitor
from exactstream.transform.executor import TransformPool

SendOutput = Callable[[int, Any], None]


class GroupClient(Protocol):
    """See `PipelineGroup` for the methods."""

    def set_sources(self, settings: PipelineSettings, state: JobState) -> None: ...

    def call_group(self, method_name: str, *arguments: object) -> None: ...

    def transform_rows(self, source_index: int, epoch: int, row_ids: list[int]) -> list[Any]: ...

    def get_status(self) -> PipelineStatus: ...

    def find_blocking_read(self) -> tuple[float, str] | None: ...

    def close(self) -> None: ...


class LocalGroupClient:
    def __init__(self, pool: TransformPool | None, request_count: int, send: SendOutput) -> None:
        # A trainer with a pipeline process starts sooner without this module.
        from exactstream.pipeline.group import PipelineGroup

        self._group = group = PipelineGroup(pool, request_count, send)
        self.set_sources, self.transform_rows = group.set_sources, group.transform_rows
        self.get_status, self.close = group.measure_status, group.close
        self.find_blocking_read = group.find_blocking_read

    def call_group(self, method_name: str, *arguments: object) -> None:
        getattr(self._group, method_name)(*arguments)


class ProcessGroupClient(ProcessClient):
    """Steps arrive through the socket, so that a pipeline needs no descriptor of its own."""

    def __init__(
        self,
        handle: PipelineHandle,
        forks: Sequence[ChildHandle],
        monitor: CallMonitor,
        request_count: int,
        storage_options: StorageOptions | None,
        send_output: SendOutput,
        fail_run: Callable[[Exception], None],
    ) -> None:
        super().__init__(handle, forks, monitor)
        self.send_output = send_output
        self.fail_run = fail_run
        self._storage_options = storage_options
        handle.link.send_message("open_group", request_count)
        handle.link.start_receiving(self, self._handle_link_error)

    def set_sources(self, settings: PipelineSettings, state: JobState) -> None:
        snapshot = SettingsSnapshot.from_settings(settings, self._storage_options)
        self._handle.link.send_message("set_group_sources", snapshot, state)

    def call_group(self, method_name: str, *arguments: object) -> None:
        self._handle.link.send_message("call_group", method_name, *arguments)

    def _report_failure(self, message: str) -> None:
        self.fail_run(TransformError(message))
