# Verifying billions of rows

**Problem.** `verify` held every logged entry and every expected row in one process: 2,155 MiB for 48 million rows, and so about 105 GB for 2.4 billion.
Only its parsing was parallel.

**Decision.** Logs and expected rows become column files in `TMPDIR`. Checks of steps run as tasks over ranges of steps. For the checks of rows, a
lineage's entries are first sorted into buckets of row IDs, and each task counts one range with the former dense arrays.

| Option | Verdict |
|---|---|
| Compare sums of hashes for each epoch | Needs no sort, but names no row, and cannot express partial epochs, dropped rows or changed exclusions. Not built. |
| Memory-mapped arrays | Keeps the code, but the pages count as resident, random updates of 10 GB of counters thrash, and it stays serial. Not built. |
| Each task of row IDs reads all logs | Quadratic: 1,100 tasks would each read 2.4 billion entries. Not built. |
| **Column files and one sort** | Linear. A column is stored as differences from its minimum, and a constant one takes no space. |

Three results could still grow with the rows:

- **Missing rows.** A partial or unfinished epoch lacks billions. The checks need only their lengths, so equal ones merge into weighted groups. Rows that
  `drop_last` names, and five examples, stay single.
- **Split sequences.** One pass counts each split's entries by task. A second sums a hash of each entry and its position, up to the shorter sequence.
- **Checkpoint events** recur with the steps on every rank, and so stay on disk too.

## Is it as strict?

The old and the new verifier both checked each job of `tests/verification`, and three random corruptions of each, with tasks of 23 to 2²¹ rows. Of 972 pairs
of reports, 774 with violations, 967 had the same summaries, violations and counts. In the other five, the new one refused a batch whose lists differed in length, which
the old one reported as a wrong step size. The tests now use tasks of 200 rows, so that every check crosses task boundaries.

## Cost

| Rows | Version | Processes | CPU s | Peak MiB of a process |
|---|---|---|---|---|
| 6 million, three alternating runs | d269caeb | 1 | 31.2-32.1 | 501 |
| | Now | 1 | 33.1-34.3 | 251 |
| 24 million | Now | 32 | 168 | 230 |
| 240 million, in 62 s | Now | 32 | 1,474 | 234 |

No job of 2.4 billion rows was verified. The main process would add about 120 MB for its bad rows, and 40 MB for the tasks' bucket offsets, by calculation.

Five sixths of the time are the expected rows: Python's `json` and a digest for each row, at 4.5 µs. That parser stays, because it is not the loader's.
