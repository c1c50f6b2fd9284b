# Rows that move between files

## Problem

A row's identity is its file and its index there ([row-identity.md](row-identity.md)). A file counted as edited only if
it had the path or the first 16 rows of an absent one, or if no earlier file remained. So a conversion under another
name, a merge, a split or an append of one file to another gave rows new subset values and dropped their exclusions,
without an error. To the build, each looked like the routine "one file deleted, one added".

## Options

Only the last was built. The other figures are calculations.

| Option | Result |
|---|---|
| Refuse whenever a build loses one file and gains another | It refuses every takedown that comes with new data. |
| A digest of every row's bytes | Nearly free, but 19 GB for 2.4 billion rows, and a reshard joins two such sets. It misses every conversion. |
| A digest of every row's values | The same size, and every build would pay what the search pays below: 7 times an in-place scan at 500 B. |
| A content-defined sample, such as the smallest digests | Choosing it needs every row's digest, so it has the same CPU cost. |
| A sample by row index, and a lookup of every new row | Chosen. A first build decodes 1,180 of a file's 40,000 rows, and stores 19 KB. Only a build with both absent files and new rows decodes the new rows. |

A digest per row would not remove the need for a threshold. Unrelated shards of a crawl share single rows, and one
moved row looks the same.

## Evidence of a move

A digest that two of 64 unchanged files have is common, such as a license, and is ignored. Of the others, an absent file
has moved if a tenth of them are found, if three consecutive ones are in one file, or if they account for half of one
file's new rows. Two kinds of files can hold moved rows but no sampled one, and are marked too:

- Short ones, such as the remainder of a split, as far as the absent file has rows that are unaccounted for.
- All new files, if three or more hold only one or two sampled rows. A global shuffle does that.

The file table records each move as sets of file IDs, so a loader follows exclusions through any number of builds, in
both directions, without reading a sample.

A file in another format, with an earlier file's row count and sample, is a conversion. It keeps that file's subset
values and its exclusion by path. It does not get its ID, because a tombstone at a wrong index cannot be undone. Other
moves are refused. Keeping their values needs partial chunks in every subset and in the buckets of the shuffled copy,
and a shuffled reshard would need a value per row.

## Cost

CPU seconds of `build_index` with one process, for 128 MB of Python source in four files. Three alternating runs at a
load of 15 to 25 on 32 cores. These files are short, so the sample has 31% of the 16 KB rows.

| File, row size | Before | With samples | A build that searches all rows |
|---|---|---|---|
| JSON Lines, 16 KB | 0.14, 0.14, 0.17 | 0.19, 0.25, 0.26 | 0.43, 0.58, 0.64 |
| JSON Lines, 500 B | 0.20, 0.28, 0.27 | 0.24, 0.20, 0.24 | 1.64, 1.45, 1.98 |
| zstd with a copy, 16 KB | 1.69, 1.98, 1.92 | 1.71, 2.35, 2.49 | 3.15, 3.59, 3.89 |
| zstd with a copy, 500 B | 2.36, 3.26, 3.27 | 2.71, 2.82, 3.38 | 4.75, 4.51, 6.51 |

The last column was measured on three files, and scaled to four.

Rank 0's own part, for 60,000 files of 40,000 rows with synthetic samples and no I/O, took 4 s and 198 MiB with 600 files
replaced. With all replaced, it took 18 s, or 35 s after a global shuffle, and 326 MiB (one run each). The samples are then
thinned to 17 rows a file.

## What failed

- At first, a digest in any one unchanged file was common. A test corpus had the same rows as gzip and as zstd, so the
  remaining duplicate hid the split of the other.
- A merge that begins with an excluded file is an append to it. Carrying the exclusion dropped the second file's rows
  silently. A version of an excluded file that received other files' rows is now refused instead.

## Without a sample

An upgrade samples the files of an index of version 1 or 2 through its blocks or its copy. A file that was read in place
and is gone leaves nothing to sample, and neither does a damaged sample object. Subsets and row exclusions then refuse all
new rows. An exclusion by path does so only if the row counts of the absent and the new files are equal, because
deleting an excluded file is the documented takedown.
