# Who gets the error of a store outage

## Problem

An outage that outlasted `retry_timeout_seconds`, but ended before its rows were needed, still ended the run in four
cases: the reread of an unpicklable result, a block read while no step was queued, the read of sample or known-good
rows, and a local read in the prefetch thread. Only blocks that were read ahead had a second attempt.

## Options

| Option | Result |
|---|---|
| A retry loop at each reader | Built for the reread, and removed again. Each caller must be safe to repeat: the first version would have delivered an untransformed row if the transform's own check had failed in a read. |
| Tell the pipeline whether the consumer waits, and retry only then | Not built. Another rank can need this rank's progress while this consumer is in a collective. |
| Background reads never give up, and report each late failure | Chosen |

## Decision

The pipeline's threads set `timeout_handler`, with which the store's one retry loop continues until the loader closes.
`StepQueue.report_read_timeout` alone decides: `next()` raises if it has waited for a whole timeout, and since before the
failed attempt. No reader needs code of its own. Permanent errors, such as a missing object, do not pass through this.

`tests/reading/test_outages.py` has each case except known-good rows, which are read in the same thread as local blocks.
