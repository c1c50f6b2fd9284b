# A transform's own processes outlived the trainer

**Found by** the model that tested transforms: the workers of a `ProcessPoolExecutor` remained, with the loader's shared memory.

**Cause.** SIGKILL went to the pipeline process alone.

**Fix.** That process leads a process group. Closing it, its crash and the end of its exit pipe each kill the group.

**Cost.** A signal to the trainer's group, such as Ctrl-Z, no longer reaches it. It then idles once its queue is full.
A descendant that starts its own group or session still survives.

**Tests.** The last two in `tests/transform/test_blocked_transforms.py`.
