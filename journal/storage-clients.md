# Store clients: threads, errors and durability

Timings are from `python -m experiments.storage_requests.compare_request_cost` and variations of it, on a shared
machine, three runs each.

## How to wait for a request

Hedging and `close()` need a caller that can stop waiting. obstore's blocking calls cannot be interrupted, and
its coroutines can be cancelled, so an event loop looked like the natural design. CPU per 256 KiB read, 8 callers:

| Design | CPU, µs |
|---|---|
| obstore called directly (cannot hedge) | 448-476 |
| Coroutines on one event loop thread | 1,694-2,018 |
| **Blocking calls in daemon threads** | 1,145-1,263 |
| The same with 32 Tokio threads instead of 1 | 1,444-1,543 |

A second series, pinned to six cores, looked for the gap to the direct call (364-496 µs there). The store took
785-926 µs. With `SimpleQueue` for `Queue` it took 708-854, which overlaps. With glibc's heap trimming disabled it
took 976-999, so the guess of page faults was wrong. Without the hand-off to another thread it took 478-491. The
hand-off is the cost. It stays: a worker that consumes 10 rows of 16 KB a second sends under one request a second.

Tokio starts a thread per core: a process had 33 threads after one request, which is 33,000 for 1,024 workers. It
now has 3. Creating a client takes 7.5 ms, or 0.3 ms without loading certificates, so stores share clients and a
plain-HTTP S3 endpoint skips the certificates. Each bucket has a second client with obstore's own retries, because
otherwise one 503 restarts a whole multipart upload or listing. 40 processes that exited with requests in flight all
exited cleanly.

## One thread pool

Requests had their own pool and result type, beside `DaemonThreadPool` and `Future`. They now use the latter. CPU for
one hedged call of an empty function, 20,000 calls, alternated with the separate pool:

| Design | CPU, µs | Separate pool, µs |
|---|---|---|
| A callback puts the completed `Future` in a queue | 91-101 | 84-92 |
| **The caller waits on the `Future`, and calls `wait` only after a hedge** | 66-83 | 78-89 |

A 256 KiB read from MinIO took a median of 652 µs against 701 with one caller, and 631 against 729 with eight
(nine runs each; the ranges overlap).

## What counts as absent

obstore raises `FileNotFoundError` for any 404, including a missing bucket. A mistyped bucket, or a gateway
without a backend, would read as "no checkpoint". The store requires the error code `NoSuchKey` or its Azure
equivalents. The code exists only in the exception's text, so tests pin the patterns against a real server.
Messages are rebuilt from the status and code, because the original text holds the request URL and response body.

## Changed files

`If-Match` would detect a replaced object, but an ETag need not survive a copy, and a moved corpus must resume.
Every ranged response carries the object's size, so the size is checked for free and block checksums do the rest.

## POSIX

- Opening the file for each read costs 31 µs against 11-17 µs with a cached descriptor. At 8 GB/s that is not the
  bottleneck, so there is no cache to bound or to go stale. A parallel file system with slow opens may change this.
- Files are written with `O_TMPFILE` and then linked. A writer killed before its fsync left an empty directory.
- A write syncs every directory up to the location, even if it created none: the process that did may not have
  synced yet. A durable create takes 1.1-1.3 ms on ext4. Listing 60,000 files takes 0.6 s.
- A failed open is repeated after opening the parent directory, to invalidate an NFS client's cached failed lookup.
  This follows from close-to-open consistency and was not tested on NFS.
- A mount's type says whether it is remote, and the durations of reads find other slow disks. With both checks, a
  cached read took a median of 26 µs, against 26 and 22 µs without them in two series.
- An unmounted mount point used to read as a new job. The store now waits if the mount was there earlier, or if
  `/etc/fstab` lists it and it is empty. Tests supply the mount tables; no real mount was removed.

## Bugs that a second server found

With all MinIO tests passing, the first run of the contract tests against Azurite 3.35 failed twice:

1. `AzureStore.from_url` panics if `config` holds an HTTP client setting such as `timeout`. No Azure location could
   be opened. The Azure and GCS clients now use the plain constructors, and a test opens both.
2. A range that starts exactly at the end of a blob did not give 416 but a client-side error, so a truncated
   file raised `StorageError` instead of `ObjectChangedError`.

All 26 cases passed afterwards. obstore's source showed that it ignores `~/.aws` and `AWS_EC2_METADATA_DISABLED`, so
`s3_config.py` reads those. Checked once outside the suite: a `credential_process` profile works, and a read that
began during a 12 s stop of MinIO returned 0.64 s after the server was ready again.
