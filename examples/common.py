"""The command line, the tokenizers, the packed loader and the step log that the examples share."""

import argparse
import json
import sys

import numpy as np

from exactstream import BalanceOptions, Loader, PackingOptions, TransformFactory

SEQUENCE_LENGTH = 32
PACKED_SEQUENCE_LENGTH = 128
SEPARATOR_TOKEN_ID = 0
PADDING_TOKEN_ID = 256
VOCABULARY_SIZE = 257
PADDING_ROW = np.full(SEQUENCE_LENGTH + 1, PADDING_TOKEN_ID)


def create_parser(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("index_location", help='an index of rows with a "text" field')
    parser.add_argument("output_directory", help="for the data and model checkpoints")
    parser.add_argument("--global-batch-size", type=int, default=16)
    parser.add_argument("--checkpoint-interval", type=int, default=20, help="in steps")
    return parser


def create_packed_parser(description):
    parser = create_parser(description)
    parser.add_argument("--max-microbatch-tokens", type=int, help="default: one forward pass")
    return parser


def create_tokenizer(sequence_length):
    """The loader calls this in its pipeline process. A real job loads its vocabulary here."""

    def tokenize_text(row):
        """Return a start token and the first bytes of the text. A row without text is bad."""
        tokens = list(row["text"].encode()[:sequence_length])
        token_ids = np.full(sequence_length + 1, PADDING_TOKEN_ID)
        token_ids[1 : len(tokens) + 1] = tokens
        return token_ids

    return tokenize_text


tokenize_row = TransformFactory(create_tokenizer, SEQUENCE_LENGTH)


def tokenize_document(row):
    return list(row["text"].encode())


def tokenize_example(row):
    """Take the first word as the prompt, on which the model is not trained."""
    prompt, space, response = row["text"].encode().partition(b" ")
    return {
        "input_ids": list(prompt + space + response),
        "labels": [-100] * len(prompt + space) + list(response),
    }


def create_packed_loader(arguments, **overrides):
    """Return a loader that gives each rank equally costly fragments, at any worker count."""
    defaults = {
        "index_location": arguments.index_location,
        "global_batch_size": arguments.global_batch_size,
        "transform": tokenize_document,
        "packing": PackingOptions(PACKED_SEQUENCE_LENGTH, SEPARATOR_TOKEN_ID, PADDING_TOKEN_ID),
        "balance": BalanceOptions(
            unit="fragment",
            attention_cost=1 / (12 * 32),  # The models' hidden size is 32.
            max_microbatch_tokens=arguments.max_microbatch_tokens,
        ),
        "checkpoint_location": f"{arguments.output_directory}/data",
    }
    return Loader(**defaults | overrides)


def log_step(batch, rank, world_size, **values):
    """Print one JSON line in one write, so that the lines of several ranks do not interleave."""
    record = {"step": batch.step, "rank": rank, "world_size": world_size, "row_ids": batch.row_ids}
    sys.stdout.write(json.dumps(record | values) + "\n")
    sys.stdout.flush()
