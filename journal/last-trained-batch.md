# A save names its last trained batch

## Problem

`save_checkpoint()` and `state_dict()` recorded the last batch that `next()` had returned. A loop that reads one batch ahead, as for a
copy to the GPU, lost that batch at every resume, without an error. The loader sees the same calls from that loop as from a plain one.

## Options

| Option | Why not |
|---|---|
| Recognize prefetching callers by their stack | It works for Lightning and Accelerate, and for no loop of a user's. |
| Treat a batch as trained once it is garbage, or at an optimizer's step hook | A guess. Loops keep batches, and JAX has no such hook. |
| Allow a bare save once the data has ended | A prefetching loop sees `StopIteration` while its last batch is untrained. |
| `loader.mark_trained(batch)`, which a bare `state_dict()` then uses | A second way to say the same. A mark that follows the save in the loop is one batch old, and silently repeats that batch. |
| `loader.last_batch`, to pass as `after_batch` | It would be pasted into the loops that have the bug. It also keeps a batch's memory. |
| `after_batch=None` means the run's start | In 0.2 it meant the last batch, so a wrapper that forwards None would silently repeat a whole run. |

**Chosen:** once a batch has been returned, both methods raise without `after_batch`.

## `state_dict()` without arguments

It cannot be made exact, since the call carries nothing that tells the two loops apart. So it is safe by refusing. Each caller has a way:

- `torch.distributed.checkpoint.load` calls it before the first batch, which needs no argument.
- `torch.distributed.checkpoint.save` takes the dict from `state_dict(after_batch=batch)`, under the same keys, so old models load.
- Lightning, torchtitan and Megatron call an adapter, which knows the batch that its trainer has applied.

## No loop is left without a save

- A resumed run that finds no step has returned no batch, so None is accepted.
- After an exception in `next()`, the last trained batch has the right position. If none was trained, the resumed checkpoint has.
- A last epoch can have no step at all, with `drop_last`, but still have bad rows. Only a bare save after the loop recorded those. Now a
  save after the final batch does, once `next()` has reported the end. Only then: after an exception, ranks may have consumed different
  numbers of empty steps, and their reports would disagree.
