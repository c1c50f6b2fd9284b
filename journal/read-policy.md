# The read policy

## Problem

About 60 constants decided when a read started: a pacer that paused on latency, three ramps, a hold until the first
confirmation and a pause during commits. They all followed the measured consumption, so a stall lowered the depth, the rate and
the concurrency together. The error of a failed read-ahead was stored, and raised hundreds of steps after the store had recovered.

## Decision

`reading/read_policy.py` has two classes of read. An urgent one starts at once and does not depend on the measured rate alone. Read-ahead is spaced evenly.

- **Why read-ahead is spaced at all.** The starting design had only a window of 8 requests per worker. At 1,024 workers, all 2,048
  requests of 1 MiB then start together, which is 4.7 s of the slow store's bandwidth. The second such wave falls on step 20, the
  first checkpoint. This is arithmetic; the unspaced variant was not run. Ten times the consumed bandwidth refills every split
  before its first request is used up, and stays under the slow store's limit.
- **Ranks take turns.** Lock-step ranks would otherwise start their first read-ahead at the same instant.
- **Read-ahead begins with the second step,** which a lock-step rank takes only after all ranks had their first. That replaced the hold
  on the planner's first confirmation.
- **Requests grow along the lane, block by block.** The earlier code planned 192 further rows per queue to find adjacent blocks. For
  1 MiB of 500 B rows that would be 7,000 rows at each pass. A block now records its lane's direction and remaining rows.
- **A failed read is repeated after the next step.** It is raised only if the consumer has waited during a whole attempt.

## Simulation

`python -m tests.simulation.read_load` runs the real scheduler of 1,024 ranks in virtual time, on the slow store with a log-normal
latency and one request in 200 delayed by 5 s. The first step took 3.09 s and 2,073 requests (the limit is 2.93 s). The next 239 steps waited
0.16 s in all, and full queues needed 24 requests a second.

Its slowest commit took 5.0 s. A commit's write is the only request of its client, so no later answer ever triggered a hedge.
Conditional writes are now hedged by a plain timer. Only the coordinator writes, so that cannot double a burst.

## Request sizes

At first every request after the first step had 1 MiB. The simulated drop to a fifth of the bandwidth passed, but it came at step 20.
On real stores it came 10 s after the launch, near step 12, and the job stalled for 29% (one machine) and 48% (a cluster): all 2,048 second
requests, 2 GB in all, fell due within 13 s. A request now covers 20 steps plus those that remain until its deadline.

| Step of the drop | Simulated wait with 1 MiB, s | With growing requests, s |
|---|---|---|
| 4 | 11.6 | 0 |
| 10 | 4.0 | 0 |
| 20 | 0 | 0 |

A commit takes about 7 s in each of these runs, because read-ahead at ten times the consumption exceeds the reduced bandwidth.

That sufficed at 32 and 384 workers. With two splits per worker, as at 1,024, the cluster still stalled for 15%: the window of 8
requests limits nothing there, so read-ahead queued in the store. Simulated waits in seconds, for 128 such workers on an eighth of the store:

| Read-ahead rate over consumption | 10 | 7 | 5 | 4 |
|---|---|---|---|---|
| Drop at step 4 | 20.3 | 6.5 | 3.2 | 0 |
| Drop at step 12 | 7.3 | 2.8 | 0 | 0.4 |

The factor is now 4, which fills two minutes of steps in 40 s. A store with less than four times the consumed bandwidth can still
stall such a job while its queues fill. Feedback from latency would address that, but was the part of the old pacer that misbehaved.

## A packed job's wait near its tenth step

We had blamed the size of the first requests. The cause was feedback between ranks. A rank with at most two *confirmed* steps made all
its demanded reads urgent, up to a minute ahead. One late rank holds back the confirmation of all, so all did that at once, and the
late rank's read queued behind theirs. A rank now counts its own ready rounds. `read_load 384 42 --packed` waited 2.19 s with a peak of
1,415 requests/s before, and 0 s with 350 after.

Two smaller changes came with it, and were not timed alone. Ranks took turns only for their first read-ahead, so later groups started
together, and a simulated commit queued for 0.35 s behind one. They now take turns whenever their queue was empty. And a split whose
segment ended in its second step sent that read alone, after the first step. Sources with one lane now plan five steps at the start.

## Pages of a source with 16 lanes

Each worker needs most pages of a 45 GB index, and read them one by one. It now reads the whole table if that has at most 128 KiB per
lane. At 40 TB it does not, but there few lanes share a page. `reference_job --launches lanes` with a version 2 index, on the slow store
and 7 to 9 cores of a shared machine; one resume of 24 workers each:

| | Page requests | Lost time, s | Over 49.8 s, the store's time for 32,768 lanes and 2,119 pages |
|---|---|---|---|
| 077578f | 23,463 | 67.9 | 1.36 |
| 7c5f421 | 24 | 39.9 | 0.80 |

The resumes began at steps 80 and 140. A ratio below 1 is possible because the store also works during the steps, and lanes in adjacent
blocks share a request.
