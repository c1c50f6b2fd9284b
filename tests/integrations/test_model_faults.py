"""Every trainer under the same faults around its model checkpoints. See `model_faults`."""

import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path

import pytest

REQUIRED_MODULES = {
    "checkpointer": "torch",
    "deepspeed_async": "deepspeed",
    "huggingface": "accelerate",
    "lightning": "lightning",
    "megatron": "pretrain_gpt",
    "torchtitan": "torchtitan",
    "torchtitan_async": "torchtitan",
    "torchtitan_native": "torchtitan",  # With `TorchCheckpointingManager`.
}
NEW_NAMESPACE = ["unshare", "--mount", "--propagation=private"]


@pytest.fixture(params=[name for name in REQUIRED_MODULES if name != "deepspeed_async"])
def run_case(request, tmp_path):
    if not find_spec(module_name := REQUIRED_MODULES[request.param]):
        pytest.skip(f"{module_name} is not installed. See CONTRIBUTING.md")

    def run_case(*arguments, prefix=()):
        command = [*prefix, sys.executable, "-m", "tests.integrations.model_faults", request.param]
        subprocess.run([*command, tmp_path, *arguments], cwd=Path(__file__).parents[2], check=True)

    return run_case


@pytest.mark.parametrize("fault", ["pause_before_write", "pause_before_rename"])
def test_superseded_run_replaces_no_model(run_case, fault):
    run_case("superseded_run", fault)


@pytest.mark.parametrize("case", ["rollback", "failed_save", "retention", "fork", "missing_model"])
def test_each_row_is_trained_once(run_case, case):
    run_case(case)


@pytest.mark.parametrize("case", ["power_loss", "unmounted_volume"])
def test_confirmed_model_survives_a_disk_fault(run_case, tmp_path, case):
    script = f"mkfs.ext4 -q probe 4M && {' '.join(NEW_NAMESPACE)} mount -o loop probe ."
    if subprocess.run(script, shell=True, cwd=tmp_path, check=False).returncode:
        pytest.skip("needs root, unshare, mkfs.ext4 and a loop device")
    run_case(case, prefix=NEW_NAMESPACE)


@pytest.mark.parametrize(
    "run_case",
    ["huggingface", "lightning", "megatron", "torchtitan", "torchtitan_native"],
    indirect=True,
)
@pytest.mark.parametrize("case", ["older_model", "interrupted_replacement"])
def test_restart_after_a_launch_that_went_back(run_case, case):
    run_case(case)


@pytest.mark.parametrize("run_case", ["huggingface", "megatron", "torchtitan"], indirect=True)
def test_restart_restores_a_replaced_rollback_target(run_case):
    run_case("replaced_rollback_target")


@pytest.mark.parametrize("run_case", ["deepspeed_async"], indirect=True)
def test_asynchronous_deepspeed_save_is_complete(run_case):
    run_case("kill_after_save")


@pytest.mark.parametrize("run_case", ["torchtitan"], indirect=True)
@pytest.mark.parametrize(
    "case",
    [
        "excluded_state",
        "end_of_data",
        "end_of_data_inside_a_step",
        "end_of_data_after_only_padding",
        "end_of_data_without_checkpoints",
        "step_of_only_padding",
    ],
)
def test_torchtitan_settings(run_case, case):
    run_case(case)


@pytest.mark.parametrize("run_case", ["torchtitan", "torchtitan_async"], indirect=True)
def test_superseded_upload_mixes_no_shards(run_case, bucket, monkeypatch):
    pytest.importorskip("s3fs")
    monkeypatch.setenv("FSSPEC_S3_ENDPOINT_URL", bucket.endpoint)
    run_case("superseded_upload", f"{bucket.url}/model")
