# An iterator or a dict's view held another row's data

**Found by** the model that tested the fixes of transforms, with `iter(buffer)` as the result.

**Cause.** A new iterator counted as private, and its native references cannot be replaced. It read the buffer after later calls.

**Fix.** A view is created again on the dict's copy. An iterator or generator is evaluated before the next call, and each item is copied,
if it can reach data outside the result: through its arguments, locals, closure or the program's globals. Rebuilding it from `__reduce__`
was rejected, because generators have none and `map` keeps its function. Evaluating all generators was rejected, because one that
decodes a row's video is lazy on purpose.

**Cost.** Such an iterator's items are in memory at once, also if it reads only a constant table. `zip` and the like arrive as a list's
iterator. One of over 2²⁰ items raises when the consumer gets that far. The globals of libraries are not followed.

**Tests.** `test_a_new_iterator_may_refer_to_a_reused_list`, `test_lazy_values_may_refer_to_reused_objects` and the next three in
`tests/transform/test_result_copies.py`.
