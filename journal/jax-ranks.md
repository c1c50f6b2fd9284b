# JAX processes all trained on the same rows

`jax.distributed.initialize` sets no environment variable, so each process was rank 0 of 1 and delivered every row.

| Option | Result |
|---|---|
| Refuse a loader without `rank` if JAX has several processes | It needs the same detection, and refuses a valid job. |
| Call `jax.process_count()` whenever JAX is imported | That starts the backends, after which `jax.distributed.initialize` raises. |
| Read the process ID of `jax.distributed` | On a TPU it need not equal `process_index()`, and a pod can run without that module. |
| **Ask JAX once it has a distributed client or a backend** | Chosen. A loader that precedes both raises at its next batch, as with PyTorch. |

Loaders without a checkpoint location find their coordinator through the client's key-value store. JAX exposes neither that client
nor the backends' state in public, so `environment.py` reads two private modules. `tests/integrations/test_jax.py` runs on real
processes, and fails if the client moves. A TPU pod is untested.
