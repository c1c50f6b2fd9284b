# `collate` shared a tokenizer with the training thread

**Found by** the model that tested transforms: about 1% of the batches had the training thread's truncation.

**Cause.** The search for tokenizers to copy missed module and class attributes, slots and cached getters.

**Fix.** The encoding methods of the tokenizer classes take a lock per tokenizer, which works however it is reached.
Two options were rejected by reasoning. A wider search still misses imports in a function and globals that are assigned later.
A copy at a thread's first use could capture a setting that the trainer changes briefly. The existing copies stay,
because they avoid waiting.

**Cost.** The loader replaces up to five methods of `transformers` classes. The training thread can wait for one call of
`collate`. A tokenizer that is not copied sees the trainer's assignments, such as `padding_side`.

**Test.** `test_collate_may_reach_the_trainers_tokenizer_in_any_way` in `tests/transform/test_transform_threads.py`.
