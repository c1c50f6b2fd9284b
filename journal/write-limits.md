# Slow uploads, and the write limit of GCS

## Slow uploads

obstore's read timeout also runs while the request body is sent. With four 8 MiB parts in flight, every attempt failed
below 1.1 MB/s for each process. obstore reports no progress, so a slow upload and a dead connection look alike.

| Option | Result, by calculation from the defaults |
|---|---|
| No read timeout for uploads | One dead connection takes the total timeout of 600 s, which is all of `retry_timeout_seconds`. |
| A timeout in proportion to the size | The same for a part, at any rate that helps a slow link. |
| **Four times the timeout after each timeout** | A dead connection still costs 30 s. A slow link loses its first attempts. |

Bodies under 256 KiB keep their timeout, so that a commit recovers from an outage as quickly as before. obstore retries a
part for 180 s before the upload fails, so a store remembers the timeout that its last multipart upload needed. The
third attempt allows 480 s a part, which is 70 KB/s for each process.

## One write per second to a name

GCS documents this limit and answers HTTP 429 above it. The conditional-create probe repeated a record that was just
written, and a run's first commit writes `log-hint` twice. The 429 was retried, so this cost requests and time.

Omitting a hint that follows another within a second was not built: the hint also reveals a log whose end is missing,
and it is not the only object that is replaced. Instead, a `gs://` store delays any write until the process's previous
write to that name is a second old. Checkpoints there are limited to about one a second. This ran only against a mock.
