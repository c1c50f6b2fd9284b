# Adapters for Megatron and torchtitan

A loader checkpoint needs a report from every worker. Each trainer decides which of its processes
read batches and save state.

## Which processes run a loader

torchtitan reads and saves in every process, but passes only the data-parallel rank. The adapter
gathers those ranks and numbers equal ones as replicas.

Megatron-LM calls `save_state` only at tensor, pipeline and context rank 0, and reads batches on a set
of processes that depends on its arguments. These options came from reading its source:

| Option | Result |
|---|---|
| Replicas, as in torchtitan | The last pipeline stage never saves, so no checkpoint would commit. |
| A read-only job for the other stages | It must know which processes read, and repeats reads and tokenization on their machines. |
| One loader per data-parallel rank, which broadcasts each step | Built. Receivers listen in a thread: the last stage asks only after the first has run, so a broadcast in the training thread would deadlock. |

## What the runs found

- `pretrain_gpt.py` switches to packed attention whenever a batch has `cu_seqlens`, but broadcasts it
  to tensor-parallel ranks only if configured to. The adapter now follows that setting.
- A kill while Megatron-LM copies `latest_train_state.pt` leaves a job that cannot start. That
  precedes any data loader, so the adapter cannot repair it.
- Token counts were exact while Megatron's weights differed by 0.0005 to 0.026 after a resume. The
  guess was rounding at another data-parallel size, but that alone gave 4e-9. The test's CPU
  substitute for CUDA did not restore generator states, so tensor-parallel ranks had started with
  different replicated parameters.
