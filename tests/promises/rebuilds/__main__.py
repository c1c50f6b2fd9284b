"""Checks subsets and exclusions while rows move between files and indexes are damaged.

python -m tests.promises.rebuilds START_SEED STOP_SEED

Every fifth seed reads its files from an HTTP server without ETags. Every fourth also moves too few
rows for a build to find them, and confirms no deletion.
"""

import sys

from tests.promises.rebuilds.job import check_job
from tests.promises.seeds import run_seeds


def check_seed(seed, directory):
    return check_job(seed, directory, has_hidden_moves=seed % 4 == 0)


if __name__ == "__main__":
    sys.exit(run_seeds(check_seed, __doc__))
