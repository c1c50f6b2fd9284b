# Goodput over whole epochs, with two workers a core

[The first whole epochs](resizing-measurements.md) reached 0.883 and 0.835, with four to eight workers a core on noisy hosts.
There, a loader that costs nothing reached only 0.98 and 0.935, so they could not show whether the loader meets 0.97.

## Questions for many machines

1. With two workers a core on the quietest hosts, what does the null loader lose at 1,024 workers?
2. What is the goodput of a whole epoch in place, with fragments and through a power loss and a partition? With `ElasticBatchSize` up to 2,048 workers?
3. Is the restarted job exact through the same faults, and what is its goodput between the restarts at 1,024, 1,016, 1,000, 688 and 384 workers?
4. What does each kind of change cost at 1,024 workers, and what does a launch gain from earlier samples?
5. Do 8,192 real workers launch, and how long does it take?

Two workers a core need 64 hosts of 8 cores. The restarted job runs at the same time, on 32 further hosts with a store of their own.
