# The shuffled copy

## Problem

Order 2 mixed files by reading 16 lanes per split. A resume of the reference job therefore opened 32,768 blocks, on a
store that serves 700 requests a second, and stalled for 80 to 96% of its first minutes. The row cache hid that only
after a long launch, and delivered stale tokens. The lanes also cost about 0.66% of validation loss.

The index already held a seekable copy of most compressed files. If that copy is shuffled, one lane is enough.

## Decisions

**Two phases.** (Most builds now [spool their rows locally](build-speed.md) instead.) The scan is unchanged, and stages its seekable copies in the index location. A second phase of tasks, each
for a range of one group's buckets, reads those and writes the copy. The alternative, one task per group with a local spool,
writes the corpus to the store once instead of twice. But a corpus of 30 files of 11 GB is one group, so it would run on one core,
need 330 GB of local disk and lose all its work when interrupted. It also cannot know the files' subset values, which
depend on the scan results of all files. The price is that the staged copies exist beside the shuffled one until the build is published.

**Blocks name their rows.** The first plan computed each row's ID from its stored position. That needs a matrix of open buckets
times chunks at each planning pass: 2,048 by 64 for the reference corpus, but 2,048 by 5,000 for a few large files of short
rows. Each block now stores the file number and row index of its rows. The computed bijection
(`index/shuffled/buckets.py`) serves only the cold paths: `show`, replays, subsets, compiled lists and `shuffle=False`. A test
compares the two.

**The root holds the paths.** A first version read them per group on demand. A bad row would then have made the prefetch
thread wait for the store, also during an outage that the queues would otherwise outlast.

**Exclusions apply after the read.** A block holds rows of 64 files, so an exclusion spares no request. An excluded row is never
decoded. Compiled lists hold stored positions, so one block needs one page of a list.

**Rows are MessagePack where that is exact.** Other JSON rows, such as bad ones and those with large integers, keep their line in an
extension value. `copy-encoding.md` has the measurements.

**Small files form groups of up to 1,024.** With 64 files of 1 MB, a group would have two buckets, and a subset of 1% would
be scattered over half the corpus.

**A checkpoint stores whole block records, not byte offsets.** With an offset alone, a reader has to guess how many bytes hold the next
rows, and parse headers as they arrive. Seven integers per block make the record equal to one from a page, so the read path has no second
mode. The fingerprint covers the block sizes, and each block's checksum is seeded with its object, position and row count. A wrong
record can therefore only mean damage, and there is no fallback to the page. The pipeline sends the records to the trainer every
few steps. Asking for them at `save_checkpoint` would make a commit wait for the prefetch thread, which may be inside a transform.

**The order version did not change for this.** Order 2's layout runs over stored positions, and the lane count was already in the checkpoint.

## Gain by itself

8 GB of the reference corpus, 24 workers, on a busy machine. Before the copy, without the row cache, a resume on the
*ordinary* store had lost 12.5 s after 16 s. With the copy and the read policy it lost 3.9 s on the *slow* store, whose limit is 2.93 s.
