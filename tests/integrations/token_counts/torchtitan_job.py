"""torchtitan's `Trainer` with a small Llama 3, FSDP and tensor parallelism, adapted to CPUs."""

from dataclasses import dataclass, replace
from functools import partial
from types import SimpleNamespace

import torch

from tests.integrations.token_counts.torchtitan_on_cpu import (
    adapt_torchtitan,
    import_native_manager,
)

adapt_torchtitan()

# ruff: noqa: E402
from torchtitan.components.checkpointer import CheckpointManager
from torchtitan.components.loss import CrossEntropyLoss
from torchtitan.components.optim import AdamW, LRSchedulersContainer, Optim, OptimizersContainer
from torchtitan.config import Configurable, DebugConfig, PrecisionConfig, TrainingConfig
from torchtitan.config.parallelism import ParallelismConfig
from torchtitan.models.common.attention import InnerAttention
from torchtitan.models.llama3 import build_model_config
from torchtitan.trainer import Trainer

from exactstream.integrations.torchtitan import TorchtitanLoader
from tests.integrations.token_counts.launch import (
    MICROBATCH_SIZE,
    SEQUENCE_LENGTH,
    TENSOR_PARALLEL_SIZE,
    VOCABULARY_SIZE,
    count_tokens,
)


class DenseAttention(InnerAttention):
    """Attention within documents. FlexAttention has no backward pass on CPUs."""

    @dataclass(kw_only=True, slots=True)
    class Config(InnerAttention.Config):
        def build_attention_metadata(self, positions, **_):
            document_ids = (positions == 0).cumsum(0)
            return (document_ids[:, None] == document_ids).tril()

    def __init__(self, config):
        super().__init__()

    def forward(self, *tensors, attention_metadata, **_):
        heads = (tensor.transpose(0, 1) for tensor in tensors)
        output = torch.nn.functional.scaled_dot_product_attention(*heads, attention_metadata)
        return output.transpose(0, 1)


class UnusedTokenizer(Configurable):
    @dataclass(kw_only=True, slots=True)
    class Config(Configurable.Config):
        pass

    def __init__(self, config, tokenizer_path):
        pass


def create_config(
    launch,
    step_count,
    async_mode,
    is_native=False,
    tensor_parallel_size=TENSOR_PARALLEL_SIZE,
    step_size=None,
    loader_arguments=(),
    **checkpointer_settings,
):
    manager_type = import_native_manager() if is_native else CheckpointManager
    parallelism = ParallelismConfig(
        tensor_parallel_degree=tensor_parallel_size, enable_sequence_parallel=False
    )
    model = build_model_config(
        "debugmodel", seq_len=SEQUENCE_LENGTH, attn_backend="flex", parallelism=parallelism
    )
    model = replace(model, layers=model.layers[:1], vocab_size=VOCABULARY_SIZE)
    model.tok_embeddings.num_embeddings = model.lm_head.out_features = VOCABULARY_SIZE
    model.layers[0].attention.inner_attention = DenseAttention.Config()
    model.local_compile.regions = []
    return Trainer.Config(
        model=model,
        parallelism=parallelism,
        precision=PrecisionConfig(param_dtype="float32"),
        loss=CrossEntropyLoss.Config(global_vocab_size=VOCABULARY_SIZE),
        optim=Optim.Config(
            optimizer=OptimizersContainer.Config(
                optimizers=[AdamW.Config(pattern=".*", lr=3e-3, eps=1e-6, fused=False)]
            ),
            lr_scheduler=LRSchedulersContainer.Config(warmup_steps=2, min_lr_factor=0.5),
        ),
        training=TrainingConfig(
            num_tokens_per_microbatch_per_dp_rank=MICROBATCH_SIZE * SEQUENCE_LENGTH,
            num_tokens_per_train_step=step_size * SEQUENCE_LENGTH if step_size else -1,
            steps=step_count,
            disable_accelerator_graphs=True,
        ),
        dataloader=TorchtitanLoader.Config(
            create_loader=partial(launch.create_loader, **dict(loader_arguments))
        ),
        checkpointer=manager_type.Config(
            interval=launch.save_interval,
            async_mode=async_mode,
            **{"keep_latest_k": 2} | checkpointer_settings,
        ),
        tokenizer=UnusedTokenizer.Config(),
        activation_remat=None,
        debug=DebugConfig(seed=0),
        dump_folder=str(launch.directory / "model"),
    )


def train_model(launch, step_count, async_mode="disabled", has_checkpointer=True, **settings):
    """Return the token counts, followed by a column of the embedding."""
    config = create_config(launch, step_count, async_mode, **settings)
    trainer = replace(
        config, checkpointer=config.checkpointer if has_checkpointer else None
    ).build()
    engine, train_step = trainer.engine, trainer.train_step
    (model,), mesh = engine.model_parts, engine.parallelism_context.get_optional_mesh("dp")
    token_counts = torch.zeros(VOCABULARY_SIZE)
    if has_checkpointer:
        engine.checkpointer.states["token_counts"] = token_counts
    if settings.get("is_native"):  # That manager restores only stateful objects.
        counter = engine.checkpointer.states["token_counts"] = torch.nn.Module()
        counter.register_buffer("counts", token_counts)
    model.register_forward_pre_hook(
        lambda _, inputs: count_tokens(token_counts, inputs[0], mesh and mesh.get_group())
    )

    def start_step(iterator):
        if launch.kill_stage and engine.num_completed_steps % launch.save_interval:
            engine.checkpointer.maybe_wait_for_saving()  # The upload must reach every stage.
        launch.start_step(SimpleNamespace(step=engine.num_completed_steps))
        train_step(iterator)

    trainer.train_step = start_step
    trainer.train()
    weights = model.tok_embeddings.weight.full_tensor()[:, 0]
    trainer.close()
    return torch.cat([token_counts, weights])
