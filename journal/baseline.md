# The baseline for speed work

The baseline is commit `d27958987293`. This command, which takes 30 s, prints resume time, stall
share and rows/s on that commit and on later ones, and fails unless the epoch is exact:

```sh
python -m benchmarks.main_job
```

Runs in order, alternating with commit `9556519`, on a 32-core AMD EPYC virtual machine:

| Commit | Resume, s | Stall share | At steps and checkpoints | Rows/s on one core |
|---|---|---|---|---|
| `baseline` | 0.513 | 8.99% | 0.63% | 36,813 |
| `9556519` | 0.518 | 8.98% | 0.64% | 44,935 |
| `baseline` | 0.548 | 8.91% | 0.64% | 34,946 |
| `9556519` | 0.563 | 9.48% | 0.65% | 32,251 |
| `baseline` | 0.573 | 9.35% | 0.65% | 32,146 |
| `9556519` | 0.536 | 9.06% | 0.58% | 41,359 |

Resume time and stall share did not change: the first design already met those targets, so no work went
into them. The median rate rose by 18%, but the ranges overlap. [loader-speed.md](loader-speed.md) has a
comparison with seven runs.

A second series, alternating with commit `9efa92e`:

| Commit | Resume, s | Stall share | At steps and checkpoints | Rows/s on one core |
|---|---|---|---|---|
| `baseline` | 0.568 | 9.56% | 0.71% | 34,777 |
| `9efa92e` | 0.606 | 9.84% | 0.63% | 38,489 |
| `baseline` | 0.528 | 8.93% | 0.66% | 33,156 |
| `9efa92e` | 0.611 | 10.11% | 0.59% | 40,506 |
| `baseline` | 0.561 | 9.42% | 0.70% | 36,485 |
| `9efa92e` | 0.551 | 9.16% | 0.52% | 37,554 |

The rate is 11% higher and the stall at steps lower, both outside the baseline's range. The median resume
is 45 ms slower, with overlapping ranges; the cause was not investigated.
