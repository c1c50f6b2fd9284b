# The copy for a tokenizer split a function's state

**Found by** a model that tested the core.

**Symptom.** A transform or `collate` named a global tokenizer, and initialized a global that a helper read. All 1,000 rows had wrong
tokens, or 100 good rows were listed as bad. The same applied to an attribute that a method behind `functools.lru_cache` read.

**Cause.** Only the objects on a path to a tokenizer are copied. The copy assigned to its own globals or instance, and the helper read the original.

**Fix.** The original is used if a function with copied globals assigns one that an uncopied function reads, or calls `globals`, or if an object that cannot be copied
refers to a mutable one that was. [The lock](tokenizer-locks.md) then protects the calls.

**Cost.** Such a function's calls of the tokenizer wait for the trainer's, and see its assignments, such as `padding_side`.
At first any assigned global had that effect. A model that tested the fix got 96 of 100 wrong batches with a mere call counter.

**Open.** The search follows no class or module, so a reference behind one still leads to the original, as does the trainer's own.
A reference count cannot tell a harmless reference from those. Copying nothing would expose every `collate` to a `padding_side` that the trainer changes for generation.

**Tests,** in `tests/transform/test_shared_tokenizer.py`: `test_helper_sees_the_assignment_of_a_function_with_a_tokenizer`, and the expected
failure `test_owner_of_a_tokenizer_is_the_same_object_behind_a_class`.
