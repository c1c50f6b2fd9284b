# Hedged requests

## Problem

A resume needs about six sequential requests per worker, and the job waits for the slowest worker. If 1% of
requests take 2 s, about 61 of the 6,144 requests of 1,024 workers are slow, so every resume takes 2 s or more.
One hedge leaves 0.6 slow operations per resume, two leave 0.006. That set the limit at three.

## Experiment

`python -m experiments.storage_requests.compare_hedging`: 1,024 processes, real MinIO behind the fault proxy
(30 ms, 1% at 2 s), all pinned to six cores of a shared machine. Three proxy seeds, policies alternated. The last
row was run later, alone. The floor is 6 x 30 ms, and the median worker took 0.21-0.22 s under every policy.

| Policy | Slowest worker, s | Workers over 2 s | Extra requests |
|---|---|---|---|
| No hedge | 4.16, 2.24, 4.18 | 47, 55, 52 | 0 |
| Three hedges, only after a first latency sample | 2.29, 2.20, 2.28 | 9, 8, 10 | 0.8% |
| One hedge, also on the first request | 0.45, 0.46, 2.18 | 0, 0, 1 | 0.9% |
| Fixed 90, 180, 360 ms, no budget | 0.39, 0.41, 0.40 | 0 | 0.9% |
| Adaptive, first request at 0.15, 0.3, 0.6 s | 0.54, 0.49, 0.42 | 0 | 0.8-1.0% |
| **Adaptive, first request at 0.3, 1.5, 6 s** | 0.55, 0.51, 0.61 | 0 | 0.9% |

The fixed delay looks best until all workers start at once (`--start-window-seconds 0`) and every request is slow:

| Policy | Median worker, s | Slowest worker, s | Extra requests |
|---|---|---|---|
| No hedge | 2.29, 2.38, 2.16 | 4.68, 4.46, 4.13 | 0 |
| Fixed, no budget (an earlier series) | 12.2, 13.8, 10.1 | 14.2, 14.9, 11.3 | 299% |
| Adaptive, first request at 0.15, 0.3, 0.6 s | 4.00, 5.11, 4.09 | 6.48, 7.62, 7.01 | 50-53% |
| **Adaptive, first request at 0.3, 1.5, 6 s** | 3.57, 2.66, 2.94 | 5.77, 5.09, 4.56 | 18-28% |

## Wrong guess

The first version used 0.15, 0.3 and 0.6 s, on the assumption that the budget (8 hedges plus 5%) prevented
amplification. It does over a long run, but a resume is six requests: each process sent all three hedges before its
first answer, and doubled the median time under overload. Spacing the initial hedges out removed over half of the
extra requests and cost about 0.07 s without overload. By calculation, one resume in ten now has a worker whose
first request and first hedge are both slow, and takes about 1.7 s.

About one extra request per process remains. Removing it is the second row of the first table.

## A bug that power loss found

After a hedge failed, the first version kept waiting for the original request. When the MinIO host lost power with a
PUT in flight, commits stalled for 11.2 and 12.6 s although the server was back in about 2 s. The likely cause is a
refused hedge with the original on a dead connection; a unit test reproduces that wait. It now ends 1 s after a
failure, and the retry loop takes over.

## Other decisions

- The delay follows the median. With five samples, a high percentile is the 2 s outlier itself.
- Conditional creates are hedged: a second copy is refused, and the writer compares the stored bytes.
- Overwrites are not hedged. The slow copy of write 1 could arrive after write 2 and restore the old content.
- Not measured: the size scaling (one latency per 2 MiB) and the division of reads of 8 MiB or more into
  concurrent parts. Both assume a per-connection limit that loopback does not have.

## A hedge and the bytes of a tiny epoch

`test_epoch_reads_the_corpus_once` once read 1.113 times a 16-block corpus on two cores, against 1.039
in 28 of 28 other epochs. The excess was about one block, which fits one hedged read; that run did not
record its hedge count. The test now applies the 1.1 bound without hedging, and allows the default
settings at most one further block per hedge.

## The order of answers replaces the latency statistics

The policy above still added load exactly when a resume had overloaded the store, because a latency does not say
whether one request or the whole store is slow. The order of the answers does. A blocking request is now hedged once,
0.3 s after a later request of the same client is answered. The median, the budget and the backoff are gone.

`python -m experiments.storage_requests.compare_bursts --variant NAME --seed N`: MinIO on a shared machine, seeds 0 to 2,
variants alternated, two concurrent reads for each worker and step. *Overload* is 3 steps of 128 workers at 87.5
requests/s, which need 8.8 s. *Tail* is 15 steps of 32 workers at 30 ms, with 1% of the requests at 2 s.

| Variant | Overload, s | Extra requests | Tail, s | Extra requests |
|---|---|---|---|---|
| `no-hedge` | 9.55, 9.35, 9.02 | 0 | 10.78, 14.71, 12.62 | 0 |
| Latency statistics (503a2e6) | 13.58, 14.23, 13.62 | 55-67% | 1.75, 1.52, 1.71 | 0.5-0.9% |
| `strictly-later` | 9.37, 9.32, 9.00 | 0.1-0.8% | 3.76, 7.78, 7.63 | 0.4-0.6% |
| `no-answer-1s` | 12.19, 13.48, 12.86 | 71-78% | 3.94, 2.95, 4.15 | 0.4-0.9% |
| **`default`** | 9.27, 9.31, 9.02 | 0.1-1.2% | 3.93, 2.92, 4.31 | 0.4-0.9% |

- The old policy is better in the tail, by about 0.3 s for each slow request. Read-ahead hides that case at ordinary
  steps, but nothing hides the overload of a resume.
- If "later" is strict, the last request of a step has no later one. Requests that start within 50 ms count as later
  than each other.
- A lone request on a dead connection would wait for the timeout of 30 s. While the store answers nothing, a client
  therefore hedges one request every 5 s. With 1 s, that is a plain timer again. A lone request that takes 2 s is no
  longer hedged, and neither is a hedge that hangs too.
- Not measured: a burst that keeps a worker without any answer for over 5 s. It adds one request a worker in each 5 s.

Read-ahead and commits need no separate clients. Neither obstore's HTTP/1 pool nor the client's thread pool has a limit,
and a test commits while 200 reads hang.

## A store that answers in random order

A distributed MinIO answers a burst in nearly random order, so a quick first answer made its client hedge all other reads.
`python -m tests.simulation.read_load --unordered` reproduces that. These are first steps of 2,048 splits at 850 requests/s, where one
request in 200 takes 5 s more. Each cell has the range of three seeds: seconds; requests per split.

| A read is hedged when it has outlasted | 384 workers | 1,024 workers |
|---|---|---|
| The first later answer by 0.3 s (before) | 4.10-4.16; 1.72 | 3.46-3.73; 1.41-1.43 |
| All later ones, by 8 times their latency over their count, within 0.3 to 1.5 s | 4.02-4.20; 1.09-1.10 | 3.44-4.07; 1.11 |
| The same, up to 2 s | 4.63-4.76; 1.08-1.09 | 4.33-4.55; 1.06 |
| **All later ones, by 8 mean intervals between their answers, within 0.3 to 1.5 s** | 4.30-4.38; 1.16 | Not run |
| The same, by 16 intervals | 4.08-4.19; 1.07-1.08 | Not run |

The second rule delays every hedge on a store that answers in order: 384 workers on the slow store took 4.53 s instead of 3.09.
There, a client's answers arrive together, so the intervals tell the two kinds of store apart. With 16 intervals, one ordered
run of three lost 0.6 to 0.8 s more than with 8. A worker with two splits has only one answer, and still waits the 1.5 s.

A lone read on an idle store waited 5 s for its hedge, which is longer than the 4 s for which it is urgent. That failed a simulated
test once the random draws had moved. The wait is now 8 times the client's last latency, within 1 to 5 s.
