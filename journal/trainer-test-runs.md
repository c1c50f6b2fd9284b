# Test runs of the Megatron and torchtitan adapters at 503a2e6

```bash
pip install torchtitan==0.5.0
python -m tests.integrations.token_counts torchtitan
git clone --branch core_v0.21.0 https://github.com/NVIDIA/Megatron-LM && pip install triton
PYTHONPATH=Megatron-LM python -m tests.integrations.token_counts megatron
```

Every token of the corpus has its own ID, and the model's checkpoint counts the IDs that it was
trained on. A job has 42 steps and a tensor-parallel size of 2. Its first or last process is killed
at file operations of the first save and of later saves, every `--stage-interval` operations. Each
count must end at 1, or at 0 for bad rows, and a column of the embedding must be within 0.0001 of an
uninterrupted run's. The test suite runs `megatron-core`.

| Job | Data-parallel sizes | Other settings |
|---|---|---|
| `torchtitan`, `torchtitan-async` | 2, 3, 1 | FSDP; synchronous and asynchronous saves |
| `megatron` | 2, 3, 1 | |
| `megatron-pipeline` | 2, 1 | Two pipeline stages |
| `megatron-core` | 1, 2 | Every tensor-parallel process reads |

These ran on CPUs with gloo, float32, Python 3.11 and torch 2.13.0:

| | Unchanged | Substituted |
|---|---|---|
| torchtitan 0.5.0 | `Trainer.train`, its checkpointer, optimizer and loss; one layer of its Llama 3 | The device module. Dense attention for FlexAttention. FSDP's handling of tensor-parallel shards and two functions, which need a nightly PyTorch. `attn-gym` was absent; `torch_remat` was 0.2.2 and `torch_checkpointing` 0.1.1. |
| Megatron-LM 0.21.0 | `pretrain` with validation, its `torch_dist` checkpoints, and the model, `get_batch` and loss of `pretrain_gpt.py` | `torch.cuda` is redirected to the CPU. Local layers for Transformer Engine. No kernel warm-up or compiled dataset helpers. |
| Megatron Core 0.16.1 | `GPTModel`, its schedule and `dist_checkpointing` | The same redirection and layers. The loop is the test's own. |

No kill truncates Megatron-LM's `latest_train_state.pt`. Megatron-LM overwrites that file in place,
and after such a kill it fails at every start, before it creates a data loader.

Untested: GPUs, NCCL, context, sequence and expert parallelism, torchtitan's pipelines and validator,
multi-token prediction, Megatron's asynchronous saves and interleaved schedules, Transformer Engine's
use of `cu_seqlens`, and rollbacks under either trainer.
