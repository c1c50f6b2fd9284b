# Outcomes of the trainer leads

Megatron-LM was ff7fe98d15. torchtitan 0.5.0 was installed without its pins: `attn-gym` was absent, `torch_remat` was 0.2.2 and
`torch_checkpointing` 0.1.1, because the pinned versions were unavailable. All runs were on CPUs.

| Lead | Outcome |
|---|---|
| Manual Lightning saves beside `save_last` | [Fixed](lightning-manual-saves.md). |
| Lightning's `batch_idx` after an epoch's last batch | [Fixed](lightning-epoch-position.md) |
| Sharded and custom Lightning checkpoints | [Fixed](lightning-sharded-and-custom-models.md) |
| Lightning's SWA BatchNorm epoch | [Fixed](lightning-weight-averaging.md) |
| FSDP 1 without a device mesh | [Fixed](checkpointer-fsdp-1-without-a-mesh.md) |
| `ZeroRedundancyOptimizer` | [Fixed](checkpointer-zero-redundancy-optimizer.md) |
| Adafactor | Not reproduced. That of PyTorch and that of transformers resumed exactly under DDP at 2, 2, 3 and 1 processes. Under FSDP 2, their own `step` raises. |
| The redacted path of `mark_model_saved` | [Fixed](recorded-model-path-redacted.md) |
| A link to an expired model | [Fixed](checkpointer-link-to-expired-model.md) |
| `step_broadcast`'s timeout | [Fixed](step-broadcast-sender-timeout.md) for the sender. A receiver's `close` still waits for the sender's. |
| torchtitan's `exclude_from_loading`, and its exit at the data's end | Already fixed: `test_torchtitan_settings` passed. |
| A kill during Megatron's tracker write | Refuted. Kills that truncated either tracker file hit only the staging directory, and the job resumed. So did 96 kills of `token_counts megatron`. |
| `TorchCheckpointingManager` | [Fixed](torchtitan-native-checkpoint-manager.md) |
| A hook's loader binds new row IDs to another build | [Fixed](lightning-hook-on-another-build.md) |
| Megatron's `--async-save` | Not run: it needs `nvidia-resiliency-ext` 0.7.1, and the newest for this Python was 0.6.0. |
| `save_strategy="epoch"` | [Fixed](huggingface-epoch-strategies.md) |
| A DDP save hung in Lightning's SIGTERM handler | [Fixed](lightning-sigterm-during-a-save.md) |
| Lightning's `ReduceLROnPlateau` | [Later fixed, except for two cases](plateau-scheduler-after-a-resume.md), and Lightning's own behavior. With and without the adapter, resumes from the same checkpoints differed from an uninterrupted run, for three metrics and intervals, and every step and epoch of four epochs. |
| Lightning's `StochasticWeightAveraging` | [Fixed](lightning-weight-averaging.md) within an epoch, and [for a finished job](lightning-average-of-a-finished-job.md). |
| `BackboneFinetuning` | [Fixed](lightning-finetuning-groups.md) |
| Backups with SSE-C or archived objects | [Fixed](lightning-backups-of-encrypted-or-archived-models.md) |
| A kill between the moves of two completion files | [Fixed](model-copy-with-several-completion-files.md) |
| The replica check ignores the `pp_size` of transformers | Refuted for transformers 5.27.1, whose pipeline has no loss or backward pass. With a Llama and `pp_size=2`, `Trainer` and `LoaderTrainer` both aborted before the first step, the latter with and without replicas. |
