# Leads on storage

Testers, which are models, had only read these or seen them once.

| Lead | Outcome |
|---|---|
| A web identity sends its token to AWS despite `AWS_ENDPOINT_URL` | Reproduced with a mock proxy, and fixed: `web-identity-endpoint.md`. |
| The deletion of `row-cache/` removes foreign files | Already fixed. It deletes only the names that a release wrote. |
| A takedown deletes temporary files that it did not write | No loss. In a trial, a foreign file and a temporary file behind a linked directory stayed. A live writer whose temporary file was deleted retried, and its object was complete. These deletions were not synced and could raise a plain `OSError`, so they now use the store's `delete_objects`. |
| A takedown aborts uploads that it did not start | True by reading, and intended: a killed writer's upload can hold erased text. It covers only the erased objects' names, `row-cache/` and the sidecars. An aborted upload was never confirmed. A build now restarts it: `lost-upload-completion.md`. |
| A failed deletion of `row-cache/` is only logged | True by reading, and unchanged. No job reads these objects, and each run tries again. A takedown raises if it cannot delete them, and reads the result back. |
| Access by another local user | In a trial, reads, listings and creates in another user's private directory raised `StorageError`, and so did a create in a read-only one. Nothing was taken for absent or empty. Files follow the umask. |
| GCS | Still tested only against a mock. |
| `confirm_object` accepts no proxy that answers 416 without `InvalidRange` | Reproduced with nginx, and [fixed](proxy-with-its-own-416.md). `rclone serve s3` sends the code. |
| Write timeouts on a hung mount | They hold. A bindfs mount was stopped with SIGSTOP before each kind of write and deletion, a launch, a save, a close, an exit, a rollback, a takedown, and before and during a build. Each raised, its process exited, and the job resumed at its last saved step. No abandoned write took effect, and a run saved again once the mount continued. A hang at one exact request [did outlast the timeout](failed-stat-as-absence.md), and is fixed. |
| A superseded run on Azure raised `BlobNotFound` | Reproduced with Lightning and Azurite, and [fixed](backup-deleted-by-a-successor.md). |
| The hashes of MDS shards are not checked | Reproduced and [fixed](unchecked-mds-hash.md). All 17 algorithms of mosaicml-streaming 0.13 were tried, with its own `get_hash`. |
| `list_objects` misses a file that moves during both walks | True, but no caller gives a wrong answer: see below. |
| `status` of a copy at the original's path shows its live run for up to 5 s | True, and harmless: see below. |
| A slow upload times out again | Refuted. The earlier script's mock answers 501 to a multipart upload, also in its control. With MinIO behind a proxy of 1 MB/s and `request_timeout_seconds=1`, builds with sidecars of 3 and 21 MB took 11 and 82 s, against 9 and 78 s on 4c9f779. Both versions fail the latter with `retry_timeout_seconds=10`, which is shorter than the transfer. |

## The callers of `list_objects`

All were read. The selection of a corpus uses `list_snapshot` instead.

| Listed objects | Why a move gives no wrong answer |
|---|---|
| Logs, manifests, bad rows, status, addresses, copies, sidecars, keys, tables and lists | The library never moves one. It renames only a temporary file onto its final name. Beside a process that replaced and deleted objects, 523 listings of 1,500 objects on a disk and on tmpfs omitted and repeated none. |
| Models | Those on a file system are not listed with it, and a bucket has no rename. |
| The originals of a copy | A file that the listing lacks is looked up by name. |
| The table above a partition | Its writers add manifests under their final names, and do not move them. |

## `status` of a fresh copy

Without an answer from rank 0, `status` shows the stored snapshot as `running` for 30 s, as after a kill. So in the first 5 s, the original's
answer changes no state, and only makes the run's figures up to 5 s newer. The checkpoint is always read from the copy. With a bind
mount, the state and the checkpoint were equal with and without that answer, and the copy became `unresponsive` later.
Launches and rollbacks do not use the answer. If the original cannot store snapshots, it is shown for that long.
