# Small sources, fast steps and slow workers

[The manual](measurements-before-0.3.md#hard-cases-at-every-step) has the results.

## Twenty small sources at a round trip of 50 ms

Real jobs took 0.77 s a step where [the simulation](epoch-ends.md) predicted 0.52. The simulation has no bad rows. A step has about nine exchanges with the planner, and in a real job
each new round also waited two round trips for the verdicts on its bad rows, as did each epoch of a small source with one.

| Change | Round trips saved for each step, as counted |
|---|---|
| While a phase ends, ranks transform the large sources' next rounds. A phase change waits only for the tasks of the sources that it moves. | 2 |
| All workers learn of a small source's confirmed failures, unless the transform has a context. | About 3 |
| If only new tails lacked items, a static job's planner ends their phase at once. | 1.7 |

They were not timed one by one. Together they took the step from 0.90 to 0.81 s at a load of 30 to 50, in one run each. None changes the order.
The last let a finished worker leave while a peer still needed its verdict; the simulator found that, and `Planner.evaluated_round` prevents it.

**The target of 0.52 s is missed.** A trace shows seven exchanges for each step: five ends of epochs and two requests for lengths. That is 0.35 s of latency. Each also costs the slowest
worker 20 to 60 ms on a busy machine, spread over the schedule, the new layout and the plan. An elastic job also writes each of its seven phases to the store before its owners see it, and is no
faster than 0.2. Both need a planner that knows the next epochs' row lengths in advance, and can so decide many phases at once. Workers would have to evaluate an epoch ahead. That was not built.

Ending all of a round's epochs in one phase would leave their slots empty, and cost these sources an eighth of their weight.

## 512 rows every 10 ms

Steps take 14 to 16 ms, and 35 in 0.2, with three jobs on 20 cores. One thread at a time decodes, transforms and pickles, and the transform had 47% of that GIL before
[vectors avoided pickle](table-transform.md). We have no profile of the final version on a quiet machine. The exchange moves nothing here.

## A shrink with `elastic=True`

Steps took 0.81 to 0.92 s in three runs at a load of 100, and 0.51 in a static job. The pools of the workers grew at different times, so the late ones counted as slow and lost their splits, and each
move stalled a job that had no lead. The usual speed is now the lowest of the last 15 s. With that, and 32 instead of 8 tasks that may wait for verdicts, one run took 0.52 s and moved nothing.
Those pools still grew to eight processes where two suffice. The slow workers were measured before this change; one later run of `slow-worker-20` took 0.506 s.
