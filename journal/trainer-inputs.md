# Inputs that agree with the trainers' own data paths

The adapters' tests counted input tokens, which were exact. They never compared targets, positions or
attention with a reference. So Megatron trained on prompt tokens and ignored its reset flags, and
FlashAttention crossed documents in a batch of two sequences. The tests now compare with `GPTDataset`,
torchtitan's `GrainDataLoader`, `DataCollatorWithFlattening`, and the logits of separate documents.

## Hugging Face

transformers 5.27.1 reads boundaries from three places. Dense masks use `position_ids`, but only without
a key-value cache, which a model creates by default. FlashAttention and the delta rule use
`cu_seq_lens_q`. Convolutions use `seq_idx`.

| Option | Result |
|---|---|
| Keep `cu_seqlens` beside the new keys | Qwen3.5 raises `TypeError`, because its kernel has a parameter of that name. |
| Always flatten, as transformers' collator does | A dense mask grows by the number of sequences, and the documented shape changes. |
| Keep the shape, and offer `flatten=True` | Chosen. FlashAttention flattens by itself. Three models with sparse attention raised without the option. |
| Leave `use_cache=False` to the caller | Whoever omits it trains across documents without an error. The batch now has it, and a caller who also passes it gets a `TypeError`. |

Of transformers' causal language models, 116 could be built at a small size. On a CPU, 84 gave the logits
of separate documents, 3 did with `flatten=True`, and 5 raised for lack of GPU kernels. The other 24,
such as Mamba, Jamba, RWKV and BLOOM, differed without an error. Flattening helped none of the ten on
which it was tried. A collator does not see the model, so it cannot refuse them.

`LoaderTrainer` does see it. A list of architectures would go stale, so it measures how much a document's
logits change when the document before it is replaced, with a boundary and without one. On randomly
initialized models on a CPU, the ratio was at most 2.8e-7 for the 84 correct ones, and 0.56 to 1.22 for the
other 24. bfloat16 gave the same verdicts, except that xLSTM raised. The limit is 0.1. Equality is too strict:
ten mixtures of experts round differently when other tokens change. Trained weights and GPUs were not measured.

`use_cache=False` stays in the batch, although the manual of 503a2e6 told callers to pass it. Without the key,
78 of the 84 correct models silently crossed documents when called as `model(**batch)`. A caller who passes
it twice gets a `TypeError` at the first step that names the argument. Most such loops need an edit anyway,
because `max_length_q` is no tensor and `cu_seqlens` had to go.

No GPU was available. The variable-length kernels were replaced by dense functions that run per segment,
and the GPU branches of those tests have not run.

## `loss_mask`

Shifting the field in the Megatron adapter alone would have left Hugging Face models training on prompts,
because they ignore it. The collator therefore applies it to the labels. The field itself stays aligned
with the tokens, since a loop that shifts it would otherwise shift it twice.

## The target of a sequence's last position

`GPTDataset` and torchtitan read one token more than a sequence. Ours had no target there.

| Option | Result |
|---|---|
| Overlap the sequences by one token | It changes the cursors, and so every stored job's rows. |
| Take the first token of the queue's next sequence | If a new row starts there, that row is undecided: it can be bad, excluded at a resume, or moved by a rebalance. Each step would wait for one more round's confirmation. |
| Copy one more token if the last row continues | Chosen. The packer holds that whole row, so it takes one more column and no state. |

The targets are now those of unpacked documents. `GPTDataset` without `--eod-mask-loss` also predicts a document's first
token from the previous document. We omit that target if the document starts a sequence, which is one document in
`sequence_length`. In an epoch's tail, a row can continue in the middle of a sequence. Its first token there would have
been a target twice, so it is masked. Hugging Face's own data path has no last target, and `shift_labels=False` follows it.

A target belongs to its input position. It therefore stays if a skip withholds the next token, which the skipped step
had only as an input.

## Megatron's flags

| Question | Decision |
|---|---|
| Call Megatron's function for masks and positions? | It is private, knows no row boundaries, and took 218 ms for two sequences of 4,096 tokens. Ours takes 25 ms with the dense mask and 1.2 ms without (best of five, on a busy machine). |
| What ends a document? | `GPTDataset` uses the EOD token for the reset flags, and the row for `cu_seqlens`. With rows alone, 10 of 12 flag combinations differ on rows that contain that token. Either now ends one for the reset flags. |
| The target after a document's end | It was always masked. It now follows `--eod-mask-loss`. At first that applied to running jobs too, whose loss would have changed silently at the upgrade, for no gain. A state of 503a2e6 is now recognized by a missing key, and that job keeps its targets. |
| `--reset-attention-mask` without a dense mask | Megatron ignores it. Refusing would stop a job that Megatron accepts, so the adapter does as Megatron does, and warns. |

A refusal of `--dynamic-context-parallel` was written and removed: Megatron refuses it with an external
loader. Megatron-LM 0.21 takes the state directory from its arguments, and later commits from the run
configuration. The adapter sets both, and the kill and resize job passed on each.
