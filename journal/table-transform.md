# Arrow tables, and the cost of a result

## Problem

Throughput was about that of the best peer, and far lower with a transform. The target is twice the peer's, with no case below it. Pickling each result, and the
fork for plain callables, had made a short row with a transform cost 28 µs instead of 0.2's 19, at a load of 50.

## Decision: removed before its release

`TableTransform` was in the package from 63ccca2a to ce95a865. Its last chance was a realistic use: the GPT-2 tokenizer on batches of rows of 500 B, padded to 128 tokens,
and a consumer that takes one NumPy matrix a step. [The experiment](../experiments/README.md) alternated both three times at a load of 20 to 70, with equal tokens:

| CPU µs a row | All processes | The trainer |
|---|---|---|
| `TransformFactory` with `batch_size=256` | 304, 328, 353 | 21, 25, 27 |
| `TableTransform` | 316, 290, 316 | 11, 5, 6 |

The tokenizer takes nine tenths of either, and the totals overlap. The trainer saves about 4 ms a step of 256 rows, partly in its prefetch thread. That does not pay for 450 lines,
a second path through the row processor and a public class that has already had one wrong answer (1.5 delivered as 1).

## The batched path

A `TableTransform` is a row transform with a fast path. Calling it with a row defines the result, and the fast path only accepts rows. A row that does not fit
the schema, is masked, or is found by bisection after an exception takes the usual calls and the second worker's verdict. No order or stored format changes.

| Question | Choice | Rejected |
|---|---|---|
| Types | A declared schema | Inference, with which a row's value would depend on its task, and so on timing |
| JSON | jiter, then Arrow: 0.80 + 0.34 µs | Arrow's parser: 0.63 µs, but it rejects other rows |
| Strings of Arrow and Parquet files | A list view over the blocks' addresses, after a check of its bounds: 0.68 µs | Joining slices: 1.48 µs |
| A step | A slice of its task's table if the rows are consecutive: 10% faster | Always `take` |

**It gained nothing on the benchmark,** whose consumer converts every value to Python, as it does for the peers.
Tables reach 0.82 of the rows' speed without a transform, and 0.78 and 0.94 of a factory's with one.
The geometric mean is 0.83 of the best peer's, where 0.2 has 0.85 in the same runs. Without a transform, the speed is 1.05 of 0.2's.

## What stands in the way

| Short Arrow rows, share of the samples | Rows | Tables |
|---|---|---|
| Planning, opening blocks, assembling steps | 30% | 20% |
| Fetching each row from one of 4,096 open blocks | 16% | 14% |
| Creating values, or gathering a step's table | 15% | 9% |

The shares have different totals, since the rest is the consumer, imports and unattributed samples. A table removes neither the first line nor the cache misses of the second, and the peers'
weaker shuffles have neither. With 0.2% of bad rows, their repeated calls take a third of the time with tables. Twice the peers' speed needs native code or a weaker shuffle.

## Results of row transforms

Each figure is one pair of simultaneous runs, at a load of 50 to 110.

| Change | Its own gain |
|---|---|
| One pickler for a task, and lists of plain bytes between the processes | 500 B: 28.0 to 20.2 µs with a fork, and 20.0 to 14.6 with a factory. 16 KB: 9% and 12%. |
| A vector of numbers travels as its dtype and bytes | Pickling was 30% of the pipeline process in `fast-steps`. The gain was not timed alone. |
| An elastic worker finds its own items by step, and copies vectors directly | Its network thread: 5.4 to 2.5 ms for 512 rows |
| Calls of at most 1 MiB to a fork | None, so it was removed |

A plain callable on long rows then had 0.56 of 0.2's speed. [Sending the stored bytes](plain-callables.md#the-cost-of-the-fork) removed most of that.
