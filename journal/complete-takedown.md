# A complete and verified takedown

[Tombstones](copy-takedown.md) removed a file from the shuffled copy. The text could still be in bad-row messages,
the last error in a run's status, the row caches of 503a2e6, the temporary files of killed writers, and earlier object
versions. Single rows had no interface. On a job that 503a2e6 ran on MinIO, 89 rows of one file were in the checkpoint
location after 60 steps.

## Redacting a committed segment

A log record has the checksum of its bad-row segment. The options were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| Append a record that names new segments | It takes the number of a live run's next commit, and so fences that run. |
| Rewrite the old records | A live coordinator copies the old reference into later records. |
| Overwrite the segment | A writer that repeats its conditional create compares the content, and fails its commit. |
| Write `redacted/NAME` with the original's checksum, read it back, then delete the original | One of the two exists at every moment. A reader makes one more request only for a redacted segment. |

Two indexes of a mixture could update one redacted segment concurrently, so the checkpoint location gets the lock too.
A bad row names a path and a row index but no build. Messages are therefore erased in every source with that path,
which at worst loses a diagnostic. Row caches and status errors name no rows, and are erased whole.

## Single rows

A row is a file ID and an index, which covers renames and appends. An edited file has another ID, so its copies are
searched for rows with equal bytes. That fails if the builds have different `columns`. A sidecar cannot lose one row:
the pages have its checksums, and a gzip window is needed to decode the following block. Such a row is refused.

## Versions

obstore can read a version by its ID, but cannot list versions. Recording each ID before the overwrite would miss
the staged sidecars, which hold whole files and which a build has deleted long before. botocore lists them on S3.
GCS and Azure get a warning. The first version listed uploads and versions in one pass, so a refusal of the former
hid the latter; it also let botocore log request headers.

## Replaying earlier steps

An erased row's token count is lost. Storing it would need the job's tokenizer during the takedown. The replay instead
gives the row no tokens. Its queue is then exact before that row, and afterwards at least as far as in the job, so the
true rows lie between the erased row and the replayed position. Other queues are independent until the phase ends,
and are compared with the next checkpoint.

## Evidence

`tests/cli/test_takedown.py` runs two ranks that save checkpoints, on a directory and on MinIO. The command gets SIGKILL
after an index object, after a redacted segment and after the deletion of an original, and then finishes. A search
through all zstd frames and zlib streams finds exactly the other rows' markers, and each other good row arrives once.
On the job of 503a2e6 above, the 89 rows and the index's 4,000 became 0, all 60 bad rows stayed listed, and the resume was exact.
