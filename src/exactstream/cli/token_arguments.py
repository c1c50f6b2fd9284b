"""The options that describe flat token arrays to `index` and `verify`."""

import argparse

from exactstream.formats.token_options import TokenFileOptions


def add_token_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("flat token arrays (.npy, .bin, .ds)").add_argument
    add("--token-dtype", metavar="DTYPE", help="such as uint16; required without a header")
    add("--eos-token-id", type=int, metavar="ID", help="the token that ends each row")
    add("--row-length", type=int, metavar="COUNT", help="tokens per row, without --eos-token-id")
    add(
        "--vocabulary-size",
        type=int,
        metavar="COUNT",
        help="a row with a token ID outside the vocabulary is a bad row; also for Megatron files",
    )


def create_token_options(arguments: argparse.Namespace) -> TokenFileOptions | None:
    options = TokenFileOptions(
        arguments.token_dtype,
        arguments.eos_token_id,
        arguments.row_length,
        arguments.vocabulary_size,
    )
    return None if options == TokenFileOptions() else options
