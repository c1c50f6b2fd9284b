"""The microbatches of `TorchtitanLoader`, compared with those of torchtitan's `GrainDataLoader`.

torchtitan is not in the dev extra. CONTRIBUTING.md says how to install it.
"""

from collections import Counter
from contextlib import closing
from functools import partial
from itertools import islice, pairwise
from types import SimpleNamespace

import pytest

pytest.importorskip("torchtitan")

from torchtitan.components.data.dataset import SingleDatasetConfig
from torchtitan.components.data.loader import GrainDataLoader
from torchtitan.components.data.packing import FirstFitPackingConfig
from torchtitan.components.data.sources import IndexedJsonlSource
from torchtitan.components.data.text_datasets import TextProcessor
from torchtitan.config import TrainingConfig
from torchtitan.config.parallelism import ParallelismConfig
from torchtitan.models.common.attention import InnerAttention
from torchtitan.models.common.attention.attention import create_varlen_metadata_for_document
from torchtitan.models.llama3 import build_model_config
from torchtitan.trainer import Trainer

from exactstream import BalanceOptions, ElasticBatchSize, Loader, PackingOptions
from exactstream.errors import ConfigurationError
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


def read_adapter(directory, *arguments, **settings):
    return read_microbatches(create_config(directory, *arguments, **settings))


def create_config(
    directory,
    transform=tokenize_row,
    split_documents=False,
    global_batch_size=8,
    sequence_length=SEQUENCE_LENGTH,
    balance=None,
    **settings,
):
    create_loader = partial(
        Loader,
        create_corpus(directory, ROW_COUNT, create_row=create_row),
        global_batch_size=global_batch_size,
        transform=transform,
        balance=balance,
        packing=PackingOptions(sequence_length, None, split_documents=split_documents),
    )
    return TorchtitanLoader.Config(create_loader=create_loader, **settings)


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


FRAGMENTS = BalanceOptions(unit="fragment", max_microbatch_tokens=2 * SEQUENCE_LENGTH)


@pytest.mark.parametrize("max_num_documents", [None, 16])
@pytest.mark.parametrize("sequence_length", [5, SEQUENCE_LENGTH])
def test_fragments_have_the_targets_of_their_sequences(
    tmp_path, sequence_length, max_num_documents
):
    settings = {"split_documents": True, "sequence_length": sequence_length, "global_batch_size": 7}
    actual = read_adapter(tmp_path / "actual", balance=FRAGMENTS, **settings)
    with create_config(tmp_path / "expected", **settings).create_loader() as loader:
        sequences = [sequence for batch in loader for sequence in batch.rows]
    expected = Counter()
    for sequence in sequences:
        for start, stop in pairwise(sequence.document_boundaries):
            tokens = sequence.token_ids[start:stop].tolist()
            if stop == sequence_length and sequence.next_token_id:
                tokens.append(sequence.next_token_id)
            expected.update((tokens[i], i - 1, *tokens[:i]) for i in range(1, len(tokens)))
    assert count_targets(actual, max_num_documents) == expected
    assert sum(batch.loss_token_counts for batch in actual) == expected.total()
    assert {len(batch.input) for batch in actual} == {2 * SEQUENCE_LENGTH}
    assert max(batch.positions.max() for batch in actual) < SEQUENCE_LENGTH


@pytest.mark.parametrize(
    ("balance", "message"),
    [
        (BalanceOptions(unit="row"), "Use BalanceOptions"),
        (BalanceOptions(unit="fragment"), "needs max_microbatch_tokens"),
        (BalanceOptions(unit="fragment", max_microbatch_tokens=33), "=33 must be at most"),
        (BalanceOptions(max_microbatch_tokens=16), "32 tokens, which exceeds"),
    ],
)
def test_balance_without_the_shape_of_the_trainer_is_refused(tmp_path, balance, message):
    with pytest.raises(ConfigurationError, match=message):
        read_adapter(tmp_path, balance=balance)


def run_step(config, *, attention=None, has_graph=False, group_size=1, **training_settings):
    """Return the microbatches of one step of a stand-in with the attributes of `Trainer`."""
    model = build_model_config(
        "debugmodel", seq_len=SEQUENCE_LENGTH, attn_backend="flex", parallelism=ParallelismConfig()
    )
    if attention:
        model.layers[1].attention.inner_attention = attention
    microbatches = []
    trainer = SimpleNamespace(
        config=SimpleNamespace(model=model, training=TrainingConfig(**training_settings)),
        engine=SimpleNamespace(_forward_backward_accelerator_graph_enabled=has_graph),
        num_pp_microbatches=group_size,
        train_step=lambda iterator: microbatches.extend(
            islice(iterator, trainer.gradient_accumulation_steps * group_size)
        ),
    )
    with closing(build_data_loader(config)) as loader:
        Trainer.microbatch_generator(trainer, loader)
        trainer.train_step(loader)
    return microbatches


def test_padding_completes_a_group_of_pipeline_microbatches(tmp_path):
    microbatches = run_step(create_config(tmp_path), group_size=3)
    assert [batch.padding_mask.all() for batch in microbatches] == [False] * 4 + [True] * 2


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"attention": InnerAttention.Config()}, "layers.1.attention.inner_attention builds no"),
        ({"has_graph": True}, "Set training.accelerator_graph_per_microbatch_group"),
        ({"num_tokens_per_train_step": 64}, "leave it at -1"),
    ],
)
def test_trainer_that_cannot_take_fragments_is_refused(tmp_path, settings, message):
    with pytest.raises(ConfigurationError, match=message):
        run_step(create_config(tmp_path, balance=FRAGMENTS), **settings)


def test_elastic_batch_size_refuses_another_step_size(tmp_path):
    config = create_config(tmp_path, global_batch_size=ElasticBatchSize(7, multiple_of=2))
    assert len(run_step(config, num_tokens_per_train_step=8 * SEQUENCE_LENGTH)) == 4
    with pytest.raises(ConfigurationError, match="leave it at -1"):
        run_step(config, num_tokens_per_train_step=4 * SEQUENCE_LENGTH)
