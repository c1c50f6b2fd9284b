# Model checkpoints on an object store

`DistributedCheckpointer` gave its URL to fsspec. That needed s3fs, and ignored `StorageOptions`, so
models went to the environment's endpoint and not to the one configured for their bucket.

| Option | Result |
|---|---|
| Translate the settings for s3fs, gcsfs and adlfs | Not built: three dependencies, and a second implementation of profiles and retries. |
| Write each shard to memory, then to a `Store` | Not built: a second copy of the shard in host memory, beside the staged one. |
| Write each shard to a temporary file, then to a `Store` | Chosen. The file has no name, so a kill leaves nothing, and a failed upload can be retried. It needs space in `TMPDIR`. A directory is still written directly. |

On a local MinIO, two processes saved a replicated model of 537 MB in 2.3 s. Each loaded it in 2.7 s, with
277 requests and 670 MB (one run). The excess comes from the read buffer, which `torch.load` discards when
it seeks within a tensor.

PyTorch's public `FileSystemWriter` is also a stager, and `async_save` then uses it in place of its
default one. Its source rebuilds every `dict` subclass as a plain `dict`, which would change the `Counter`
of `MultiStepLR`. The writer is therefore its base class, `_FileSystemWriter`.
