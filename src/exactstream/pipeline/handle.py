"""Starts a pipeline process, and holds a trainer's descriptors of it."""

from dataclasses import dataclass
from io import FileIO

from exactstream.ipc.child_process import ChildProcess, ProcessContext
from exactstream.ipc.rpc import Link
from exactstream.ipc.shared_memory import RecordReader
from exactstream.options import TransformOptions
from exactstream.pipeline.step_queue import PipelineStatus
from exactstream.transform.call_monitor import CallTable


@dataclass
class PipelineHandle:
    """One trainer's access to a pipeline process, which lives until its last handle is closed.

    Attributes:
        exit_pipe: See `ChildProcess`.
        process: Set if this trainer started the process.
        is_shared: Whether that trainer has offered the process to other replicas.
    """

    link: Link
    exit_pipe: FileIO
    records: RecordReader
    calls: CallTable
    process: ChildProcess | None = None
    is_shared: bool = False

    def read_status(self) -> PipelineStatus:
        return PipelineStatus._make(self.records.counters[: len(PipelineStatus._fields)])

    def describe_exit(self) -> str:
        """Call this after the process has closed the link."""
        if self.process:
            return f"the pipeline process exited with {self.process.describe_exit()}"
        return "the pipeline process, which another replica of this rank started, exited"

    def close(self) -> None:
        self.link.close()
        self.exit_pipe.close()
        if self.process and self.is_shared:
            self.process.detach()
        elif self.process:
            self.process.close()
        self.records.close()
        self.calls.close()


def start_pipeline_process(options: TransformOptions, context: ProcessContext) -> PipelineHandle:
    """Start the process without waiting for it."""
    process = ChildProcess(f"{__package__}.server:run_pipeline", leads_group=True, context=context)
    records, calls = RecordReader(), CallTable(options)
    process.link.send_message("open_memory", files=[records.memory, calls.memory])
    return PipelineHandle(process.link, process.exit_pipe, records, calls, process)
