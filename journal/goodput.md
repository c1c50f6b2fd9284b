# Goodput

## Questions for many machines

One machine cannot run 1,024 workers with real tokenization, and the slowest of 1,024 ranks sets each step's time.

1. What is the goodput of a5247db at 1,024, 1,016, 1,000, 688 and 384 workers, and where does the rest go? Is the harness's own loss small enough
   to show 0.98? What does Zephon reach with the same workers?
2. Does the exchange reach 0.98 with `ElasticBatchSize` and 0.97 with fragments at those counts, waits included? What does it add to a resume,
   and what does a whole epoch through kills reach?

Both use 32 machines of 8 cores and 8 storage servers of 4, which is four workers a core at 1,024.
