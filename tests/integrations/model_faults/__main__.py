"""Runs one fault case with one trainer: `TRAINER DIRECTORY CASE [ARGUMENT]`.

Each case ends with every row trained on once. It runs the remedy of every refusal on the way.
"""

import os
import shutil
import subprocess
import sys
from functools import partial
from pathlib import Path

import torch

from exactstream import fork_checkpoint, roll_back_to_checkpoint
from tests.integrations.jobs import WORKER_ENVIRONMENT
from tests.integrations.model_faults.job import ModelJob
from tests.integrations.row_counts.__main__ import call_in_child
from tests.integrations.token_counts.launch import GLOBAL_BATCH_SIZE

NO_MODEL_PATTERN = "has loaded no model|has no complete model"


def run_command(*arguments):
    subprocess.run(list(map(str, arguments)), check=True)


def check_superseded_run(job, fault):
    """Its save of step 6 has other rows than its successor's, under the same name."""
    job.skipped_steps, job.retained_count = range(4, 6), 2
    job.train_until_killed(5)
    with job.pause_launch(fault):
        job.roll_back_to_step(4)
        job.train_until_killed(3)
    job.finish_training(6)


def check_rollback(job):
    """The run that it supersedes must not delete the target. The discarded model stays."""
    job.skipped_steps = range(3, 5)
    job.train_until_killed(5, keeps_models=True)
    with job.pause_launch("pause_before_save"):
        job.roll_back_to_step(2)
    if job.trainer_name in ("checkpointer", "huggingface"):
        job.finish_training(2)
    else:
        job.expect_refusal("rolled back.* at loader step 2")
        job.finish_training(2, load_step=2)


def check_failed_save(job):
    job.retained_count = 1
    job.train_until_killed(3)
    job.expect_failure(fault="deny_writes")
    job.finish_training(2)


def check_retention(job):
    job.retained_count = 1
    job.train_until_killed(5)
    job.train_until_killed(5)
    assert len(list(job.directory.glob("data/manifests/*"))) <= 2
    job.finish_training(8)


def check_fork(job):
    job.train_until_killed(3)
    base, checkpoint_id = job.directory, job.find_checkpoint(2).checkpoint_id
    job.directory = base / "fork"
    call_in_child(fork_checkpoint, base / "data", checkpoint_id, job.directory / "data")
    job.expect_refusal(NO_MODEL_PATTERN)
    shutil.copytree(base / "model", job.directory / "model", dirs_exist_ok=True)
    job.finish_training(2)


def check_missing_model(job):
    """First all models are missing, after a single save. Later only the newest one is."""
    models, backup = job.directory / "model", job.directory / "backup"
    job.train_until_killed(3)
    models.rename(backup)
    job.expect_refusal(NO_MODEL_PATTERN)
    shutil.copytree(backup, models, dirs_exist_ok=True)
    job.train_until_killed(3)
    shutil.rmtree(models)
    backup.rename(models)
    location, checkpoint_id = job.expect_refusal(r"`exactstream rollback (\S+) (\S+)`").groups()
    if checkpoint_id == "ID":
        checkpoint_id = job.find_checkpoint(2).checkpoint_id
    call_in_child(roll_back_to_checkpoint, location, checkpoint_id)
    job.finish_training(2)


def check_older_model(job):
    """A launch goes back on purpose. The next one continues it, not the highest step."""
    job.train_until_killed(7, keeps_models=True)
    job.train_until_killed(3, keeps_models=True, load_step=2)
    job.finish_training(4)


def check_interrupted_replacement(job):
    job.train_until_killed(5, keeps_models=True)
    job.expect_failure(keeps_models=True, load_step=2, fault="kill_before_rename")
    job.finish_training(4)
    assert not list(job.directory.glob("model/**/.exactstream-*"))


def check_replaced_rollback_target(job):
    """The rollback's target is in the staging directory of the run that was replacing it."""
    job.train_until_killed(5, keeps_models=True)
    checkpoint_id = job.find_checkpoint(4).checkpoint_id
    job.expect_failure(keeps_models=True, load_step=2, fault="kill_after_rename")
    call_in_child(roll_back_to_checkpoint, job.directory / "data", checkpoint_id)
    if job.trainer_name != "huggingface":
        job.expect_refusal("rolled back.* at loader step 4")
    job.finish_training(4)


def check_kill_after_save(job):
    job.train_until_killed(2)
    job.finish_training(2)


def check_superseded_upload(job, url):
    job.torchtitan_settings = {"folder": url}
    check_superseded_run(job, "pause_before_upload")


def check_excluded_state(job):
    job.train_until_killed(3)
    job.torchtitan_settings = {"exclude_from_loading": ["dataloader"]}
    job.expect_refusal(NO_MODEL_PATTERN)
    job.torchtitan_settings = {}
    job.finish_training(2)


def check_end_of_data(job):
    job.torchtitan_settings = {"step_count": job.step_count + 3}
    job.train_until_killed(3)
    job.finish_training(1)  # The launch also records the step that finds no data.
    assert (job.directory / f"model/checkpoint/exports/step-{job.step_count}/.metadata").exists()


def check_end_of_data_after_only_padding(job):
    check_end_of_data_inside_a_step(job, 1.5, save_interval=1000)


def check_end_of_data_inside_a_step(job, step_ratio=3, save_interval=3):
    """One step of the trainer takes `step_ratio` of the loader."""
    assert job.step_count % step_ratio
    job.torchtitan_settings = {"step_count": 100, "last_save_model_only": False}
    job.torchtitan_settings["step_size"] = int(GLOBAL_BATCH_SIZE * step_ratio)
    for _ in range(2):  # The second launch resumes the final checkpoint.
        assert_token_counts(job, job._run_launch(save_interval=save_interval), 1)


def check_end_of_data_without_checkpoints(job):
    assert job.step_count % 3
    job.torchtitan_settings = {"step_count": 100, "step_size": 3 * GLOBAL_BATCH_SIZE}
    job.torchtitan_settings |= {
        "has_checkpointer": False,
        "loader_arguments": {"checkpoint_location": None},
    }
    assert_token_counts(job, job._run_launch(), 1)


def check_step_of_only_padding(job):
    """Each loader step is six of the trainer's. The saves must also fit the second epoch."""
    job.torchtitan_settings = {"step_count": 1000, "step_size": GLOBAL_BATCH_SIZE // 6}
    job.torchtitan_settings["loader_arguments"] = {"epoch_count": 2}
    records = job._run_launch(save_interval=6 * (job.step_count + 1))
    assert_token_counts(job, records, 2)
    assert records["steps"][-1] == 12 * job.step_count > len(records["steps"])


def assert_token_counts(job, records, expected_count):
    assert "errors" not in records, records["errors"]
    tokens = [token for items in job._items_by_step for token in items]
    assert {counts[token] for counts in records["counts"] for token in tokens} == {expected_count}


def check_power_loss(job):
    """A copy of a mounted image has what the disk would hold. It needs a mount namespace."""
    models, image, copy = (job.directory / name for name in ("model", "image", "copy"))
    job.retained_count = 1
    models.mkdir()
    run_command("mkfs.ext4", "-q", image, "256M")
    run_command("mount", "-o", "loop,commit=600,noauto_da_alloc", image, models)
    job.train_until_killed(5)
    run_command("cp", "--sparse=always", image, copy)
    run_command("mount", "-o", "loop", copy, models)
    job.finish_training(4)


def check_unmounted_volume(job):
    """It needs a mount namespace."""
    models, volume = job.directory / "model", job.directory / "volume"
    job.retained_count = 1
    models.mkdir()
    volume.mkdir()
    run_command("mount", "--bind", volume, models)
    job.train_until_killed(3)
    job.expect_failure(fault=partial(run_command, "umount", "--lazy", models))
    run_command("mount", "--bind", volume, models)
    job.finish_training(2)


def main(trainer_name, directory, case_name, *arguments):
    os.environ.update(WORKER_ENVIRONMENT, HF_HUB_OFFLINE="1", TORCHDYNAMO_DISABLE="1")
    torch.set_num_threads(1)
    job = ModelJob(trainer_name, Path(directory).resolve())
    try:
        globals()[f"check_{case_name}"](job, *arguments)
    except BaseException:
        print((job.directory / "log").read_text(errors="replace")[-6000:])
        raise
    for path in Path(directory).rglob("*"):  # Models and images take hundreds of megabytes.
        if path.is_file() and path.stat().st_size > 1 << 20:
            path.unlink()


if __name__ == "__main__":
    main(*sys.argv[1:])
