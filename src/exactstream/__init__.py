"""A streaming data loader that skips bad rows and resumes exactly at any worker count."""

from importlib import import_module
from typing import TYPE_CHECKING

from exactstream.errors import (
    CheckpointError,
    ExactStreamError,
    RunSupersededError,
    TooManyBadRowsError,
)

__version__ = "0.3.0"  # The build reads it from here.

# These load on first use, so that a worker, a command or a child process imports only its part.
_LAZY_MODULES = {
    "batch": ("Batch", "Microbatch", "MicrobatchCollator"),
    "checkpoint.fork": ("fork_checkpoint",),
    "checkpoint.history": ("iterate_bad_rows", "list_checkpoints", "roll_back_to_checkpoint"),
    "checkpoint.records": ("Checkpoint",),
    "context_parallel": ("ContextParallelOptions",),
    "formats.csv_options": ("CsvOptions",),
    "checkpoint.weight_requests": ("set_weights",),
    "formats.token_options": ("TokenFileOptions",),
    "index.building.build": ("build_index",),
    "index.deletion.exclusions": ("compile_excluded_row_ids",),
    "loader": ("Loader",),
    "metrics": ("LoaderMetrics", "Stall"),
    "options": (
        "BalanceOptions",
        "ElasticBatchSize",
        "LoaderOptions",
        "PackingOptions",
        "PrefetchOptions",
        "Source",
        "TimeoutOptions",
        "TransformOptions",
    ),
    "order.packing.sequences": ("PackedSequence",),
    "order.state": ("BadRow",),
    "packed_collator": ("PackedCollator",),
    "preemption": ("PreemptionMonitor",),
    "storage": ("StorageOptions",),
    "takedown": ("remove_copies", "remove_file_copies"),
    "transform.caller": ("RowContext",),
    "transform.factory": ("TransformFactory",),
}

if TYPE_CHECKING:
    from exactstream.batch import Batch, Microbatch, MicrobatchCollator
    from exactstream.checkpoint.fork import fork_checkpoint
    from exactstream.checkpoint.history import (
        iterate_bad_rows,
        list_checkpoints,
        roll_back_to_checkpoint,
    )
    from exactstream.checkpoint.records import Checkpoint
    from exactstream.checkpoint.weight_requests import set_weights
    from exactstream.context_parallel import ContextParallelOptions
    from exactstream.formats.csv_options import CsvOptions
    from exactstream.formats.token_options import TokenFileOptions
    from exactstream.index.building.build import build_index
    from exactstream.index.deletion.exclusions import compile_excluded_row_ids
    from exactstream.loader import Loader
    from exactstream.metrics import LoaderMetrics, Stall
    from exactstream.options import (
        BalanceOptions,
        ElasticBatchSize,
        LoaderOptions,
        PackingOptions,
        PrefetchOptions,
        Source,
        TimeoutOptions,
        TransformOptions,
    )
    from exactstream.order.packing.sequences import PackedSequence
    from exactstream.order.state import BadRow
    from exactstream.packed_collator import PackedCollator
    from exactstream.preemption import PreemptionMonitor
    from exactstream.storage import StorageOptions
    from exactstream.takedown import remove_copies, remove_file_copies
    from exactstream.transform.caller import RowContext
    from exactstream.transform.factory import TransformFactory
else:

    def __getattr__(name: str) -> object:
        for module_name, names in _LAZY_MODULES.items():
            if name in names:
                return getattr(import_module(f"{__name__}.{module_name}"), name)
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")

    def __dir__() -> list[str]:
        return __all__


__all__ = [
    "BadRow",
    "BalanceOptions",
    "Batch",
    "Checkpoint",
    "CheckpointError",
    "ContextParallelOptions",
    "CsvOptions",
    "ElasticBatchSize",
    "ExactStreamError",
    "Loader",
    "LoaderMetrics",
    "LoaderOptions",
    "Microbatch",
    "MicrobatchCollator",
    "PackedCollator",
    "PackedSequence",
    "PackingOptions",
    "PreemptionMonitor",
    "PrefetchOptions",
    "RowContext",
    "RunSupersededError",
    "Source",
    "Stall",
    "StorageOptions",
    "TimeoutOptions",
    "TokenFileOptions",
    "TooManyBadRowsError",
    "TransformFactory",
    "TransformOptions",
    "build_index",
    "compile_excluded_row_ids",
    "fork_checkpoint",
    "iterate_bad_rows",
    "list_checkpoints",
    "remove_copies",
    "remove_file_copies",
    "roll_back_to_checkpoint",
    "set_weights",
]
