"""Where Zephon's copy of the corpus and its local files are, and how its rows are identified."""

from pathlib import Path

from benchmarks.reference_job.job import Job

SHARD_ROW_COUNT = 64  # Also a lane's chunk, so that each chunk needs one request.


def get_shard_prefix(job: Job) -> str:
    return f"peers/zephon/{job.gigabytes:g}"


def get_cache_directory(directory: Path) -> Path:
    return directory / "zephon-cache"


def encode_row_key(source_index, epoch, row_id):
    """The arguments are integers or arrays of them."""
    return source_index << 38 | epoch << 26 | row_id


def decode_row_key(key):
    return key >> 38, key >> 26 & 0xFFF, key & (1 << 26) - 1
