# What exact rebuilds and takedowns cost

The old release and the new indexer, which was 1816e06 with the changes of 02061c1 and 9d3644a, ran alternately, three times each. Nothing was
tuned. The machine had 32 cores and a load average of 100 to 810, so compare the CPU times. The
[manual](measurements-before-0.3.md#builds-rebuilds-and-takedowns) has the commands, the memory and the sizes.

| Rows × text bytes, files | Command | CPU s, 4c9f779 | CPU s, new | Wall s, 4c9f779 | Wall s, new |
|---|---|---|---|---|---|
| 40,000 × 200, 100 | First build | 1.4, 1.3, 1.5 | 2.4, 2.5, 2.6 | 1.8, 1.7, 1.7 | 4.2, 4.1, 3.4 |
| | Rebuild | 0.8, 0.8, 0.8 | 0.8, 1.0, 1.0 | 1.1, 1.0, 1.1 | 1.6, 1.5, 1.6 |
| | Takedown | 1.3, 1.1, 1.3 | 1.3, 1.1, 1.3 | 1.3, 1.4, 1.4 | 1.6, 2.1, 1.8 |
| 400,000 × 200, 100 | First build | 3.5, 3.7, 3.9 | 11.8, 11.1, 11.6 | 4.1, 4.5, 4.7 | 14.4, 14.0, 13.1 |
| | Rebuild | 1.1, 0.9, 1.0 | 1.3, 1.3, 1.4 | 1.0, 1.3, 0.8 | 1.7, 1.8, 1.6 |
| | Takedown | 1.3, 1.2, 1.4 | 1.4, 1.4, 1.3 | 1.4, 1.8, 1.2 | 1.7, 1.6, 1.6 |
| 10,000 × 16,000, 100 | First build | 2.4, 2.1, 2.5 | 2.9, 2.8, 2.7 | 2.9, 2.5, 3.3 | 4.0, 4.1, 4.2 |
| | Rebuild | 0.9, 0.7, 0.8 | 1.1, 0.9, 1.0 | 0.9, 0.9, 1.2 | 1.3, 1.4, 1.0 |
| | Takedown | 1.2, 1.2, 1.3 | 1.4, 1.2, 1.4 | 1.4, 1.4, 1.6 | 1.9, 1.5, 1.7 |
| 120,000 × 200, 60,000 | First build | 29.2, 21.1, 23.7 | 163.3, 157.6, 155.2 | 38.2, 23.9, 25.5 | 611.1, 375.9, 407.0 |
| | Rebuild | 7.0, 6.3, 5.3 | 33.2, 41.4, 48.0 | 8.0, 6.1, 4.9 | 41.7, 44.0, 55.2 |
| | Takedown | 2.9, 2.3, 2.9 | 5.6, 7.0, 7.6 | 3.3, 2.0, 2.4 | 6.3, 6.5, 8.4 |

A first build takes about 20 µs more CPU time per short row, and 2 ms more per file. With 60,000 tiny files, a build and a rebuild take over six
times the median CPU time, and a takedown 2.4 times. The [later fixes of takedowns](bugs/file-moved-in-two-builds.md) were not measured.

`benchmarks.indexing_cost` ran on 2 GB of real text. A cell has the median, with the range of the CPU times.

| Rows | Release | CPU s/GB | Peak MiB | Index over files | Rebuild with 1% more files, share of CPU time |
|---|---|---|---|---|---|
| 16 KB | 503a2e6 | 10.7 (8.9-10.9) | 43 | 1.11 | 97% |
| | 4c9f779 | 18.7 (17.4-20.9) | 143 | 1.12 | 1.1% |
| | New | 19.8 (19.1-22.7) | 164 | 1.13 | 1.6% |
| 500 B | 503a2e6 | 7.5 (7.4-7.7) | 41 | 1.11 | 98% |
| | 4c9f779 | 19.4 (19.4-20.5) | 131 | 1.45 | 0.9% |
| | New | 46.5 (46.2-48.2) | 181 | 1.71 | 4.0% |

Chats cost more, because every value is hashed. A first build of 100,000 generated chats of 5 to 41 messages, in two files, took 29.7, 21.6 and
23.5 CPU seconds instead of 5.1, 5.2 and 5.7, and 263 instead of 106 MiB. Its keys added 7.2 MB to an index of 131 MB.
