# The reference job at full scale

The tables are in [docs/performance/scale.md](../docs/performance/scale.md).

| Target | Result at 964b4ef |
|---|---|
| First step in 2 s | Rows: 10 of 11 resumes (1.2 to 2.2 s). Packed: missed, 2.5 and 2.6 s. |
| 250 MB and 4 requests a worker before it | Met: at most 83 MB and 2.0. |
| Stall 0.1%, no wait over 50 ms | Missed by far: 38 to 89% after 12 of 13 resumes, with waits of up to 23 s. Without those waits it is 0.18 to 0.65%. |
| Commit in 0.5 s | Missed: up to 2.6 s. |
| First launch in 3 s and 6 requests a worker | Missed: 7 and 13 s, 9 and 15 requests. |

## What smaller scales hid

At 1/32 and 1/4 scale, stall was under 0.2%. Both stores had far more requests for each split: the
quarter-scale job had 8 servers, and the full one only 24. In a test with ranged reads, 8 servers gave
1,400 to 2,000 requests/s at any size up to 256 KB, and 770 MB/s at 1 MB. Erasure sets of 4 instead of 8
changed nothing. We assumed that 24 servers would give 5,000 requests/s, and did not test that alone.

## The stall after a resume

What we saw:

- At 91381ba, ten minutes earlier on the same machines, two resumes after a first launch of 85 steps
  stalled 0.19% and 0.27%. They took 1.9 and 2.1 s, and two commits took up to 6.5 s. eda3b79 then moved
  the cache's uploads behind the commit, and held back second-step reads.
- At 964b4ef, the first resume after a launch of 65 steps was as good, and every later one stalled.
  Those launches wrote 20 to 160 MB of cache, against 290 to 860 MB in the good ones.
- The waits were spread over nearly all machines, so no single worker caused them.
- Requests came in bursts of about 3,000 a second that decayed to almost none for several seconds. The
  store was mostly idle while the job waited for its last few reads, and nothing read further ahead.
- One launch ran long enough to recover. It reached 7 steps a second, more than three times the job's rate.

Our reading, which no experiment has confirmed: a resume needs up to 32,768 blocks and as many pages,
which takes this store 30 s or more. A launch that is killed before it has refilled leaves a shallow
cache, so the next one starts behind. It then stays behind, because the read depth grows with consumed
steps and the pace follows the consumed rate, and both are low in a stalled job. We cannot exclude that
eda3b79 or a slower store contributed: the two commits were not alternated.

To try next, first at 1/32 scale with 55 requests/s and a long tail of latencies:

1. Let depth and pace grow with time while the consumer waits.
2. Carry the unconsumed part of the previous run's cache into the next one.
3. Read a page once per machine or job. In this corpus, about 15 lanes share each page.
4. Give a hedge to the read that the whole job awaits, whatever the worker's budget.

## What was not completed

The packed variant had one resume each way instead of three. The rows job was verified up to step 1,036
of 1,398: a launch timeout that we had set too low ended it, and the machines were released while one more
launch was still running. That launch is in no table.
