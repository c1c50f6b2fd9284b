# Where `collate` runs, and who owns its result

**Problem.** Release 0.2 ran every `collate` in a background thread, and inferred whether that was safe: from reference counts,
addresses and digests of its results, and by copying the tokenizers that it found in the function. That took 625 lines, and left six known
issues. The ordinary one: a trainer that set `padding_side = "left"` for an evaluation got left-padded training batches.
[collate-reused-its-buffer.md](bugs/collate-reused-its-buffer.md) lists four attempts, each of which a new test broke.

**Contract.** The argument's type says where it runs. A `TransformFactory`, with a copy of its arguments, and `PackedCollator` run in the background.
Any other callable runs inside `next()`, uncopied. Each result of a user's code is copied before the next call.

| Option | Why not |
|---|---|
| Only factories, in the pipeline process | It breaks every program with a plain `collate`, and tensors would cross a process boundary. |
| Inside `next()`, without a copy | The microbatches of a step, and a batch that the loop has read ahead, still share a reused buffer. |
| A lock around all calls of a process | One call that hangs or waits for a pool stops the other loaders. With copied arguments, two loaders share a buffer only through a factory's globals, which the manual forbids. |
| Refuse a factory whose arguments cannot be copied | It worked in 0.2. Inside `next()` it is right, and only slower, so that is a warning. |

## The copy

Median CPU time in microseconds, from `python -m benchmarks.collate_copy` on one core of a shared machine:

| Result | `collate` itself | **Chosen** | `copy.deepcopy` | `pickle` |
|---|---|---|---|---|
| `torch.tensor` of 8 lists of 4,096 | 8,717 | **18** | 57 | 345 |
| 3 tensors of 8 x 4,096 | 178 | **79** | 170 | 988 |
| 8 lists of 4,096 | 832 | **1,971** | 13,553 | 1,928 |
| 32 images of 3 x 224 x 224 | 1,930 | **2,102** | 2,255 | 54,856 |
| `BatchEncoding` of 8 x 900, with its encodings | 25,814 | **3,675** | 3,618 | 4,187 |

The chosen copy lets the C pickler traverse the containers, and copies arrays and tensors directly. Besides the time, `deepcopy` does not copy what
a nested function has captured, such as the document IDs behind a `BlockMask`, and refuses a tensor with a gradient function.
`pickle` refuses nested functions and classes. An earlier attempt to copy failed on an expanded mask of 3.6 GB, so a broadcast dimension now stays broadcast.
Its other objections are now the contract: views no longer share memory, and a generator is refused.

The pinned and CUDA cases have a test, which has not run: this machine has no GPU. `pin_results` pins the copy, so it copies twice.

## Signal handlers

A slow plain `collate` makes `next()` a likely target of a handler that raises. Its exception must reach the loop unchanged, while those of `collate` become
`TransformError`. A handler is the only function that is called with its caller's frame, which identifies it in the traceback.

The interrupted step is not collated again, because `collate` may have modified its rows. As after any other interruption of a delivery,
`next()` then raises, and a checkpoint resumes at that step. A copy of the rows before each call would permit a retry, but doubles the cost of every step.

**Tests:** `tests/pipeline/test_collate_threads.py`, of which three fail on a5247db with wrong batches, `test_collate_buffers.py`, `test_collated_copy.py`,
and `test_signal_during_collate_loses_no_step`.
