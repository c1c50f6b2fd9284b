# The shuffle of order version 2

## Problem

In version 1 a split drains one block, and then one segment. Consecutive steps had a topic correlation of
0.99, and a small Llama reached a validation loss of 1.746 against 1.709 with a full permutation. With 16
times as many splits it reached 1.709, so about 16 open blocks per row of a step are enough.

## Options

Worst correlation at lags 1 to 2,000 for 2.4 billion rows (`python -m benchmarks.step_correlation
--lane-counts 1 4 8 64`, `python -m experiments.order_variants VARIANT`), one seed:

| Variant | Rows: topic | Rows: length | Packed: offset of the log length |
|---|---|---|---|
| Version 1 | 0.969 | 0.803 | -0.227 |
| 1 lane | 1.000 | 0.997 | -0.369 |
| 4 lanes | 0.400 | 0.118 | -0.233 |
| 8 lanes | 0.105 | 0.087 | -0.154 |
| **16 lanes** | 0.045 | 0.103 | -0.090 |
| 64 lanes | 0.019 | 0.039 | -0.030 |
| 16 lanes in a fixed rotation | 1.000 | 0.997 | -0.090 |
| 16 lanes, always mirrored | 0.099 | 0.146 | -0.117 |

- **More splits instead of lanes** is a fixed rotation: steps 16 apart use the same blocks. It also means 16
  times the cursors and, when packing, 16 times the partly delivered rows to tokenize at a resume.
- **Mirroring.** A lane's boundary cuts a block, which is then read twice. If odd lanes run backward, both
  neighbors need that block at the same time. For a corpus of ten times the open blocks, loads per block fell
  from 1.07 to 1.01 for rows, and from 1.17 to 1.10 packed. But pairs of lanes start in one segment, which
  halves the effective lane count for as long as a segment lasts. Only lanes of under 64 blocks are mirrored.
- **No block permutation inside a segment.** Lanes bound the correlation without it. Leaving it out saves a
  table of 2,400 blocks for each of 32,768 open segments, and lets adjacent reads be merged. With one lane it is
  worse than version 1, as the table shows. That case needs blocks of megabytes.
- **Rows in a block** are permuted by two swap-or-not rounds and an affine map. Version 1 sorts once per block,
  which would be paid again whenever a window of positions takes a few rows from each of 16 blocks.

## The lane count

It cannot depend on the worker count, so a step's size stands in for it: open blocks may take 160 steps' bytes,
within 384 MiB and 5 GiB. With 64 KiB blocks, 2,048 rows of 16 KB keep 2 GiB open, 256 MiB on each of eight
workers. In the 49 GB shuffle benchmark, 64 KiB blocks give 16 lanes and a worst correlation of 0.065. 256 KiB
blocks give 5 lanes and 0.219. A step of 2,048 rows of 500 B gets only 3 lanes, so that one worker can hold them.

## What is not solved

Packed steps of length-sorted shards have an offset in row length, which makes their correlation about the
corpus's mean 0.985, against 0.689. Each split gives the same number of tokens, so a lane of long rows gets less
than its share until the lanes have moved on to other segments. We expected 16 lanes to remove it; even 64 leave
0.899. Lanes that jump every few dozen blocks should shorten the effect, at the price of an index read and a cut
block per jump. That was not built.

## Wrong measurements

The first count of block loads ignored rereads, and the first corpus had lanes of exactly ten blocks. Each made
mirroring look useless.

## Validation loss

The table is in [the measurements](measurements-503a2e6/order.md); it was measured at c77a3d5. The target was 0.3% above a full
permutation. Three of the four cases meet it, and rows with the small corpus's 32 KiB blocks miss it at 0.33%.
That is two standard errors from zero, and the larger blocks, which should be worse, give -0.02%.
