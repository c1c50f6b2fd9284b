"""One training, in a process of its own."""

import zlib
from pathlib import Path

from benchmarks.validation_loss import data
from benchmarks.validation_loss.model import train_model


def measure_loss(directory: Path, variant: str, index_location: Path | None, seed: int) -> float:
    """Without `index_location`, train on a full permutation. Equal batches reuse their result."""
    if index_location:
        batches = data.load_batches(variant, index_location, seed)
    else:
        batches = data.permute_batches(variant, seed)
    result_path = directory / f"{variant}-{seed}-{zlib.crc32(batches.tobytes()):08x}"
    if not result_path.exists():
        validation_batches = data.permute_batches(variant, 0, is_validation=True)
        result_path.write_text(str(train_model(batches, validation_batches, seed)))
    return float(result_path.read_text())
