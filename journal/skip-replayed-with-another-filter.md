# A skip was replayed with another filter

**Found by** a model that tested checkpoints and the order.

**Symptom.** A run added a filter. The operator rolled back to before it, skipped three of its steps, and restarted with a stricter
filter. 11 of 48 skipped rows were delivered, and 28 other good rows never were.

**Cause.** Settings record only that a source has a filter. Sample rows verify which one, but a new filter, source, version or
`columns` starts without a sample, and so did the replay. After a correct replay, a second run with the stricter filter had the same
fault: its settings seemed unchanged, so it consumed the steps by their numbers.

**Fix.** A skip's definition has the samples of each run that changed a function. The replay starts with them, and so does any run that
relies on the skip's order. They come from the run's status snapshot, which now has them, or from its last checkpoint.

The same tester then showed that two runs from one checkpoint, with different new filters, counted as having equal settings, so that a
skip took the rows of the later, killed one. Branches now also compare those samples, and such a skip needs `--run-number`.

**Limit.** A run that left neither has no samples: one that was killed in its first seconds, or one of an earlier release that saved nothing.

**Cost.** About 1 kB per source in each status snapshot.

**Test.** `tests/loader/test_skip_filters.py`.
