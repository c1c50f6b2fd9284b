"""Write a small JSONL corpus with a few bad rows to DIRECTORY/data, and index it."""

import argparse
from pathlib import Path

from exactstream import build_index
from exactstream.testing.corpus import generate_corpus

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("directory", type=Path)
parser.add_argument("--seed", type=int, default=0)
arguments = parser.parse_args()
generate_corpus(arguments.directory / "data", row_count=3000, shard_count=4, seed=arguments.seed)
build_index(arguments.directory / "data", arguments.directory / "index", pattern="*.jsonl")
