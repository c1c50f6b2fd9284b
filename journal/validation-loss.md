# The validation loss of the real layout

An imitation of groups of 64 files lost 0.00% ± 0.06 against a full permutation. The real index and loader lost
0.18% ± 0.07, with a target of 0.15%. A training takes ten minutes, and one seed's difference has a standard deviation
near 0.2%, so trainings cannot locate a difference of that size.

## A measure without training

`python -m experiments.order_noise` sums the rows' byte trigrams over a window of steps, in place of their gradients. The
table has the variance of that sum above a full permutation's, as the median over the features, from three seeds.

| Order | 16 steps | 128 steps | 1,024 steps | Measured loss |
|---|---|---|---|---|
| Imitated: file order | 189% | 534% | 609% | 3.63% |
| File order, 16 lanes | -0.6% | 99% | 412% | 0.66% |
| Each file shuffled | 63% | 267% | 327% | 0.92% |
| Groups of 16 | 4.6% | 17.3% | 23.3% | 0.09% |
| Groups of 64 | 1.3% | 5.1% | 5.3% | 0.00% |
| Real: groups of 64 | 2.5% | 12.7% | 14.8% | 0.18% |
| With 5 buckets instead of 50 | 1.7% | 7.6% | 7.6% | |
| With one bucket | 1.2% | 5.3% | 6.3% | |
| **Groups of 128** | 1.6% | 6.9% | 5.9% | See below |
| Groups of 256 | 0.7% | 2.9% | 3.4% | |

The difference is systematic, and the buckets cause all of it: with one bucket, the real segments, blocks and splits equal
the imitation. A bucket takes a *consecutive* range of each file. A segment therefore has no more rows of one file than in
the imitation, but they are neighbors. Scaled from the first three rows, 12.7% predicts a loss of 0.04 to 0.09%, so about
half of the 0.18% was probably chance.

## Options

- **Fewer buckets.** A subset is contiguous only in whole buckets, and a bucket must fit in the builder's memory.
- **Buckets of scattered rows.** Subset values are ranges in stored orders, and each copy task would decode all blocks.
- **Larger groups** change no format. The variance is about inversely proportional to the file count. A takedown or a change of
  one file rewrites a whole group, and a task's temporary disk space is 2% of one, so both costs double with 128 files and
  quadruple with 256. We chose 128.

## Result

Groups of 128 files, rows, against a full permutation. The count of 16 seeds was fixed before the first run. The index was
that of 077578f with this one change. The packed variant was not repeated.

| Seeds | Each seed, % | Mean, with its standard error |
|---|---|---|
| 0 to 7 | +0.05, +0.07, +0.20, -0.14, +0.15, -0.06, -0.29, -0.07 | -0.01% ± 0.06 |
| 8 to 15 | +0.34, +0.40, +0.56, -0.07, +0.27, -0.04, +0.23, +0.00 | +0.21% ± 0.08 |
| All |  | +0.10% ± 0.06 |

The two halves disagree, so the first eight alone would overstate the gain. The mean of all is within the target by less than
one standard error, and does not differ significantly from the earlier 0.18%. The evidence for the change is the variance above.
