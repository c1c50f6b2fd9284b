"""Train a bigram model with JAX on a mesh of data and model axes, and save it with Orbax."""

import os
from pathlib import Path

import jax
import jax.numpy as jnp
import orbax.checkpoint as ocp
from common import PADDING_ROW, VOCABULARY_SIZE, create_parser, log_step, tokenize_row
from jax.sharding import AxisType, NamedSharding, PartitionSpec

from exactstream import Loader, PreemptionMonitor
from exactstream.integrations.jax import GlobalArrayBuilder, get_mesh_position
from exactstream.integrations.orbax import OrbaxCheckpointer


def create_weights():
    embedding, head = jax.random.normal(jax.random.key(0), (2, VOCABULARY_SIZE, 48)) / 8
    return {"embedding": embedding, "head": head}


def compute_loss(weights, inputs):
    logits = weights["embedding"][inputs.values[:, :-1]] @ weights["head"].T
    losses = -jnp.take_along_axis(jax.nn.log_softmax(logits), inputs.values[:, 1:, None], 2)
    return losses.mean((1, 2)).mean(where=inputs.mask)  # The mask excludes padding rows.


def train_step(weights, inputs):
    loss, gradients = jax.value_and_grad(compute_loss)(weights, inputs)
    return jax.tree.map(lambda weight, gradient: weight - gradient, weights, gradients), loss


parser = create_parser(__doc__)
parser.add_argument("--model-parallel-size", type=int, default=1)
arguments = parser.parse_args()
directory = Path(arguments.output_directory).absolute()
if "RANK" in os.environ:  # On a TPU or under Slurm, `initialize` needs no arguments.
    address = f"{os.environ['MASTER_ADDR']}:{os.environ['MASTER_PORT']}"
    jax.distributed.initialize(
        address,
        int(os.environ["WORLD_SIZE"]),
        int(os.environ["RANK"]),
        cluster_detection_method="deactivate",
        coordinator_bind_address=address,
    )
shape = (jax.device_count() // arguments.model_parallel_size, arguments.model_parallel_size)
mesh = jax.make_mesh(shape, ("data", "model"), (AxisType.Auto,) * 2)
sharding = NamedSharding(mesh, PartitionSpec("data"))
weight_sharding = NamedSharding(mesh, PartitionSpec(None, "model"))
weights = jax.jit(create_weights, out_shardings=weight_sharding)()
train_step = jax.jit(train_step, out_shardings=(weight_sharding, None))
options = ocp.CheckpointManagerOptions(arguments.checkpoint_interval, max_to_keep=3)

with (
    ocp.CheckpointManager(directory / "model", options=options) as manager,
    Loader(
        arguments.index_location,
        global_batch_size=arguments.global_batch_size,
        transform=tokenize_row,
        checkpoint_location=directory / "data",
        **get_mesh_position(sharding),
    ) as loader,
    PreemptionMonitor(loader) as monitor,
):
    checkpointer = OrbaxCheckpointer(loader, manager)
    if checkpointer.resumed_step is not None:
        items = ocp.args.Composite(model=ocp.args.StandardRestore(weights))
        weights = manager.restore(checkpointer.resumed_step, args=items).model
    builder = GlobalArrayBuilder(loader, sharding, padding_row=PADDING_ROW)
    for batch in loader:
        weights, loss = train_step(weights, builder.build_arrays(batch))
        if loader.replica_index == 0:
            log_step(batch, loader.rank, loader.world_size, loss=float(loss) / loader.world_size)
        is_last = monitor.should_stop(batch) or batch.is_last_in_epoch
        checkpointer.save_checkpoint(batch, force=is_last, model=ocp.args.StandardSave(weights))
        if is_last:
            break
    checkpointer.wait_until_finished()
