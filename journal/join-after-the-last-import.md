# Why the join ends seconds after the last import

At 1,024 workers, the data reads of a resume began only after the last rank's import. That looked like a barrier, but is none: two
more interpreters must start first. The `Loader` constructor starts the coordinator process and each pipeline process. Each imports
about as much as the trainer (430 and 400 modules, against 573), on cores that all of a machine's workers share.

The requests of a launch of 32 workers on 4 busy cores, from `benchmarks.reference_job`:

| Seconds | Event |
|---|---|
| 2.3 | One read of the index root |
| 3.5; 4.1 | Rank 0 has imported; the last rank has |
| 4.3 | Rank 0 publishes its address. |
| 5.1 | It has read the log. |
| 6.39 | The coordinator process answers for the first time, and writes the marker. |
| 6.44 | The marker check, and the first data reads |
| 6.6; 6.7 | The start record; the probe of conditional create |
| 6.9 | All have joined. |

Shared roots, the lookup's backoff and the marker check cost almost nothing. The coordinator's start is 2.1 s of the last 2.8.

## Changes

64 workers on 4 busy cores, alternated, in a first launch and two resumes:

| | a5247db | Before these changes | After |
|---|---|---|---|
| `HEAD` of a marker | 63, 63, 63 | 63, 1, 63 | 1, 1, 1 |
| All `HEAD` under `coordinators/` | 125, 166, 188 | 63, 1, 63 | 1, 1, 1 |
| From the start record's request to the probe's, s | 0.1, 0.1, 0.1 | 0.3, 0.2, 0.4 | 0.2, 0.0, 0.0 |
| Requests of botocore in the first launch | 0 | 1 | 0 |
| From the address to the coordinator's first answer, s | 3.7, 4.1, 4.3 | 5.4, 4.0, 3.9 | 3.9, 4.7, 3.5 |
| From the last import to the join's end, s | 4.9, 4.8, 6.1 | 5.4, 6.2, 6.6 | 1.8, 5.5, 3.4 |
| Lost time, s | 16.2, 15.8, 18.0 | 16.8, 16.5, 18.6 | 15.9, 16.2, 16.1 |

- A local leader released the address to its followers 3 s after it appeared, so with a slow coordinator each checked the marker
  itself. It now waits 20 s longer while its own connection is open and unanswered.
- The probe runs together with the start record, except in a new location. Each waited behind the first data reads.
- Rank 0 listed the addresses while it published its own. If the write overtook an empty listing, confirming that listing imported
  botocore, and the start record waited. It now publishes first.

The last two rows vary with rank 0's turn among the imports, and show no gain beyond that. **The aim of 0.5 s is missed.** With 128
workers on 32 cores, two resumes joined 1.5 and 1.6 s after the last import, and had their first batch 1.8 and 2.0 s later.

What stands in the way is the second round of imports. Joining inside rank 0 and [moving the coordinator](coordinator-process.md)
afterwards would end the join early. Reads would still wait for the pipeline processes, unless the trainer makes the first ones or
one process per machine forks them. Importing them at a lower priority was tried, but its runs were too short to give a figure.
