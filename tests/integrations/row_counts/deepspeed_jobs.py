"""The Hugging Face Trainer with DeepSpeed on CPUs."""

import os

import deepspeed
from accelerate import PartialState

from tests.integrations.row_counts.huggingface_jobs import run_trainer

# Gloo suffices, and this optional extension would be compiled at each first start.
deepspeed.ops.__compatible_ops__["deepspeed_shm_comm"] = False


def train_model(launch, zero_stage, **settings):
    os.environ["ACCELERATE_USE_DEEPSPEED"] = "true"
    PartialState(backend="gloo")  # Accelerate has no default backend for DeepSpeed on CPUs.
    configuration = {
        "train_micro_batch_size_per_gpu": "auto",
        "gradient_accumulation_steps": "auto",
        "gradient_clipping": "auto",
        "zero_optimization": {"stage": zero_stage, "reduce_bucket_size": 100_000},
        "zero_allow_untested_optimizer": True,
        **settings,
    }
    trainer = run_trainer(
        launch, deepspeed=configuration, accelerator_config={"use_configured_state": True}
    )
    assert trainer.deepspeed.global_steps == trainer.state.global_step
    with deepspeed.zero.GatheredParameters([trainer.model.counts]):
        counts = trainer.model.counts.clone()
    trainer.deepspeed.destroy()  # Ends the process of an asynchronous writer.
    return counts
