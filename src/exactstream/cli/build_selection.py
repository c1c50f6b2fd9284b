"""Selects the index build to which the row IDs of `show --row` and `show --file` refer."""

import argparse
from contextlib import suppress

import numpy as np

from exactstream.checkpoint.manifest import read_manifest
from exactstream.cli.checkpoint_location import open_location
from exactstream.errors import ConfigurationError, StorageError
from exactstream.index import Index
from exactstream.index.deletion.takedown_scope import identify_rows
from exactstream.order.settings import DEFAULT_SOURCE_NAME


def select_build(arguments: argparse.Namespace, latest_index: Index, source_name: str) -> Index:
    """Return the build of `--fingerprint` or of `--checkpoint-location`, or else the latest.

    Raises:
        ConfigurationError: The location lacks that build, or `--row` is ambiguous without one.
    """
    builds = [latest_index]
    if arguments.fingerprint or arguments.checkpoint_location:
        fingerprints = (
            [arguments.fingerprint]
            if arguments.fingerprint
            else _read_job_fingerprints(arguments, source_name)
        )
        if not (builds := list(filter(None, map(latest_index.find_build, fingerprints)))):
            raise ConfigurationError(
                f"{latest_index.location} has no index with fingerprint {' or '.join(fingerprints)}"
            )
    elif arguments.row is not None:
        with suppress(ConfigurationError, StorageError):  # HTTP has no listing.
            builds += [index for index in latest_index.list_builds() if index is not latest_index]
    if any(arguments.row < index.row_count for index in builds[1:]):
        remedy = (
            "pass the job's --checkpoint-location and --source name, or --fingerprint. The latest "
            f"build is {latest_index.fingerprint}"
        )
        identify_rows(builds, np.array([arguments.row]), remedy)
    return builds[0]


def _read_job_fingerprints(arguments: argparse.Namespace, source_name: str) -> list[str]:
    """Return the latest checkpoint's build of that source, or of all if `--source` is absent."""
    with open_location(arguments) as (store, last_record):
        entry = last_record.latest
        sources = (
            [s.settings for s in read_manifest(store, entry).state.phase.sources] if entry else []
        )
    if fingerprints := {
        s.fingerprint for s in sources if source_name in (s.name, DEFAULT_SOURCE_NAME)
    }:
        return sorted(fingerprints)
    raise ConfigurationError(
        f"{store.location} has no checkpoint with the source {source_name!r}; pass --fingerprint"
    )
