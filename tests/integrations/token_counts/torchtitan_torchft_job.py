"""One replica group of torchtitan's `FaultTolerantTrainer`, whose model counts its tokens."""

import json
import os
import sys
from dataclasses import fields
from pathlib import Path

import torch

from tests.integrations.startup.torchft_loopback import bind_to_loopback
from tests.integrations.token_counts.torchtitan_job import create_config

# isort: split
from torchtitan.experiments.torchft.checkpoint import TorchFTCheckpointManager
from torchtitan.experiments.torchft.config.job_config import FaultTolerance
from torchtitan.experiments.torchft.optimizer import TorchFTOptim, TorchFTOptimizersContainer
from torchtitan.experiments.torchft.trainer import FaultTolerantTrainer

from exactstream.integrations.torchtitan.torchft import FaultTolerantLoader
from tests.integrations.token_counts.launch import VOCABULARY_SIZE, PackedLaunch


def convert_config(config, config_type, **changes):
    values = {field.name: getattr(config, field.name) for field in fields(config)}
    return config_type(**values | changes)


def create_trainer(index_location, directory, replica_id):
    launch = PackedLaunch(index_location, directory, 0, 1, save_interval=5)
    config = create_config(launch, 1000, "disabled", tensor_parallel_size=1)
    optimizer = convert_config(config.optim.optimizer, TorchFTOptimizersContainer.Config)
    return convert_config(
        config,
        FaultTolerantTrainer.Config,
        optim=convert_config(config.optim, TorchFTOptim.Config, optimizer=optimizer),
        dataloader=FaultTolerantLoader.Config(create_loader=launch.create_loader),
        checkpointer=convert_config(config.checkpointer, TorchFTCheckpointManager.Config),
        fault_tolerance=FaultTolerance(
            enable=True, replica_id=replica_id, group_size=2, use_async_quorum=False
        ),
    ).build()


def train_model(index_location, directory, replica_id):
    """Print each step's number, and finally the token counts and a column of the embedding."""
    trainer = create_trainer(index_location, directory, replica_id)
    engine, train_step = trainer.engine, trainer.train_step
    (model,), manager = engine.model_parts, engine.ft_manager.manager
    counter, step_counts = torch.nn.Module(), torch.zeros(VOCABULARY_SIZE)
    counter.register_buffer("counts", torch.zeros(VOCABULARY_SIZE))
    engine.checkpointer.states["token_counts"] = counter
    manager.register_state_dict_fn("token_counts", counter.load_state_dict, counter.state_dict)
    optim_step = engine.optim_step

    def count_tokens(_, inputs):
        step_counts.add_(torch.bincount(inputs[0].flatten(), minlength=VOCABULARY_SIZE))

    def step_optimizer():
        torch.distributed.all_reduce(step_counts)
        manager.allreduce(step_counts, reduce_op=torch.distributed.ReduceOp.SUM).wait()
        return optim_step()

    def train_counted_step(iterator):
        step_counts.zero_()
        train_step(iterator)  # It raises unless the step is committed.
        counter.counts += step_counts
        write_record(world_size=trainer.dataloader.loader.world_size)

    def write_record(**values):
        sys.stdout.write(json.dumps({"step": engine.num_completed_steps, **values}) + "\n")
        sys.stdout.flush()

    model.register_forward_pre_hook(count_tokens)
    trainer.train_step, engine.optim_step = train_counted_step, step_optimizer
    trainer.train()
    weights = model.tok_embeddings.weight.full_tensor()[:, 0]
    torch.save(
        (counter.counts, weights),
        directory / f"final-{replica_id}-{torch.distributed.get_rank()}.pt",
    )
    trainer.close()
    manager.shutdown()


if __name__ == "__main__":
    bind_to_loopback()
    train_model(Path(sys.argv[1]), Path(sys.argv[2]), int(os.environ["REPLICA_ID"]))
