# Declared errors, and a second host for every failure

## Problem

In 0.2, an exception made its row bad unless 434 lines recognized it as a fault by its class's name, its text, its SQLSTATE or the
bytecode of its handler. That list could never be complete: a client's own exception class made 10,000 of 100,000 rows bad, on all workers
alike. A second worker checked only the 1st, 2nd, 4th, ... failure of each cause, and steps did not wait for it.

## Which exceptions count

The default is inverted: an unknown class stops the job. [The manual](../docs/transforms.md#failures) has the lists.

| Question | Chosen | Why |
|---|---|---|
| `AttributeError` | Needs a declaration | A null field raises it, but so do a client without a connection and a module without its submodule, which lost 200 of 2,000 rows. |
| `TypeError` | A data error | It is what a null field gives in `len` or a tokenizer, and what packing raises for a result that is no token list. |
| Pillow and `gzip` | By the package that raised the error | They use a plain `OSError`, `EOFError` and `SyntaxError`, which also mean failed I/O or a dead helper process. |
| Messages | Only failed allocations, Rust's OS errors and errors about a fork | They have the class of their data errors, and no other mark. A row whose own text is such a whole message stops the job, despite a declaration. |
| Matching | By qualified name, in the prefetch thread | A class need not be importable, or the same object, in every process. Names also compare between workers, and fit in a manifest. |
| A request's error | Only a subclass can be declared | `NoSuchKey` is about the row. Its base `ClientError` includes status 503. |
| `queue.Empty` as a context | A timeout | Only bytecode told a fallback from a converted timeout, and not always. A fallback that rejects its row now needs `from None`, and the error says so. The alternative loses the rows of a converted timeout. That known issue thus became part of the contract. |

A fault that all hosts share, that arrives as a data error and that spares the known-good rows equals bad data in everything that a loader
can see. It is an assumption of the guarantees.

**Stored jobs.** A manifest records each declared class that has made a row bad. Earlier formats have only the bad rows' class names, without
modules, so their first resume reads all bad-row segments once and stores those names. New jobs store qualified names, because
`binascii.Error` would otherwise admit every library's `Error`. The I/O override still applies, so a job that has listed a plain
`OSError` from outside Pillow stops at the next one, with the remedy. It never gets other rows.

## Confirmation

| Design | Result |
|---|---|
| Deliver at once, and let only checkpoints wait, as in 0.2 | A job without checkpoints trains past the row. So does any trainer that keeps its own state. Not built. |
| Hold finished steps until their verdicts | The row's absence is then already in cursors and rebalances, so the run can only end. Not built. |
| **Hold the task before the sequencer** | Nothing downstream sees an unconfirmed failure, and a row that succeeds in a retry simply takes its position. |
| Use the verifier's result | It would have to be unpickled from the network, and the faulty host would stay in the job. Not built. |

If the row succeeds on the verifier, the first worker retries it `retry_count` times. Then it raises, with both hosts' names. Decode errors
are confirmed too, since a host can lack a codec or have other Pillow settings.

The verifier rotates over the other hosts, and calls the transform once. A run that saves no checkpoints starts before all have joined, so a
report waits for another host or for the last worker. Two things failed in the first version. A paused verifier stalled a healthy rank, so a request is
now repeated elsewhere after 2 s, 4 s and so on. And a shared pipeline reported only through its first replica, whose death lost the verdict.

The report carries the row's stored bytes, for JSON Lines and every shuffled copy, or else its decoded value. Reading it again would add a
block and often an index page for each failure: by arithmetic 8 to 16 requests a second in the reference job, beside about 250, and one more store latency
at each resume. In exchange, the verifier cannot see a corruption of those bytes in the first host's memory.

## Numbers

All are from a machine with a load average of 30 to 60 on 32 cores. The versions alternated.

The reference job with rows, 1 GB, G = 2,048, 0.2% bad in clusters of 5%, on the ordinary store, with 16, 12, 16 and 12 workers:

| | Before | After |
|---|---|---|
| Block requests before the first step | 2,377, 2,574, 2,385, 2,347 | 2,389, 2,324, 2,277, 2,310 |
| Lost time, s | 4.93, 3.48, 3.81, 6.00 | 4.21, 3.69, 3.10, 5.27 |
| Longest wait for a later step, ms | 7.9, 5.9, 3.8, 7.6 | 6.6, 4.2, 12.6, 9.5 |

`test_a_confirmation_reads_nothing` shows that no request is added. `python -m benchmarks.failure_confirmation coordinator` routes a row of
16.7 KB among 1,024 workers in 15 µs of CPU, without system calls. That job has 8 failures a second, or 200 if 5% fail. No run had 1,024 real workers.

`python -m benchmarks.failure_confirmation workers` is the worst case, since four ranks are always busy with their transforms:

| | Bad rows | Before (six runs) | With confirmation | Also with short first tasks |
|---|---|---|---|---|
| First batch, s | 0.2% | 0.36-0.60 | 0.33, 0.84, 0.88 | 0.46, 0.47, 0.58 |
| | 5% | 0.45-0.59 | 0.86, 0.87, 1.02 | 0.57, 0.75, 0.76 |
| CPU of an epoch, s | 0.2% | 27.2-30.3 | 28.2-29.9 | 28.2-30.3 |
| | 5% | 35.8-37.7 | 35.5-37.7 | 35.0-37.9 |

A request waits for the verifier's current task, of up to 0.25 s. Tasks are therefore limited to 20 ms until a rank's second step.

## What stays

- **Known-good rows.** They alone protect a single worker, and all workers during a shared outage that raises `KeyError` or `ValueError`.
- **The rate test.** A resume in which every host rejects half the rows would otherwise commit checkpoints until a quarter of the epoch is lost.
- **The fixed stack depth.** `RecursionError` is no data error, but a stored job may have listed it, and a job may declare it.
