"""The examples with fragments, killed and resized, against one process with whole sequences."""

import json
from collections import Counter, defaultdict

import pytest
import torch
import transformers

from exactstream import list_checkpoints
from tests.integrations.jobs import (
    LOSS_TOLERANCE,
    Job,
    assert_same_rows,
    assert_same_training,
    create_corpus,
    get_max_loss_difference,
    list_step_numbers,
    merge_ranks,
    run_workers,
    run_workers_until_killed,
)
from tests.integrations.reference import (
    GlobalStep,
    common,
    list_fragment_row_ids,
    read_packed_batches,
    train_context_parallel_reference,
    train_packed_reference,
)

WORLD_SIZES = (8, 7, 5, 3)
MICROBATCH_OPTION = "--max-microbatch-tokens=192"
for_each_division = pytest.mark.parametrize(
    "options", [(), (MICROBATCH_OPTION,)], ids=["whole_batches", "microbatches"]
)


@pytest.fixture(scope="module")
def packed_corpus(tmp_path_factory):
    corpus = create_corpus(tmp_path_factory.mktemp("packed_corpus"), 814)
    last_batch = read_packed_batches(corpus)[-1]
    assert len(list_fragment_row_ids(last_batch)) < 3, "the last step must leave a rank empty"
    return corpus


def run_resized_job(output_directory, *command):
    """Kill each launch but the last once it has trained beyond a checkpoint of its own."""
    records, saved_step = [], 0
    for world_size in WORLD_SIZES[:-1]:
        with Job(*command) as job:
            job.start_workers(world_size)
            job.read_through_step(saved_step + 7)
            job.wait_until(lambda step=saved_step: find_saved_step(output_directory) > step)
            job.kill_processes(job.processes)
            records += job.read_remaining_records()
        saved_step = find_saved_step(output_directory)
    return records + run_workers(WORLD_SIZES[-1], *command)


def find_saved_step(output_directory):
    return max((c.step for c in list_checkpoints(output_directory / "data")), default=0)


def compare_training(records, expected_steps, world_sizes=WORLD_SIZES):
    steps = merge_ranks([record for record in records if "loss" in record])
    print(f"largest loss difference: {get_max_loss_difference(steps, expected_steps):.1e}")
    assert_same_training(steps, expected_steps)
    assert tuple(dict.fromkeys(step.world_size for step in steps)) == world_sizes
    first_steps = [list_step_numbers(steps, world_size)[0] for world_size in world_sizes]
    assert first_steps == sorted(set(first_steps)), "a launch did not resume its predecessor"
    assert expected_steps[-2].loss < expected_steps[0].loss - 1


@for_each_division
def test_ddp_resized_from_8_to_3_workers(packed_corpus, tmp_path, options):
    command = ("train_packed.py", packed_corpus.index_location, tmp_path)
    records = run_resized_job(tmp_path, *command, "--checkpoint-interval=6", *options)
    compare_training(records, train_packed_reference(packed_corpus, common.tokenize_example))
    batches = read_packed_batches(packed_corpus, common.tokenize_example)
    assert {(record["step"], record["target_count"]) for record in records} == {
        (batch.step, (batch.collated["labels"] != -100).sum().item()) for batch in batches
    }


@for_each_division
def test_fsdp_resized_from_8_to_3_workers(packed_corpus, small_corpus, tmp_path, options):
    command = ("train_fsdp.py", packed_corpus.index_location, tmp_path, small_corpus.index_location)
    records = run_resized_job(tmp_path, *command, "--checkpoint-interval=6", *options)
    compare_training(records, train_packed_reference(packed_corpus))
    pass_indexes, passes = Counter(), defaultdict(list)
    for record in records:
        if "validation_loss_sum" in record and record["world_size"] == 3:
            pass_indexes[record["rank"]] += record["step"] == 0
            passes[pass_indexes[record["rank"]]] += record["row_ids"]
    batches = read_packed_batches(small_corpus)
    expected_ids = sorted(row_id for batch in batches for row_id in list_fragment_row_ids(batch))
    assert passes and all(sorted(row_ids) == expected_ids for row_ids in passes.values())


def test_context_parallel_job_killed_and_resized(packed_corpus, tmp_path):
    command = ("train_context_parallel.py", packed_corpus.index_location, tmp_path)
    with Job(*command, "--checkpoint-interval=6", "--context-parallel-size=1") as job:
        job.start_workers(2)
        job.read_through_step(7)
        job.wait_until(lambda: find_saved_step(tmp_path))
        job.kill_processes(job.processes)
        records = job.read_remaining_records()
    records += run_workers(3, *command, "--context-parallel-size=3", MICROBATCH_OPTION)
    steps = merge_ranks(records)
    assert_same_training(steps, train_context_parallel_reference(packed_corpus))
    assert list_step_numbers(steps, 1)[0] > 0


def test_lightning_killed_and_resized(packed_corpus, tmp_path):
    command = ("train_lightning.py", packed_corpus.index_location, tmp_path)
    records = run_workers_until_killed(5, 21, *command)
    records += run_workers(3, *command, MICROBATCH_OPTION)
    compare_training(records, train_packed_reference(packed_corpus), (5, 3))


def train_llama_reference(corpus):
    """Train as the example does, with the defaults of `TrainingArguments` but without `Trainer`."""
    transformers.set_seed(0)
    sizes = {"hidden_size": 32, "intermediate_size": 64, "vocab_size": common.VOCABULARY_SIZE}
    configuration = transformers.LlamaConfig(**sizes, num_hidden_layers=1, num_attention_heads=2)
    model, steps = transformers.LlamaForCausalLM(configuration), []
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3, weight_decay=0)
    scheduler = transformers.get_linear_schedule_with_warmup(optimizer, 0, 1000)
    for batch in read_packed_batches(corpus, shift_labels=False):
        (loss := model(**batch.collated).loss).backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1)
        optimizer.step()
        scheduler.step()
        optimizer.zero_grad()
        steps.append(GlobalStep(batch.step, 1, list_fragment_row_ids(batch), loss.item()))
    return steps


def test_huggingface_trainer_killed_and_resized(packed_corpus, tmp_path):
    command = ("train_huggingface.py", packed_corpus.index_location, tmp_path)
    records = run_workers_until_killed(5, 21, *command)
    steps = merge_ranks(records + run_workers(3, *command, MICROBATCH_OPTION))
    expected_steps = train_llama_reference(packed_corpus)
    assert list_step_numbers(steps, 3)[0] in (20, 40)
    assert_same_rows(steps, expected_steps)
    path = tmp_path / f"model/checkpoint-{len(expected_steps)}/trainer_state.json"
    losses = [entry["loss"] for entry in json.loads(path.read_bytes())["log_history"]]
    differences = [abs(loss - s.loss) for loss, s in zip(losses, expected_steps, strict=True)]
    print(f"largest loss difference: {max(differences):.1e}")
    assert all(difference < LOSS_TOLERANCE for difference in differences)
