# Training before the build ends

**Problem.** A first build of 40 TB takes 220 to 420 CPU hours, and the first step of the usual order reads 99% of its groups. The first step should come within five minutes
at any corpus size, and the order must not depend on whether the build had finished.

## Design

The files are divided into *partitions* that grow eightfold: 128, 938, 7,500 and 60,000 files in all. Each is published as an ordinary append, and epoch 0 reads them in turn.

| Question | Choice | Rejected, and not built |
|---|---|---|
| What is a partition in the order? | A *pass*, which fractional epochs already have. Tails, cursors, the step log and checkpoints stay as they are. | A hidden source for each: the sources are fixed at the start, a single source becomes a mixture, and later epochs stay partitioned. Padded positions with a size that is fixed in advance: a compressed file has no bound on its rows. One endless pass: a change of weights moves suffixes, which lie in unbuilt partitions. |
| Who learns of the next one? | Workers, who put it into the summaries that end a pass. They answer once it is published, so the planner needs no I/O and no new state, in static and elastic jobs alike. | Polling in the planner, which runs in three kinds of process without an index. Reporting it as soon as it is known makes the phases depend on timing. |
| How is it built? | By the code of an append, so takedowns, copies of erased rows, keys, leases and recovery need nothing new. | Previews of one first build would read each file once, but a takedown between two previews would have no history to check later files against. |
| Row IDs | Files are ordered by partition, and segments keep their length. Each build is then a prefix of the next, in row IDs, stored positions, blocks and pages. | Sorted paths renumber all rows at each partition. |
| The job's fingerprint | That of the last build, chosen with the first. The phase records each partition's own, which every worker checks. | The plan's key: excluding a damaged file of a later partition would end the job. |
| Exclusions, and comparisons with other sources | They need all files, so such a job waits for the whole build. | Resolving them again in a running job. They are constant during a run, and a mistake delivers an excluded row. |
| Growth | Eightfold, counted from the end, so the last partition has 7/8 of the files. | Doubling leaves half, has four times the noise below, and needs ten partitions. |

## Exactness

| Check | Result |
|---|---|
| `tests.support.early_builds`, seeds 0 to 119 before landing and 1000 to 1119 at 05b0c2ca. Each partition is published only once the job says that it waits. | All 240 jobs had the 20,319 steps of one that started after the build. Half were elastic, with rewinds. They include packing, mixtures, subsets and several epochs. |
| `benchmarks.early_training DIRECTORY 3500 --faults`, once. Rank 0 of three builders is killed after the first partition. A static job is killed twice, and an elastic one resized three times. | Both waited for over a minute, and passed `verify`: 450,704 rows once, and the 4,695 steps of a later job. |

What the first version got wrong:

- The auditor kept the first partition's limit of bad rows. 0.2% of 2.4 billion rows exceed 25% of its 5 million.
- `plan` counted only the first partition, because a job's settings describe that one.
- The stall message blamed decoding. There is now a cause `build`.
- The option set `always_copy`, so a later append without it would have copied everything again.

## Time

[The measurement](measurements-before-0.3.md#training-during-the-build) has one size, whose first step came after 9 s instead of 65. A second size was not measured. The first partition
does not depend on it, but the listing does. For 40 TB, 128 files of 667 MB take about 17 CPU minutes at 12 CPU s/GB, or half a minute on 32 cores, which is an estimate.
There the later partitions exceed `TMPDIR`, and are read twice. That cost is unmeasured; one more scan should add about half.

## Validation loss: a miss

The benchmark's partitions end at 2, 16, 128 and 1,024 files, which are the real shares of an epoch. 16 seeds were planned, and the machine's load allowed ten. The packed variant was not run.

| Seeds | Each, % above a full permutation | Mean |
|---|---|---|
| 0 to 7, 14 and 15 | +0.40, -0.13, +0.44, -0.13, +0.79, -0.02, +0.23, +0.39, -0.31, +0.78 | +0.24% ± 0.12 |

The target is 0.15%, and the usual layout has +0.10% ± 0.06. The difference from either is about one standard error, so the trainings alone decide nothing.
But the [measure without training](validation-loss.md) shows a real cost (`python -m experiments.partition_noise`):

| Growth factor | Excess variance over 16 steps | 128 steps | 1,024 steps |
|---|---|---|---|
| No partitions | 1.6% | 5.9% | 7.2% |
| 8 | 5.4% | 28% | 87% |
| 2 | 15% | 95% | 365% |

The benchmark is pessimistic, since its first 240 steps mix 2 and 14 files where a real job mixes 128 and 810. That is an argument and no measurement, so the option stays off by default.

A growth factor of 32 does not meet the target either. With partitions that end at 2, 32 and 1,024 files, the 48 seeds from 100 gave **+0.21% ± 0.05** (1.2672 against 1.2646). It would also need a
build that is 32 times faster than training, so the factor stays 8.

## What remains

- Train with a first partition of a whole group, which needs a corpus of 60,000 files.
- Exclusions during the build. A takedown now stops training until the build ends.
- Copy a partition's groups during its scan, as a first build does. Only the subset values of duplicates prevent that.
- The simulators and the independent check have no partitioned sources.
