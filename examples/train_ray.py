"""Train with Ray Train on as many workers as the cluster has, through failures and preemptions."""

import tempfile
from pathlib import Path

import ray.train
import torch
from common import create_parser, log_step, tokenize_row
from language_model import COLLATOR, LanguageModel
from ray.train.torch import TorchTrainer, prepare_model

from exactstream import Loader
from exactstream.integrations.ray import RayCheckpointer


def train_model():
    torch.manual_seed(0)
    model = prepare_model(module := LanguageModel())
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3)
    with Loader(
        index_location,
        global_batch_size=arguments.global_batch_size,
        transform=tokenize_row,
        collate=COLLATOR,
        checkpoint_location=output_directory / "data",
    ) as loader:
        checkpointer = RayCheckpointer(loader)
        if checkpointer.resumed_checkpoint:
            with checkpointer.resumed_checkpoint.as_directory() as directory:
                state = torch.load(Path(directory, "model.pt"))
            module.load_state_dict(state["model"])
            optimizer.load_state_dict(state["optimizer"])
        for batch in loader:
            rank_loss = 0.0
            for microbatch in batch.iterate_microbatches():
                loss = model(microbatch.collated) / batch.global_row_count
                (loss * loader.world_size).backward()  # The ranks' gradients are averaged.
                rank_loss += loss.item()
            optimizer.step()
            optimizer.zero_grad()
            log_step(batch, loader.rank, loader.world_size, loss=rank_loss)
            is_due = batch.is_last_in_epoch or (batch.step + 1) % arguments.checkpoint_interval == 0
            # After a notice, the loop goes on: Ray takes a return for the end of the run.
            if checkpointer.is_preempted(batch) or is_due:
                with tempfile.TemporaryDirectory() as directory:
                    checkpoint = None
                    if loader.rank == 0:
                        state = {"model": module.state_dict(), "optimizer": optimizer.state_dict()}
                        torch.save(state, Path(directory, "model.pt"))
                        checkpoint = ray.train.Checkpoint.from_directory(directory)
                    checkpointer.report_checkpoint(batch, checkpoint, {"loss": rank_loss})


parser = create_parser(__doc__)
parser.add_argument("--max-worker-count", type=int, default=3)
arguments = parser.parse_args()
index_location = Path(arguments.index_location).absolute()
output_directory = Path(arguments.output_directory).absolute()
ray.init(runtime_env={"working_dir": str(Path(__file__).absolute().parent)})
TorchTrainer(
    train_model,
    scaling_config=ray.train.ScalingConfig(num_workers=(1, arguments.max_worker_count)),
    run_config=ray.train.RunConfig(
        name="model",  # With the same name, another launch resumes this run.
        storage_path=str(output_directory),
        failure_config=ray.train.FailureConfig(max_failures=10),
        checkpoint_config=ray.train.CheckpointConfig(num_to_keep=3),
    ),
).fit()
