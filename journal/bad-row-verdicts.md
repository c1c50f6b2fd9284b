# Telling bad rows from host faults

[A contract](bad-row-contract.md) has since replaced the classification and the sampled confirmations.

## Problem

In 0.1, any exception outside an allowlist made a row bad. 2,000 consecutive calls that raised a CUDA
`RuntimeError` lost 2,000 good rows, and the epoch ended normally. With an environment variable missing
after a resume, 18 checkpoints passed 103,491 good rows, because the limit was checked only at a
rebalance. The allowlist also erred the other way: Pillow's `OSError` stopped a job at every resume.

## Decisions

The rejected options were reasoned about and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Row or host? | Repeat the call between control rows. | A longer allowlist: `KeyError` is both. A vote of workers: the order would depend on the world size. |
| One broken host that still accepts control rows | A second worker transforms the 1st, 2nd, 4th, ... row of each cause and worker. | One confirmation per cause and job: a real bad row would clear the same cause on every host. |
| When to compare sample rows | After the first step. Commits and rebalances wait. | Before it: a barrier and a read on the path of every resume. |
| How workers get those rows | Rank 0 sends about 16 KiB per source. | Each worker reads them: 6,144 reads with 1,024 workers and six sources. This remains the fallback for rows over 64 KiB, for types that MessagePack would change, and for another `lists_as_numpy`. |
| The failure rate | A sequential test on uniformly drawn rows, which the observed rate only starts. | A threshold on the observed rate: one split inside a cluster sees 100% while the source has 0.2%. |
| Which row an offset cuts | A checksum of its ID and tokens. | The token count, which another vocabulary can keep. |

A trial calls the failed row two or three times in a row. With a single call between the controls, a host
that fails every second call would pass every trial.

## Numbers

`RateTest` with a limit of 0.25, on one billion rows whose bad rows form one cluster, over 2,000 seeds:

| Bad fraction | 0.002 | 0.05 | 0.2 | 0.25 | 0.3 | 0.35 | 0.5 | 0.9 |
|---|---|---|---|---|---|---|---|---|
| Seeds that raise | 0 | 0 | 0 | 0 | 35 | 1,721 | 2,000 | 2,000 |
| Mean rows evaluated | 32 | 33 | 75 | 315 | 766 | 825 | 164 | 32 |

A source just over its limit is therefore stopped by the exact count, later in the epoch.

CPU microseconds per row for 300,000 JSONL rows of 500 B, one worker and a trivial transform. Ranges of four
alternating runs on a busy machine:

| Bad rows | Before | After |
|---|---|---|
| None | 2.7-3.3 | 3.0-3.6 |
| 0.2% | 3.2-3.9 | 3.1-4.5 |
| 5% | 5.2-5.8 | 8.8-11.8 |

A bad row costs about 0.1 ms and four more calls of the transform, so a transform that filters most rows
by raising is now several times as slow.

## What remains undetectable

A failure that repeats on every worker, spares all sample and control rows, and stays within the limit
looks exactly like bad data. Its rows are listed.
