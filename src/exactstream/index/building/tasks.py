"""The tasks of a build. The result of each is stored, so that a restart can skip it."""

from __future__ import annotations

from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from itertools import chain
from typing import NamedTuple, Protocol, TypeVar

from exactstream.errors import CoordinationError, DataError
from exactstream.index.building.listing import DataFile
from exactstream.index.building.scan_reads import ReportBytes as ReportBytes
from exactstream.index.file_table import IndexedFile
from exactstream.index.keys.row_digests import ErasedContent
from exactstream.index.layout import decode_object, encode_object
from exactstream.index.retired_names import RetiredNames
from exactstream.storage import Location, StorageOptions, Store
from exactstream.threads import map_requests

_CONCURRENT_RESULT_COUNT = 32
_MAX_CONCURRENT_TASK_BYTES = 16 << 30
Result = TypeVar("Result")


class TaskInputs(NamedTuple):
    """What all tasks share. A child process receives it once.

    Attributes:
        previous_row_counts: The argument of `RowHasher`.
    """

    data_location: Location
    index_location: Location
    storage_options: StorageOptions | None
    previous_row_counts: Mapping[int, int]
    previous_index: Location | None = None  # With the credentials that a plan's locations lack.
    erased_content: ErasedContent = ErasedContent()
    retired_names: RetiredNames = RetiredNames()


class TaskContext(NamedTuple):
    """The inputs and the open stores of the process that runs a task."""

    inputs: TaskInputs
    data_store: Store
    index_store: Store
    report_bytes: ReportBytes


class Task(Protocol):
    """A picklable unit of a build's work. Its results are stored under `name`."""

    @property
    def name(self) -> str: ...

    @property
    def files(self) -> Sequence[DataFile | IndexedFile]: ...

    @property
    def byte_count(self) -> int: ...

    def compute_results(self, context: TaskContext) -> Sequence[object]: ...


def run_task(task: Task, context: TaskContext) -> None:
    context.index_store.write_object(task.name, encode_object(task.compute_results(context)))


def read_task_results(name: str, store: Store, result_type: type[Result]) -> Result:
    """Return what `run_task` stored. A damaged result is deleted, so a restart redoes its task."""
    path = f"{store.location}/{name}"
    try:
        return decode_object(store.read_object(name), result_type, path)
    except FileNotFoundError:
        raise CoordinationError(
            f"a concurrent build or takedown deleted the task result {path}; run this build again"
        ) from None
    except DataError:
        store.delete_objects([name])
        raise


def iterate_stored_results(
    names: Sequence[str],
    store: Store,
    result_type: type[Result],
    batch_length: int = _CONCURRENT_RESULT_COUNT,
) -> Iterator[Result]:
    """Yield the results of each task in `names`, with `batch_length` of them in memory."""
    read_results = partial(read_task_results, store=store, result_type=result_type)
    for start in range(0, len(names), batch_length):
        batch = names[start : start + batch_length]
        yield from map_requests(read_results, batch, is_concurrent=store.has_high_latency)


def iterate_task_results(
    tasks: Sequence[Task], store: Store, result_type: type[list[Result]]
) -> Iterator[Result]:
    """Concatenate the results of `tasks`, whose sizes grow with those of their files."""
    batch_length = _MAX_CONCURRENT_TASK_BYTES // max([1, *(task.byte_count for task in tasks)])
    batch_length = max(1, min(batch_length, _CONCURRENT_RESULT_COUNT))
    names = [task.name for task in tasks]
    return chain.from_iterable(iterate_stored_results(names, store, result_type, batch_length))
