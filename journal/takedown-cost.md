# A takedown that costs what it removes

**Problem.** For each affected object, a takedown downloaded all of it, decoded every block, uploaded it, and then downloaded and decoded it again. It also decoded the
whole list of tombstones three times for each object, which is quadratic. 10,000 rows of a 40 TB corpus lie in about 8,500 objects of 315 MB: 8 TB of traffic, in one process.

## Changes

| Change | Gain by itself |
|---|---|
| The row map gives each row's block, so only those blocks are read. The block's own table must name exactly those rows. | The read-back transfers one block instead of the object. |
| On S3, only the 5 MiB parts with those blocks are transferred. `UploadPartCopy` with the ETag as a condition copies the others. If that fails, the whole object is uploaded. | The edit transfers 10.5 MB instead of twice the object. |
| Only a group's own tombstones are decoded, through a cache. | 7.6 to 1.3 s in a profile of 2,500 short rows |
| A block is cut at the erased rows, instead of being split into 1,600 objects. | 24.5 to 3.8 s in the same profile |

`python -m benchmarks.takedown_cost OLD/src src` takes two rows down from objects of 275 MB on MinIO, three times alternately, at a load average of 100.
In one run of the new code, both rows were in one object. The figures include the command's fixed costs.

| For each replaced object | CPU s | MB | Requests |
|---|---|---|---|
| d269caeb | 6.8-7.2 | 822-823 | 224-263 |
| Now | 0.5-0.9 | 11-22 | 61-104 |

The first version hung behind the test proxy, which took botocore's "100 Continue" for the final response. No other upload asks for one, so this one no longer does.

## Several processes

Calls that name the same rows use the [build's leases](build-leases.md). They have no ranks, so every unit of objects is free until it is claimed.

| Question | Choice | Rejected, and not built |
|---|---|---|
| Who verifies? | Each call reads every affected block back, which is now cheap. Claims are then only hints. | Trusting the others' results saves three requests an object and call, but a success would rest on another process. |
| Who ends the takedown? | The log names the last call that joined. A successful call waits until that one has ended or its lease has expired, and then records the end. | Ending at the first success lets the next takedown overlap uploads that are known to be running. |
| Incomplete uploads | They are aborted after the shared work, and before the read-back. | Aborting them first would make each joining call cancel the others' uploads. |
| Small takedowns | Below 16 objects, there are no claims. | A repetition after a kill would wait 30 s to save less than that. |

Two calls can now read an object while the other replaces it. Versions differ only in the blocks of the tombstone list, which is read after the download, and whose blocks'
checksums are all checked before the upload. A mismatch starts the edit again.

## What stands in the way

- Outside S3, the whole object is still copied. A server-side copy is not free either: the server rewrites the object.
- Every call resolves the rows, reads their files' keys and redacts the checkpoints itself. The keys of one row take a chunk of 65,536.
- One call uses about 1.5 cores. 10,000 of 240 million short rows took 47 s on a local disk, against 0.3 s for their blocks alone on 32 cores.
