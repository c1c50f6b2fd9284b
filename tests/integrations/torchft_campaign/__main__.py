"""Kills and pauses real torchft jobs at random. Each good row must be in exactly one kept step."""

import argparse
import json
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.integrations.torchft_campaign.controller import run_campaign
from tests.integrations.torchft_campaign.worker import Campaign

MODES = {
    "sync": {},
    "async": {"is_async": True},
    "sync-elastic": {"has_elastic_batch_size": True},
    "async-elastic": {"is_async": True, "has_elastic_batch_size": True},
    "spares": {"is_async": True, "has_elastic_batch_size": True, "has_spares": True},
    "two-ranks": {"is_async": True, "replica_count": 3, "group_size": 2},
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--modes", nargs="+", choices=MODES, default=list(MODES))
    parser.add_argument("--fault-count", type=int, default=50, help="of each mode")
    parser.add_argument("--seed", type=int, default=0, help="it does not fix the timing")
    arguments = parser.parse_args()

    def run_mode(mode):
        directory = arguments.output_directory / f"{mode}-{arguments.seed}"
        campaign = Campaign(directory, arguments.seed, arguments.fault_count, **MODES[mode])
        print(mode, json.dumps(result := run_campaign(campaign)), flush=True)
        return result["wrong_commits"] + result["wrong_rows"]

    with ThreadPoolExecutor(len(arguments.modes)) as executor:
        sys.exit(any(list(executor.map(run_mode, arguments.modes))))


if __name__ == "__main__":
    main()
