# Training before the build ends

**Problem.** A first build of 40 TB takes 220 to 420 CPU hours, and the first step of the usual order reads 99% of its groups. The first step should come within five minutes
at any corpus size, and the order must not depend on whether the build had finished.

## Design

The files are divided into *partitions* that grow eightfold: 128, 938, 7,500 and 60,000 files in all. Each is published as an ordinary append, and epoch 0 reads them in turn.

| Question | Choice | Rejected, and not built |
|---|---|---|
| What is a partition in the order? | A *pass*, which fractional epochs already have. Tails, cursors, the step log and checkpoints stay as they are. | A hidden source for each: the sources are fixed at the start, a single source becomes a mixture, and later epochs stay partitioned. Padded positions with a size that is fixed in advance: a compressed file has no bound on its rows. One endless pass: a change of weights moves suffixes, which lie in unbuilt partitions. |
| Who learns of the next one? | Workers, who put it into the summaries that end a pass. They answer once it is published, so the planner needs no I/O and no new state, in static and elastic jobs alike. | Polling in the planner, which runs in three kinds of process without an index. Reporting it as soon as it is known makes the phases depend on timing. |
| How is it built? | By the code of an append, so takedowns, copies of erased rows, keys, leases and recovery need nothing new. | Previews of one first build would read each file once, but a takedown between two previews would have no history to check later files against. |
| Row IDs | Files are ordered by partition, and segments keep their length. Each build is then a prefix of the next, in row IDs, stored positions, blocks and pages. | Sorted paths renumber all rows at each partition. |
| The job's fingerprint | That of the last build, chosen with the first. The phase records each partition's own, which every worker checks. | The plan's key: excluding a damaged file of a later partition would end the job. |
| Exclusions, and comparisons with other sources | They need all files, so such a job waits for the whole build. | Resolving them again in a running job. They are constant during a run, and a mistake delivers an excluded row. |
| Growth | Eightfold, counted from the end, so the last partition has 7/8 of the files. | Doubling leaves half, which should cost validation loss, and needs ten partitions. |
