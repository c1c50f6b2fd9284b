"""What a `DistributedCheckpointer` restores, refuses and deletes."""

import shutil
from functools import partial
from itertools import islice
from pathlib import Path
from threading import current_thread, main_thread
from unittest.mock import patch

import pytest
import torch
import torch.distributed.checkpoint as distributed_checkpoint
from torch.distributed.checkpoint.format_utils import dcp_to_torch_save
from torch.distributed.checkpoint.state_dict import get_state_dict
from torch.optim import lr_scheduler

from exactstream import Loader, LoaderOptions, StorageOptions, list_checkpoints
from exactstream.errors import ConfigurationError
from exactstream.integrations.distributed_checkpoint import DistributedCheckpointer
from exactstream.storage import open_store
from tests.integrations.jobs import run_workers
from tests.support.minio import find_free_port
from tests.support.progress import save_progress

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

SCHEDULERS = {
    "exponential": partial(lr_scheduler.ExponentialLR, gamma=0.7),
    "milestones": partial(lr_scheduler.MultiStepLR, milestones=[2, 5]),
    "one_cycle": partial(lr_scheduler.OneCycleLR, max_lr=1, total_steps=9),
    "sequential": lambda optimizer: lr_scheduler.SequentialLR(
        optimizer, [lr_scheduler.LinearLR(optimizer), SCHEDULERS["exponential"](optimizer)], [3]
    ),
    "chained": lambda optimizer: lr_scheduler.ChainedScheduler(
        [lr_scheduler.LinearLR(optimizer), SCHEDULERS["exponential"](optimizer)]
    ),
    "every_second_step": partial(lr_scheduler.StepLR, step_size=2),
}


@pytest.fixture
def create_loader(small_corpus, tmp_path):
    return partial(
        Loader,
        small_corpus.index_location,
        global_batch_size=8,
        checkpoint_location=tmp_path / "data",
    )


class Job:
    """`late` has no gradient before step 3, and `unused` never has one."""

    def __init__(
        self, scheduler_name="exponential", parameter_names=(("early", "late", "unused"),)
    ):
        names = sorted({name for group in parameter_names for name in group})
        self.model = torch.nn.ParameterDict({name: torch.ones(50) for name in names})
        self.optimizers = [
            torch.optim.AdamW([self.model[name] for name in group], betas=(0.9 / index, 0.99))
            for index, group in enumerate(parameter_names, start=1)
        ]
        self.scheduler = SCHEDULERS[scheduler_name](self.optimizers[0])

    def create_checkpointer(self, loader, directory, **arguments):
        arguments["extra_state"] = {"scheduler": self.scheduler}
        location = f"{directory}/model"
        return DistributedCheckpointer(loader, self.model, self.optimizers, location, **arguments)

    def compute_gradients(self, batch):
        self.model.zero_grad()
        for name in {"early", "late" if batch.step >= 3 else "early"} & self.model.keys():
            self.model[name][batch.row_ids].square().sum().backward()

    def run_steps(self, batches, checkpointer=None, order="optimize schedule save", interval=1):
        for batch in batches:
            self.compute_gradients(batch)
            for action in order.split():
                if action == "optimize":
                    for optimizer in self.optimizers:
                        optimizer.step()
                elif action == "schedule" and (batch.step + 1) % interval == 0:
                    self.scheduler.step()
                elif action == "save" and checkpointer:
                    checkpointer.save_checkpoint(batch).result()
        return self.model.state_dict()


def assert_restarts_change_nothing(
    create_job, create_loader, directory, step_count=1, check_scheduler_step=True, **loop
):
    with create_loader(checkpoint_location=None) as loader:
        expected = create_job().run_steps(loader, **loop)
    for _ in range(0, 7, step_count):
        with create_loader() as loader:
            checkpointer = (job := create_job()).create_checkpointer(
                loader, directory, check_scheduler_step=check_scheduler_step
            )
            weights = job.run_steps(islice(loader, step_count), checkpointer, **loop)
    torch.testing.assert_close(weights, expected, rtol=0, atol=0)


@pytest.mark.parametrize("scheduler_name", list(SCHEDULERS)[:5])
@pytest.mark.parametrize(
    ("order", "step_count"),
    [
        ("optimize schedule save", 3),
        ("optimize schedule save", 1),
        ("schedule optimize save", 2),
    ],
)
def test_scheduler_steps_before_or_after_the_optimizer(
    create_loader, tmp_path, scheduler_name, order, step_count
):
    create_job = partial(Job, scheduler_name)
    assert_restarts_change_nothing(
        create_job, create_loader, tmp_path, step_count, order.startswith("optimize"), order=order
    )


@pytest.mark.parametrize("scheduler_name", list(SCHEDULERS)[:5])
def test_save_before_the_scheduler_step_is_refused(create_loader, tmp_path, scheduler_name):
    with create_loader() as loader:
        checkpointer = (job := Job(scheduler_name)).create_checkpointer(loader, tmp_path)
        job.run_steps(islice(loader, 2), checkpointer)
        with pytest.raises(ConfigurationError, match=r"'scheduler'.* yet to step for step 2"):
            job.run_steps(loader, checkpointer, "optimize save schedule")
    assert [checkpoint.step for checkpoint in list_checkpoints(tmp_path / "data")] == [1, 2]


@pytest.mark.parametrize("step_counts", [(1, 6), (2, 2, 3), (4, 3)])
def test_scheduler_that_steps_less_often_gets_no_extra_step(create_loader, tmp_path, step_counts):
    for step_count in step_counts:
        with create_loader() as loader:
            job = Job("every_second_step")
            checkpointer = job.create_checkpointer(loader, tmp_path, check_scheduler_step=False)
            weights = job.run_steps(islice(loader, step_count), checkpointer, interval=3)
    with create_loader(checkpoint_location=None) as loader:
        torch.testing.assert_close(weights, Job("every_second_step").run_steps(loader, interval=3))


@pytest.mark.parametrize("second_names", [("late", "unused"), ("early", "late")])
@pytest.mark.parametrize("step_count", [1, 4])
def test_two_optimizers(create_loader, tmp_path, second_names, step_count):
    create_job = partial(Job, parameter_names=[("early",), second_names])
    assert_restarts_change_nothing(create_job, create_loader, tmp_path, step_count)


def test_only_the_last_batch_that_all_optimizers_applied_is_saved(create_loader, tmp_path):
    job = Job(parameter_names=[("early",), ("late",)])
    with create_loader() as loader:
        checkpointer = job.create_checkpointer(loader, tmp_path)
        batches = []
        for batch in islice(loader, 4):
            batches.append(batch)
            job.compute_gradients(batch)
            job.optimizers[0].step()
            job.scheduler.step()
            if batch.step == 0:  # The second optimizer has no gradients to apply.
                checkpointer.save_checkpoint(batch).result()
        with pytest.raises(ConfigurationError, match="step of every optimizer"):
            checkpointer.save_checkpoint(batches[3])
        job.optimizers[1].step()
        with pytest.raises(ConfigurationError, match="trained on batches after step 2"):
            checkpointer.save_checkpoint(batches[2])
        assert checkpointer.save_checkpoint(batches[3]).result().step == 4


def test_model_checkpoint_in_the_layout_of_release_0_1(create_loader, tmp_path):
    expected, resumed = (Job(parameter_names=[("early",)]) for _ in range(2))
    with create_loader() as loader:
        expected.run_steps(islice(loader, 3))
        model, optimizer = get_state_dict(expected.model, expected.optimizers[0])
        state = {"model": model, "optimizer": optimizer, "extra/scheduler": expected.scheduler}
        distributed_checkpoint.save(state, checkpoint_id=tmp_path / "model/00000003-1-1")
        save_progress(loader, {"model_checkpoint": "00000003-1-1"})
        expected_weights = expected.run_steps(loader)
    with create_loader() as loader:
        resumed.run_steps(loader, resumed.create_checkpointer(loader, tmp_path))
    dcp_to_torch_save(max((tmp_path / "model").iterdir()), tmp_path / "exported.pt")
    weights = torch.load(tmp_path / "exported.pt")["model"]
    torch.testing.assert_close(weights, dict(expected_weights), rtol=0, atol=0)


def test_empty_checkpoint_location_beside_models_is_refused(create_loader, tmp_path):
    with create_loader() as loader:
        (job := Job()).run_steps(islice(loader, 1), job.create_checkpointer(loader, tmp_path))
    (tmp_path / "data").rename(tmp_path / "unmounted")
    for name in ("mistyped", "data", "data"):
        with (
            create_loader(checkpoint_location=tmp_path / name) as loader,
            pytest.raises(ConfigurationError, match="holds the model checkpoint 00000001-1-1"),
        ):
            Job().create_checkpointer(loader, tmp_path)


def list_model_steps(directory):
    return sorted(int(path.name[:8]) for path in (directory / "model").iterdir())


def test_model_without_a_commit_is_accepted_and_deleted(create_loader, tmp_path):
    def fail_before_commit(loader, metadata, after_batch, commit_after):
        commit_after.result()
        raise InterruptedError

    with (
        create_loader() as loader,
        patch.object(Loader, "save_checkpoint", fail_before_commit),
        pytest.raises(InterruptedError),
    ):
        (job := Job()).run_steps(loader, job.create_checkpointer(loader, tmp_path))
    assert list_model_steps(tmp_path) == [1]
    with create_loader() as loader:
        job = Job()
        checkpointer = job.create_checkpointer(loader, tmp_path, delete_expired_models=True)
        job.run_steps(islice(loader, 2), checkpointer)
    assert list_model_steps(tmp_path) == [1, 2]


def test_retention_deletes_only_the_expired_models_of_its_own_location(create_loader, tmp_path):
    def run_job(name, step_count, **arguments):
        options = LoaderOptions(retained_checkpoint_count=2)
        for _ in range(step_count):  # Closing waits for the expiry that follows a commit.
            with create_loader(checkpoint_location=tmp_path / name, options=options) as loader:
                checkpointer = (job := Job()).create_checkpointer(loader, tmp_path, **arguments)
                job.run_steps(islice(loader, 1), checkpointer)

    run_job("data", 3)
    assert list_model_steps(tmp_path) == [1, 2, 3]
    shutil.copytree(tmp_path / "data", tmp_path / "copy")
    run_job("copy", 4, delete_expired_models=True)
    assert [checkpoint.step for checkpoint in list_checkpoints(tmp_path / "copy")] == [6, 7]
    assert list_model_steps(tmp_path) == [1, 2, 3, 5, 6, 7]
    run_job("data", 1, delete_expired_models=True)
    assert list_model_steps(tmp_path) == [2, 3, 4, 5, 6, 7]


@pytest.mark.parametrize("setting", ["config", "location_configs", "config_file"])
def test_models_use_the_configured_endpoint(create_loader, bucket, monkeypatch, tmp_path, setting):
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{find_free_port()}")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong-password")
    if setting == "config_file":
        lines = [f'["{bucket.url}"]', *(f'{k} = "{v}"' for k, v in bucket.config.items())]
        (tmp_path / "storage.toml").write_text("\n".join(lines))
        monkeypatch.setenv("EXACTSTREAM_STORAGE_CONFIG", str(tmp_path / "storage.toml"))
    storage = StorageOptions(
        retry_timeout_seconds=5,
        config=bucket.config if setting == "config" else {},
        location_configs={bucket.url: bucket.config} if setting == "location_configs" else {},
    )
    options = LoaderOptions(storage=storage, retained_checkpoint_count=2)
    create_loader = partial(create_loader, options=options)
    with create_loader(checkpoint_location=None) as loader:
        expected_weights = Job("milestones").run_steps(islice(loader, 5))
    for _ in range(5):
        with create_loader() as loader:
            job = Job("milestones")
            checkpointer = job.create_checkpointer(loader, bucket.url, delete_expired_models=True)
            weights = job.run_steps(islice(loader, 1), checkpointer)
    torch.testing.assert_close(weights, expected_weights, rtol=0, atol=0)
    assert sorted(job.scheduler.milestones.elements()) == [2, 5]
    objects = open_store(f"{bucket.url}/model", bucket.get_options()).list_objects()
    assert [(int(info.name[:8]), info.name.partition("/")[2]) for info in objects] == [
        (step, name) for step in (3, 4, 5) for name in (".metadata", "__0_0.distcp")
    ]
    with (
        create_loader(checkpoint_location=tmp_path / "mistyped") as loader,
        pytest.raises(ConfigurationError, match="holds the model checkpoint 00000005"),
    ):
        Job().create_checkpointer(loader, bucket.url)


def test_model_of_several_upload_parts_has_the_layout_of_a_directory(
    create_loader, bucket, tmp_path
):
    def create_job(values):
        (job := Job()).model.register_buffer("table", values)
        return job

    expected = create_job(torch.arange(3_000_000))
    with create_loader() as loader:
        expected.run_steps(islice(loader, 1), expected.create_checkpointer(loader, bucket.url))
    store = open_store(bucket.url)
    for name, _ in store.list_objects():
        open_store(tmp_path).write_object(name, store.read_object(name))
    for directory in (bucket.url, tmp_path, tmp_path.as_uri()):
        with create_loader() as loader:
            resumed = create_job(torch.zeros_like(expected.model.table))
            resumed.create_checkpointer(loader, directory)
        torch.testing.assert_close(resumed.model.state_dict(), expected.model.state_dict())


def test_process_group_exceeds_the_soft_descriptor_limit(small_corpus, tmp_path):
    script = Path(__file__).with_name("descriptor_limit_worker.py")
    run_workers(6, script, small_corpus.index_location, tmp_path)
    assert [checkpoint.step for checkpoint in list_checkpoints(tmp_path / "data")] == [1]


def test_stage_count_changes_only_with_unique_names(create_loader, small_corpus, tmp_path):
    def resume_stages(name):
        model = torch.nn.ParameterDict({key: torch.zeros(1) for key in ("0", "1")})
        optimizer = torch.optim.Adam([{"params": [value]} for value in model.values()])
        with create_loader(checkpoint_location=tmp_path / name / "data") as loader:
            DistributedCheckpointer(loader, model, optimizer, tmp_path / name / "model")
        return [p.item() for p in model.values()], [g["lr"] for g in optimizer.param_groups]

    script = Path(__file__).with_name("pipeline_stage_worker.py")
    run_workers(2, script, small_corpus.index_location, tmp_path)
    assert resume_stages("unique") == (pytest.approx([-1, -2]), [1, 2])
    with pytest.raises(ConfigurationError, match="Resume with replica_count=2"):
        resume_stages("equal")


def test_upload_thread_does_not_use_cuda(create_loader, tmp_path, monkeypatch):
    """Its current device would be 0 on every rank, and a synchronization fails a graph capture."""

    def raise_error(*_):
        raise RuntimeError("the upload thread used a CUDA stream")

    job = Job()
    with create_loader() as loader:
        checkpointer = job.create_checkpointer(loader, tmp_path)
        job.run_steps([batch := next(loader)])
        monkeypatch.setattr(torch.cuda, "is_available", lambda: current_thread() != main_thread())
        monkeypatch.setattr(torch.cuda, "current_stream", raise_error)
        assert checkpointer.save_checkpoint(batch).result().step == 1
