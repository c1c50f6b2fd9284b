# Recording a job's timeline

## Problem

`status` showed one moment. Nothing gave the step rate or the goodput, and a rank that took four times as long in every step was not named.
Recording them must add neither store requests nor work in `next()`.

## Where the history goes

| Option | Result |
|---|---|
| An object per worker, or per interval | Not built. The first grows with the workers, and the second with the duration. |
| A bounded history in the run's status snapshot | Chosen. It is written every 5 s anyway. After four simulated hours with 3,000 stalls, it has under 20 kB. |

Workers add seven totals to heartbeats, pings and plan requests. The coordinator needs 3 µs for each, and 33 ms every 5 s to compare 16,384 workers.
A group's last seconds are lost, because a further write would delay the resize.

## Finding a slow rank

In lock-step, every rank has the same time between two `next()` calls. Only where it spends that time differs, so a worker samples its training thread
and counts the samples in a collective call. Its timer could not do that: it fires each second, and would alias with steps of a second.

| Statistics | Twice as slow | 1.25 times |
|---|---|---|
| One window with a half-life of 60 s | About 40 s, in a real job | Never, by calculation |
| Half-lives of 20 s and 600 s | 25 and 35 s in two runs of that job, and 30 s simulated | 250 s, simulated |

In simulations of 30 minutes, 1.15 times was never named, and neither was any of 1,000 equal or nearly equal ranks.
A lock-step job whose ranks wait in `backward` or for a CUDA stream has no such samples, and its slow rank stays unnamed.

**The first version crashed a trainer** with a segmentation fault, once in three runs of the test suite. It disabled garbage collection only for `sys._current_frames`.
In Python 3.11, `f_back` can start a collection too, and if that releases the GIL, the sampled thread leaves the frame. The collector is now disabled for the whole walk.
The stall message of release 0.2 had the same race.

## Cost

Two workers with steps of 0.2 s, three runs of each version side by side on a loaded machine. They cover the first 24 s, in which a worker takes four samples a second instead of one.

| | Before | After |
|---|---|---|
| Static: CPU of the trainer's process, ms/s | 3.9-4.4 | 5.0-5.1 |
| Static: median `next()`, µs | 112-117 | 113-116 |
| Elastic: CPU, ms/s | 5.9-6.6 | 7.0-7.2 |
| Elastic: median `next()`, µs | 130-134 | 130-136 |

## What the screenshots showed

`python -m benchmarks.job_report` runs the job.

- One hang of 9 s made its rank "slow" for the next 20 s. Reports during a stall no longer count.
- A stall was attributed to the last rank that reported it, which had only waited. It now keeps the rank that was named most often.
