# Where cursors become durable

Promise 1: a checkpoint is saved only once every worker's cursor is durable and one manifest naming
them is atomically committed. The starting design took that literally, with an object per worker.
It also put the merged cursors in the manifest, so that a resume reads one object. No resume would
ever read the per-worker objects, and they cost a write request each. We built both.

## How each keeps promise 1

| | Aggregated (the product) | Object per worker (`experiments/cursor_objects/`) |
|---|---|---|
| A cursor is durable | When the coordinator has written the manifest that contains it | When its worker has written its object, before it reports |
| The commit names it | By value. Split `s` came from rank `s % world_size`, which the manifest records | By object name and checksum, and by value |
| Atomic commit | Conditional create of the next log record, which has the manifest's checksum | The same |
| A worker dies before it reports | No merge and no record; refused | The same, and an unreferenced object may remain |
| A worker dies after it reports | The commit proceeds | The commit proceeds |
| The coordinator dies before the record | Not saved; at most two unreferenced objects | Not saved; up to one per worker more |
| A worker learns of success | After the record exists | After the record exists |

Between report and commit, the aggregated design holds cursors only in memory. That loses nothing:
neither design may resume from a checkpoint without a record, so earlier durability has no use.

## Measurements

`python -m experiments.cursor_objects.compare` alternates the designs and reads every object back.
Medians of three runs on 32 cores; [the ranges](measurements-503a2e6/headroom.md) are narrow.

| Store | Workers | Aggregated | Per worker | Implied writes per second |
|---|---|---|---|---|
| MinIO | 1,024 | 41 ms | 616 ms | 1,800 |
| MinIO | 16,384 | 333 ms | 9,040 ms | 1,900 |
| ext4 | 1,024 | 36 ms | 215 ms | 5,700 |
| ext4 | 16,384 | 325 ms | 3,179 ms | 5,700 |

The write rate is the same at both sizes, so it is the limit. More concurrency does little: on a
loaded machine, 1,024 objects on MinIO took 2.7 s with 16 writers and 2.2 s with 256. The experiment
favors the per-worker design, since its connections are already open, nothing is hedged, and the
deletion of expired objects is not counted.

Objects per worker meet the 1 s target at 1,024 workers and miss the 5 s target at 16,384 on MinIO.
They also make each commit wait for the slowest of all workers' writes. We aggregate.

## What aggregation gives up

An object per worker is a second copy from which a damaged manifest's cursors could be rebuilt. The
split table has no such copy in either design, so a damaged manifest raises in both.
