"""The measured settings of each loader."""

from typing import NamedTuple


class Setting(NamedTuple):
    """A peer's copy has `shard_rows` rows of 16 KB in a shard, so 64 rows are about 1 MiB.

    Its `row_order` is "files" for the order of the source files, or "permuted" for a full
    permutation, which the user must apply before the peer's conversion.
    """

    loader_name: str
    row_order: str
    shard_rows: int
    options: dict  # The keyword arguments of the adapter's `open_batches`.

    @property
    def global_batch_size(self) -> int:
        """The peers need a multiple of both worker counts."""
        return 2048 if self.loader_name == "exactstream" else 2016

    @property
    def copy_prefix(self) -> str:
        return f"peers/{self.loader_name}-{self.row_order}-{self.shard_rows}"


_SHALLOW_QUEUES = {"prefetch_batches": 8, "op_queue_capacity": 2, "default_stage_prefetch": 2}
# 96 lanes are the fewest that 32 and 24 workers divide. They limit the job to 96 workers.
_ZEPHON = {"lane_count": 96, "chunk_size": 64}
_ZEPHON_SHALLOW = _ZEPHON | {"fetch": {"max_batch": 21}, "runtime": _SHALLOW_QUEUES}
_ZEPHON_WIDE = {"lane_count": 2016, "chunk_size": 64, "fetch": {"max_batch": 4, "parallelism": 8}}
_ZEPHON_WIDE |= {"runtime": {"prefetch_batches": 336}}
_MOSAIC = {"shuffle_algo": "py1s", "prefetch_factor": 8}
_MOSAIC_BLOCKS = _MOSAIC | {"shuffle_algo": "py1br", "shuffle_block_size": 1 << 17}
_LITDATA = {"prefetch_factor": 8}

SETTINGS = {
    "exactstream": Setting("exactstream", "files", 0, {}),
    "zephon-1m": Setting("zephon", "files", 64, _ZEPHON_SHALLOW),
    "zephon-1m-blocks": Setting("zephon", "files", 64, _ZEPHON | {"shuffle_block_size": 1 << 17}),
    "zephon-1m-wide": Setting("zephon", "files", 64, _ZEPHON_WIDE),
    "zephon-permuted-1m": Setting("zephon", "permuted", 64, _ZEPHON),
    "zephon-permuted-1m-shallow": Setting("zephon", "permuted", 64, _ZEPHON_SHALLOW),
    "zephon-permuted-1m-wide": Setting("zephon", "permuted", 64, _ZEPHON_WIDE),
    "zephon-permuted-64m": Setting("zephon", "permuted", 4096, _ZEPHON),
    "mosaic-64m-default": Setting("mosaic", "files", 4096, {}),
    "mosaic-1m-blocks": Setting("mosaic", "files", 64, _MOSAIC_BLOCKS),
    "mosaic-1m-wide": Setting("mosaic", "files", 64, _MOSAIC | {"num_canonical_nodes": 2016}),
    "mosaic-permuted-8m": Setting("mosaic", "permuted", 512, _MOSAIC | {"num_canonical_nodes": 8}),
    "litdata-1m": Setting("litdata", "files", 64, _LITDATA | {"max_pre_download": 8}),
    "litdata-permuted-8m": Setting("litdata", "permuted", 512, _LITDATA),
}
