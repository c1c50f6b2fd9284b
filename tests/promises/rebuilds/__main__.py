"""Checks subsets and exclusions while rows move between files and indexes are damaged.

python -m tests.promises.rebuilds START_SEED STOP_SEED

Every fifth seed reads its files from an HTTP server without ETags. Every fourth also moves a few
rows among new ones, and confirms no deletion. Each also checks copied and erased rows. Every third
then repeats both checks with chat rows that share prompts.
"""

import sys

from tests.promises.rebuilds.copies import check_copies
from tests.promises.rebuilds.files import PROMPT_COLUMNS
from tests.promises.rebuilds.job import check_job
from tests.promises.seeds import run_seeds


def check_seed(seed, directory):
    counts = check_job(seed, directory, has_hidden_moves=seed % 4 == 0)
    counts += check_copies(seed, directory / "copies")
    if seed % 3 == 0:
        column = list(PROMPT_COLUMNS)[seed // 3 % 3]
        options = {"has_hidden_moves": seed % 4 == 0, "prompt_column": column}
        counts += check_job(seed, directory / "chats", **options)
        counts += check_copies(seed, directory / "chat-copies", column)
    return counts


if __name__ == "__main__":
    sys.exit(run_seeds(check_seed, __doc__))
