"""Checkpoint IDs, and the names of the objects in a checkpoint location.

A run writes `HINT_NAME` before any checkpoint, so a location without it is a partial copy if it has
an object that is newer than its last record. The other names are in docs/stored-formats.md.
"""

import re

LOG_DIRECTORY = "log"
MANIFEST_DIRECTORY = "manifests"
ROW_CACHE_DIRECTORY = "row-cache"  # Only checkpoint format 2 wrote to it.
BAD_ROW_DIRECTORY = "bad-rows"
REDACTED_PREFIX = "redacted/"  # Precedes a bad-row segment's name in that of its replacement.
SETTINGS_DIRECTORY = "settings"
FILE_TABLE_DIRECTORY = "corpora"
EXCLUSION_DIRECTORY = "exclusions"
TAKEDOWN_DIRECTORY = "takedowns"
SKIP_DIRECTORY = "skips"
SKIPPED_ROW_DIRECTORY = "skipped-rows"
STATUS_DIRECTORY = "status"
SAMPLE_DIRECTORY = "run-samples"
SAVED_MODEL_DIRECTORY = "saved-models"
STEP_LOG_DIRECTORY = "step-log"
LAUNCH_DIRECTORY = "launches"
LONG_ROW_DIRECTORY = "long-rows"
ROOT_BUNDLE_DIRECTORY = "index-roots"
FENCE_REQUEST_DIRECTORY = "fence-requests"
WEIGHT_DIRECTORY = "weights"
RUN_DIRECTORIES = (STATUS_DIRECTORY, SAVED_MODEL_DIRECTORY)  # Names in them are run numbers.
# Holds the number of some record. It saves a listing, and reveals a deleted end of the log.
HINT_NAME = "log-hint"

_CHECKPOINT_ID = re.compile(r"[0-9]+-([0-9]{1,12})-[0-9]+-[^-/]+")


def create_checkpoint_id(step: int, record_number: int, attempt: int, writer_id: str) -> str:
    """Return an ID that no other writer or attempt uses. `record_number` ends the log so far."""
    return f"{format_step(step)}-{record_number}-{attempt}-{writer_id[:6]}"


def format_step(step: int) -> str:
    """Return the start of the IDs of the checkpoints at `step`."""
    return f"{step:08d}"


def parse_record_number(name: str) -> int | None:
    """Return the number of a record that preceded a checkpoint, given its ID or an object's name.

    In format 2 that record directly precedes the commit record. In format 1 it is the run's start
    record. The result is None for a name that contains no checkpoint ID.
    """
    match = _CHECKPOINT_ID.fullmatch(name.rpartition("/")[2])
    return int(match[1]) if match else None


def get_record_name(number: int) -> str:
    return f"{LOG_DIRECTORY}/{number:012d}"


def get_segment_name(lineage_id: str, number: int) -> str:
    return f"{STEP_LOG_DIRECTORY}/{lineage_id}/{number:012d}"


def get_lineage_index_name(lineage_id: str) -> str:
    return f"{STEP_LOG_DIRECTORY}/{lineage_id}/index"


def get_file_table_name(fingerprint: str) -> str:
    return f"{FILE_TABLE_DIRECTORY}/{fingerprint}"


def is_own_name(name: str) -> bool:
    """Return whether a listed object is exactstream's, and not a file such as `.DS_Store`."""
    directory = name.removeprefix(REDACTED_PREFIX).partition("/")[0]
    if directory == ROW_CACHE_DIRECTORY:
        return re.fullmatch(rf"{directory}/(heads|rows)/[0-9]+-[0-9a-f-]+", name) is not None
    if directory == LONG_ROW_DIRECTORY:
        return re.fullmatch(rf"{directory}/[0-9a-f]{{32}}/[0-9]+-[0-9]+", name) is not None
    if directory == STEP_LOG_DIRECTORY:
        return re.fullmatch(rf"{directory}/[0-9]+-[0-9a-f]+/([0-9]{{12}}|index)", name) is not None
    if directory in (MANIFEST_DIRECTORY, BAD_ROW_DIRECTORY, SETTINGS_DIRECTORY):
        return parse_record_number(name) is not None
    pattern = "[0-9]{12}" if directory in RUN_DIRECTORIES else "[0-9a-f]{16,}"
    return re.fullmatch(pattern, name.partition("/")[2]) is not None
