# Best-fit packing

With `split_documents=False`, next fit padded 18% of the tokens, and padding is never useful compute. Any better packer delivers rows out of
order, so a cursor no longer says which rows are delivered. The state must stay small, since the step log has it for every slot. It must also
stay right when a resume changes the filter, the transform, the exclusions or `sequence_length`.

## Designs

`experiments/packing_designs.py` draws 30,000 lengths. A cell has the padding, and the rows that a resume must transform for one sequence.
The real lengths are GPT-2 token counts: 4,870 Python files of the installed packages (mean 7,072, median 2,657), the 8,628 training dialogues of
Amazon's Topical-Chat (mean 632, 80% from 461 to 816), and the 1,388 chats of MT-Bench-101 (mean 276). Overlong rows are split.

| Design | Log-normal 1,000 in 4,096 | 4,000 in 4,096 | Code in 4,096 | Code in 32,768 | Topical-Chat in 4,096 | MT-Bench in 1,024 |
|---|---|---|---|---|---|---|
| Next fit | 17.99%, 4 | 19.09%, 2 | 12.05%, 1 | 19.10%, 5 | 8.06%, 7 | 17.40%, 4 |
| Best fit decreasing, windows of 64 | 3.50%, 64 | 1.73%, 64 | 0.81%, 64 | 3.46%, 64 | 7.03%, 64 | 4.17%, 64 |
| The same, windows of 1,024 | 0.27%, 1,024 | 0.18%, 1,024 | 0.06%, 1,024 | 0.31%, 1,024 | 2.46%, 1,024 | 0.65%, 1,024 |
| The same, all rows at once | 0.01% | 0.01% | 0.01% | 0.02% | 2.11% | 0.36% |
| Mask, first fit | 0.96%, 45 | 2.70%, 24 | 2.10%, 10 | 0.32%, 30 | 3.35%, 63 | 2.87%, 57 |
| Mask, largest rows first | 0.94%, 32 | 1.78%, 19 | 2.24%, 9 | 1.58%, 29 | 2.86%, 31 | 1.73%, 33 |
| Mask, subset sum to 1/64 | 0.58%, 7 | 1.96%, 15 | 2.33%, 8 | 0.42%, 8 | 0.62%, 8 | 0.71%, 8 |
| to 1/128 | 0.29%, 8 | 2.13%, 16 | 2.37%, 9 | 0.23%, 8 | 0.31%, 9 | 0.37%, 10 |
| to 1/256 | 0.16%, 10 | 2.26%, 17 | 2.39%, 9 | 0.12%, 9 | 0.16%, 9 | 0.20%, 12 |
| to 1/128, with 255 bits | 0.29%, 9 | 0.79%, 51 | 1.31%, 27 | 0.23%, 8 | 0.31%, 9 | 0.36%, 10 |
| to 1/128, and cuts that add no part | 0.30%, 9 | 2.23%, 20 | 1.28%, 10 | 0.24%, 8 | 0.31%, 9 | 0.37%, 10 |
| **to 1/128, and any cut of an overlong row** | **0.29%, 8** | **0.74%, 12** | **0.14%, 5** | **0.21%, 7** | **0.31%, 9** | **0.37%, 10** |

**Windows** are Grain's design: the state is a window's start and a count of its sequences. A resume transforms the whole window, and a
changed length or a new exclusion repacks it, so that the count means other rows. That repeats and drops rows. Rejected.

**A mask** of 63 bits beside the cursor names the delivered rows themselves, and so survives every change. Each sequence takes the oldest
row, which bounds the mask. Greedy rules then use up the short rows and leave a window of long ones. A subset sum does not: n candidates give 2ⁿ
totals, so it usually stops a few rows after next fit would. It is one shift of a Python integer for each candidate, and a sequence costs 4 to
9 µs, or 32 µs at 131,072 tokens. On Topical-Chat, whose lengths are similar, it beats best fit decreasing over the whole corpus.

A wrong guess was that this would be enough. Where many rows are overlong, their remainders need more short rows than exist within 63
positions, and 2% remained. A wider mask helped little, at three times the rows. An overlong row is split anyway, so its first tokens may fill a
sequence. That costs 1.1% more parts than the minimum with a mean of 1,000 tokens, and 8.8% on the code in 4,096.

## What the mask touches

- A marked row is read like an excluded one: it is not decoded or transformed, and cannot become a bad row later.
- A split whose rows do not yet decide its next sequence counts as exhausted, and a rebalance may not move the rows that a decision has examined.
  The planner is otherwise unchanged. A selection therefore never depends on where a split ends.
- A tail runs the same selection over all splits. It moves the marked rows before the cursors, which advance by the masks' bit counts.
- After a takedown, `show --read-data` lists candidates from the first selection that examined an erased row.

## Costs

`benchmarks.whole_documents`, three alternating runs on a machine with a load of about 70. Next fit is order version 4.

| | Next fit | Best fit |
|---|---|---|
| 300,000 chats: padding; CPU seconds | 4.40%; 4.25 (3.97-4.48) | 0.24%; 5.14 (5.11-5.45) |
| A resume from MinIO, 256 splits, mean of 1,000 tokens: transform calls | 2,341 (2,327-2,346) | 4,254 (4,251-4,268) |
| Its requests | 327 (322-336) | 378 (366-381) |
| Its seconds | 1.06 (1.06-1.10) | 1.14 (1.13-1.21) |

Those calls are 17 for each split, for two rounds. Grain needed 149 to 948 calls for each worker with 64 bins, and 2,276 to 15,185 with 1,024.

With 2,048 splits and 400,000 rows in memory, an epoch took 8.6 to 10 CPU seconds instead of 2.7 to 3.1, or 60 µs more for each sequence.
The tail grows with the rows that the splits have examined: 82,000 rows are evaluated twice instead of 22,000, its message has 1.1 MB instead
of 0.26, and the coordinator plans it in 0.85 s instead of 0.15. That was 1.26 s while every part was copied.

## Misses

- Rejected rows take bits of the mask. A filter that rejects 50%, 80%, 90% and 95% gives 0.3%, 1.1%, 3.3% and 6.4%. A mask of only the accepted
  rows would mean other rows after a change of the filter.
- Topical-Chat in 1,024 tokens pads 24%, and 23% with all rows at once, since two rows rarely fit.

## Overlong rows

A truncated row has no separator, which would teach an end where the text has none. Truncation and rejection happen after the transform,
because token files have none, and so that the samples' digests do not depend on `sequence_length`.
