# One kind of child process, link and election

Six kinds of child (pipeline, transform pool, coordinator, relay, indexing, verification) each had their own start, signal
handling and error transfer, and ended with their parent in three ways. There were two RPC layers, three further
request loops, and three elections over abstract sockets.

| Module of `ipc/` | Mechanism | Why this one |
|---|---|---|
| `child_process` | Named by "module:function"; killed when a pipe closes | The parent imports nothing for it. `PR_SET_PDEATHSIG` ties a child to a thread, which had cost the coordinator a thread and a timer. |
| `rpc` | Messages and calls, optionally with descriptors | Descriptors in messages replace a second socket for replicas. The caller sends, so a link has no send thread unless its socket is full. |
| `process_pool` | A selector over links | Indexing and verification need no threads. |
| `local_leader` | Bind or connect | Index roots, the coordinator's address and replicas share it. |
| `shared_memory` | A memory file and its record queue | It no longer knows the pipeline's counters. |

The source did not shrink: 2,142 lines replaced 2,110. That includes the split of `runtime/static/run.py`, whose import
blocks and constructors used up what the duplicates had taken. We had expected several hundred lines less. What remains are features with one
implementation each: replicas, the fallback to the trainer, relays, and tokenizer isolation.

## The session stays in the trainer

The plan was to run `WorkerSession` in the pipeline process, so that confirmations bypass the trainer. We measured its two effects and did not build it.

- **Gain.** The trainer's network and link threads use 0.45 to 0.58 CPU ms a second with a transform, and 0.53 to 0.57
  without one, where nothing is relayed (`benchmarks.idle_worker`). Relaying is therefore too small to measure. Moving timers and heartbeats too would
  save at most 0.06% of a step.
- **Loss.** The session would share a GIL with the transform. While a transform call held it for 10 s, a call to the pipeline
  process was answered after 9.96 s. During the same call, a checkpoint was committed in 9 ms and the trainer took 50 steps. With the session there, one slow
  row would delay the stop agreement and the checkpoint of a preemption on every rank.

A session in the trainer also reports the row at which the pipeline process crashed, and falls silent when its own replica is paused.

## The coordinator keeps two modes

With a process for every job, a single worker's first batch came after 0.26 to 0.39 s instead of 0.05 to 0.10 s, in five alternated
starts. Each validation loader would pay that. [Without a process](coordinator-process.md), large jobs lose step time.
