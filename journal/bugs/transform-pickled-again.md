# A restarted pipeline had the trainer's later changes of the transform

**Found by** a model that tested the core. A program changed a config after it had created the loader. The change applied only in
launches that loaded an older state.

**Cause.** The first pipeline discarded the transform's pickle, and the next one pickled the live objects again.

**Fix.** The loader keeps the pickle until it closes.

The first fix kept it in memory, which brought back a fixed bug: the trainer grew by the size of the transform's table.
A pickle of over 16 MiB now moves to an unnamed temporary file, and stays in memory only if that write fails.

**Cost.** That memory or disk space.

**Test.** `tests/transform/test_transform_factory.py::test_a_restarted_pipeline_has_the_arguments_of_the_constructor`, and the next one.
