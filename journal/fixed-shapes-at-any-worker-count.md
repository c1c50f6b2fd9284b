# Megatron and torchtitan at any worker count

**Problem.** Both trainers run equally many microbatches of one shape on every rank. The adapters therefore refused a
data-parallel size that did not divide `split_count`, so a job with 2,048 splits could not run on 384 ranks. The exchange
evens the counts, which leaves the trainers' own rule: the ranks' microbatches must divide the batch.

The options below were weighed from the trainers' source. Only the chosen ones were built, and no speed was measured.

## Who sets the step size

| Option | Result |
|---|---|
| The launch script computes the elastic size | It repeats the loader's rounding. Megatron derives its schedule from `--train-iters` times that size, and refuses a checkpoint with another. |
| Megatron's `--decrease-batch-size-if-needed` | It always rounds down, and counts the rest as skipped samples. |
| The trainer follows the loader | Chosen. |

torchtitan reads `gradient_accumulation_steps` at each step, and divides the loss by all ranks' targets. The adapter wraps
`train_step`, reads the loader's step first, and sets that count. Padding has no targets, so a fixed batch size works on any ranks.
Knowing the trainer's step also fixed [the lost last step](bugs/torchtitan-incomplete-last-step.md) and
[the step with only padding](bugs/torchtitan-step-smaller-than-a-loader-step.md).

In Megatron-LM, the adapter sets the microbatch calculator. With `--train-samples`, the schedule does not depend on the size, but
Megatron also stops at a `train_iters` that it derives from it. The adapter recomputes that from the remaining samples.

## Fragments

Their microbatch count varies by step. Megatron-LM exits when that count changes between steps, and computes the consumed
samples from it. The count is thus replaced only inside a step, and the samples are the loader's sequences.

Each of the loader's microbatches is one sample of `--seq-length` tokens. Joining its fragments into a `PackedSequence` would lose
the `next_token_id` of all but the last, so the labels are shifted item by item.

Without `--eod-mask-loss`, a row's first token is a target of whatever precedes it, which depends on the assignment. A dense mask
is accepted only with local layers and the unfused softmax, the one combination that was run. `unit="row"` is refused, because
with fixed shapes a rank with fewer sequences computes padding instead.

## Runs

`python -m tests.integrations.token_counts JOB --stage-interval=25`, on CPUs with [these substitutes](trainer-test-runs.md),
torchtitan 0.5.0 and Megatron-LM 0.21.0. Each job has 7 splits, 12 sequences a step and microbatches of 2. It was killed five or six
times within saves, and also between them. Each of the 3,938 good tokens was trained once. The last column compares a column of the
embedding with that of an uninterrupted run on whole sequences without `balance`.

| Job | Data-parallel sizes | Settings | Largest difference |
|---|---|---|---|
| `torchtitan`, `torchtitan-async` | 2, 3, 1 | Tensor parallelism | 4.5e-6 |
| `torchtitan-padded` | 2, 4, 3 | By cost; 4 ranks need padding | 2.6e-6 |
| `torchtitan-fragments` | 2, 4, 3 | | 2.6e-6 |
| `torchtitan-elastic` | 2, 4, 3 | By cost; 12, 16 and 12 sequences | Other steps: 1.7e-2 |
| `megatron` | 2, 3, 1 | Tensor parallelism | 5.8e-7 |
| `megatron-pipeline` | 2, 1 | By cost; tensor parallelism and two stages | 4.4e-6 |
| `megatron-fragments` | 2, 5, 4 | The reset flags | 2.5e-6 |
| `megatron-elastic` | 2, 5, 4 | By cost; 12, 10 and 16 sequences | Other steps: 2.5e-2 |

Five ranks were planned for torchtitan too, but FSDP cannot shard its small Llama's fused weights among five.

Not run: fragments with Transformer Engine's `cu_seqlens`, flex or varlen kernels, accelerator graphs and torchtitan's pipelines,
which need a GPU. Tests compare the tensors and attention metadata that they would get.
