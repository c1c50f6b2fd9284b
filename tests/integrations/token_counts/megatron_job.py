"""Megatron-LM's `pretrain_gpt.py` with a small GPT and this package's dataset provider."""

import sys
import typing
from functools import partial
from types import SimpleNamespace

import torch
import typing_extensions

from tests.integrations.token_counts.cuda_on_cpu import redirect_cuda_to_cpu

typing.override = typing_extensions.override  # Megatron needs it, and Python 3.11 lacks it.
redirect_cuda_to_cpu()

# ruff: noqa: E402
import pretrain_gpt
from megatron.core import parallel_state, tensor_parallel
from megatron.core.models.common.embeddings.language_model_embedding import LanguageModelEmbedding
from megatron.training import initialize, training
from megatron.training.global_vars import get_train_state

from exactstream.integrations.megatron_training import DatasetProvider
from tests.integrations.token_counts.launch import (
    GLOBAL_BATCH_SIZE,
    MICROBATCH_SIZE,
    SEQUENCE_LENGTH,
    TENSOR_PARALLEL_SIZE,
    VOCABULARY_SIZE,
    count_tokens,
)

training.initialize_megatron = partial(training.initialize_megatron, allow_no_cuda=True)
training.set_jit_fusion_options = training.warmup_training_kernels = lambda *_, **__: None
initialize._compile_dependencies = lambda: None  # It builds the helpers of Megatron's datasets.

_ARGUMENTS = f"""
    --dataloader-type external --calculate-per-token-loss
    --micro-batch-size {MICROBATCH_SIZE}
    --seq-length {SEQUENCE_LENGTH} --max-position-embeddings {SEQUENCE_LENGTH}
    --tensor-model-parallel-size {TENSOR_PARALLEL_SIZE} --distributed-backend gloo
    --tokenizer-type NullTokenizer --vocab-size {VOCABULARY_SIZE}
    --num-layers 2 --hidden-size 32 --num-attention-heads 4 --untie-embeddings-and-output-weights
    --hidden-dropout 0 --attention-dropout 0 --lr 3e-3 --min-lr 1e-3 --adam-eps 1e-6
    --eval-iters 1 --eval-interval 5 --log-interval 1000 --ckpt-format torch_dist
    --transformer-impl local --no-gradient-accumulation-fusion --no-masked-softmax-fusion
    --no-bias-gelu-fusion --no-bias-dropout-fusion --no-persist-layer-norm --no-rope-fusion
"""


def parse_flags(flags, batch_size=GLOBAL_BATCH_SIZE):
    """Of two values for one flag, the later one applies."""
    has_schedule = any(flag.startswith("--step-batch-size-schedule") for flag in flags)
    size_flags = [f"--global-batch-size={batch_size}"] if batch_size and not has_schedule else []
    sys.argv[1:] = [*_ARGUMENTS.split(), *size_flags, *flags]
    return pretrain_gpt.parse_and_validate_args()


def run_pretrain(provider, flags, batch_size=GLOBAL_BATCH_SIZE):
    arguments = parse_flags(flags, batch_size)
    config = pretrain_gpt.pretrain_cfg_container_from_args(
        arguments,
        pretrain_gpt.gpt_config_from_args(arguments, vocab_size_from_tokenizer=True),
        data_cfg=pretrain_gpt.gpt_data_config_from_args(arguments),
    )
    pretrain_gpt.set_run_config(config)
    forward_step = partial(
        pretrain_gpt.forward_step, loss_func=pretrain_gpt.build_loss_func(config)
    )
    training.pretrain(config, provider, pretrain_gpt.ModelType.encoder_or_decoder, forward_step)


def train_model(
    launch,
    step_count,
    stage_count=1,
    flags=("--no-create-attention-mask-in-dataloader",),
    tensor_parallel_size=TENSOR_PARALLEL_SIZE,
    sample_count=None,
):
    """Return the token counts, followed by a column of the embedding; zeros on later stages.

    `sample_count` replaces `step_count`, and leaves the batch size to a loader that can set it.
    """
    directory, embeddings = launch.directory / "model", []
    job_flags = [f"--save={directory}", f"--load={directory}"]
    job_flags += [
        f"--train-samples={sample_count}" if sample_count else f"--train-iters={step_count}"
    ]
    job_flags += [f"--pipeline-model-parallel-size={stage_count}"]
    job_flags += [f"--tensor-model-parallel-size={tensor_parallel_size}"]
    job_flags += [f"--save-interval={launch.save_interval}"]

    def count_inputs(module, _, inputs):
        if module.training:
            group = parallel_state.get_data_parallel_group()
            count_tokens(module.token_counts, inputs["input_ids"], group)

    def add_counter(parent, name, module):
        if isinstance(module, LanguageModelEmbedding):
            module.register_buffer("token_counts", torch.zeros(VOCABULARY_SIZE))
            module.register_forward_pre_hook(count_inputs, with_kwargs=True)
            embeddings.append(module)

    def start_step(*arguments, train_step=training.train_step, **keywords):
        launch.start_step(SimpleNamespace(step=get_train_state().iteration))
        return train_step(*arguments, **keywords)

    torch.nn.modules.module.register_module_module_registration_hook(add_counter)
    training.train_step = start_step
    create_validation_loader = partial(
        launch.create_loader, checkpoint_location=None, epoch_count=None
    )
    sets_size = sample_count and any(
        launch.loader_arguments.get(name) for name in ("balance", "global_batch_size")
    )
    batch_size = None if sets_size else GLOBAL_BATCH_SIZE
    with DatasetProvider(launch.create_loader, create_validation_loader) as provider:
        run_pretrain(provider, [*job_flags, *flags], batch_size)
    if sample_count:
        excess_count = get_train_state().consumed_train_samples - sample_count
        assert 0 <= excess_count < training.get_current_global_batch_size()
    if not embeddings:
        return torch.zeros(2 * VOCABULARY_SIZE)
    weights = embeddings[0].word_embeddings.weight.detach()[:, 0].contiguous()
    weights = tensor_parallel.gather_from_tensor_model_parallel_region(weights)
    return torch.cat([embeddings[0].token_counts, weights[:VOCABULARY_SIZE]])
