"""Combines skips with schedule entries, transform versions, `ends_job` and `drop_last`.

python -m tests.promises.schedules START_SEED STOP_SEED
"""

import sys

from tests.promises.schedules.job import check_job
from tests.promises.seeds import run_seeds

if __name__ == "__main__":
    sys.exit(run_seeds(check_job, __doc__))
