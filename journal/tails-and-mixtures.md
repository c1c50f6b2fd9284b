# Tails and mixtures in order version 2

## Problem

In version 1 the schedule follows the data: a source's last items stay in their splits, and slots that they cannot
fill stay empty. Ranks got uneven batches, each split padded its last sequence, and every source had a cursor and an
open block in every split. 100 small sources delayed the first batch by over 150 s, and 1,000 gave manifests of 20 MB.

## Decision

The data follows the schedule, which depends only on the weights.

1. **Columns.** Shares are laid end to end over the gcd of the split count and the batch sizes. Only border columns
   have several sources, which alternate by the Bresenham tree of version 1. That keeps the bound on weights, and leaves
   about S + n pairs of source and split. The price: a rank with two splits sees few sources.
2. **Tails.** The workers report the lengths of the remaining rows, and the planner deals them to the source's next slots.
   No length is stored, only the token ranges of divided rows.
3. **Cut rounds.** An epoch or a weight can end at any item. The next phase starts in a new round number at the same split.
   Ranks already handled empty slots, so they need nothing new. No turn is lost, so a step maps to an item number,
   which a weight schedule needs.

Measured with `python -m benchmarks.order_costs [--order-version 1]`:

| Case | Exchanges, version 1 and 2 | Loads per block | Padding, % |
|---|---|---|---|
| Packed | 23, 12 | 1.02, 1.09 | 0.082, 0.001 |
| Six packed sources | 144, 31 | 1.05, 1.05 | 0.214, 0.002 |
| Validation | 3, 4 | 4.00, 7.04 | 37.4, 0.07 |

## When a tail starts

| Rounds of movable rows left | Packed: loads per block, exchanges | Long documents: evaluations per row, exchanges |
|---|---|---|
| **2** | 1.09, 12 | 1.36, 10 |
| 4 | 1.10, 10 | 1.64, 4 |
| 8 | 1.12, 8 | 1.64, 4 |

With 512 splits, 2 and 4 gave 1.10 and 1.11. When a source finishes, the mix changes and all other tails are dealt again.
With 100 sources that end together, 4 cost 1.30 evaluations per row and 2 cost 1.08.

## Considered, not built

- One queue per split across epochs would save an exchange per epoch, but cursors, bad-row counts and the verifier would
  all have to handle several open epochs.
- Ordering all splits by golden-ratio steps, instead of columns, has an error that grows with log S. That breaks the bound for two sources.
- Giving each split one contiguous run of the tail's tokens needs fewer ranges, but delivers a row's tokens out of order.

## What failed

After a new `sequence_length` inside a tail, we first let the splits go on until one was exhausted. They then delivered a
row's parts out of order, and the next deal, which takes a row's rest to be a suffix, repeated tokens. The model agreed
with the code, and only the test's count of tokens caught it. A tail is now dealt again before any item is taken.
