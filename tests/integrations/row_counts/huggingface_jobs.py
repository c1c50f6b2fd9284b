"""The Hugging Face Trainer with DDP."""

import torch
from transformers import TrainerCallback, TrainingArguments

from exactstream.integrations.huggingface import LoaderTrainer, find_last_checkpoint


class CountingModel(torch.nn.Module):
    def __init__(self, row_count):
        super().__init__()
        self.counts = torch.nn.Parameter(torch.zeros(row_count))
        self.global_row_count = 0  # Cancels the mean over the step's rows.

    def forward(self, input_ids):
        return {"loss": -self.counts[input_ids].mean() * self.global_row_count}


def run_trainer(launch, **arguments):
    class StepCallback(TrainerCallback):
        def on_step_begin(self, *_, **__):
            model.global_row_count = trainer.current_batch.global_row_count
            launch.start_step(trainer.current_batch)

    model, directory = CountingModel(launch.row_count), str(launch.directory / "model")
    trainer = LoaderTrainer(
        model,
        TrainingArguments(
            directory,
            max_steps=launch.row_count,
            per_device_train_batch_size=2,
            optim="sgd",
            learning_rate=1,
            lr_scheduler_type="constant",
            max_grad_norm=0,
            save_steps=launch.save_interval,
            enable_jit_checkpoint=True,
            disable_tqdm=True,
            **arguments,
        ),
        data_collator=lambda rows: {"input_ids": torch.tensor(rows)},
        callbacks=[StepCallback()],
        create_loader=launch.create_loader,
        padding_row=0,
    )
    trainer.callback_handler.callbacks[-1].jit_manager.kill_wait = 0
    path = launch.resume_path
    trainer.train(find_last_checkpoint(directory) if path == "last" else path)
    return trainer


def train_model(launch):
    return run_trainer(launch, use_cpu=True).model.counts
