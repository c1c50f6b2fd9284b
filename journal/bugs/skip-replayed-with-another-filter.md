# A skip was replayed with another filter

**Found by** a model that tested checkpoints and the order.

**Symptom.** A run added a filter. The operator rolled back to before it, skipped three of its steps, and restarted with a stricter
filter. 11 of 48 skipped rows were delivered, and 28 other good rows never were.

**Cause.** Settings record only that a source has a filter. Sample rows verify which one, but a new filter, source, version or
`columns` starts without a sample, and so did the replay. After a correct replay, a second run with the stricter filter had the same
fault: its settings seemed unchanged, so it consumed the steps by their numbers.

**Fix.** A skip's definition has the samples of each run that changed a function. The replay starts with them, and so does any run that
relies on the skip's order. They first came from the run's status snapshot or its last checkpoint.

The same tester then showed that two runs from one checkpoint, with different new filters, counted as having equal settings, so that a
skip took the rows of the later, killed one. Branches now also compare those samples, and such a skip needs `--run-number`.

A run that was killed in its first five seconds left neither. Such a run now stores `run-samples/RUN`, and no worker delivers a step
before that. Withholding the planner's confirmations instead was rejected: a single source without a filter needs none, nor do the steps that a replay has kept.

**Limit.** A run of an earlier release that saved nothing has no sample row that could show the change.

**Cost.** The first batch of a resume with a new function waits for rank 0 to transform the sample, and for one write. If that write fails, the run raises.
Other runs are unchanged.

**Test.** `tests/checkpoint/skips/test_skip_filters.py`.

**A refusal for older runs failed.** Refusing every replay whose new filter has no sample also refused a current run that was killed before its
first step (`python -m tests.simulation --seed 673`). A skip's definition does not say which release made a run, so that case stays a known issue.
