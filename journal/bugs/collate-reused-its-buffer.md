# A batch held the collated rows of a later step

**Found by** a model that tested the core. With a `collate` that fills a preallocated array, 99 of 100 batches were wrong.

**Cause.** Steps are collated ahead, and only a transform's results were copied.

**An attempt** copied each result like a transform's, and was reverted. A model that tested it found that an expanded mask took 3.6 GB,
that constants lost their identity and views their aliasing, and that generators ran early. `collate` shares the trainer's objects on purpose.

**A second attempt** raised whenever a result had other data in an earlier result's array. The same model showed that it refused a pool to which
the loop returns buffers, and a shared tensor that the loop updates. It also delivered the overwritten batch before the error.

**A third attempt** compared contiguous arrays only until the first batch was taken. It missed lists, and a loop that already waited for its first step.

**Fix.** A change can be seen only after the damage, so the loader now asks whether one is possible. After each call, reference counts and PyTorch's
storage counts show whether anything else can reach a mutable part of the result. If so, each later call waits until `next()` requests its step.
Nothing is copied, no step is collated twice, and all calls stay in one thread, so a wrong guess costs only time.

No count shows the owner of the memory behind `torch.from_numpy`, which is too common to treat as shared. Its first eight steps are collated on request
and kept, so overlapping addresses prove reuse. Comparing only start addresses missed a left-padding `collate`, as the same model showed.
The first step stays for good, because a longer ring of buffers returns to it. A later recurrence that changes
a batch in use raises at the following `next()`. The loop may have trained on that batch by then, which **is still open**.

Two microbatches of a step, or a batch and the one read ahead of it, must exist at once. A digest before and after the call refuses a buffer there.
It ignores a batch that another thread reads during the call: a model that tested the fix had a loop with a prefetch thread refused.

That model also found that the kept steps starved a pool whose buffers return when their tensor is freed. A call that blocks for 5 s now releases them.
And a validation loader with the same `collate` overwrote the training loader's undelivered first result, which a copy now replaces.

It then hid a buffer behind a pointer, a sparse tensor, a callable and a tensor's attribute, which now count as shared or foreign.

A further model found foreign arrays in rows and in long lists that only the first inspection saw. Such a `collate` now keeps the full inspection.
It also overlapped two loaders' first calls, so the second now waits.

**Cost.** The inspection takes 0.05 to 0.1 ms for a few tensors, and 0.4 to 0.8 ms for a result that refers to the arrays of 32 rows. `PackedCollator` is exempt.
A result with 65,536 tuples took 220 ms, so only the first call now inspects long lists of containers. Reuse that starts there later **is still open**.
A `collate` that returns a cached constant no longer overlaps with the training step.

**Tests:** `tests/pipeline/test_collate_buffers.py`, and the last two of `tests/transform/test_result_copies.py`.
