# The pipeline process

## Problem

In 0.1, a thread of the trainer's interpreter ran the transform. An eager PyTorch step releases the
GIL in every operation, and `tokenizer.encode(text).ids` holds it for a whole document, so every
operation could wait for a document. `stall_seconds` showed nothing, because `next()` was fast. The
benchmark of the time missed it: its step was pure Python and its tokenizer call released the GIL.

It also gave wrong rows. A `transformers` tokenizer stores its truncation settings before it encodes,
so a call from the training thread could switch off the transform's truncation.

## Options

All figures are from a 32-core virtual machine with a load average of 50 to 80. There, the loop
without a loader lost a third to a half of its time to other programs, so only CPU times are given.
Each is a single run of 80 or 120 steps, after the first batch, with documents of up to 10 MB.

CPU milliseconds that the loader's threads use in the trainer's process, per step of 500 ms, as the only
worker (`python -m experiments.paced_transform`):

| Transform | Thread | Thread, paced to 4 times the consumed rate | Pipeline process | The same, as one of 4 workers |
|---|---|---|---|---|
| tokenizers 0.23 | 319 | 314 | 1.08 | 0.63 |
| tokenizers 1.0 | 10.9 | 13.1 | 1.01 | 0.50 |
| Pure Python | 39.8 | 46.2 | 1.00 | 0.53 |

Pacing only moves the work, and cannot divide a call: with or without it, one step with tokenizers
0.23 took 11 s longer. Sending only the transform to a process, as `process_count` did in 0.1, leaves
reading, decoding and packing in the trainer; it had measured 4.3% while the queue filled. So the whole
`Prefetcher` moved.

`DataLoader` with two workers has cheaper background threads, 0.13 to 0.16 ms a step, but its `next()`
took a median of 1.2 to 4 ms against 0.07 ms. Without a transform the pipeline stays in the trainer,
where it cost 4.2 ms a step on this corpus, because a process lowers the rows per CPU second.

Of the only worker's 1.1 ms, 0.45 is rank 0 writing checkpoints, 0.33 the network thread, and 0.28
unpickling steps. These are mostly cache misses: the same `next()` that the step benchmark times at
75 us took 120 us with about ten more function calls on its path. Refilling every 2 s instead of every
second changed the total by less than the noise.

## What it costs

Thousand rows per CPU second of all processes, on one core, with a transform that only rejects a few rows:

| JSONL | Pipeline process | `process_count=0` | datasets |
|---|---|---|---|
| 16 KB rows | 14.0 (13.6-18.2) | 24.2 (23.6-24.8) | 10.9 (10.6-12.0) |
| 500 B rows | 81 (80-101) | 158 (127-162) | 310 (272-419) |

Each row is created twice. With a warm cache, pickle takes 0.67 us for a small row in both directions,
marshal 0.49 and MessagePack 0.42, and the last two change types. Running cheap transforms in the
trainer automatically would win this table, but would make a transform's side effects depend on its speed.

Eight workers that each load GPT-2 get a first batch 1.1 to 1.25 s after their start, against 0.66 to
0.76 s with `process_count=0` and 0.38 to 0.51 s without a transform.

## Smaller decisions

- **Own modules are pickled by value.** A child that imports them again sees the initial value of a
  global that `main()` has assigned, and silently gives other rows. A first version treated everything
  outside `site-packages` as the program's, and tried to copy a Rust class that `pip --target` had installed.
- **A fallback moves only the transform.** Restarting the pipeline in the trainer would have to replay
  the planner's events since the start of the run, and a result can first be unpicklable after days.
- **A pipe with `F_SETSIG` ends the child.** `PR_SET_PDEATHSIG` fires when the creating thread ends, and
  knows one parent, while replicas need the process until the last of them is gone.
- **`save_checkpoint()` still wakes a thread.** With a cold cache that costs 44 us. Arming a `timerfd`
  instead costs 33 us, and polling often enough for a prompt commit would take the GIL in every step.
- **Unsigned conversion of token lists.** `array("i", ids)` takes 30 ns a token and
  `array("I").fromlist(ids)` 8 ns. tokenizers 1.0 itself takes about 58.
- **Transforming 60 s ahead instead of 15.** A 10 MB document takes tokenizers 0.23 over 10 s. One that is
  needed in a run's first steps still makes them wait.
