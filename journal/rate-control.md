# One rate control for a job

## Problem

Each read had its own backoff of 50 ms to 2 s, and only status 429 had one per process. A store that answers 503 to 16,384 workers with 8 reads
each got 655,000 requests in the first second, and then 86,000 a second. `Retry-After` was not read.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Who holds the limit | The coordinator, which hands out tokens; each worker, as a share of the job's rate | Shares. They need no message, work before the join and while a coordinator is replaced, and send nothing to it during an outage. A worker does not learn of another's success, which costs time after the outage. |
| What lowers the rate | Every transient error; 429 and 503 | The two statuses. A refused connection costs the store nothing, and a low rate would delay the recovery. |
| The rule | Additive increase; an interval that doubles with a rejection and shrinks with a success | The latter. A worker sends too few requests for additive increase to converge. Rejections of requests that were already running count once. |
| `Retry-After`, which obstore hides | Ignore it; read through urllib always; one HEAD request through urllib after two rejections | The HEAD request, presigned for S3. A server without the header is asked once in 10 minutes. Signing for GCS and Azure can need further requests and permissions, so they get none. |

## Results

`python experiments/rate_control.py` runs the real `Throttle` in virtual time, once each. The store serves 5,500 requests a second (700 in the last row).

| Workers × reads, outage | Rejections a second, late in the outage | All rejections | Last read, s | Limit, s |
|---|---|---|---|---|
| 16,384 × 8, 30 s | 85,664 → 2,729 | 4,146,894 → 428,875 | 55.0 → **67.3** | 53.8 |
| 1,024 × 8, 30 s | 5,354 → 668 | 200,211 → 32,115 | 32.0 → **34.2** | 31.5 |
| 16,384 × 1, none | | 80,680 → 34,576 | 5.0 → **5.7** | 3.0 |
| 1,024 × 2, none | | 10,056 → 5,982 | 5.0 → 4.9 | 2.9 |

The bold figures are the cost: the simulated store rejects for free, so a storm of retries finds its capacity sooner. The first wave is not limited, since no worker has been rejected yet.

| Tried for the first row | Last read, s |
|---|---|
| A floor of 1,000 requests a second, and a success divides the interval by 4 | 98.0 |
| The same, by 16; back to no limit | 84.7; 83.8 |
| **A floor of 2,000, by 16** | 67.3 |
