# A resume's listing of the bad-row objects

A resume [proves with a listing](bugs/live-backup-without-bad-rows.md) that no bad-row object is lost. After 58,600 checkpoints with
bad rows, that took 60 sequential pages, or on a file system two walks with a `stat` of every file. The aim was the cost of an early
resume. Ranges missed it on a bucket, so a long listing now follows the first steps.

The digest reveals an incomplete listing, so a cheap one without any confirmation can come first: one `scandir`, or one concurrent
range of steps per 800 objects. The old listing follows only after a mismatch. Every refusal is unchanged.

`python -m benchmarks.bad_row_listing`, three times each, in seconds:

| Objects, store | Machine | a5247db | Ranges |
|---|---|---|---|
| 600, file system; MinIO with 30 ms | 32 cores | 0.01; 0.09 | 0.02; 0.10 |
| 58,600, file system | 32 cores | 1.24 to 1.30 | 0.22 to 0.24 |
| 58,600, file system | 4 busy cores, alternated | 2.21 to 2.83 | 0.17 to 0.27 |
| 58,600, MinIO with 30 ms | 32 cores | 4.15 to 4.36 | 2.64 to 3.07 |
| 58,600, MinIO with 30 ms | 4 busy cores, alternated | 4.47 to 4.91, 62 requests | 3.28 to 3.30, 76 requests |

I expected one round trip. The client takes 0.6 to 0.9 CPU s. The rest is a wait for MinIO, which probably reads the whole directory
for each range. S3 was not measured.

No check of constant cost finds the loss of any one of N objects. Two options remained:

| Option | Drawback |
|---|---|
| **Above 2,400 objects, list after 10 s or at the first commit.** Chosen. | The launch has fenced the previous run and delivered steps before it is refused. No row depends on these objects, and it commits nothing. |
| Merge every 1,000 objects into one. Not built. | It removes the cause. But a merge that races with a takedown can write erased text again, and a job needs no permission to delete. |

A commit within those 10 s waits for the listing. `python -m benchmarks.hard_cases long-history` has [the figures](measurements-before-0.3.md#hard-cases-at-a-launch).
