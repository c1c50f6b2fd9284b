# Slow transforms and long rows

## Problem

A shrink from 32 to 12 workers left each with 1.33 cores of transform, and steps took 0.73 s instead of 0.5. A fixed pool of two stalled a
resume for 11 to 17 s. A source of books cost every rank two books at each start, as its sample rows.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| The pool's stalls | | Two causes. A task's duration omitted the pool's time, so tasks grew to thousands of rows. And each wake-up without capacity extended the demand, whose rows are taken queue by queue, so no round finished. |
| When to grow | While the transform is busy; while it is busy and the lead does not grow | The latter, after 1 s without a spare step or after 5 s otherwise. Every start is busy until it is 60 s ahead. |
| What grows | Threads; processes | Processes, for factories only. A thread helps only without the GIL. A plain callable needs a fork from the loader's creation. |
| The transform that already runs | Keep it beside the new processes; replace it | Replace it. It would compete for the GIL with the thread that feeds the others. |
| The limit | The machine's idle cores; the worker's share | The share: affinity and cgroup quota, divided by the launcher's local workers. All workers of a machine would see the same idle cores. |
| A factory that fails in a new process | Fail the job; stop growing | Stop. The job was valid with one process. |
| Long sample rows | Truncate them; leave them out | Leave them out above 1 MiB. A truncated image or JSON string is another row, and stored digests would differ. |
| Expensive sample rows | A time budget; a threshold | Two rows if both take 0.1 s. A budget would shorten the samples of cheap transforms on a loaded machine. |

## Results

`python -m benchmarks.slow_transforms`: four workers resume from local files, with steps of 0.5 s. The versions before and after these changes
ran at the same time, three times, on a machine with a load of about 100 on 32 cores. The first step includes about 1.5 s of imports.
All rows equal those of an uninterrupted run. Each case shows one change.

| Case | Figure, s | Before | After |
|---|---|---|---|
| `shrink`: growth | Mean of 49 steps | 0.85 to 0.88 | 0.56 to 0.60 |
| | Mean of the last 20 | 0.81 to 0.87 | 0.504 to 0.508 |
| `shrink-pool`: bounded tasks | Slowest step | 16.8 to 19.6 | 2.3 to 2.6 |
| `expensive-rows`, 0.2 s each: a sample of two | First step | 7.2 to 7.9 | 2.9 to 3.1 |
| | Slowest later step | 4.6 to 4.7 | 1.1 to 1.4 |
| `book-source`, 5 s each: no long samples | First step | 11.8 to 13.1 | 1.4 to 2.4 |
| | Slowest later step | 10.2 to 10.6 | 0.52 to 0.56 |
| `book-cursor`: the same | First step | 16.5 to 17.2 | 6.6 to 8.5 |

## Misses

- The first steps after a resume with too little CPU still wait up to 2.6 s, also with a fixed pool, because no results are buffered yet.
- A job that needs confirmations transforms a step of two, its successor's first round and two sample rows before that step: six rows, not four.
  That count is from the code.
- A book at a cursor is transformed again at each resume, and at each move of its split. That is the 5 s of `book-cursor`. Only stored tokens can
  avoid it. They would need a retention that follows the cursors, and a takedown would have to reach them, perhaps by encrypting them with a hash of
  the stored row. Nothing of that is built.
