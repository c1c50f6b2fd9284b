"""Whatever a `DistributedCheckpointer` saved comes back equal, or the resume is refused."""

from collections import Counter, defaultdict, deque
from itertools import islice

import pytest
import torch
import torch.distributed.checkpoint as distributed_checkpoint
from torch import nn

from exactstream import Loader
from exactstream.errors import ConfigurationError
from exactstream.integrations.distributed_checkpoint import DistributedCheckpointer
from tests.integrations import state_jobs
from tests.integrations.jobs import run_workers
from tests.integrations.state_jobs import StateJob, Values, describe_value
from tests.support.progress import save_progress

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


class GrowingStateJob(StateJob):
    def create_model(self):
        zeros = torch.zeros(2)
        self.extra_state["statistics"] = Values(low=zeros, high=zeros, removed=torch.ones(1))
        return super().create_model()

    def train_step(self, batch):
        super().train_step(batch)
        self.extra_state["statistics"].values = {
            "low": torch.rand(2),
            "high": torch.rand(2),
            "by_key": {1: torch.rand(1), "1": torch.rand(2), (2, "a.b"): [{}, torch.empty(0)]},
            "counts": Counter(batch.row_ids),
            "window": deque([torch.rand(1), (torch.rand(3).to_sparse(), None)]),
        }


class ExtraOptimizerJob(StateJob):
    def create_optimizer(self, parameters):
        self.extra_state["head"] = torch.optim.Adam(self.model[1].parameters())
        return torch.optim.Adam(self.model[0].parameters())

    def train_step(self, batch):
        super().train_step(batch)
        self.extra_state["head"].step()


class UnfreezingJob(StateJob):
    def create_model(self):
        return super().create_model().requires_grad_(False)

    def train_step(self, batch):
        self.model.requires_grad_(True)
        super().train_step(batch)


class StepHookJob(StateJob):
    def create_optimizer(self, parameters):
        optimizer = torch.optim.SGD(parameters)  # It never has state.
        optimizer.register_step_post_hook(lambda *_: self.model[0].bias.data.mul_(0.5))
        return optimizer


class SparseJob(StateJob):
    dtype = torch.int64
    create_optimizer = torch.optim.SparseAdam

    def create_model(self):
        return nn.Embedding(3, 2, sparse=True)


class ClosureJob(StateJob):
    def create_optimizer(self, parameters):
        return torch.optim.LBFGS(parameters, max_iter=3)

    def train_step(self, batch):
        self.optimizer.step(lambda: self.compute_gradients(batch))


class LazyJob(StateJob):
    def create_model(self):
        model = nn.Sequential(nn.LazyLinear(3), nn.LazyBatchNorm1d())
        model[0].unused = nn.LazyLinear(2)
        return model


class MixedPrecisionJob(StateJob):
    """`NAdam` has a float32 value for each parameter."""

    dtype = torch.bfloat16
    create_optimizer = torch.optim.NAdam

    def create_model(self):
        return super().create_model().to(self.dtype)

    def train_step(self, batch):
        super().train_step(batch)
        self.optimizer.state[self.model[0].bias]["phase"] = "warm-up"
        self.optimizer.state["global_step"] = batch.step


class CountingLayer(nn.Identity):
    counts = None

    def get_extra_state(self):
        return self.counts

    def set_extra_state(self, counts):
        self.counts = counts


class ModuleStateJob(StateJob):
    def create_model(self):
        return super().create_model().append(CountingLayer())

    def train_step(self, batch):
        super().train_step(batch)
        self.model[2].counts = {batch.step: torch.tensor(batch.row_ids)}


class TeacherJob(StateJob):
    """Only a load in place reaches the modules whose tensors its extra state holds."""

    def create_model(self):
        self.teacher = nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 2)).requires_grad_(False)
        self.extra_state["teacher"] = Values(weights=list(self.teacher.parameters()))
        return super().create_model()

    def train_step(self, batch):
        super().train_step(batch)
        for weight in self.extra_state["teacher"].values["weights"]:
            weight.add_(1)

    def describe_state(self):
        return super().describe_state(), describe_value(self.teacher.state_dict())


class TiedTeacherJob(TeacherJob):
    def create_model(self):
        model = super().create_model()
        self.teacher[1].weight = self.teacher[0].weight
        self.extra_state["teacher"] = Values(weights=list(self.teacher.state_dict().values()))
        return model


class WeightAliasJob(StateJob):
    """Its new extra state shares memory with other weights than the saved one does."""

    def create_model(self):
        model = nn.Sequential(nn.Linear(5, 5), nn.Linear(5, 5))
        self.extra_state["search"] = Values(best=model.state_dict(), active=model[0].weight)
        return model

    def train_step(self, batch):
        best = {name: weight.clone() for name, weight in self.model.state_dict().items()}
        self.extra_state["search"].values = {"best": best, "active": self.model[1].weight}
        super().train_step(batch)


class LossSumJob(StateJob):
    """Its sums are part of a graph, in dictionaries whose factories cannot be pickled."""

    def create_model(self):
        self.extra_state["losses"] = Values(
            sums=defaultdict(lambda: defaultdict(lambda: torch.zeros(())))
        )
        return super().create_model()

    def train_step(self, batch):
        loss = self.compute_gradients(batch)
        for key in ("total", batch.step):
            self.extra_state["losses"].values["sums"]["web"][key] += loss
        self.optimizer.step()


class EmptyGroupJob(StateJob):
    def create_optimizer(self, parameters):
        optimizer = torch.optim.Adam([{"params": []}, {"params": parameters}, {"params": []}])
        self.extra_state["scheduler"] = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
        return optimizer

    def train_step(self, batch):
        super().train_step(batch)
        self.extra_state["scheduler"].step()
        self.optimizer.param_groups[2]["weight_decay"] += 0.1


class UnusualBufferJob(StateJob):
    def create_model(self):
        model = super().create_model()
        model.register_buffer("phases", torch.tensor([1 + 2j]).conj())
        model.register_buffer("adjacency", torch.eye(2).to_sparse())
        return model


@pytest.mark.parametrize(
    "create_job",
    [
        GrowingStateJob,
        ExtraOptimizerJob,
        UnfreezingJob,
        StepHookJob,
        SparseJob,
        ClosureJob,
        LazyJob,
        MixedPrecisionJob,
        ModuleStateJob,
        TeacherJob,
        TiedTeacherJob,
        WeightAliasJob,
        LossSumJob,
        UnusualBufferJob,
        EmptyGroupJob,
    ],
)
def test_state_that_a_new_object_lacks_is_restored(small_corpus, tmp_path, create_job):
    _, saved_state = create_job().run_steps(small_corpus.index_location, tmp_path)
    resumed_state, _ = create_job().run_steps(small_corpus.index_location, tmp_path)
    assert resumed_state == saved_state


@pytest.mark.parametrize("create_job", [ExtraOptimizerJob, UnfreezingJob, ClosureJob, TeacherJob])
def test_flattened_checkpoint_of_version_3_is_restored(small_corpus, tmp_path, create_job):
    job, location = create_job(), tmp_path / "data"
    job.extra_state["counts"] = Values(total=torch.ones(1), by_source={"web": 3}, by_length={7: 1})
    with Loader(
        small_corpus.index_location, global_batch_size=6, checkpoint_location=location
    ) as loader:
        for batch in islice(loader, 2):
            job.train_step(batch)
        states = {name: job.optimizer.state.get(p, {}) for name, p in job.model.named_parameters()}
        state = {"model": job.model.state_dict(), "optimizer": {"state": states}}
        state |= {f"extra/{name}": value for name, value in job.extra_state.items()}
        distributed_checkpoint.save(state, checkpoint_id=tmp_path / "model/00000002-1-1")
        save_progress(loader, {"model_checkpoint": "00000002-1-1"})
    resumed_job = create_job()
    resumed_job.extra_state["counts"] = counts = Values()
    with pytest.raises(ConfigurationError, match="Add the keys to the object"):
        resumed_job.run_steps(small_corpus.index_location, tmp_path)
    counts.values["by_length"] = {7: 0}
    assert resumed_job.run_steps(small_corpus.index_location, tmp_path)[0] == job.describe_state()


@pytest.mark.parametrize("key", ["model.scale", "optimizer.state.1.bias"])
def test_saved_value_that_no_process_loads_is_refused(small_corpus, tmp_path, key):
    saved_job, resumed_job = StateJob(), StateJob()
    if key == "model.scale":
        saved_job.model.register_buffer("scale", torch.ones(1))
    else:
        resumed_job.optimizer.param_groups[0]["params"].pop()
    _, saved_state = saved_job.run_steps(small_corpus.index_location, tmp_path)
    with pytest.raises(ConfigurationError, match=f"{key}.* but no process has"):
        resumed_job.run_steps(small_corpus.index_location, tmp_path, allow_state_loss=[key[:-1]])
    state, _ = resumed_job.run_steps(small_corpus.index_location, tmp_path, allow_state_loss=[key])
    assert state["optimizer"]["state"][0] == saved_state["optimizer"]["state"][0]


def test_uniquely_named_stages_load_at_any_list_index(small_corpus, tmp_path):
    states = []
    for layout in (["a", "b", "c"], ["cb", "a"]):
        stages = [nn.ParameterDict({name: torch.rand(2) for name in names}) for names in layout]
        weights = {name: weight for stage in stages for name, weight in stage.items()}
        optimizer = torch.optim.Adam(weights.values())
        with Loader(
            small_corpus.index_location, global_batch_size=6, checkpoint_location=tmp_path / "data"
        ) as loader:
            checkpointer = DistributedCheckpointer(loader, stages, optimizer, tmp_path / "model")
            if not states:
                batch = next(loader)
                sum(weight.square().sum() for weight in weights.values()).backward()
                optimizer.step()
                checkpointer.save_checkpoint(batch)
        states.append(describe_value({n: (w, optimizer.state[w]) for n, w in weights.items()}))
    assert states[0] == states[1]


@pytest.fixture
def run_jobs(small_corpus, tmp_path):
    def run_launch(world_size, job_names, allowed_keys=""):
        """Return each job's results, by rank."""
        arguments = (small_corpus.index_location, tmp_path, "result", allowed_keys, *job_names)
        run_workers(world_size, state_jobs.__file__, *arguments)
        return {
            name: [
                torch.load(tmp_path / name / f"result-{rank}", weights_only=False)
                for rank in range(world_size)
            ]
            for name in job_names
        }

    return run_launch


def assert_restored(previous_results, results):
    for name, ranks in results.items():
        for rank, (resumed_state, _) in enumerate(ranks):
            _, saved_state = previous_results[name][rank % len(previous_results[name])]
            assert resumed_state == saved_state, (name, rank)


def test_data_parallel_state_is_restored_at_any_world_size(run_jobs):
    job_names = ["BatchNormJob", "ShardedJob", "FactoredJob", "FlatShardedJob"]
    job_names += ["BufferCopyJob", "FlatBufferJob", "PartialSumJob"]
    previous_results = run_jobs(2, job_names)
    assert previous_results["BatchNormJob"][0] != previous_results["BatchNormJob"][1]
    for world_size in (2, 3, 2):
        results = run_jobs(world_size, job_names)
        assert_restored(previous_results, results)
        previous_results = results


@pytest.mark.parametrize("job_name", ["MeshlessJob", "PartitionedJob"])
def test_state_without_dtensors_is_restored_after_a_resize(run_jobs, job_name):
    assert_restored(run_jobs(2, [job_name]), results := run_jobs(3, [job_name]))
    assert_restored(results, run_jobs(2, [job_name]))


def test_each_rank_keeps_the_order_of_its_ordered_dict(run_jobs):
    assert_restored(run_jobs(2, ["CacheOrderJob"]), run_jobs(2, ["CacheOrderJob"]))


def test_state_of_each_rank_is_restored_or_the_resize_is_refused(run_jobs):
    job_names = ["StateJob", "ExpertJob", "GeneratorJob"]
    first_results, results = run_jobs(2, job_names), run_jobs(2, job_names)
    assert all(ranks[0] != ranks[1] for ranks in results.values())
    assert_restored(first_results, results)
    for world_size in (1, 3):
        for name, messages in run_jobs(world_size, job_names).items():
            keys = ["extra/random"] if name == "GeneratorJob" else ["model", "optimizer"]
            for message in messages:
                assert "Resume with world_size=2" in message
                assert message.endswith(f"allow_state_loss={keys}")
    assert_restored(results, run_jobs(3, job_names, "model optimizer extra/random"))
