"""One of four processes with two devices each. It compares global arrays with a single loader."""

import os
import sys
from collections import Counter
from itertools import pairwise

import jax
import numpy as np
from jax.experimental.multihost_utils import process_allgather
from jax.sharding import Mesh, NamedSharding, PartitionSpec

from exactstream import BalanceOptions, Loader, LoaderOptions, PackingOptions, TransformOptions
from exactstream.integrations.jax import GlobalArrayBuilder, get_mesh_position

ALL_DEVICES = range(8)
# The devices, the mesh's shape, the spec, and the expected world_size and replica_count.
MESHES = [
    (ALL_DEVICES, (8, 1, 1), ["a"], (4, 1)),
    (ALL_DEVICES, (2, 2, 2), [("a", "b")], (4, 1)),  # Data, FSDP, and a model axis in a process.
    (ALL_DEVICES, (2, 4, 1), ["a", "b"], (2, 2)),  # A sequence axis that spans processes.
    (ALL_DEVICES, (2, 2, 2), [("c", "b")], (2, 2)),  # A rank's shards are not adjacent.
    (ALL_DEVICES, (2, 4, 1), [], (1, 4)),
    ([0, 2, 3, 4, 5, 6, 7, 1], (4, 2, 1), ["a"], (1, 4)),  # Each shard spans two processes.
    ([6, 4, 2, 0, 1, 3, 5, 7], (8, 1, 1), ["a"], (4, 1)),
    (range(7), (7, 1, 1), ["a"], (1, 4)),  # The processes have unequally many shards.
]
OPTIONS = LoaderOptions(transform=TransformOptions(process_count=0))
PADDING_ROW = {"id": -1, "tokens": np.zeros(4, np.int32)}


def create_row(row):
    return {"id": row["id"], "tokens": [row["id"] * 4 + offset for offset in range(4)]}


def create_document(row):
    token_ids = [row["id"] * 100 + offset + 1 for offset in range(3 + row["id"] * 7 % 23)]
    return {"input_ids": token_ids, "weight": np.full(len(token_ids), 0.5, np.float32)}


def create_sharding(device_indices, shape, spec):
    mesh = Mesh(np.array(jax.devices())[list(device_indices)].reshape(shape), ("a", "b", "c"))
    return NamedSharding(mesh, PartitionSpec(*spec))


def gather_array(array):
    """Join the devices' own shards, and check that those of the same index are equal."""
    parts = np.full((2, *array.shape), np.nan, np.float32)
    for part, shard in zip(parts, array.addressable_shards, strict=False):
        part[shard.index] = shard.data
    parts = process_allgather(parts, tiled=True)
    assert (np.nanmin(parts, 0) == np.nanmax(parts, 0)).all()
    return np.nanmax(parts, 0)


def read_steps(sharding, builder_arguments, **arguments):
    """Yield each step of a single loader, and its microbatches."""
    arguments |= {"index_location": sys.argv[1], "options": OPTIONS}
    with Loader(**arguments | {"world_size": 1, "balance": None}) as loader:
        expected_batches = list(loader)
    with Loader(**arguments, **get_mesh_position(sharding)) as loader:
        builder = GlobalArrayBuilder(loader, sharding, **builder_arguments)
        for batch, expected in zip(loader, expected_batches, strict=True):
            yield expected, jax.tree.map(gather_array, list(builder.iterate_microbatches(batch)))


def check_rows(sharding, rows_per_shard, expected_shape):
    arguments = {"padding_row": PADDING_ROW, "rows_per_shard": rows_per_shard}
    steps = read_steps(sharding, arguments, global_batch_size=10, transform=create_row)
    for expected, microbatches in steps:
        row_ids = []
        for values, mask in microbatches:
            assert values["tokens"].shape == expected_shape
            assert ((values["id"] >= 0) == mask).all()
            assert (
                values["tokens"] == (values["id"][:, None] * 4 + range(4)) * mask[:, None]
            ).all()
            row_ids += values["id"][mask == 1].tolist()
        assert sorted(row_ids) == sorted(expected.row_ids)
    assert len(expected.rows) == 1, "the last step must leave ranks without rows"


def check_packing(sharding, batch_size, balance, expected_shape):
    arguments = {
        "transform": create_document,
        "packing": PackingOptions(16, None),
        "balance": balance,
    }
    for expected, microbatches in read_steps(
        sharding, {}, global_batch_size=batch_size, **arguments
    ):
        expected_segments = Counter(
            (tuple(row.token_ids[start:stop]), row.next_token_id if stop == 16 else None)
            for row in expected.rows
            for start, stop in pairwise(row.document_boundaries)
        )
        segments = Counter()
        for values, mask in microbatches:
            assert {array.shape for array in values.values()} == {expected_shape}
            is_token = values["segment_ids"] > 0
            assert (is_token.any(1) == mask).all() and (values["weight"] == is_token / 2).all()
            assert (values["labels"][~is_token] == -100).all()
            for index, segment_ids in enumerate(values["segment_ids"]):
                for segment_id in range(1, int(segment_ids.max()) + 1):
                    row = {k: v[index, segment_ids == segment_id] for k, v in values.items()}
                    assert row["position_ids"].tolist() == list(range(len(row["labels"])))
                    assert (row["labels"][:-1] == row["input_ids"][1:]).all()
                    next_token_id = None if row["labels"][-1] == -100 else row["labels"][-1]
                    segments[tuple(row["input_ids"]), next_token_id] += 1
        assert segments == expected_segments


address = f"127.0.0.1:{os.environ['MASTER_PORT']}"
jax.distributed.initialize(
    address,
    4,
    int(os.environ["RANK"]),
    cluster_detection_method="deactivate",
    coordinator_bind_address=address,
)
for device_indices, shape, spec, expected_sizes in MESHES:
    position = get_mesh_position(sharding := create_sharding(device_indices, shape, spec))
    assert (position["world_size"], position["replica_count"]) == expected_sizes, (shape, spec)
    shard_count = 56 // sharding.shard_shape((56, 4))[0]
    check_rows(sharding, None, (-(-10 // shard_count) * shard_count, 4))
sharding = create_sharding(*MESHES[1][:3])
check_rows(sharding, 1, (4, 4))
check_packing(sharding, 3, None, (4, 16))  # One rank never has a row, or its fields.
check_packing(sharding, 5, BalanceOptions(unit="fragment", max_microbatch_tokens=22), (4, 22))
check_packing(create_sharding(*MESHES[3][:3]), 9, BalanceOptions(attention_cost=0.1), (12, 16))
try:
    message = get_mesh_position(create_sharding(range(4), (4, 1, 1), ["a"]))
except ValueError as error:
    message = str(error)
assert "devices of all 4 processes, got 2" in message
