# One identity of a row

## Problem

Three features each had their own key for a row, and each gave wrong rows without an error.

| Feature | Key in index version 2 | Failure |
|---|---|---|
| Subsets | Relative path and row count | A rebuild from the parent directory, or after an append, put trained rows into the validation subset. |
| Exclusions | Source name and row ID | A start on a new build dropped them, and a second source never had them. |
| Consumed files | Size, row count and block checksum | An appended file looked new. Disjoint subset bounds skipped the check, although the two indexes had other subset values. |

## Decision

A row is a file ID and an index in that file. A build gives a file the ID and subset values of an earlier
file whose rows it begins with. The evidence is a chained XXH3 over the rows, so the scan passes through the
digest of every prefix and looks each one up in a dictionary of the earlier files.

Options for the evidence. Only the last was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| Block checksums | They change with the block size and the copy options. |
| A hash of the file's bytes | An append to Parquet, MDS or a recompressed file changes earlier bytes. |
| A hash per row in the scan results | 19 GB for 2.4 billion rows, all read by rank 0. |
| Hash each block's rows through the format's decoder | One module for all formats. It also works on an index of version 1 or 2, which gets its digests in a phase before the scan. |

The cost is a second decoding. CPU seconds of `build_index` for one file of 84 to 88 MB of Python source,
three alternating runs on a busy 32-core machine, before the shuffled copy existed:

| File | Row size | Version 2 | With digests |
|---|---|---|---|
| JSON Lines | 16 KB | 0.04, 0.05, 0.04 | 0.19, 0.08, 0.09 |
| JSON Lines | 500 B | 0.07, 0.05, 0.06 | 0.17, 0.24, 0.18 |
| zstd | 16 KB | 0.69, 0.62, 0.66 | 0.98, 0.75, 0.89 |
| zstd | 500 B | 0.74, 0.60, 0.66 | 0.93, 0.82, 0.92 |
| Parquet | 16 KB | 0.49, 0.52, 0.85 | 0.70, 0.69, 1.08 |
| Parquet | 500 B | 0.58, 0.60, 0.63 | 1.21, 1.28, 1.03 |

A synthetic table of 60,000 files grew from 1.1 to 3.3 MB. Assigning its IDs took 0.18 s, and comparing two
disjoint subsets of it file by file took 4.6 s (one run each). Only a run that adds a source does the latter.

## Whose exclusions apply to a source

The first rule was "every source whose files have equal content". Two existing tests contradicted it.

1. Two sources had equal files in separate directories, and a takedown in one removed rows from the other.
   Equal files are distinct, so two sources now share exclusions only if their data locations are nested or
   equal, they have one index location, or one was built with `previous_index`.
2. Two sources on one index used exclusions to divide it. That cannot be told from a blocklist that only one
   of them names. A blocked row that arrives is the worse error, so exclusions belong to the job, the loader
   logs a warning when a source inherits any, and `subset` or `filter` divides an index.

A source that a checkpoint already has inherits only what was excluded after that checkpoint. That keeps the
rows of stored jobs, needs no new stored field, and lets an ordinary resume read no file table.

A plain `excluded_row_ids` names no build. Pinning the job to the old build would misread IDs that were computed
for the new one, and applying them to both would withhold unrelated rows. So IDs that equal the source's on an
earlier build mean those rows, a part or an extension of them is refused if the rows have moved, and all others
mean the current build.

## Edited files, and searches that stop

An edited file is a new file, so its rows can change subsets. Only the last option was built.

| Option | Result |
|---|---|
| A subset value from each row's content | It needs the hash per row that was rejected above, and subsets would no longer be ranges. |
| Refuse the rebuild | Repairing a file is routine, and harmless without subsets. |
| Mark every new file of a build that also loses one | It misses less, but refuses subsets after any takedown that comes with new data. |
| Mark a new file with the path or first 16 rows of an absent one, and refuse a `subset` of it | Chosen. All new files are marked if no file remains, or if an upgrade cannot find a file of an older index. |

The file table keeps absent files, so one that returns has its ID and values again. A search by content has since
replaced the first 16 rows: see [moved-rows.md](moved-rows.md).

Matching unrelated builds stopped after three failed scans, and reported "no shared file". Four short files with a
common header row then hid a fifth that had grown. The limit now applies only to tables without digests, and
reaching it refuses the run. One case is still accepted, because most corpora share some file names: the check for
consumed rows, if the remaining candidates have only the name of an old file, and another size.

A checksum of version 1 or 2 covers the recompressed copy. A change of the zstd level showed that a rescan then
rejects the very same file. For a compressed file of equal name, size and row count, a mismatch now refuses the run.

## Originals of copied files

The check ran in the block read path, for the block at each 8 MiB of a copy. A subset could omit those blocks, and a
block of a shuffled copy has no single original. Worker 0 now lists the data location once per run, in a thread that
starts after the first step. The end of the data waits for it, so a short job fails too.

## A side effect of version 3

One flipped bit turns version 3 into version 1, which the damage test found. The checksum now covers the version.
