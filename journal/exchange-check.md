# The independent check of the exchange

## Problem

The [promise check](promise-check.md) required split s on rank `s % W`, which fixed every batch. The exchange ends that rule, so the check
needed others that are as strict, and faults of the connections between workers. Its author wrote none of the exchange. The oracles follow
the manual and import nothing from the assignment.

```sh
python -m tests.promises campaign OUTPUT_DIRECTORY --balanced --stores minio --max-job-count 4
pytest tests/promises tests/exchange/test_found_bugs.py
```

## Checks

Each has an altered history that it must report.

| Promise | Violations |
|---|---|
| Item counts differ by at most one, unless `unit` lifts that. | `equal_batches` |
| A step whose owners are even moves nothing. | `needless_move` |
| A batch is in the job's order, or with `balance` has each microbatch's costliest item first. | `batch_order`, `slot` |
| A step has the same rows or fragments in every run, also if only some ranks received it. | `step_equality` |
| A batch and its microbatches depend only on the step's items, W and the options. | `assignment`, `replica` |
| Fragments deliver each token once, with the right next token. | `gap`, `duplicate`, `fragment`, `next_token` |
| The labels and `global_target_count` are those of the corpus. | `collated`, `target_count`, `batch_fields` |
| Ranks have equally many microbatches, within the limit, which hold exactly the batch. | `microbatch_count`, `microbatch_size`, `microbatch_rows` |
| Without microbatches, no rank exceeds the mean cost by more than one item. | `cost_balance` |
| An elastic job has one sequence at any worker counts. | `elastic_sequence` |

Two launches rarely share a step, W and options, so `assignment` first compared almost nothing. Half of the launches that get a fault now
follow a `read_only` launch with the same arguments and no faults.

Each launch draws its balance options, replicas, batch size and 1 to 10 ranks, under a soft limit of 1,024 open files. One unpacked result
in 17 has no encoding. Eight faults are new: damaged, paused and blocked traffic between workers, an owner that is killed or paused between
its report and the fetch, a kill and a stop request behind a firewall, and a stalled training loop.

## Campaigns

All ran on MinIO, on 8 cores of a busy machine. "Compared" counts the batches that `assignment` compared with another run's.

| Commit | Jobs | Faults | Runs | Items | Compared | Violations |
|---|---|---|---|---|---|---|
| c5eea061 | 6 | 67 | 121 | 472,189 | 10,530 | None |
| a7ca1825 | 4 | 95 | 168 | 548,362 | 12,962 | The `KeyError` below |
| 96c24c5c | 4 | 82 | 141 | 324,387 | 13,380 | None |
| 77dac101 | 3 | 22 | 45 | 88,280 | 3,581 | None |

In the first campaign, two launches moved no item, so their fault never hit: equal costs, or fewer items than ranks, keep every item with its
owner. One of them ended its job with a timeout of the harness, and that job is not counted. In the second, four launches exceeded
`peer_seconds=6` at their first step, while the load average was near 300.

## Bugs

All are fixed. Except for the last, their tests are in `tests/exchange/test_found_bugs.py`.

| Trigger | Effect |
|---|---|
| A moved row had one array in two fields, or a tensor with attributes. | It differed from the unmoved row, so a loop's result depended on W. |
| A moved row had a `bfloat16` column of at most one element. | The run ended with "the coordinator failed: RuntimeError". |
| One rank read ahead, or one replica did not iterate, as 0.2 allows. | All waited for `peer_seconds`, three steps ahead of the slowest. |
| `row_cost` returned the sum of a tensor. | It was refused. |
| A log had a reversed batch, or another rank's batch in a step that only some ranks logged. | `verify` passed, unlike that of 0.2. |
| A `read_only` rank waited for a step before another had joined. | The run ended with "the coordinator failed: KeyError". |

Two findings changed the manual instead. `batch.slots` of a step shift by a round when a resume adds a later schedule entry. A skip changes
the later steps of an elastic job, also at an unchanged W.

## Tried once, without a finding

- Ranks that close or raise before their first step, after three, and with a full queue: the others raised with the cause within 2.1 s.
- Exceptions in `row_cost`, the transform and both kinds of `collate`; costs of 0 and 10¹⁵.
- 5,838 exceptions from a signal handler around `next()` in 40 jobs: no wrong step, and 16 of the documented refusals.
- `load_state_dict` at five worker counts with late ranks; an evaluation loader inside a training loop; five ranks in one thread.
- W above S and above G; rows of 120 and 500 MiB; results without an encoding in a mixture whose sources change.
- 24 packed jobs with a skip and then three launches, with fixed and elastic sizes and random units: every token arrived once.
- 300 ranks on two splits: exact, with nothing relayed.

## Limits

- A rank that is further ahead than an explicit `prefetch_rows` allows still waits for `peer_seconds`. Release 0.2 ran such a program.
- A moved tensor arrives contiguous, whatever its strides were.
- With 800 and 1,100 ranks as threads of six processes, five runs of five exceeded `peer_seconds`, four of them at step 9 of 13. In the one
  that logged every rank's step, the processes were starved and still advancing. The first two waited for only seven and five ranks, which
  is unexplained. With 800 real processes on two splits, two runs of two finished exactly. An owner with a hard limit of 400 open files used at most 220.
- The campaign skips no step of an elastic job, and its proxy is installed by patching `NetworkThread.open_exchange_socket`.
- `verify` repeats the assignment with the product's own function, and checks none for `row_cost` with a `unit`.
