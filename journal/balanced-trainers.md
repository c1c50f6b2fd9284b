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

Not measured: no GPU was available. `benchmarks.accelerator`, `benchmarks.accelerator.cost_model` and the tests that need CUDA have not run on one.
The two benchmarks have run on a CPU, at toy sizes and eagerly, which checks their answers and says nothing about times. The variable-length
kernel and the compiled mode of `cost_model` have not run at all.

The rule `attention_cost = 1 / (12 * hidden_size)` thus rests on a count of operations. With h as the hidden size, a layer takes 24 h² per token in its
weights, and 2 h n² for the causal attention of n tokens. Attention kernels recompute scores in the backward pass and reach a lower share of the peak than
matrix products, so the true value is probably larger. The benchmark therefore also times an assignment with twice that value.
