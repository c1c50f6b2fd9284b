# A transform that returns tensors could crash its process

**Found.** One run of the suite lost a test process to a segmentation fault. One thread was collecting garbage, and another was in `Pickler.clear_memo`.

**Cause.** `ResultPickler` reuses its pickler. `clear_memo` of CPython 3.11.7 releases the memo's objects one by one, and empties the table only afterwards.
A temporary object of a `__reduce__` is freed there. If that runs Python code or releases the GIL, a collection can visit the table's freed entries.
A finalizer that collects reproduces the crash every time with `PYTHONMALLOC=debug`.

**Fix.** A pickler is reused only after built-in containers, classes and plain arrays. After any other object it is replaced, and the collector no longer visits a pickler that is being freed.
