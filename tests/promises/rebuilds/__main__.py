"""Checks subsets and exclusions while rows move between files and indexes are damaged.

python -m tests.promises.rebuilds START_SEED STOP_SEED

Every fifth seed reads its files from an HTTP server without ETags. Every fourth also moves a few
rows among new ones, and confirms no deletion. Each also checks copied and erased rows.
"""

import sys

from tests.promises.rebuilds.copies import check_copies
from tests.promises.rebuilds.job import check_job
from tests.promises.seeds import run_seeds


def check_seed(seed, directory):
    counts = check_job(seed, directory, has_hidden_moves=seed % 4 == 0)
    return counts + check_copies(seed, directory / "copies")


if __name__ == "__main__":
    sys.exit(run_seeds(check_seed, __doc__))
