# A failure on one host can be listed without a confirmation

**This is still open.** It was in the manual's caveats, and a model reproduced it: a worker failed on two bad rows and, with the same
cause, on a good one. Only the first two were confirmed, and the third was listed.

**Cause.** A second worker repeats the 1st, 2nd, 4th, ... failure of each cause.

**Attempt.** A prototype confirmed every failure. The seconds are for 40,000 rows of 16 KB on four workers, in three alternating runs on a busy machine:

| Bad rows | Today | Every failure is confirmed |
|---|---|---|
| 0.2% | 0.80-0.83 | 0.86-1.04 |
| 20% | 2.2-2.5 | 4.4-6.3 |

It was not kept. Each row passes through the one coordinator, here at about 3,000 a second. By that rate, two minutes of prefetch of the reference job with 20% bad
rows would delay its checkpoints by about 20 s at each start, and a rebalance waits until no request is pending. That was not run on 1,024 workers.
It is also no complete fix: all workers of a job can share the faulty host, and then nothing distinguishes the fault from bad data.

**A second prototype** confirmed every failure up to 1% of a worker's rows, and passed the test. On eight workers with 0.2% bad rows and a 1 s call in
every 1,000, the median checkpoint took 1.26-1.33 s instead of 0.98-1.18 s, in two alternating runs. It was not kept either. A checkpoint with
an unconfirmed failure waits until no confirmation is pending in the whole job. Today their rate halves with each doubling of the run's length.
At a constant rate, 1,024 workers with slow calls might never reach that state. That size was not run.

**Test,** expected to fail: `test_a_row_that_fails_on_one_worker_only_is_not_listed` in `tests/transform/test_transform_failures.py`.
