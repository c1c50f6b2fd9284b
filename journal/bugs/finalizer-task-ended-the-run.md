# A finalizer of s3fs could end a run

**Found.** In one run of the suite, a Lightning job that saved its model to S3 raised aiobotocore's "attached to a different loop" from the loader.

**Cause.** When an `S3FileSystem` is freed, s3fs closes its session with a task in the running event loop of that thread. A garbage collection can do so in the loader's
network thread. The task fails there, and `SupervisedLoop` took every unhandled exception of its loop for a failure of the run.

**Fix.** An unawaited task whose code belongs neither to the package nor to asyncio is only logged, as in any other loop.
