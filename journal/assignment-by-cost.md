# Assigning a step's items by cost

**Problem.** A step lasts as long as its costliest rank, and under FSDP as long as the sum of each microbatch's costliest rank.
"Costliest first, to the least loaded" leaves 1.4% of 1,024 ranks idle, 8% of 1,800, and up to 16% with microbatches of one sequence.
One process plans every step, in Python, so the aim was 15 ms for 4,000 items. [Performance](measurements-before-0.3.md#assignment-by-cost) has the current figures.

## Without microbatches

`python -m experiments.assignment_options` runs each heuristic by itself on the 4,093 fragments of 2,048 sequences. A cell has the efficiency and the CPU
milliseconds, as means of four steps on a loaded machine. The bound is that of Martello and Toth.

| Ranks | Bound | Greedy | Greedy, swaps | Multifit in rounds | Multifit, best fit | Multifit, seeded best fit | Chosen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 384 | 1.000 | 0.997, 1 | 0.999, 4 | 1.000, 6 | 1.000, 20 | 1.000, 18 | 0.999, 5 |
| 688 | 1.000 | 0.992, 1 | 0.999, 8 | 0.999, 5 | 1.000, 24 | 1.000, 21 | 1.000, 7 |
| 1,000 | 1.000 | 0.986, 2 | 0.995, 10 | 0.998, 5 | 0.994, 27 | 1.000, 22 | 0.999, 7 |
| 1,024 | 1.000 | 0.986, 2 | 0.991, 11 | 0.997, 5 | 1.000, 29 | 1.000, 23 | 0.999, 7 |
| 1,200 | 1.000 | 0.979, 2 | 0.980, 7 | 0.988, 5 | 1.000, 32 | 1.000, 24 | 0.999, 9 |
| 1,536 | 0.985 | 0.955, 2 | 0.955, 6 | 0.955, 4 | 0.975, 30 | 0.961, 15 | 0.975, 12 |
| 1,800 | 0.969 | 0.920, 2 | 0.923, 10 | 0.940, 5 | 0.964, 34 | 0.958, 22 | 0.961, 12 |
| 2,000 | 0.994 | 0.968, 2 | 0.968, 6 | 0.987, 5 | 0.993, 35 | 0.993, 20 | 0.991, 9 |

- **Multifit in rounds** is vectorized, and was the first guess. It starts every bin with a large item, so it never finds that two medium ones should share a bin.
- **Best fit** comes within 0.01 of the bound, but seven passes take too long. The chosen design bisects on a sample of 96 ranks whose items are
  quantiles of the step's, and then packs all items once, or up to three times if they overflow.
- Best fit loses at 1,000 ranks: it pairs the full fragments, and almost no item fits the gaps. **Seeding** each bin with one large item fixes that, and
  loses at 1,536. The sample decides between the two.
- **Swaps** compare all exchanges of up to four items for hundreds of pairs at once. After best fit they gained nothing on 1,000 ranks or more, since hundreds
  of bins are at the maximum. They remain for small jobs, for equal counts, and for repairing the owners' assignment.
- Capacities in steps of 30% of the waste lost 0.007 at 1,800 ranks against steps of 10%.
- Up to 4,096 possible assignments are all compared, by one matrix product. That is optimal, and faster than any heuristic in NumPy.

## With microbatches

Equal microbatches cannot be lower than the costliest item. With 2.05 sequences a rank, three such microbatches waste a third. So the search also tries
shapes whose first microbatches are as high as the costliest items, and whose others share the rest. That took 1,000 ranks from 0.858, for the greedy rule, to 0.946.

Microbatches of one sequence stay at 0.90 to 0.95 if a rank has 2.05 to 2.3 sequences, because too few small fragments exist to fill a low microbatch.
The arithmetic bound ignores that, so the optimum is unknown. In six cases with such a limit, a grid over all heights found at most 0.015 more with the same number of microbatches,
and once 0.034 with another microbatch. Letting a later shape win only by a margin, against accidents of the sample, lost 0.002 on average.

If the limit is exactly the ranks' share of the tokens, best fit fails, and a third microbatch gave 0.910 at 1,024 ranks. Cutting each owner's fragments in their
given order restores the sequences, and gives 0.984 with two.

With equal counts, or with costs that do not follow the tokens, the ranks are assigned first. Each is then split into microbatches, which are sorted by load
and improved by swaps. Balancing the ranks' totals first broke the order of the microbatches (0.935 against 0.953), so it is skipped for bins with few items.
With random costs, trying more microbatches than the tokens need raised 0.964 to 0.988. Some steps of that case still have only 0.86.

## Moved tokens

A new assignment shares little with the owners', even after its ranks are matched to them: 55 to 65% of the tokens move at four items a rank.
From eight items a bin on, the first attempt therefore moves only each owner's surplus, and swaps until it is within 0.1% of the bound. That moves 2% at 38 items a rank of
uniform length. Items of equal cost are exchanged so that they stay with their owners.

## Checks

The heuristics were designed on log-normal lengths. The benchmark's other distributions led to two changes: the number of items per bin up to which best fit runs,
and the further microbatches for random costs. NumPy 1.26.4 and 2.4.6 gave identical results for 418 problems.
