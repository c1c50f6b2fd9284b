# Machines that only transform

## Problem

A shrink from 32 to 12 workers left too little CPU for the transform: steps of 0.5 s took 0.73 s. A pool helps only while a trainer's
machine has idle cores. [Moving a split](moving-splits.md) already separates owners from consumers, so another machine can be an owner.

## Decisions

Only the chosen options were built.

| Question | Options | Choice and reason |
|---|---|---|
| Membership | A member with an empty batch; no member | No member. The trainer would otherwise have to count it in `world_size`, and regroup at each of its losses. |
| Who notices its loss | The trainer's timeout; the leader | The leader, after 2 s of silence. Consumers have fetched about 4 s ahead. It then repeats all unconsumed plans, because a fetch from a paused machine would hang for 10 s. |
| At a takeover | Grant its splits again; adopt them | Adopt them from a heartbeat that every coordinator gets. Servers may have most splits, so the first option is a cold resume. A server has no fence, so its holdings name their lineage. |
| Its share | Measured speed; a weight | A weight, by default its pool's size. The leader sees only which owner is last, not how fast an idle one could be. |
| When it gets splits | Gradually, while the log has a lead; at once | Both. A job that lacks CPUs never has a lead, so a new server then gets its share at once. |

## Measurements

`python -m benchmarks.split_servers` at 291c4d62: 4 trainers, steps of 0.5 s, and a transform that sleeps 0.73 s per step and rank.
Two servers with 4 processes each start 20 s after the launch, and one gets a signal at 50 s.
The four cases ran side by side, three times each, on a machine with a load of 90 on 32 cores. A case's runs delivered the same rows,
each once. The figures are mean seconds per step, from the first step on.

| Case | 0-10 s | 10-20 s | 20-30 s | Later | Lost after the signal, s |
|---|---|---|---|---|---|
| No server | 0.71, 0.70, 0.70 | 0.75, 0.77, 0.75 | 0.80, 0.79, 0.79 | 0.77, 0.89, 0.77 | |
| SIGTERM | 1.30, 1.26, 1.13 | 0.50, 0.58, 0.82 | 0.50, 0.51, 0.50 | 0.50, 0.50, 0.50 | 0.23, 0.16, 0.20 |
| SIGKILL | 1.23, 1.05, 1.20 | 0.51, 0.81, 0.77 | 0.50, 0.50, 0.50 | 0.53, 0.53, 0.51 | 1.67, 1.41, 0.60 |
| SIGSTOP | 1.39, 1.41, 0.92 | 0.50, 0.50, 0.51 | 0.50, 0.50, 0.51 | 0.53, 0.53, 0.54 | 1.79, 1.90, 1.76 |

The steady state meets the target of 0.52 s. The arrival costs several seconds, which I did not break down. Each of the two servers
makes every owner start a new pipeline with nothing prefetched, because an ownership cannot give up only some of its splits.
The log also stands still until every owner has passed the samples, and a job that lacks CPUs has no lead to hide that. In one trace, with servers that arrived
during the launch, all new pipelines had reported after 1.4 s, and the samples held the log for 6 s more. A server should pass them before it gets splits.

## What failed

- **The first arrival stalled the job for 24 to 35 s.** A pool's tasks grew without regard to their duration.
  [The fix](transform-pool.md) for static jobs removed it.
- **A departure with notice then cost 5 to 10 s (six runs, once 1.7 s), more than a kill.** My first guess was that the older pipeline
  took the whole pool, but a log of the tasks showed equal shares. The new pipeline transformed 20 rows a second and finished no round.
  Each finished call woke it while the pool was full, and each wakeup raised its demand by another task. Rows are taken queue by queue,
  so the first round waited for the last. With that one line fixed, three runs lost 0.10 to 0.12 s.
- **A forced move before the first reports** restarted every pipeline at item 0, twice. It now waits for those reports.

## A server that got too little work

In one run of the suite, `test_group_outlasts_a_pause_a_departure_and_a_kill_of_servers` saw a server transform under 300 rows in 200 steps.

- **The wrong guess** was a capacity that a slow start had lowered. The log had no such warning, and the failed wait was the one after the server's pause, not its first.
- **The cause.** A trace of the leader showed the server with all splits, and the log's head standing at item 6,056. A burst of fast steps had raised the members'
  fetch depth to 256 steps, whatever their `prefetch_rows=64`. A server gets its splits at the head, so it had nothing to do until the trainer had consumed those steps.
- **The fix.** `prefetch_rows` now bounds the fetched batches, as the manual always said.

With the server stopped for 20 s during its start and resumed 3 s late, the test failed 6 of 10 times before the fix, and 0 of 9 after it. The test is unchanged.

A server could also miss the end of the data, in 2 of 12 runs at a load of 130. By reading, the host could kill its coordinator before the server had read its release.
The host now waits until the servers have left, and 12 of 12 runs passed at a load of 90. A server that is cut off at that moment still waits for `join_seconds`.
