"""The options that describe flat token arrays and CSV files to `index` and `verify`."""

import argparse

from exactstream.formats.csv_options import CsvOptions
from exactstream.formats.token_options import TokenFileOptions


def add_format_options(parser: argparse.ArgumentParser) -> None:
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
    add = parser.add_argument_group("CSV and TSV files, if their content is ambiguous").add_argument
    add("--csv-delimiter", metavar="CHARACTER", help="such as ';', or '\\t' for a tab")
    add("--csv-encoding", metavar="NAME", help="such as cp1252")
    flag = argparse.BooleanOptionalAction
    add("--csv-header", action=flag, help="whether the first line names the columns")
    add("--csv-quoting", action=flag, help="whether double quotes enclose fields")


def create_csv_options(arguments: argparse.Namespace) -> CsvOptions:
    delimiter = "\t" if arguments.csv_delimiter == "\\t" else arguments.csv_delimiter
    return CsvOptions(
        delimiter, arguments.csv_encoding, arguments.csv_header, arguments.csv_quoting
    )


def create_token_options(arguments: argparse.Namespace) -> TokenFileOptions | None:
    options = TokenFileOptions(
        arguments.token_dtype,
        arguments.eos_token_id,
        arguments.row_length,
        arguments.vocabulary_size,
    )
    return None if options == TokenFileOptions() else options
