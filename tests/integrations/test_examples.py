"""The examples without fragments, in real processes, against an uninterrupted process."""

import json
from collections import Counter

import numpy as np
import pytest
from tokenizers import Tokenizer

from exactstream import list_checkpoints
from tests.integrations.elastic_job import run_elastic_job
from tests.integrations.jobs import (
    Job,
    assert_same_training,
    create_corpus,
    list_step_numbers,
    merge_ranks,
    run_workers,
)
from tests.integrations.reference import read_batches, train_reference


@pytest.fixture(scope="module")
def expected_steps(corpus):
    steps = train_reference(corpus)
    assert len(steps[-1].row_ids) == 1, "the last step must leave ranks without rows"
    return steps


def test_elastic_job_resized_from_4_to_3_to_8_workers(corpus, expected_steps, tmp_path):
    steps = run_elastic_job(corpus, tmp_path, kill_step=24, join_step=44)
    assert_same_training(steps, expected_steps)
    assert list(dict.fromkeys(step.world_size for step in steps)) == [4, 3, 8]
    assert list_step_numbers(steps, 3)[0] == 20
    # The agent's SIGTERM led to a checkpoint, so the second resize repeats no step.
    assert list_step_numbers(steps, 8)[0] == list_step_numbers(steps, 3)[-1] + 1


def test_two_tensor_parallel_replicas_of_three_ranks(small_corpus, tmp_path):
    arguments = (small_corpus.index_location, tmp_path, "--checkpoint-interval=2")
    records = run_workers(6, "train_tensor_parallel.py", *arguments)
    replicas = [[record for record in records if record["replica"] == index] for index in (0, 1)]
    first, second = ({(r["step"], r["rank"]): r["row_ids"] for r in rs} for rs in replicas)
    assert first == second
    assert {rank for _, rank in first} == {0, 1, 2}
    assert_same_training(merge_ranks(replicas[1]), train_reference(small_corpus))
    assert [checkpoint.step for checkpoint in list_checkpoints(tmp_path / "data")] == [2, 4]


def test_numpy_consumer_without_pytorch(corpus, tmp_path):
    # A None in sys.modules makes every import of that package fail.
    without_pytorch = (
        "import os, runpy, sys; sys.modules['torch'] = None; del sys.argv[0];"
        "sys.path.insert(0, os.path.dirname(sys.argv[0])); runpy.run_path(sys.argv[0])"
    )
    with Job("train_numpy.py", corpus.index_location, tmp_path) as job:
        job.start_process("-c", without_pytorch)
        job.read_through_step(24)
        job.wait_until(lambda: list_checkpoints(tmp_path / "data"))
    with Job("train_numpy.py", corpus.index_location, tmp_path) as job:
        job.start_process("-c", without_pytorch)
        assert job.wait_for_success()[0]["step"] in (20, 40)
    token_ids = np.stack([row for batch in read_batches(corpus) for row in batch.rows])
    counts = np.load(tmp_path / list_checkpoints(tmp_path / "data")[-1].metadata["model"])
    expected = Counter(zip(token_ids[:, :-1].flat, token_ids[:, 1:].flat, strict=True))
    assert {tuple(pair): counts[tuple(pair)] for pair in np.argwhere(counts)} == expected


def read_texts(corpus):
    paths = sorted(corpus.data_directory.iterdir())
    lines = [line for path in paths for line in path.read_bytes().splitlines()]
    return {row_id: json.loads(lines[row_id])["text"] for row_id in corpus.good_row_ids}


def count_row_tokens(corpus, tokenizer):
    texts = read_texts(corpus)
    return {row_id: len(tokenizer.encode(text).ids) + 1 for row_id, text in texts.items()}


def list_token_positions(records):
    for record in records:
        for source, row_ids, offsets, boundaries in record["sequences"]:
            for row_id, offset, length in zip(row_ids, offsets, np.diff(boundaries), strict=True):
                yield from ((source, row_id, offset + index) for index in range(length))


def test_packed_mixture_with_a_resize_and_a_weight_change(tmp_path):
    corpora = {
        name: create_corpus(tmp_path / name, 120, seed) for seed, name in enumerate(("web", "code"))
    }
    web, code = (corpus.index_location for corpus in corpora.values())
    options = ("--global-batch-size=8", "--checkpoint-interval=4")
    with Job("train_mixture.py", web, tmp_path, code, *options) as job:
        job.start_workers(2)
        job.read_through_step(5)
        job.wait_until(lambda: list_checkpoints(tmp_path / "data"))
        job.kill_processes(job.processes)
        killed_records = job.read_remaining_records()
    resume_step = list_checkpoints(tmp_path / "data")[-1].step
    records = [record for record in killed_records if record["step"] < resume_step]
    records += run_workers(3, "train_mixture.py", web, tmp_path, code, *options, "--code-weight=9")

    tokenizer = Tokenizer.from_pretrained("openai-community/gpt2")
    assert sorted(list_token_positions(records)) == sorted(
        (name, row_id, position)
        for name, corpus in corpora.items()
        for row_id, token_count in count_row_tokens(corpus, tokenizer).items()
        for position in range(token_count)
    )
    code_counts = Counter(r["step"] for r in records for s in r["sequences"] if s[0] == "code")
    for steps, size, share in [
        (range(resume_step), 8, 0.25),
        (range(resume_step, resume_step + 4), 9, 0.75),
    ]:
        assert {len(r["sequences"]) * r["world_size"] for r in records if r["step"] in steps} == {
            size
        }
        assert abs(sum(code_counts[step] for step in steps) / (size * len(steps)) - share) <= 0.07
    losses = {step.step: step.loss for step in merge_ranks(records)}
    assert losses[resume_step] < losses[0] - 0.1, "the model did not resume"
