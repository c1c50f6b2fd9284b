# Journal

Each entry records one design decision: the problem, the options with their numbers, what failed, and the choice.
An entry describes the code at its time, and later ones can replace it. The [manual](../README.md#documentation) describes the present.

[`bugs/`](bugs) has a short report for each bug, with its cause and its fix. Rejected designs that still run are in [`experiments/`](../experiments/README.md).

## The order

- [The shuffle of order version 2](shuffle-lanes.md)
- [Merge cursors by owner, and rebalance instead of truncating](merge-and-rebalance.md)
- [Stalls at the ends of source epochs](epoch-ends.md)
- [Tails and mixtures in order version 2](tails-and-mixtures.md)
- [A future schedule entry changes no earlier step](future-entries.md)
- [An elastic batch size that leaves the order alone](elastic-batch-size.md)
- [Weights that change in a running job](live-weights.md)
- [The validation loss of the real layout](validation-loss.md)

## Packing

- [Packing and mixing on the same cursors](packing-and-mixing.md)
- [Best-fit packing](best-fit-packing.md)
- [Whole documents and several fields](whole-documents-and-fields.md)
- [Payloads and context parallelism](packed-payloads.md)
- [Long rows at a cursor](long-rows.md)
- [The path of packed tokens, and columnar blocks](token-path.md)

## Balanced steps

- [Assigning a step's items by cost](assignment-by-cost.md)
- [The exchange](exchange.md)
- [Megatron and torchtitan at any worker count](fixed-shapes-at-any-worker-count.md)

## Resizing in place

- [Resizing in place](resizing.md)
- [The step log](step-log.md)
- [Groups in the commit log](group-log.md)
- [Moving a split](moving-splits.md)
- [The worker of an elastic job](elastic-member.md)
- [How elastic workers find and reach their coordinators](elastic-transport.md)
- [Machines that only transform](split-servers.md)

## Checkpoints and changes of a job

- [The commit log and the start of a run](commit-log.md)
- [Group commit](group-commit.md)
- [Where cursors become durable](cursor-objects.md)
- [Reading a long commit log](long-checkpoint-histories.md)
- [A resume's listing of the bad-row objects](bad-row-listing.md)
- [A save names its last trained batch](last-trained-batch.md)
- [Changing a job](changing-a-job.md)
- [Skips as rows](skips-as-rows.md)
- [One identity of a row](row-identity.md)
- [Rows lost around the commit protocol: locations, launchers and loops](locations-and-loops.md)

## Launches and coordination

- [Finding the coordinator on a store with locks](rendezvous.md)
- [Rendezvous requests per machine, not per worker](rendezvous-requests-per-machine.md)
- [Why the join ends seconds after the last import](join-after-the-last-import.md)
- [What a cold resume waits for](cold-resumes.md)
- [Launches with 500 sources](many-sources.md)
- [The error of a failed launch](failed-launches.md)
- [The coordinator in a process of its own](coordinator-process.md)
- [One coordinator for 16,384 workers](coordinator-scaling.md)
- [Disconnected states without a deadline](connection-states.md)
- [Silent peers, exit codes and launch identity](silent-peers-and-exits.md)
- [Agreeing on a stop step](stop-agreement.md)

## The pipeline

- [A rank's data path as arrays](array-data-path.md)
- [The cost of a row, from a flat loop upward](row-path.md)
- [One table for the rows of open blocks](row-table.md)
- [Resuming with 16 open blocks per split](row-cache.md)
- [The read policy](read-policy.md)
- [Waking the pipeline on events](event-driven-pipeline.md)
- [Refilling on a timer](refill-timer.md)
- [The pipeline process](pipeline-process.md)
- [What the pipeline process costs](process-boundary.md)
- [One kind of child process, link and election](one-ipc-layer.md)
- [Memory locality of shuffled rows](memory-locality.md)
- [Small sources, fast steps and slow workers](steady-state.md)
- [Speed of the prefetch pipeline](loader-speed.md)
- [What remains of the loader's cost, and the targets of 0.2](step-cost.md)

## Transforms and bad rows

- [Running transforms](transforms.md)
- [Transform factories, and checking a copied transform](transform-factory.md)
- [Where a plain callable runs, and how results are copied](plain-callables.md)
- [Slow transforms and long rows](transform-pool.md)
- [Measurements for release 0.3](measurements-0.3.md)
- [Arrow tables, and the cost of a result](table-transform.md)
- [Where `collate` runs, and who owns its result](collate-contract.md)
- [Declared errors, and a second host for every failure](bad-row-contract.md)
- [Telling bad rows from host faults](bad-row-verdicts.md)

## Storage

- [Store clients: threads, errors and durability](storage-clients.md)
- [Credentials and endpoints](credentials-and-endpoints.md)
- [Hedged requests](hedged-requests.md)
- [One rate control for a job](rate-control.md)
- [Throttled stores, and a large data location](throttled-stores.md)
- [A slow link to the store](slow-links.md)
- [Slow uploads, and the write limit of GCS](write-limits.md)
- [Who gets the error of a store outage](read-errors.md)
- [Sizing the store before a job](store-sizing.md)

## Formats

- [File selection](file-selection.md)
- [Random access to compressed JSON Lines](compressed-jsonl.md)
- [Splitting and decoding JSON Lines](json-decoding.md)
- [Small blocks from Parquet and Arrow files](columnar-blocks.md)
- [Reading CSV and TSV](csv.md)
- [Token files, MDS and WebDataset](token-formats.md)
- [What other tools write into token files](token-file-writers.md)
- [Tables are read through their own libraries](table-libraries.md)
- [Lance, partition columns and hf://](table-formats-and-hub.md)

## The index and its build

- [Index layout and building](index-layout.md)
- [Index version 2: small blocks, copies by default and packed pages](index-version-2.md)
- [Concurrent builds lost a published build](index-log.md)
- [An index's memory on a worker](index-memory.md)
- [Damaged indexes, and servers without ETags or ranges](index-recovery.md)
- [The shuffled copy](shuffled-copy.md)
- [How the shuffled copy stores rows](copy-encoding.md)
- [The cost of indexing](indexing-cost.md)
- [The speed of a first build](build-speed.md)
- [Leases in a distributed build](build-leases.md)
- [Appends that cost what they add](appends.md)
- [Growing a job, and deleting the originals](growing-a-corpus.md)
- [Training before the build ends](training-during-a-build.md)

## Matching and deleting rows

- [Key columns](key-columns.md)
- [Keys of every row](row-keys.md)
- [Keys of every row: a first attempt that leaked rows](row-keys-first-attempt.md)
- [What the first test of row keys found](row-keys-first-test.md)
- [What exact rebuilds and takedowns cost](costs-of-row-keys.md)
- [Rows that move between files](moved-rows.md)
- [New chat shards were refused for their shared prompts](shared-prompts.md)
- [A complete and verified takedown](complete-takedown.md)
- [Takedowns in the shuffled copy](copy-takedown.md)
- [A takedown that costs what it removes](takedown-cost.md)
- [A job remembers its takedowns](takedown-records.md)

## Trainers

- [Trainer integrations](trainer-integrations.md)
- [Inputs that agree with the trainers' own data paths](trainer-inputs.md)
- [One set of rules for the trainers' models](trainer-model-rules.md)
- [Balanced steps in trainers](balanced-trainers.md)
- [Keeping model and data at one step](model-checkpoints.md)
- [Model checkpoints on an object store](model-store.md)
- [The checkpointer saves the scheduler as it is](scheduler-contract.md)
- [Adapters for Megatron and torchtitan](megatron-and-torchtitan.md)
- [Training under torchft](torchft.md)
- [Global arrays and Orbax for JAX](jax-arrays.md)
- [JAX processes all trained on the same rows](jax-ranks.md)
- [Ray Train](ray-train.md)

## Commands

- [Answering an operator's questions](operator-commands.md)
- [Wrong exit codes and output of commands](command-exit-codes-and-output.md)
- [Naming the cause of a stall](stall-causes.md)
- [Recording a job's timeline](job-report.md)
- [Checking a job from its workers' logs](verification.md)
- [Verifying billions of rows](verify-at-scale.md)

## The source

- [The layout and size of the source](layout.md)

## Tests and independent checks

- [Deterministic simulation of the protocol](simulation.md)
- [Fault injection with real processes and machines](fault-harness.md)
- [Checking random job histories](history-check.md)
- [The independent promise check](promise-check.md)
- [An independent check of the contracts](contract-check.md)
- [Checking assumptions and installation before the release](assumption-check.md)
- [The independent check of the exchange](exchange-check.md)
- [The independent check of resizing in place](resizing-check.md)
- [The independent check of release 0.3](release-check.md)
- [Test runs of the Megatron and torchtitan adapters at 503a2e6](trainer-test-runs.md)
- [Checks of release 0.3](release-0.3.md)
- [Design review](design-review.md)

## Measurements

- [Measurements before release 0.3](measurements-before-0.3.md)
- [Goodput](goodput.md)
- [Resizing in place: measurements](resizing-measurements.md)
- [The time that a change of the group costs](join-latency.md)
- [Two stalls of elastic jobs on slow stores](elastic-stalls.md)
- [Goodput over whole epochs](goodput-under-churn.md)
- [The life of a corpus](corpus-lifecycle.md)
- [New kinds of job, beside their peers](new-kinds-of-job.md)
- [The reference job](reference-job.md)
- [Resumes on one machine](one-machine-resumes.md)
- [Resumes of other loaders on the slow store](peer-resumes.md)
- [The job on a thousand machines](scale-run.md)
- [What the fixes cost a job](costs-of-the-fixes.md)
- [The baseline for speed work](baseline.md)
