"""A worker's log. It is a float64 matrix whose rows have a kind, a step, and further values."""

import struct

LOG_COLUMN_COUNT = 8
START_RECORD = 0  # The times after the imports and after joining the run; the split count.
CALL_RECORD = 1  # The time at which the previous step ended, before `save_checkpoint` and `next`.
ARRIVAL_RECORD = 2  # The time at which `next` returned; the seconds in both calls.
FRAGMENT_RECORD = 3  # Source index, source epoch, row ID, token offset, token count, digest.
BATCH_RECORD = 4  # Item count, global item count, is last in epoch, phase, padding token count.
COMMIT_RECORD = 5  # The seconds from `save_checkpoint` to its outcome; whether that is a commit.
MICROBATCH_RECORD = 6  # The seconds of its compute; its tokens, with padding.
RELEASE_RECORD = 7  # The barrier's release time; the seconds of the cheapest and costliest item.
EXCHANGE_RECORD = 8  # The bytes received from other ranks so far; the coordinator's part of them.
GROUP_RECORD = 9  # The number of the group to which the following records belong.
_RECORD = struct.Struct(f"{LOG_COLUMN_COUNT}d")


def encode_record(*values: float) -> bytes:
    return _RECORD.pack(*values, *[0] * (LOG_COLUMN_COUNT - len(values)))
