"""`DatasetProvider` inside Megatron-LM's `pretrain`, with flags that Megatron parses.

These tests need a checkout of Megatron-LM on `PYTHONPATH`. See CONTRIBUTING.md.
"""

import shutil
from contextlib import suppress
from dataclasses import replace
from functools import partial
from importlib.util import find_spec

import numpy as np
import pytest
import torch

if not find_spec("pretrain_gpt"):
    pytest.skip("Megatron-LM is not on PYTHONPATH", allow_module_level=True)

from tests.integrations.token_counts import megatron_job

# isort: split
from megatron.core.datasets.gpt_dataset import GPTDataset
from megatron.core.datasets.indexed_dataset import IndexedDataset
from megatron.core.datasets.utils import Split
from megatron.core.optimizer_param_scheduler import OptimizerParamScheduler
from megatron.core.rerun_state_machine import RerunStateMachine
from megatron.training import checkpointing
from megatron.training.argument_utils import gpt_data_config_from_args
from megatron.training.config import DataloaderConfig
from megatron.training.global_vars import get_run_config

from exactstream import (
    BalanceOptions,
    ElasticBatchSize,
    LoaderOptions,
    list_checkpoints,
    roll_back_to_checkpoint,
)
from exactstream.integrations import megatron
from exactstream.integrations.megatron.flags import check_fragment_flags, convert_flags
from exactstream.integrations.megatron_training import DatasetProvider
from tests.integrations.jobs import WORKER_ENVIRONMENT
from tests.integrations.megatron_corpus import (
    EOD_TOKEN_ID,
    PAD_TOKEN_ID,
    assert_batches_equal_samples,
    create_documents,
    index_in_dataset_order,
    write_token_files,
)
from tests.integrations.row_counts.__main__ import call_in_child
from tests.integrations.token_counts.launch import (
    GLOBAL_BATCH_SIZE,
    MICROBATCH_SIZE,
    SEQUENCE_LENGTH,
    VOCABULARY_SIZE,
    PackedLaunch,
    create_token_corpus,
)

NO_MASK = "--no-create-attention-mask-in-dataloader"
NO_FORWARD_PASS = "--iterations-to-skip 1 2"  # Attention with `cu_seqlens` needs a GPU.


@pytest.fixture
def run_job(tmp_path, monkeypatch):
    """Return a function that runs `train_model` in one process, and returns its records."""
    for name, value in (WORKER_ENVIRONMENT | {"TORCHDYNAMO_DISABLE": "1"}).items():
        monkeypatch.setenv(name, value)
    monkeypatch.chdir(tmp_path)
    launch = PackedLaunch(
        call_in_child(create_token_corpus, tmp_path / "corpus")[0], tmp_path, 0, 1
    )

    def run_job(train_model, flags, process_count=1, **arguments):
        launch.process_count = process_count
        flags = ["--tensor-model-parallel-size=1", *flags.split()]
        exit_code, records = launch.run_workers(partial(train_model, flags=flags, **arguments))
        print((tmp_path / "log").read_text()[-3000:])
        assert bool(exit_code) == ("errors" in records or "kills" in records)
        return records

    return run_job


def compare_with_gpt_dataset(launch, flags):
    """Read from the provider before Megatron trains on its next batch."""
    prefix = write_token_files(launch.directory / "original", create_documents())

    class ComparingProvider(DatasetProvider):
        def __call__(self, sample_counts):
            config = replace(get_run_config().data.dataset, blend=([prefix], None), split="1,0,0")
            files = IndexedDataset(prefix)
            document_ids = np.arange(len(files), dtype=np.int32)
            dataset = GPTDataset(files, prefix, document_ids, None, Split.train, config)
            create_loader = index_in_dataset_order(dataset, launch.directory, GLOBAL_BATCH_SIZE)
            iterators = self.enter_context(DatasetProvider(create_loader))(sample_counts)
            assert_batches_equal_samples(iterators[0], dataset, MICROBATCH_SIZE)
            return iterators

    with ComparingProvider(None) as provider:
        megatron_job.run_pretrain(provider, [*flags, "--train-iters=1", "--eval-iters=0"])
    return np.array(megatron_job.get_train_state().iteration)


@pytest.mark.parametrize(
    "flags",
    [
        "",
        NO_MASK,
        "--eod-mask-loss",
        "--reset-position-ids",
        "--reset-attention-mask",
        "--reset-position-ids --reset-attention-mask --eod-mask-loss",
        f"--reset-position-ids --reset-attention-mask {NO_MASK}",
        f"--dataloader-inter-document-masking {NO_FORWARD_PASS}",
        f"--dataloader-inter-document-masking --reset-position-ids {NO_FORWARD_PASS}",
        f"--dataloader-inter-document-masking --eod-mask-loss {NO_FORWARD_PASS}",
        f"--null-tokenizer-pad-id={PAD_TOKEN_ID}",
        f"--null-tokenizer-pad-id={EOD_TOKEN_ID}",
    ],
)
def test_batches_equal_those_of_gpt_dataset(run_job, flags):
    records = run_job(compare_with_gpt_dataset, f"--null-tokenizer-eod-id={EOD_TOKEN_ID} {flags}")
    assert records == {"counts": [1]}


def train_two_steps(launch, flags):
    with DatasetProvider(launch.create_loader) as provider:
        flags += [f"--train-samples={2 * GLOBAL_BATCH_SIZE}", "--eval-iters=0"]
        megatron_job.run_pretrain(provider, flags)
    return np.array(megatron_job.get_train_state().iteration)


@pytest.mark.parametrize(
    "flags",
    [
        "--reset-attention-mask",
        f"--dataloader-inter-document-masking {NO_FORWARD_PASS}",
        f"--sft {NO_MASK} {NO_FORWARD_PASS}",
    ],
)
def test_megatron_broadcasts_the_batch_to_tensor_parallel_ranks(run_job, flags):
    flags += " --tensor-model-parallel-size=2"
    assert run_job(train_two_steps, flags, process_count=2) == {"counts": [2, 2]}


@pytest.mark.parametrize(
    ("flags", "message"),
    [
        ("--data-path text --split 9,1,0", "cannot apply --data-path"),
        ("--train-data-path text", "cannot apply --{train,valid,test}-data-path"),
        ("--mock-data", "cannot apply --mock-data"),
        ("--split 9,1,0", "cannot apply --split"),
        ("--phase-transition-iterations 1", "cannot apply --phase-transition-iterations"),
        ("--fim-data --data-path text --split 9,1,0", "cannot apply --fim-data"),
        (
            f"--use-varlen-dataset --varlen-sbhd-validation --data-path text --split 1 {NO_MASK}",
            "cannot apply --use-varlen-dataset",
        ),
        ("--strict-dataloader-state-load", "cannot apply --strict-dataloader-state-load"),
        ("--allow-ambiguous-pad-tokens", "cannot apply --allow-ambiguous-pad-tokens"),
        ("--full-validation --micro-batch-size=1", "cannot apply --full-validation"),
        ("--multiple-validation-sets", "cannot apply --multiple-validation-sets"),
        ("--dataloader-type cyclic", "--dataloader-type must be external"),
        ("--seq-length 4", "the loader has 8, --seq-length is 4"),
        ("--global-batch-size 6", "global_batch_size mismatch"),
    ],
)
def test_unsupported_flag_is_refused(run_job, flags, message):
    if "--strict" in flags and not hasattr(DataloaderConfig, "strict_dataloader_state_load"):
        pytest.skip(f"Megatron-LM 0.21 has no {flags}")
    (error,) = run_job(train_two_steps, flags)["errors"]
    assert error.startswith("ConfigurationError") and message in error


@pytest.mark.parametrize(
    ("flags", "message"),
    [
        ("--sft --context-parallel-size=2", "padded to a multiple of 4"),
        ("--sequence-packing-scheduler dp_balanced", "cannot apply --sequence-packing-scheduler"),
    ],
)
def test_flag_whose_model_needs_transformer_engine_is_refused(run_job, flags, message):
    def convert_without_model(launch, flags):
        arguments = megatron_job.parse_flags([*flags, NO_MASK, "--max-seqlen-per-dp-cp-rank=8"])
        convert_flags(vars(arguments), gpt_data_config_from_args(arguments))

    assert message in run_job(convert_without_model, flags, process_count=2)["errors"][0]


@pytest.mark.parametrize(
    ("first_flags", "second_flags", "state_directory"),
    [
        ("", "", "model/exactstream"),
        ("", "--save other", "other/exactstream"),
        ("--dataloader-save first", "--dataloader-save first", "first"),
        ("--dataloader-save first", "--dataloader-load first", "model/exactstream"),
    ],
)
def test_loader_resumes_with_the_model(
    run_job, tmp_path, first_flags, second_flags, state_directory
):
    if first_flags and not hasattr(DataloaderConfig, "dataloader_save"):
        pytest.skip("Megatron-LM 0.21 has no --dataloader-save")
    run_job(megatron_job.train_model, f"--lr-decay-iters=4 {first_flags}", step_count=2)
    second_flags += " --override-opt-param-scheduler"
    records = run_job(megatron_job.train_model, second_flags, step_count=4)
    assert records["steps"] == [2, 3]
    token_counts = records["counts"][0][:VOCABULARY_SIZE]
    assert sum(token_counts) == token_counts.count(1) == 4 * GLOBAL_BATCH_SIZE * SEQUENCE_LENGTH
    assert list((tmp_path / state_directory).glob("iter_0000004/*/train_dataloader_*.pt"))


def train_without_state_argument(launch, **arguments):
    """Save models as 4c9f779 and earlier releases did, with the state only in separate files."""

    def generate_state_dict(*arguments, generate=checkpointing.generate_state_dict, **keywords):
        state_dict = generate(*arguments, **keywords)
        vars(state_dict["args"]).pop("exactstream_state", None)
        return state_dict

    checkpointing.generate_state_dict = generate_state_dict
    return megatron_job.train_model(launch, **arguments)


def count_targets_after_row_ends(launch, flags, step_count):
    collate_samples, masks = megatron.collate_samples, []

    def record_masks(sequences, **options):
        batch = collate_samples(sequences, **options)
        for sequence, mask in zip(sequences, batch["loss_mask"].tolist(), strict=True):
            masks.extend(mask[stop - 1] for stop in sequence.document_boundaries[1:-1])
        return batch

    megatron.collate_samples = record_masks
    train_without_state_argument(launch, flags=flags, step_count=step_count)
    assert masks
    return np.array(np.count_nonzero(masks))


def test_a_job_of_503a2e6_keeps_its_targets(run_job, tmp_path):
    def count_targets(step_count):
        flags = "--lr-decay-iters=8 --override-opt-param-scheduler"
        return run_job(count_targets_after_row_ends, flags, step_count=step_count)["counts"][0]

    assert count_targets(2) and count_targets(4)
    (path,) = tmp_path.glob("model/exactstream/iter_0000004/*/train_dataloader_*.pt")
    saved = torch.load(path)
    del saved["dataloader_state_dict"]["always_masks_row_ends"]
    torch.save(saved, path)
    assert (count_targets(6), count_targets(8)) == (0, 0)


def assert_trained_once(records, sequence_count):
    token_counts = next(filter(any, records["counts"]))[:VOCABULARY_SIZE]
    assert sum(token_counts) == token_counts.count(1) == sequence_count * SEQUENCE_LENGTH


@pytest.mark.parametrize("train_model", [megatron_job.train_model, train_without_state_argument])
def test_modification_time_selects_no_state(run_job, tmp_path, train_model):
    run_job(train_model, "--exit-interval=4", process_count=2, step_count=6, stage_count=2)
    (discarded_path,) = tmp_path.glob("model/exactstream/iter_0000004/*/*.pt")
    call_in_child(roll_back_to_first_checkpoint, tmp_path / "data", None)
    run_job(train_model, "--exit-interval=4 --ckpt-step=2", step_count=6)
    discarded_path.touch()
    assert_trained_once(run_job(train_model, "", step_count=6), 6 * GLOBAL_BATCH_SIZE)


def roll_back_to_first_checkpoint(location, skip_steps):
    checkpoint_id = list_checkpoints(location)[0].checkpoint_id
    roll_back_to_checkpoint(location, checkpoint_id, skip_steps=skip_steps)


def train_with_loader_arguments(launch, flags, step_count, **loader_arguments):
    PackedLaunch.create_loader = staticmethod(partial(launch.create_loader, **loader_arguments))
    return megatron_job.train_model(launch, step_count, flags=flags)


def test_persistent_model_outlives_the_non_persistent_ones(run_job, tmp_path):
    def train_model(launch, flags, killed_step_count):
        launch.step_count = killed_step_count
        return train_with_loader_arguments(launch, flags, 12, options=options)

    options = LoaderOptions(retained_checkpoint_count=1)
    flags = "--save-interval=5 --non-persistent-save-interval=1 --non-persistent-ckpt-type=global"
    for step_count in (6, 3):
        run_job(train_model, flags, killed_step_count=step_count)
    names = sorted(path.name for path in tmp_path.glob("model/non_persistent/iter_*"))
    assert names == ["iter_0000008", "iter_0000009"]
    shutil.rmtree(tmp_path / "model/non_persistent")
    records = run_job(train_model, flags, killed_step_count=None)
    assert records["steps"][0] == 5
    assert_trained_once(records, 12 * GLOBAL_BATCH_SIZE)


@pytest.mark.parametrize("has_persistent_model", [False, True])
def test_loss_of_all_models_restarts_only_a_job_without_a_persistent_one(
    run_job, tmp_path, has_persistent_model
):
    def train_model(launch, flags, killed_step_count):
        launch.step_count = killed_step_count
        return megatron_job.train_model(launch, 8, flags=flags)

    flags = "--non-persistent-save-interval=1 --non-persistent-ckpt-type=global --save-interval="
    run_job(train_model, f"{flags}{2 if has_persistent_model else 7}", killed_step_count=3)
    for path in [*tmp_path.glob("model/latest_*"), *tmp_path.glob("model/iter_*")]:
        path.rename(tmp_path / path.name)
    assert run_job(train_model, f"{flags}7", killed_step_count=2)["steps"][0] == 3
    shutil.rmtree(tmp_path / "model/non_persistent")
    records = run_job(train_model, f"{flags}7", killed_step_count=None)
    if has_persistent_model:
        assert "its rows would repeat" in str(records["errors"])
    else:
        assert "errors" not in records
        assert_trained_once(records, 8 * GLOBAL_BATCH_SIZE)


@pytest.mark.parametrize("process_count", [1, 2])
def test_rerun_checkpoint_excludes_the_unapplied_step(run_job, tmp_path, process_count):
    def reject_result(launch, flags):
        def validate_result(machine, result, rejection_func, *arguments, **keywords):
            is_rejected = megatron_job.get_train_state().iteration == 3
            validate(machine, result, lambda _: is_rejected, *arguments, **keywords)

        validate, RerunStateMachine.validate_result = (
            RerunStateMachine.validate_result,
            validate_result,
        )
        with pytest.raises(SystemExit, match="16"):
            megatron_job.train_model(launch, 6, flags=flags)
        return np.zeros(0)

    run_job(reject_result, "", process_count)
    assert (tmp_path / "model/latest_checkpointed_iteration.txt").read_text() == "3"
    assert [c.step for c in call_in_child(list_checkpoints, tmp_path / "data")] == [2, 3]
    records = run_job(megatron_job.train_model, "", 3 - process_count, step_count=6)
    assert records["steps"] == [3, 4, 5]
    token_counts = records["counts"][0][:VOCABULARY_SIZE]  # They include the rejected passes.
    assert np.count_nonzero(token_counts) == 6 * GLOBAL_BATCH_SIZE * SEQUENCE_LENGTH


def test_middle_pipeline_stage_skips_iterations(run_job):
    flags = "--num-layers=3 --save-interval=100 --iterations-to-skip 2 20 21"
    records = run_job(megatron_job.train_model, flags, 3, step_count=23, stage_count=3)
    assert_trained_once(records, 20 * GLOBAL_BATCH_SIZE)


def test_batch_size_schedule_counts_skipped_steps(run_job, tmp_path):
    """The size changes at the loader's step 6, which is then Megatron's iteration 4."""
    flags = f"--step-batch-size-schedule=0:4,{6 * 4 * SEQUENCE_LENGTH}:12 --eval-iters=0"
    run_job = partial(
        run_job, train_with_loader_arguments, step_count=7, global_batch_size={0: 4, 6: 12}
    )
    run_job(f"{flags} --exit-interval=2")
    call_in_child(roll_back_to_first_checkpoint, tmp_path / "data", range(3, 5))
    assert run_job(flags) == {"steps": [2, 3]}  # Megatron exits at each change.
    assert_trained_once(run_job(flags), 4 * 4 + 3 * 12)


RESET_FLAGS = "--reset-position-ids --reset-attention-mask --eod-mask-loss"
FRAGMENTS = {"balance": BalanceOptions(unit="fragment", max_microbatch_tokens=SEQUENCE_LENGTH)}
ELASTIC = {"global_batch_size": ElasticBatchSize(GLOBAL_BATCH_SIZE, MICROBATCH_SIZE)}


def train_on_samples(launch, flags, loader_arguments, sample_count=None, stage_count=1):
    """Append the consumed samples and those of the learning rate's schedule to the result."""
    launch.loader_arguments, schedulers = loader_arguments, []
    step_scheduler = OptimizerParamScheduler.step
    OptimizerParamScheduler.step = lambda scheduler, increment: (
        schedulers.append(scheduler),
        step_scheduler(scheduler, increment),
    )
    with suppress(SystemExit):
        counts = megatron_job.train_model(launch, 4, stage_count, flags, sample_count=sample_count)
        consumed_count = megatron_job.get_train_state().consumed_train_samples
        return np.append(counts, [consumed_count, schedulers[-1].num_steps])
    return np.zeros(0)


def test_samples_follow_an_elastic_batch_size(run_job):
    """The sizes are 16 at four ranks, and 10 at five."""
    run_job = partial(run_job, train_on_samples, loader_arguments=ELASTIC, sample_count=72)
    run_job("--exit-interval=2", 4)
    records = run_job("", 5)
    assert records["steps"] == [2, 3, 4, 5]
    assert records["counts"][0][-2:] == [72, 72]
    assert_trained_once(records, 72)


def test_samples_follow_a_schedule_of_elastic_batch_sizes(run_job):
    sizes = {"global_batch_size": {0: ElasticBatchSize(3, 2), 3: ElasticBatchSize(11, 2)}}
    run_job = partial(
        run_job, train_on_samples, "--eval-iters=0", loader_arguments=sizes, sample_count=36
    )
    assert run_job()["steps"] == [0, 1, 2]  # Megatron exits at each change.
    records = run_job()
    assert records["counts"][0][-2:] == [36, 36]
    assert_trained_once(records, 36)


@pytest.mark.parametrize(("process_count", "stage_count"), [(4, 1), (3, 3)])
def test_samples_exclude_the_padding_of_fragments(run_job, process_count, stage_count):
    flags = f"{RESET_FLAGS} --num-layers=3 --iterations-to-skip 2"
    arguments = {"loader_arguments": FRAGMENTS, "sample_count": 48, "stage_count": stage_count}
    records = run_job(train_on_samples, flags, process_count, **arguments)
    assert [counts[-2:] for counts in records["counts"]] == [[48, 36]] * process_count
    token_counts = max(counts[1:VOCABULARY_SIZE] for counts in records["counts"])
    assert sum(token_counts) == token_counts.count(1) == 36 * SEQUENCE_LENGTH


@pytest.mark.parametrize(
    ("loader_arguments", "flags", "message"),
    [
        (ELASTIC, "", "Use --train-samples"),
        (ELASTIC, "--step-batch-size-schedule=0:12", "Omit --step-batch-size-schedule"),
        (FRAGMENTS, "", "pass --eod-mask-loss and --dataloader-inter-document-masking"),
        (FRAGMENTS, f"{RESET_FLAGS} --seq-length=4", "max_microbatch_tokens mismatch"),
        (FRAGMENTS, f"{RESET_FLAGS} --global-batch-size=6", "Use --train-samples"),
    ],
)
def test_arguments_that_cannot_follow_the_loader_are_refused(
    run_job, loader_arguments, flags, message
):
    (error,) = run_job(train_on_samples, flags, loader_arguments=loader_arguments)["errors"]
    assert error.startswith("ConfigurationError") and message in error


@pytest.mark.parametrize(
    ("name", "value", "message"),
    [
        ("transformer_impl", "transformer_engine", "--dataloader-inter-document-masking"),
        ("masked_softmax_fusion", True, "--no-masked-softmax-fusion"),
        ("calculate_per_token_loss", False, "--calculate-per-token-loss"),
        ("cuda_graph_impl", "local", "--cuda-graph-impl none"),
    ],
)
def test_fragments_are_refused_with_another_attention_or_loss(run_job, name, value, message):
    def check_without_model(launch, flags):
        arguments = megatron_job.parse_flags(flags)
        assert name in vars(arguments)
        check_fragment_flags(vars(arguments) | {name: value}, gpt_data_config_from_args(arguments))

    assert message in run_job(check_without_model, RESET_FLAGS)["errors"][0]


def test_resume_with_the_arguments_of_the_checkpoint(run_job):
    run_job(megatron_job.train_model, "--exit-interval=2", step_count=4)
    records = run_job(megatron_job.train_model, "--use-checkpoint-args", step_count=4)
    assert records["steps"] == [2, 3]
    assert_trained_once(records, 4 * GLOBAL_BATCH_SIZE)


def test_state_directory_is_set_in_the_run_configuration(run_job, tmp_path):
    """Versions after 0.21 read it there, and not in the arguments."""

    def get_state_directory(launch, flags):
        megatron_job.train_model(launch, 1, flags=flags)
        return np.array(get_run_config().data.dataloader.dataloader_save)

    assert run_job(get_state_directory, "").get("counts") == [str(tmp_path / "model/exactstream")]
