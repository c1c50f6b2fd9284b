# Resizing in place: measurements

## Questions for many machines

One machine holds a few hundred workers with a cheap transform, and they then share its cores. It cannot show these:

1. At 1,024 workers, what do a join, a loss with notice, an aborted step, the loss of one machine (also the leader's) and the loss of 640
   workers cost, and in which phase? The targets are 0.25 s, 0.5 s, and 0.5 s more than 1.25 times the store's time.
2. What is the goodput of a whole epoch with 15 changes, between 384 and 2,048 workers with `ElasticBatchSize` and costs, and up to
   1,024 with fragments? How much of the loss is the harness's own?

The smallest cluster for them has eight workers a core at 2,048: 32 machines of 8 cores, one for the quorum service, and 8 storage servers.
