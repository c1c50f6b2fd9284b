# Where a plain callable runs, and how results are copied

**Problem.** Release 0.2 pickled a callable by value, searched its bytecode for lookups that a copy would miss, and compared sample rows with the
trainer's original. Each missed case was silent. A factory in `__main__` lost `import xml.etree.ElementTree`, and 200 of 2,000 valid rows became bad.
Results were searched for reused buffers by reference counts, which missed callables, dict keys and objects with a lock.

**Contract.** An importable factory runs in a new interpreter. Anything else runs in a fork that the loader's constructor makes. Every result is
pickled before the next call, or raises.

## Fork or thread

Both are in the product: the thread is `process_count=0`. The figures are from `python -m benchmarks callables --versions CHECKOUT`, alternated three
times with a5247db4, as median (range). The machine had 32 AMD EPYC cores and a load of 45 to 60, so only CPU times compare well.

100 eager steps of 0.5 s (`--scale 0.25`), with the GPT-2 tokenizer of `tokenizers` 0.23 and rows of up to 10 MB:

| | Added CPU in the trainer, ms a step | The same, p99.9 | Added wall time, % |
|---|---|---|---|
| Factory | 1.47 | 70 | 27 (13-31) |
| Factory, 0.2 | 1.54 | 77 | 23 (3-32) |
| **Fork** | 1.58 | 86 | 20 (2-28) |
| Copy, 0.2 | 1.53 | 74 | 18 (4-31) |
| Thread | 279 | 14,442 | 70 (66-107) |
| Thread, 0.2 | 274 | 15,050 | 70 (68-96) |

The wall times of the first four rows are waits for a shared core. The thread holds the GIL for whole documents while it fills the queue.

Seconds from loading the tokenizer to the first batch of a resume, in a trainer that has imported PyTorch. About 1.6 s of each is tokenizing that batch's rows.

| | Trainer without arrays | With 4 GiB in small pages |
|---|---|---|
| Factory | 3.03 (2.59-3.06) | 2.43 (2.21-2.67) |
| Factory, 0.2 | 2.38 (2.01-2.59) | 2.54 (2.47-2.74) |
| **Fork** | 2.22 (2.14-2.32) | 2.03 (1.61-2.62) |
| Copy, 0.2 | 3.31 (3.19-3.34) | 3.24 (2.86-3.57) |
| Thread | 2.19 (2.17-2.40) | 2.31 (2.19-2.38) |
| Thread, 0.2 | 2.19 (1.95-2.52) | 2.12 (1.83-2.29) |

The fork neither unpickles the tokenizer nor waits for a comparison. With 4 GiB, its constructor took 0.41 s instead of 0.19 s.
The factory's first column did not repeat: eight simultaneous pairs gave 2.24 s (1.89-2.42) against 2.18 s (2.01-2.65) for 0.2. An earlier run was
0.2 s slower in every factory case, and there only 0.2 had compiled bytecode.

What each design gets right, from `python experiments/fork_hazards.py` and the tests:

| The callable uses | Fork | Thread |
|---|---|---|
| Any import, global, cache or library setting of the trainer | Right | Right |
| A tokenizer whose `padding_side` the trainer changes briefly | Right | **Silently wrong** |
| A buffer that a second loader's transform also uses | Right | **Silently wrong** |
| PyTorch, NumPy, PyArrow or `tokenizers`, after the trainer has used their threads | Right | Right |
| Polars or obstore, after the trainer has | Raises after 2 s | Right |
| CUDA (not run here), or the trainer's connection or subprocess | Raises, or connects again | Right |

The fork is the default: its failures are errors with a remedy, the thread's are wrong rows, and it costs the training step a hundredth of the CPU time.
[An earlier prototype](bugs/copy-differs-outside-the-sample.md) was rejected because Polars, obstore and PyTorch hung in it until the timeout.

## What the fork needed

- **It only transforms.** obstore's runtime does not survive a fork, and a second loader is created after the first has started it. So the pipeline process
  stays a new interpreter, and sends rows to the fork. [That has a cost](#the-cost-of-the-fork).
- **It outlives a pipeline.** `load_state_dict` and a skip's replay connect a new pipeline process to the same fork. A second fork would have a later state.
- **A deadlock raises.** If all its threads wait for a private futex without a timeout, none can run again. `/proc` shows that exactly. A library that polls still takes `timeout_seconds`.
- **Descriptors.** Two forks that seek in one file, or share a keep-alive connection or a helper process, would get each other's data. Files are opened again,
  and connections and outgoing pipes appear closed.
- **Generators.** NumPy's and PyTorch's global ones are seeded afresh, or all forks would draw the same augmentations.
- **`thread_count` gives one thread, with a warning.** Threads would share one tokenizer, which 0.2 copied or locked for them. A fork per thread
  was built first, and gave 1,950 of 2,000 wrong rows to a callable whose lock protected a file. `process_count` asks for forks explicitly.
- **Replicas do not share it.** 0.2 shared a pipeline process between equal pickles. Nothing shows that two forks have equal callables, so a shared one would hide a replica with
  another transform. Each replica now reads for itself, which multiplies a machine's reads by its replicas. A factory avoids that. Answering each replica's sample rows from its own fork would
  restore the sharing, and was not built.

## Results

CPU microseconds a row, for a transform that returns a dict with an array of 128 integers:

| | All processes | Trainer | All, 0.2 | Trainer, 0.2 |
|---|---|---|---|---|
| Factory | 23 (22-25) | 6.6 | 59 (57-62) | 7.3 |
| Fork | 32 (30-34) | 6.4 | 59 (53-61) | 7.2 |
| Thread | 21 (18-21) | 19.5 | 44 (44-47) | 43.6 |

A pickle per result at first raised the trainer's share to 11 us, because NumPy's pickle creates a dtype each time. Passing the type code instead loads such a
result in 1.7 us instead of 5.9. The pipeline process never unpickles a result, so it needs none of the program's classes. A local class has the same address
in the fork and the trainer, which finds it by that.

Lost: lazy results, and the sharing of a large constant between results. Both needed the inspection.

## The cost of the fork

A cheap plain callable on JSON rows of 16 KB had 0.52 of 0.2's speed. A profile had a third of the pipeline process in pickling decoded rows twice, and the kernel had 32% of all samples.
The steps below add up. Each ran at the same time as 0.2 on one core, once or twice, at a load of 60 to 140 (`python -m benchmarks throughput --cases filter`).

| Share of 0.2's speed | 16 KB | 500 B |
|---|---|---|
| Before | 0.53 | 0.89 |
| The process that transforms a JSON row also decodes it | 0.61 | 0.95 |
| **Rows and results pass through a shared buffer, in calls of 4 MiB** | 0.80 to 0.88 | 0.94 |
| Rejected: calls of 1 MiB; 256 KiB, to stay in the CPU cache | 0.69; 0.53 | 0.94; 0.88 |
| Rejected: higher thresholds for glibc's `mmap` and trim, which keep freed memory | 0.03 more | The same |
| Rejected: the fork decodes and frees one row at a time | 0.01 to 0.03 more | 0.03 more |

[On a quiet machine](measurements-0.3.md#throughput), the result is 16.3 thousand rows a second instead of 9.7, and 82.9 instead of 72.1: 0.88 and 0.98 of 0.2.
The rest is four copies of each row that a transform in the pipeline process does not need. The pipeline still decides which rows fail to decode: the other process only
reports that it could not, and the pipeline decodes the row again. Other formats, and JSON with `columns` or `lists_as_numpy`, are still decoded first and pickled.

## The `ImportError` with obstore

The transform's thread imported `obstore` while the pipeline's imported `obstore.exceptions`. Python does not wait for a parent package that another thread is
initializing, and obstore's directory of stubs then passed for an empty namespace package. The stores now import the parent first. With a remote source, the
pipeline process does so before it loads the transform. 12 of 40 loaders failed before, and none of 40 now.
