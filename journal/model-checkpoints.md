# Keeping model and data at one step

## Problem

The commit protocol was exact, but trainers paired it with the wrong weights: a restart undid a
rollback, the Trainer saved within a step or over an older directory, DeepSpeed stepped once for each
microbatch, and pipeline stages committed checkpoints that could not load.
`python -m tests.integrations.row_counts` now checks the weights themselves. The options below were
compared from the libraries' source, not by measurement.

## Rollback

| Option | Result |
|---|---|
| Load the rollback's target whatever state is passed | Rejected: the model is already loaded, and would repeat rows. |
| Refuse only until the next commit | Rejected: the Trainer selects the highest step, which stays a discarded directory until training passes it. |
| Refuse every state from before the last rollback, except its target | Chosen. The check precedes the start record, and reads a few log records for each run since that state. |

The Trainer's `train` receives the directory, so it can select another. Lightning resolves
`ckpt_path` before any hook of a data module runs, so its error names the file.

## Pipeline stages

PyTorch stores one copy of each key. `param_groups.0` means another group in each stage, which caused
the `KeyError` at a resume. Its `flatten_optimizer_state_dict` option fixes that, but adds a stored
item for each parameter and hyperparameter, and rejects list-valued state. We store one item for each
parameter.

Stages with equal parameter names are worse: all would load one stage's weights without an error.
Prefixing every key with the replica would prevent a change of the tensor-parallel size. The upload
thread instead hashes the copied values when there are replicas, and renames only those that differ.

## A save before `scheduler.step()`

Deferring the capture until the next batch deadlocks a loop that waits for the future, and misses a
loop that exits directly after the save. Refusing the save would also refuse schedulers that step
once an epoch. We observe whether the scheduler has followed every optimizer step, and complete the
missing step at the resume. After a job's very first step there is no evidence yet: the resume
assumes that it follows, unless the saving run reached its second step and left a marker. A wrong
assumption is undone one step later.

## An empty checkpoint location

Refusing whenever models exist would refuse a job that was killed between its first upload and its
first commit. Run numbers restart in an empty location, and an unmounted directory has the same path,
so neither identifies the job. Each run stores a random ID in the checkpoint location and puts it in
its model names. Retention deletes only models with such an ID.

A wrong guess: that reading an optimizer's state has no effect. For an optimizer without state,
PyTorch first runs a step on zero gradients. Adam's step count was then one too high after a resume,
and the weights differed by 1.4 × 10⁻⁴.

## Pinned memory

A lock around captures would need a hook in every library that captures. Pinning in the training
thread would add the copy to each step. CUDA's capture mode is a property of each thread, so the
pinning thread sets its own to relaxed.
