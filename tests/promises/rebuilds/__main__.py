"""Checks subsets and exclusions while rows move between files and indexes are damaged.

python -m tests.promises.rebuilds START_SEED STOP_SEED

Every fifth seed reads its files from an HTTP server without ETags.
"""

import sys

from tests.promises.rebuilds.job import check_job
from tests.promises.seeds import run_seeds

if __name__ == "__main__":
    sys.exit(run_seeds(check_job, __doc__))
