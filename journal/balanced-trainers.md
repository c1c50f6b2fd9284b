# Balanced steps in trainers

## Problem

The README's loop, the examples and the adapters gave each rank whole rows, so users copied the assignment that leaves ranks idle.
`LoaderTrainer` cut a batch into `per_device_train_batch_size` rows, which raised with `max_microbatch_tokens`. It weighted some losses
by row counts, which with fragments depend on the worker count, and it gathered the label counts in every step.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| `LoaderTrainer`'s microbatches of fragments | `per_device_train_batch_size` fragments; that many sequences' tokens; the loader's | The loader's. A count of fragments bounds neither memory nor cost. A token limit is a setting that all workers agree on when the loader opens, so the adapter cannot add one afterwards. |
| The step's label count | Always the gather; always the loader's count | The loader's count if `data_collator` is a `PackedCollator`, and otherwise the gather, since another collator can mask labels. |
| The weight of a mean whose count `Trainer` lacks | Rows; targets | Targets with fragments. By rows, the resized job's weights failed the comparison below. Whole sequences keep rows, so that adding `balance` does not change a loss. |
| Which collators may get fragments | Infer from the shapes whether one joins them; a contract | The contract: it returns the boundaries and no `attention_mask`. A collator with a row per fragment is then refused too, but its padding would undo the balance. |
| `allow_cross_document_attention` with fragments | Obey; refuse | Refuse. With sequences, the neighbors of a document are fixed. With fragments, they depend on the worker count. |
| The shape of the boundary check | The rank's first batch; one sequence | One sequence. A flat batch can exceed the model's positions. A batch of one token would also skip the check on one rank only, and FSDP would hang. |
| The check in Lightning | A declaration; a test of the module's language model | The test, for a model of transformers with replicated weights. `unit="fragment"` already is the declaration, and the inputs of other modules are unknown. |

## Bugs in padding

- `pad_to_multiple_of` added its padding as one segment. With the value of `max_microbatch_tokens`, that segment could be longer than a
  sequence (position 244 in sequences of 32), so a learned position embedding overflows, and attention costs its square. It is now cut
  into segments no longer than the longest item.
- The padding of an empty microbatch lacked the transform's fields, so a model that reads one raised `KeyError` on that rank. Copying the fields of
  an earlier batch fails when a rank's first batch is empty, as in a resume at an epoch's last step. The owners therefore report the fields'
  types, and each step's summary has them.

## The same loss at any worker count

`tests/integrations/test_fragment_examples.py` runs the examples for 49 steps of 16 sequences of 128 tokens, with AdamW in float32, and
ends every launch but the last with SIGKILL. The reference is one process with whole sequences and no `balance`. The last step has one fragment.

| Job | Workers | Largest loss difference of a step |
|---|---|---|
| DDP, a transformer of two layers, with and without `max_microbatch_tokens` | 8, 7, 5, 3 | 8.9e-7 and 9.5e-7 |
| FSDP, likewise | 8, 7, 5, 3 | 7.2e-7 and 8.3e-7 |
| Lightning with DDP, microbatches after the resize | 5, 3 | 7.2e-7 |
| `LoaderTrainer` with Llama, likewise | 5, 3 | 9.5e-7 |

That is at most two units in the last place of a loss between 4 and 8. The tests allow 1e-5. Without the factor `world_size` the difference was 1.6e-1, and without
the document mask 4.8e-3. AdamW hides a constant factor, so `test_balanced_trainers.py` compares the weights under SGD, for every option.

One wrong guess: its unpacked GPT-2 case first differed by 1e-2. The cause was not the assignment. `Trainer` counts a row's first label for
GPT-2, whose `loss_type` it does not recognize, although that label is no target. `PackedCollator` always masks it.

## The cost model on a GPU

The rule `attention_cost = 1 / (12 * hidden_size)` came from a count of operations. With h as the hidden size, a layer takes 24 h² per token in its
weights, and 2 h n² for the causal attention of n tokens. Attention kernels recompute scores in the backward pass and reach a lower share of the peak than
matrix products, so we expected a larger value, and also timed an assignment with twice that.

One run of `benchmarks.accelerator.cost_model --widths 2048` on an H200 with torch 2.11 fitted 84 flat batches of about 9,400 tokens:

| Mode | `pad_to_multiple_of` | Mean pass, ms | Constant, ms | Fitted cost × h | RMS error | Largest | RMS with tokens only | Busy share at 0, 1 / 12 h and 1 / 6 h |
|---|---|---|---|---|---|---|---|---|
| Eager | 1 | 30.9 | 2.2 | 1 / 6.1 | 1.2% | 2.9% | 3.6% | 0.970, 0.970, 0.989 |
| Eager | 128 | 31.3 | 2.3 | 1 / 5.7 | 1.2% | 3.0% | 3.8% | 0.955, 0.974, 0.980 |
| Compiled | 1 | 27.0 | 3.1 | 1 / 4.5 | 1.3% | 4.3% | 4.3% | 0.960, 0.956, 0.986 |
| Compiled | 128 | 27.4 | 2.1 | 1 / 4.6 | 1.6% | 4.9% | 4.5% | 0.953, 0.958, 0.974 |

The model's form holds, compiled too, and every assignment gave the same step losses. **The old rule was too low by a factor of 2 to 2.7**, and gained little over
counting tokens. The manual now says `1 / (6 * hidden_size)`. Compilation speeds up everything but attention, which raises the value further. Padding to 128 gains nothing.
Whole sequences reached 0.77. The reference job's 1 / 61,035 is thus too low for this GPU, by about 2.5 times for a hidden size of 4,096.

That is three steps of one width, one sequence length and one kernel. Width 4,096 and 32,768 tokens did not run, since no GPU was available again. `benchmarks.accelerator` and three CUDA tests (graph capture beside pinning, variable-length
attention, copies of CUDA tensors) passed on the same machine. The CUDA branches of `test_huggingface_inputs.py` have not run.
