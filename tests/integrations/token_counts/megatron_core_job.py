"""A training loop on Megatron Core's GPT, schedule and distributed checkpoints."""

import shutil
from functools import partial
from types import SimpleNamespace

import torch
from torch import distributed

from tests.integrations.token_counts.cuda_on_cpu import redirect_cuda_to_cpu

redirect_cuda_to_cpu()

# ruff: noqa: E402
from megatron.core import dist_checkpointing, parallel_state, tensor_parallel
from megatron.core.models.gpt import GPTModel
from megatron.core.models.gpt.gpt_layer_specs import get_gpt_layer_local_spec
from megatron.core.pipeline_parallel import get_forward_backward_func
from megatron.core.transformer import TransformerConfig

from exactstream.integrations.megatron import MegatronLoader
from tests.integrations.token_counts.launch import (
    MICROBATCH_SIZE,
    SEQUENCE_LENGTH,
    TENSOR_PARALLEL_SIZE,
    VOCABULARY_SIZE,
    count_tokens,
)


def create_model():
    distributed.init_process_group("gloo")
    parallel_state.initialize_model_parallel(TENSOR_PARALLEL_SIZE)
    tensor_parallel.model_parallel_cuda_manual_seed(0)
    config = TransformerConfig(
        tensor_model_parallel_size=TENSOR_PARALLEL_SIZE,
        num_layers=1,
        hidden_size=32,
        num_attention_heads=4,
        hidden_dropout=0,
        attention_dropout=0,
        use_cpu_initialization=True,
        calculate_per_token_loss=True,
    )
    model = GPTModel(config, get_gpt_layer_local_spec(), VOCABULARY_SIZE, SEQUENCE_LENGTH)
    model.embedding.register_buffer("token_counts", torch.zeros(VOCABULARY_SIZE))
    return model


def sum_losses(loss_mask, losses):
    return (losses * loss_mask).sum(), loss_mask.sum().int(), {}


def run_forward_pass(data_iterator, model):
    batch = next(data_iterator)  # In every tensor-parallel process.
    for offsets, positions in zip(batch["cu_seqlens"], batch["position_ids"], strict=True):
        assert torch.equal(positions, torch.cat([torch.arange(n) for n in offsets.diff()]))
    group = parallel_state.get_data_parallel_group()
    count_tokens(model.embedding.token_counts, batch["tokens"], group)
    losses = model(batch["tokens"], batch["position_ids"], None, labels=batch["labels"])
    return losses, partial(sum_losses, batch["loss_mask"])


def save_checkpoint(state, link_path):
    directory = link_path.with_name(f"step-{state['step']}")
    if distributed.get_rank() == 0:
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir()
    distributed.barrier()
    dist_checkpointing.save(state, str(directory))
    if distributed.get_rank() == 0:
        (directory / "link").symlink_to(directory)
        (directory / "link").replace(link_path)


def train_model(launch, step_count):
    """Return the token counts, followed by a column of the embedding."""
    model, link_path = create_model(), launch.directory / "latest"
    optimizer, state = torch.optim.SGD(model.parameters(), 1e-3), {"step": 0, "loader": None}
    if link_path.exists():
        state = dist_checkpointing.load({"model": model.sharded_state_dict()}, str(link_path))
        model.load_state_dict(state["model"])
    group = parallel_state.get_data_parallel_group()
    with MegatronLoader(
        launch.create_loader,
        microbatch_size=MICROBATCH_SIZE,
        state=state["loader"],
        masks_documents=True,
    ) as loader:
        iterator = loader.create_iterator()
        for step in range(state["step"], step_count):
            launch.start_step(SimpleNamespace(step=step))
            get_forward_backward_func()(
                forward_step_func=run_forward_pass,
                data_iterator=iterator,
                model=model,
                num_microbatches=iterator.start_step(),
                seq_length=SEQUENCE_LENGTH,
                micro_batch_size=MICROBATCH_SIZE,
            )
            for parameter in model.parameters():
                distributed.all_reduce(parameter.grad, group=group)
            optimizer.step()
            optimizer.zero_grad()
            if (step + 1) % launch.save_interval == 0:
                state = {"model": model.sharded_state_dict(), "loader": loader.state_dict()}
                save_checkpoint(state | {"step": step + 1}, link_path)
        assert next(iterator, None) is None
    weights = model.embedding.word_embeddings.weight.detach()[:, 0].contiguous()
    weights = tensor_parallel.gather_from_tensor_model_parallel_region(weights)
    return torch.cat([model.embedding.token_counts, weights])
