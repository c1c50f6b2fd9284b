"""How evenly whole items divide among ranks."""

MIN_UTILIZATION = 0.75  # Below this, the loader and `plan` warn.


def compute_balance(batch_size: int, world_size: int) -> tuple[int, int, float]:
    """Return the smallest batch, the largest batch and the utilization of a full step."""
    max_count = -(-batch_size // world_size)
    return batch_size // world_size, max_count, batch_size / world_size / max_count
