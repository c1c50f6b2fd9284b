"""One job of any trainer, whose model counts how often it was trained on each row or token."""

import os
import re
import signal
import time
from contextlib import contextmanager
from functools import partial
from importlib import import_module
from multiprocessing import get_context, set_start_method

import numpy as np
import psutil

from exactstream import list_checkpoints, roll_back_to_checkpoint
from tests.integrations.jobs import create_corpus
from tests.integrations.model_faults.launch import FaultyLaunch
from tests.integrations.row_counts.__main__ import call_in_child
from tests.integrations.token_counts.launch import VOCABULARY_SIZE
from tests.support import loader_jobs

TRAINER_MODULES = {
    "checkpointer": "row_counts.pytorch_jobs",
    "deepspeed_async": "row_counts.deepspeed_jobs",
    "huggingface": "row_counts.huggingface_jobs",
    "lightning": "row_counts.lightning_jobs",
    "megatron": "token_counts.megatron_job",
    "torchtitan": "token_counts.torchtitan_job",
    "torchtitan_async": "token_counts.torchtitan_job",
    "torchtitan_native": "token_counts.torchtitan_job",
}
_ROW_COUNT = 170
_PROCESS_COUNT = 2


def create_index(directory, is_packed):
    if not is_packed:
        return create_corpus(directory, _ROW_COUNT).index_location
    rows = np.arange(1, 8 * _ROW_COUNT + 1).reshape(-1, 8).tolist()
    return loader_jobs.create_corpus(
        directory, _ROW_COUNT, {3, 4, 90}, create_row=lambda i: {"tokens": rows[i][: 8 - i % 2]}
    )


def list_items_by_step(launch):
    with launch.create_loader(checkpoint_location=None) as loader:
        if launch.is_packed:
            return [[t for row in batch.rows for t in row.token_ids if t] for batch in loader]
        return [batch.row_ids for batch in loader]


class ModelJob:
    """Saves after every second step. The trainers that can delete models keep one or two."""

    def __init__(self, trainer_name, directory):
        self.trainer_name, self.directory = trainer_name, directory
        self.skipped_steps = range(0)
        self.retained_count = None
        self.torchtitan_settings = {}
        self._module = import_module(f"tests.integrations.{TRAINER_MODULES[trainer_name]}")
        self._is_packed = "token_counts" in self._module.__name__
        self._index_location = call_in_child(create_index, directory / "corpus", self._is_packed)
        self._items_by_step = call_in_child(list_items_by_step, self._create_launch())

    @property
    def step_count(self):
        return len(self._items_by_step) - len(self.skipped_steps)

    def train_until_killed(self, step_count, **settings):
        records = self._run_launch(step_count=step_count, **settings)
        assert records.get("kills") == ["step_count"], records

    def expect_failure(self, **settings):
        assert "counts" not in self._run_launch(**settings)

    def expect_refusal(self, pattern, **settings):
        """Return the match of `pattern` in the error of a launch that trains no step."""
        records = self._run_launch(**settings)
        assert len(records.get("steps", ())) <= self.trainer_name.startswith("torchtitan"), records
        match = re.search(pattern, records["errors"][0])
        assert match, records
        return match

    def finish_training(self, expected_first_step, **settings):
        """The job must resume at this step of the trainer, and end with each item trained once."""
        records = self._run_launch(save_interval=1000, **settings)
        assert "errors" not in records, records["errors"]
        assert len(records["steps"]) == self.step_count - expected_first_step, records["steps"]
        expected_counts = np.zeros(VOCABULARY_SIZE if self._is_packed else _ROW_COUNT)
        for step, items in enumerate(self._items_by_step):
            expected_counts[items] = step not in self.skipped_steps
        compared = slice(self._is_packed, len(expected_counts))  # Token 0 is padding.
        counts = [values[compared] for values in records["counts"]]
        np.testing.assert_allclose(counts, [expected_counts[compared]] * _PROCESS_COUNT, atol=1e-5)

    @contextmanager
    def pause_launch(self, fault):
        """Pause a launch within the block. It then continues, and must fail."""
        launcher = get_context("fork").Process(target=self.expect_failure, kwargs={"fault": fault})
        launcher.start()
        while not (paths := list(self.directory.glob("paused-*"))):
            assert launcher.is_alive()
            time.sleep(0.05)
        process_id = int(paths[0].name.removeprefix("paused-"))
        while psutil.Process(process_id).status() != psutil.STATUS_STOPPED:
            time.sleep(0.05)
        try:
            yield
        finally:
            (self.directory / "records").write_text("")
            os.kill(process_id, signal.SIGCONT)
            launcher.join()
        assert launcher.exitcode == 0

    def find_checkpoint(self, step):
        checkpoints = call_in_child(list_checkpoints, self.directory / "data")
        return [checkpoint for checkpoint in checkpoints if checkpoint.step == step][-1]

    def roll_back_to_step(self, step):
        roll_back = partial(roll_back_to_checkpoint, skip_steps=self.skipped_steps or None)
        call_in_child(roll_back, self.directory / "data", self.find_checkpoint(step).checkpoint_id)

    def _create_launch(self, **settings):
        settings |= {"is_packed": self._is_packed, "retained_count": self.retained_count}
        return FaultyLaunch(
            self._index_location, self.directory, _ROW_COUNT, _PROCESS_COUNT, **settings
        )

    def _run_launch(self, keeps_models=False, **settings):
        train_model = partial(self._train_model, keeps_models=keeps_models)
        return self._create_launch(**settings).run_workers(train_model)[1]

    def _train_model(self, launch, keeps_models):
        module, step = self._module, launch.load_step
        match self.trainer_name:
            case "checkpointer":
                return module.train_model(launch)
            case "deepspeed_async":
                os.environ.update(CROSS_SIZE="1", CROSS_RANK="0", LOCAL_SIZE=str(_PROCESS_COUNT))
                set_start_method("spawn", force=True)  # DeepSpeed's choice, unless one is set.
                writer = {"type": "python", "decoupled": True, "data_parallel": "replica"}
                return module.train_model(launch, zero_stage=1, checkpoint={"writer": writer})
            case "huggingface":
                if step:
                    launch.resume_path = f"{self.directory}/model/checkpoint-{step}"
                limit = None if keeps_models else 1
                return module.run_trainer(launch, use_cpu=True, save_total_limit=limit).model.counts
            case "lightning":
                if step:
                    launch.resume_path = f"{self.directory}/model/epoch=0-step={step}.ckpt"
                return module.train_model(launch, save_top_k=-1 if keeps_models else 1)
            case "megatron":
                flags = ["--no-create-attention-mask-in-dataloader", "--eval-interval=1000"]
                flags += [f"--ckpt-step={step}"] if step else []
                flags += [] if keeps_models else ["--save-retain-interval=1000"]
                return module.train_model(launch, self.step_count, flags=flags)
        mode = "async" if self.trainer_name == "torchtitan_async" else "disabled"
        if mode == "async" and launch.step_count:
            launch.kill_stage = -1  # Never reached. The job then waits for each upload.
        settings = {"step_count": self.step_count, "load_step": step or -1}
        settings["is_native"] = self.trainer_name == "torchtitan_native"
        settings["keep_latest_k"] = 0 if keeps_models else 2
        return module.train_model(launch, async_mode=mode, **settings | self.torchtitan_settings)
