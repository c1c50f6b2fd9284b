# A thread pool changed tokens

**Found by** the model that tested transforms: with `thread_count=4`, 3 to 13% of the rows had another truncation.

**Cause.** All threads called one `transformers` tokenizer, which stores each call's settings before it encodes.

**Fix.** Each thread calls the factory, or gets its own copies of a plain callable's tokenizers.
[A lock](tokenizer-locks.md) covers those that remain shared.

**Cost.** One tokenizer per thread.

**Test.** `test_the_threads_of_a_pool_may_call_one_tokenizer` in `tests/transform/test_transform_threads.py`.
