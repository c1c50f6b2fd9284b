"""The option groups of `Loader`."""

import os
import re
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass, field, fields
from typing import Any, Literal

from exactstream.assignment.settings import BalanceSettings
from exactstream.errors import ConfigurationError, redact_locations
from exactstream.storage import Location, StorageOptions
from exactstream.validation import (
    check_epoch_count,
    check_integer,
    check_number,
    check_optional_count,
    check_subset,
    check_type,
    check_weight,
)

MAX_BATCH_SIZE = 1 << 20
OVERLONG_ROW_POLICIES = ("split", "truncate", "reject")
_TOKEN_FIELDS = {"token_ids", "input_ids", "labels", "loss_mask", "position_ids"}
_MAX_INT32 = 2**31 - 1


def _format_without_secrets(options: Any) -> str:
    """Return a dataclass's usual `repr`, without the credentials of its locations."""
    values = (f"{f.name}={getattr(options, f.name)!r}" for f in fields(options) if f.repr)
    return redact_locations(f"{type(options).__qualname__}({', '.join(values)})")


@dataclass(frozen=True)
class Source:
    """One corpus, alone or in a mixture.

    Attributes:
        index_location: The directory or URL that `build_index` wrote.
        weight: The relative share of rows, or of tokens when packing. 0 pauses the source.
            A mapping such as `{0: 3, 9000: 1}` gives the weight from each of those steps on.
        epoch_count: How often each row is delivered. None repeats the source without end.
            With a fraction, the last epoch has only that part of the rows.
        ends_job: Whether the job ends when this source has. Otherwise the others fill in.
        data_location: Where the data is, if it moved after indexing.
        columns: Replaces the loader's `columns` for this source.
        allow_repeated_rows: Whether a resume may start this source although the job has consumed
            rows of its files under another name, and whether `subset` accepts edited files, whose
            rows may have been in another subset of an earlier build.
        subset: A range within 0 to 1 that selects that share of each file's rows.
            Disjoint ranges share no row. It is fixed by the source's first run.
        added_after: The fingerprint of an earlier build in `index_location`. The source then has
            only the rows that this build lacks, which lets a job on that build add later files.
        filter: Takes a row's dict before the transform. A row for which it returns a false value
            is counted, but is neither delivered nor bad. A data error makes the row bad.
        transform: Replaces the loader's `transform` for this source.
        excluded_paths: Files that are never opened, relative to the data location.
        excluded_row_ids: Rows that are never delivered, or the `output_location` of
            `compile_excluded_row_ids`. A job keeps all exclusions that any of its runs had.

    Raises:
        ConfigurationError: An argument has the wrong type or is out of range.

    Example:
        Source("s3://data/web-index", {0: 3, 9000: 1}, excluded_paths=["shard-17.jsonl.zst"])
    """

    index_location: Location
    weight: float | Mapping[int, float] = 1.0
    _: KW_ONLY
    epoch_count: float | None = 1
    ends_job: bool = False
    data_location: Location | None = None
    columns: Sequence[str] | None = None
    allow_repeated_rows: bool = False
    subset: tuple[float, float] = (0.0, 1.0)
    added_after: str | None = None
    filter: Callable[[dict[str, Any]], object] | None = None
    transform: Callable[..., Any] | None = None
    excluded_paths: Collection[Location] = field(default=(), hash=False)
    excluded_row_ids: Collection[int] | Location = field(default=(), hash=False, repr=False)

    __repr__ = _format_without_secrets

    def __post_init__(self) -> None:
        check_weight(self.weight)
        check_epoch_count(self.epoch_count)
        check_subset(self.subset)
        if not ((value := self.added_after) is None or re.fullmatch("[0-9a-f]{32}", f"{value}")):
            text = redact_locations(repr(value))
            raise ConfigurationError(
                f"added_after must be a build's fingerprint of 32 hexadecimal digits, got {text}"
            )
        for name in ("filter", "transform"):
            if not ((function := getattr(self, name)) is None or callable(function)):
                raise ConfigurationError(f"Source.{name} must be callable, got {function!r}")
        for name in ("excluded_paths", "excluded_row_ids"):
            if (values := getattr(self, name)) is None or isinstance(values, Iterator):
                object.__setattr__(self, name, tuple(values or ()))  # Each loader iterates again.
        paths: object = self.excluded_paths
        is_collection = isinstance(paths, Iterable) and not isinstance(paths, str)
        if not is_collection or not all(
            isinstance(p, str | os.PathLike) for p in self.excluded_paths
        ):
            text = redact_locations(repr(paths))
            raise ConfigurationError(f"excluded_paths must be a list of paths, got {text:.200}")


@dataclass(frozen=True)
class ElasticBatchSize:
    """A `global_batch_size` that follows the worker count, so that all ranks get equally many rows.

    The size is the positive multiple of `world_size * multiple_of` that is nearest to `target`,
    or the larger of two. The order of the rows depends on `target` alone: a weight schedule counts
    `target` rows as one step.

    Attributes:
        target: The preferred rows (or packed sequences) of one step.
        multiple_of: Divides each rank's share of a step. Usually the microbatch size.

    Raises:
        ConfigurationError: An argument is not a positive integer, or exceeds 2**20.

    Example:
        ElasticBatchSize(2048)  # 2,048 at 1,024 workers, 2,032 at 1,016, and 1,920 at 384.
    """

    target: int
    multiple_of: int = 1

    def __post_init__(self) -> None:
        for name in ("target", "multiple_of"):
            value = check_integer(
                f"ElasticBatchSize.{name}", getattr(self, name), 1, MAX_BATCH_SIZE
            )
            object.__setattr__(self, name, value)


BatchSizes = int | ElasticBatchSize | Mapping[int, int | ElasticBatchSize]


@dataclass(frozen=True)
class PackingOptions:
    """Packs the token IDs that the transform returns into sequences of `sequence_length`.

    `separator_token_id` follows every row, unless it is None. With `split_documents=False`, each
    sequence gets whole rows that fill it as far as possible, and padding fills the rest.

    If the transform returns a dict, its tokens are under "token_ids" or "input_ids". A separator
    repeats the row's last value of each other field, and is its own label unless the row's last
    label is -100. Padding has the label -100, and 0 in other fields.

    Attributes:
        sequence_length: The tokens of each sequence. It may change at a resume.
        separator_token_id: Usually the tokenizer's end-of-text token.
        padding_token_id: Fills the rest of an incomplete sequence.
        split_documents: Whether any row may continue in the next sequence.
        overlong_rows: With `split_documents=False`, what happens to a row that exceeds
            `sequence_length` with its separator. "split" continues it in later sequences,
            "truncate" delivers its first `sequence_length` tokens, and "reject" makes it a bad row.
        payload_fields: The keys of the transform's result that hold an array of any shape for the
            whole row, such as its images. `overlong_rows` must then be "truncate" or "reject".

    Raises:
        ConfigurationError: A value has the wrong type or is out of range.

    Example:
        PackingOptions(sequence_length=4096, separator_token_id=50256)
    """

    sequence_length: int
    separator_token_id: int | None
    padding_token_id: int = 0
    _: KW_ONLY
    split_documents: bool = True
    overlong_rows: Literal["split", "truncate", "reject"] = "split"
    payload_fields: Sequence[str] = ()

    def __post_init__(self) -> None:
        check_type("split_documents", self.split_documents, bool)
        if self.overlong_rows not in OVERLONG_ROW_POLICIES:
            raise ConfigurationError(
                f"overlong_rows must be one of {OVERLONG_ROW_POLICIES}, got {self.overlong_rows!r}"
            )
        if self.overlong_rows != "split" and self.split_documents:
            raise ConfigurationError(
                f"overlong_rows={self.overlong_rows!r} needs split_documents=False"
            )
        names = self.payload_fields
        if not (isinstance(names, list | tuple) and all(isinstance(name, str) for name in names)):
            raise ConfigurationError(
                f"payload_fields must be a list of keys, such as ['pixel_values'], got {names!r}"
            )
        if token_fields := sorted(_TOKEN_FIELDS.intersection(names)):
            raise ConfigurationError(
                f"payload_fields cannot have the per-token keys {token_fields}"
            )
        if names and self.overlong_rows == "split":
            raise ConfigurationError(
                "payload_fields needs split_documents=False and overlong_rows='reject' or "
                "'truncate', because a payload cannot be divided among sequences"
            )
        check_integer("sequence_length", self.sequence_length, 1, _MAX_INT32)
        check_integer("padding_token_id", self.padding_token_id, -_MAX_INT32, _MAX_INT32)
        if self.separator_token_id is not None:
            check_integer("separator_token_id", self.separator_token_id, -_MAX_INT32, _MAX_INT32)


@dataclass(frozen=True, kw_only=True)
class BalanceOptions:
    """Assigns each step's items to the ranks by cost. It changes no step, only who gets which item.

    A packed fragment of n tokens costs `n + attention_cost * n * n`, and a sequence as much as its
    fragments and its padding. An unpacked row costs the same, with its `row_cost` as n.

    Attributes:
        unit: None keeps the ranks' item counts within one of each other. "row" gives a rank any
            number of rows or sequences. "fragment" does so with the fragments of packed sequences,
            and omits their padding; the model must then honor document boundaries.
        row_cost: Maps an entry of `batch.rows` to its size, such as its token count. The default
            is 1 for an unpacked row. With packing, it replaces the formula above. It runs in a
            background thread, must not modify the row, and must depend on nothing else.
        attention_cost: For a transformer, about `1 / (6 * hidden_size)`.
        max_microbatch_tokens: Divides each batch into microbatches of at most this many tokens,
            equally many on all ranks. Without packing, it bounds the sum of `row_cost`.

    Raises:
        ConfigurationError: A value has the wrong type or is out of range.

    Example:
        BalanceOptions(unit="fragment", attention_cost=1 / 24576, max_microbatch_tokens=16384)
    """

    unit: Literal["row", "fragment"] | None = None
    row_cost: Callable[[Any], float] | None = None
    attention_cost: float = 0.0
    max_microbatch_tokens: int | None = None

    def __post_init__(self) -> None:
        if self.unit not in (None, "row", "fragment"):
            raise ConfigurationError(f"unit must be None, 'row' or 'fragment', got {self.unit!r}")
        if not (self.row_cost is None or callable(self.row_cost)):
            raise ConfigurationError(f"row_cost must be callable, got {self.row_cost!r}")
        attention_cost = check_number("attention_cost", self.attention_cost, 0, 1e6)
        token_count = check_optional_count("max_microbatch_tokens", self.max_microbatch_tokens)
        object.__setattr__(self, "attention_cost", attention_cost)
        object.__setattr__(self, "max_microbatch_tokens", token_count)


def create_balance_settings(balance: BalanceOptions | None) -> BalanceSettings | None:
    if balance is None:
        return None
    has_row_cost, max_tokens = balance.row_cost is not None, balance.max_microbatch_tokens
    return BalanceSettings(balance.unit, has_row_cost, balance.attention_cost, max_tokens)


@dataclass(frozen=True, kw_only=True)
class PrefetchOptions:
    """Limits of one worker's prefetch, besides `prefetch_rows`.

    Attributes:
        max_bytes: The memory budget for open blocks, queued blocks and transformed rows. If the
            open blocks do not fit, they are read more than once. It never changes the order.
        request_count: Concurrent reads from an object store. Read-ahead uses half as many.

    Raises:
        ConfigurationError: A value has the wrong type or is out of range.
    """

    max_bytes: int = 640 << 20
    request_count: int = 16

    def __post_init__(self) -> None:
        check_integer("max_bytes", self.max_bytes, 0)
        check_integer("request_count", self.request_count, 1, 1024)


@dataclass(frozen=True, kw_only=True)
class TransformOptions:
    """How the transform runs. No setting changes the rows, their order or the bad rows.

    Attributes:
        thread_count: Threads, for a `TransformFactory` that releases the GIL. A plain callable gets
            one, unless it runs in this process.
        process_count: By default, the transform runs in one child process, and a factory's gets
            more if it cannot keep up, within this worker's cores. A positive value
            fixes their number. With 0, it runs in threads of this process, together with reading
            and packing, and what it shares must be thread-safe.
        batch_size: If set, the transform maps a list of up to this many rows to a list of results.
            The rows of a call that raises are transformed again one at a time.
        with_context: Whether the transform also receives a `RowContext` (or a list of them).
        timeout_seconds: The limit for one call.
        retry_count: Further attempts for a row after an exception that does not make it bad.

    Raises:
        ConfigurationError: A value is out of range, or both `thread_count` and `process_count`
            are positive.
    """

    # A fixed pool multiplies the rate of a CPU-bound transform. It is off because one core exceeds
    # the few rows per second of a pretraining rank, and processes add start-up time to each resume.
    # Use one if `get_metrics()` shows stall with a plain callable. See journal/transform-pool.md.
    thread_count: int = 0
    process_count: int | None = None
    batch_size: int | None = None
    with_context: bool = False
    timeout_seconds: float = 600.0
    retry_count: int = 3

    def __post_init__(self) -> None:
        check_integer("thread_count", self.thread_count, 0, 1024)
        if self.process_count is not None:
            check_integer("process_count", self.process_count, 0, 1024)
        check_optional_count("batch_size", self.batch_size)
        check_number("timeout_seconds", self.timeout_seconds, 0.001)
        check_integer("retry_count", self.retry_count, 0)
        if self.thread_count and self.process_count:
            raise ConfigurationError(
                f"set only one of thread_count={self.thread_count} and "
                f"process_count={self.process_count}"
            )

    @property
    def is_pool_automatic(self) -> bool:
        """Whether a factory gets more processes if its transform cannot keep up."""
        return self.process_count is None and not self.thread_count

    @property
    def pool_size(self) -> int:
        """The number of threads or processes in the pool, or 0 without one."""
        process_count = self.process_count or 0
        return process_count if process_count > 1 else self.thread_count


@dataclass(frozen=True, kw_only=True)
class TimeoutOptions:
    """How long a worker waits for others. The defaults outlast slow starts and model saves.

    Attributes:
        join_seconds: For all ranks to join the run.
        checkpoint_seconds: From the first rank's report of a checkpoint to the last rank's.
        peer_seconds: For other ranks or the coordinator, in `next()` and `close()`.
        commit_after_seconds: For a checkpoint's `commit_after` future.
        reconnect_seconds: For a rank that closed its connection to open another. After that, its
            process counts as ended.
        live_run_seconds: For a live run on the checkpoint location to end, before this one raises.
            The default outlasts a preemption notice.
        launch_error_seconds: For late ranks to receive the error of a failed launch. A rank that
            has waited this long for others looks for a stored error.

    Raises:
        ConfigurationError: A value is not a number from 0.001 to 1e9.
    """

    join_seconds: float = 900.0
    checkpoint_seconds: float = 600.0
    peer_seconds: float = 1800.0
    commit_after_seconds: float = 3600.0
    reconnect_seconds: float = 20.0
    live_run_seconds: float = 180.0
    launch_error_seconds: float = 20.0

    def __post_init__(self) -> None:
        for name, value in vars(self).items():
            check_number(name, value, 0.001, 1e9)


@dataclass(frozen=True, kw_only=True)
class LoaderOptions:
    """The settings that most jobs leave alone.

    Attributes:
        prefetch, transform, timeouts, storage: The option groups of those types.
        lists_as_numpy: Whether lists of numbers are delivered as NumPy arrays.
        data_location: Where the data is, if it moved after indexing.
        retained_checkpoint_count: If set, older checkpoints are deleted, but not their bad rows.
        rendezvous_location: A writable location through which workers find each other, if there
            is neither a checkpoint location nor a `torch.distributed` process group.

    Raises:
        ConfigurationError: A group has the wrong type, or `retained_checkpoint_count` is below 1.

    Example:
        LoaderOptions(transform=TransformOptions(process_count=4), retained_checkpoint_count=10)
    """

    prefetch: PrefetchOptions = PrefetchOptions()
    transform: TransformOptions = TransformOptions()
    timeouts: TimeoutOptions = TimeoutOptions()
    storage: StorageOptions | None = None
    lists_as_numpy: bool = False
    data_location: Location | None = None
    retained_checkpoint_count: int | None = None
    rendezvous_location: Location | None = None

    __repr__ = _format_without_secrets

    def __post_init__(self) -> None:
        check_type("LoaderOptions.prefetch", self.prefetch, PrefetchOptions)
        check_type("LoaderOptions.transform", self.transform, TransformOptions)
        check_type("LoaderOptions.timeouts", self.timeouts, TimeoutOptions)
        if self.storage is not None:
            check_type("LoaderOptions.storage", self.storage, StorageOptions)
        check_optional_count("retained_checkpoint_count", self.retained_checkpoint_count)
