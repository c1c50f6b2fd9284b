"""The command line of checks that need only a seed and a directory."""

import argparse
import faulthandler
import json
import logging
import os
import tempfile
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import redirect_stdout
from functools import partial
from io import StringIO
from pathlib import Path

SEED_TIMEOUT_SECONDS = 180


def run_seed(check_seed, seed):
    os.environ["EXACTSTREAM_HOST"] = "127.0.0.1"
    logging.disable(logging.WARNING)
    output = StringIO()
    faulthandler.dump_traceback_later(SEED_TIMEOUT_SECONDS, exit=True)
    try:
        with tempfile.TemporaryDirectory() as directory, redirect_stdout(output):
            return check_seed(seed, Path(directory)) + Counter(passed=1)
    except Exception:
        print(f"seed {seed} failed:\n{output.getvalue()}{traceback.format_exc(-3)}", flush=True)
        return Counter(failed=1)
    finally:
        faulthandler.cancel_dump_traceback_later()


def run_seeds(check_seed, description):
    """Print the output of each failed seed, then the counts. Return whether one failed."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("start_seed", type=int)
    parser.add_argument("stop_seed", type=int)
    parser.add_argument("--process-count", type=int, default=4)
    arguments = parser.parse_args()
    seeds = range(arguments.start_seed, arguments.stop_seed)
    with ProcessPoolExecutor(arguments.process_count) as pool:
        counts = sum(pool.map(partial(run_seed, check_seed), seeds), Counter())
    print(json.dumps(counts))
    return bool(counts["failed"])
