"""The microbatches of `TorchtitanLoader`, compared with those of torchtitan's `GrainDataLoader`.

torchtitan is not in the dev extra. CONTRIBUTING.md says how to install it.
"""

from collections import Counter
from contextlib import closing
from functools import partial
from itertools import pairwise
from types import SimpleNamespace

import pytest

pytest.importorskip("torchtitan")

from torchtitan.components.data.dataset import SingleDatasetConfig
from torchtitan.components.data.loader import GrainDataLoader
from torchtitan.components.data.packing import FirstFitPackingConfig
from torchtitan.components.data.sources import IndexedJsonlSource
from torchtitan.components.data.text_datasets import TextProcessor
from torchtitan.models.common.attention.attention import create_varlen_metadata_for_document

from exactstream import Loader, PackingOptions
from exactstream.integrations.torchtitan import TorchtitanLoader
from tests.support.loader_jobs import create_corpus

SEQUENCE_LENGTH = 16
ROW_COUNT = 50


def create_row(row_id):
    """Return a text of 2 to 16 token IDs that no other row has."""
    return {"text": " ".join(str(100 * row_id + 1 + offset) for offset in range(2 + row_id % 15))}


def encode_text(text, **_):
    return [int(word) for word in text.split()]


def tokenize_row(row):
    return encode_text(row["text"])


def build_data_loader(config):
    return config.build(
        dp_world_size=1,
        dp_rank=0,
        tokenizer=SimpleNamespace(encode=encode_text),
        max_context_length=SEQUENCE_LENGTH,
        num_tokens_per_microbatch=2 * SEQUENCE_LENGTH,
    )


def read_microbatches(config):
    with closing(build_data_loader(config)) as loader:
        return list(loader)


def read_adapter(
    directory,
    transform=tokenize_row,
    split_documents=False,
    global_batch_size=8,
    sequence_length=SEQUENCE_LENGTH,
    **settings,
):
    create_loader = partial(
        Loader,
        create_corpus(directory, ROW_COUNT, create_row=create_row),
        global_batch_size=global_batch_size,
        transform=transform,
        packing=PackingOptions(sequence_length, None, split_documents=split_documents),
    )
    return read_microbatches(TorchtitanLoader.Config(create_loader=create_loader, **settings))


def read_grain(directory, **settings):
    source = IndexedJsonlSource.Config(patterns=(f"{directory}/data/*.jsonl",))
    documents = SingleDatasetConfig(source=source, processor=TextProcessor.Config())
    dataset = FirstFitPackingConfig(dataset=documents)
    return read_microbatches(GrainDataLoader.Config(dataset=dataset, repeat=False, **settings))


def count_targets(microbatches, max_num_documents=None):
    """Count each `(label, position, visible tokens)`, with torchtitan's attention boundaries."""
    targets = Counter()
    for batch in microbatches:
        metadata = create_varlen_metadata_for_document(
            batch.positions,
            padding_mask=batch.padding_mask,
            max_num_documents=max_num_documents,
            max_context_length=SEQUENCE_LENGTH,
        )
        tokens, labels = batch.input.tolist(), batch.labels.tolist()
        for start, stop in pairwise(metadata.cu_seq_q.tolist()):
            targets.update(
                (labels[index], batch.positions[index].item(), *tokens[start : index + 1])
                for index in range(start, stop)
                if labels[index] != -100
            )
    return targets


@pytest.mark.parametrize("max_num_documents", [None, 16])
@pytest.mark.parametrize("num_mtp_layers", [0, 2])
def test_whole_documents_have_the_targets_of_grain(tmp_path, max_num_documents, num_mtp_layers):
    settings = {"max_num_documents": max_num_documents, "num_mtp_layers": num_mtp_layers}
    actual, expected = read_adapter(tmp_path, **settings), read_grain(tmp_path, **settings)
    targets = count_targets(actual, max_num_documents)
    assert targets == count_targets(expected, max_num_documents)
    assert targets.total() == sum(1 + row_id % 15 for row_id in range(ROW_COUNT))
    actual_counts, expected_counts = (
        sum(batch.loss_token_counts for batch in batches).tolist() for batches in (actual, expected)
    )
    assert actual_counts == expected_counts


def test_split_documents_have_the_labels_of_grain(tmp_path):
    microbatches = read_adapter(tmp_path, split_documents=True)
    targets = count_targets(microbatches)
    for label, position, *context in targets:
        assert context == list(range(label - position - 1, label))
    expected_labels = {target[0] for target in count_targets(read_grain(tmp_path))}
    assert sorted(t[0] for t in targets.elements()) == sorted(expected_labels)
    first_tokens = {t for batch in microbatches for t in batch.input[batch.positions == 0].tolist()}
    assert expected_labels & first_tokens


def test_loss_mask_selects_the_targets(tmp_path):
    def mask_prompt(row):
        tokens = tokenize_row(row)
        return {"input_ids": tokens, "loss_mask": [index >= 3 for index in range(len(tokens))]}

    microbatches = read_adapter(tmp_path, mask_prompt)
    expected = Counter(target for target in count_targets(read_grain(tmp_path)) if target[1] >= 2)
    assert count_targets(microbatches) == expected
    assert not any(batch.model_kwargs for batch in microbatches)


def test_padding_has_the_fields_of_the_transform(tmp_path):
    def add_weights(row):
        tokens = tokenize_row(row)[:2]
        return {"input_ids": tokens, "weights": [0.5] * len(tokens)}

    microbatches = read_adapter(tmp_path, add_weights, global_batch_size=12)
    assert microbatches[-1].padding_mask.all()
    for batch in microbatches:
        assert batch.model_kwargs["weights"].tolist() == (~batch.padding_mask * 0.5).tolist()


def test_configuration_accepts_the_argument_of_the_validator(tmp_path):
    assert count_targets(read_adapter(tmp_path, repeat=True)) == count_targets(read_grain(tmp_path))


def test_padding_of_short_sequences_fits_the_attention_segments(tmp_path):
    microbatches = read_adapter(
        tmp_path, lambda row: tokenize_row(row)[:3], sequence_length=4, max_num_documents=16
    )
    expected = Counter(target for target in count_targets(read_grain(tmp_path)) if target[1] < 2)
    assert count_targets(microbatches, max_num_documents=16) == expected


def test_arguments_are_checked_only_against_the_loaded_state(tmp_path):
    def build_loader(global_batch_size):
        arguments = {"global_batch_size": global_batch_size, "split_count": 2}
        return closing(
            build_data_loader(
                TorchtitanLoader.Config(create_loader=partial(create_loader, **arguments))
            )
        )

    create_loader = partial(
        Loader,
        create_corpus(tmp_path, ROW_COUNT, create_row=create_row),
        transform=tokenize_row,
        packing=PackingOptions(SEQUENCE_LENGTH, None),
        checkpoint_location=tmp_path / "checkpoints",
    )
    with build_loader(2) as loader:
        steps = [(next(loader).input.tolist(), loader.state_dict()) for _ in range(4)]
    with build_loader({0: 2, 2: 4}) as loader:
        assert loader.state_dict().keys() == steps[0][1].keys()  # PyTorch's load calls it first.
        loader.load_state_dict(steps[0][1])
        assert next(loader).input.tolist() == steps[1][0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the trainer's step size is unknown")
def test_job_without_checkpoints_completes_its_last_step(tmp_path):
    microbatches = read_adapter(tmp_path)
    # With three loader steps in each of its own, torchtitan cancels a step that has fewer than 12.
    trained = microbatches[: len(microbatches) // 12 * 12]
    assert count_targets(trained) == count_targets(microbatches)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the whole loader step is padded")
def test_trainer_step_smaller_than_a_loader_step_has_targets(tmp_path):
    microbatches = read_adapter(tmp_path, global_batch_size=128)
    # With two trainer steps in each loader step, torchtitan takes 32 microbatches for one.
    assert all(count_targets(microbatches[i : i + 32]) for i in range(0, len(microbatches), 32))
