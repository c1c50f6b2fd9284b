# Index version 2: small blocks, copies by default and packed pages

## Problem

Order 2 keeps 16 blocks open for each row of a step: 32,768 in the reference job. With the 6 MiB
blocks that version 1 chose for zstd, that would be 200 GB of memory, and a resume would read 42 GB.
Each open block also has an open page of the block table. At 40 TB and 64 KiB, a page lists 1,800
blocks, and MessagePack records of about 32 bytes would make the pages of a resume (1.9 GB) three
times as large as its blocks.

## Block size and compression of the copy

Size of the copy against one zstd frame at level 3, and compression speed. 40 MB of source code in
rows of 16 KB, one run on a loaded machine:

| Target size | Level 3 | Level 5 | Level 6 | Level 3 with a 32 KiB dictionary |
|---|---|---|---|---|
| 16 KiB | 1.171, 286 MB/s | 1.115, 134 | 1.089, 94 | 1.097, 205 |
| 32 KiB | 1.146, 287 | 1.089, 137 | 1.061, 94 | 1.082, 202 |
| 64 KiB | 1.117, 268 | 1.059, 118 | 1.030, 99 | 1.069, 232 |
| 128 KiB | 1.094, 281 | 1.018, 135 | 1.007, 87 | 1.057, 226 |

We chose 64 KiB at level 3. It is within the limit of 1.15, and leaves one worker with a step of 256
rows all 16 lanes. A dictionary gains 5%, but one per file costs each lane another request, and
requests are what a store lacks. Level 5 gains as much and halves the speed.

The target of 150 core-hours for 40 TB is met on real text (86) and missed on synthetic prose (195),
both at a load average above 50. We expected the copy to be clearly cheaper than verified seek
points. It is 1.26 times faster on real text and 7% slower on prose: compression is 54% of its time.

## Pages

| Design | Bytes a block | Outcome |
|---|---|---|
| MessagePack records (version 1) | About 32, computed | |
| Seven compressed integer columns, with 32 bits of the checksum | 8.6; 9.8 with the page's headers at 256 blocks | Chosen |
| Checksums in the copy instead | About 4.6, computed | Not built: it serves copies only |
| A page for each sixteenth of a segment's rows | 8.6, but a sixteenth of them per read | Not built: blocks would straddle pages, and order 1 needs whole segments |

The pages of a resume at 40 TB still amount to a computed 0.5 GB. The row cache keeps them off the
path to the first step.

## Checking the original of a copy

Version 1 read one byte of the original once per file and worker. With 60,000 files, nearly every
lane starts in a file that its worker has not seen, which doubled the requests after a resume. On a
store with high latency, the check now belongs to the blocks that cross a multiple of 8 MiB of the
copy. Rows that are delivered before it are the indexed rows, with their checksums.
