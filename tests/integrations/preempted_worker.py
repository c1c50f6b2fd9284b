"""A worker with a transform process, in a process group of its own as under torchrun."""

import json
import os
import sys
from itertools import islice

from exactstream import Loader, LoaderOptions, PreemptionMonitor, TransformFactory, TransformOptions

os.setsid()
loader = Loader(
    sys.argv[1],
    global_batch_size=16,
    transform=TransformFactory(lambda: lambda row: os.getpid()),
    checkpoint_location=sys.argv[2],
    epoch_count=None,
    prefetch_rows=0,
    options=LoaderOptions(transform=TransformOptions(process_count=1)),
)
with PreemptionMonitor(loader) as monitor, loader:
    child_ids = set()
    for batch in loader:
        child_ids.update(batch.rows)
        record = {"step": batch.step, "rank": loader.rank, "group_ids": [os.getpid(), *child_ids]}
        os.write(1, json.dumps(record).encode() + b"\n")
        if monitor.should_stop(batch):
            break
    loader.save_checkpoint(after_batch=batch)
    # These steps exceed the prefetch, so the same child must still be transforming rows.
    assert {child_id for batch in islice(loader, 40) for child_id in batch.rows} == child_ids
    assert [os.getpgid(child_id) for child_id in child_ids - {os.getpid()}] == [*child_ids]
