# Refilling on a timer

The reference job allows its slowest rank 0.5 ms a step in `next()` and `save_checkpoint`, and it took 0.6 to 1.4 ms.
The median call took only 0.16 ms. Every second call woke the refill thread. That thread could preempt the consumer and block on the
GIL, and the core then went to another process. It also started each rank's refill just while the others were in `next()`.

The figures are from a smaller job with the same loop: 8 workers on 2 cores, 64 local rows of 16 KB each per step, and 41 or 61 steps of 0.5 s.
The machine's other cores were busy.

| Design | Slowest rank, mean us a step | Longest call, ms |
|---|---|---|
| `next()` wakes the refill thread (1cdd7a9) | 1,257, 1,378, 1,946, 1,864 | 16-24 |
| Today's code without the next two changes | 1,689 | 36 |
| Only `SCHED_BATCH` for the refill and pipeline threads | 296 | 1.5 |
| Only the timer | 270 | 0.6 |
| Both | 274, 268, 217 | 0.4-1.5 |
| Both, and the refill frees the consumed batches | 157 | 0.5 |
| Packed, before; now | 1,378; 255 | 15; 1.4 |

The timer fires 0.3 steps after the predicted call at which a refill is due. `next()` still wakes the thread in a run's
first two steps, if the consumer is ahead of the prediction or has paused, and for steps under 2 ms.

We had expected only the timer to help, but either change removes most of the stall. The timer also works outside Linux
and leaves no system call in `next()`. `SCHED_BATCH` remains only on the trainer's refill thread, for the mispredicted steps.
On the pipeline thread, read threads and a transform's subprocesses inherited it.

Freeing batches in the refill was committed and then removed. Review showed that up to 154 consumed batches stayed
alive, and a loop can have moved their tensors to a GPU. About a third of a median call is thus still freeing the previous batch.

## Resume blocks ahead of the consumer

On an object store, the pipeline woke every 4 steps to renew the blocks that a checkpoint names, and each wake-up ran a whole refill.
A refill now computes them for every fourth step up to the next refill. Asking the pipeline at each save was rejected by reasoning,
because a slow transform call would delay the commit.

`python -m benchmarks idle_worker --versions CHECKOUT`, in CPU ms a second. Both versions ran at once.

| Case | 1cdd7a9; now, one job | 1cdd7a9; now, two jobs at a load average of 50 | Threads now, median (range): rank 0; others |
|---|---|---|---|
| S3 | 2.69; 2.42 | 2.82; 2.66 | 13 (12-15); 8 (6-10) |
| S3, with a transform | 3.56; 2.34 | 3.72; 2.60 | 17 (17-23); 11 (11-19) |
| Local | | 1.97; 1.96 | 8; 5 |
| Local, with a transform | | 1.79; 1.84 | 12; 9 |

The timer by itself added 0.1 to 0.3 ms a second, probably because its thread wakes with colder caches. Ending the trainer's idle transform
thread saved one thread and was reverted: a transform can hold state that is bound to its thread, such as an SQLite connection.

Once a pipeline has built the job's last step, it renews no blocks, so a resume within the last minute reads index pages first.
