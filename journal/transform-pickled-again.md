# A restarted pipeline had the trainer's later changes of the transform

**Found by** a model that tested the core. A program changed a config after it had created the loader. The change applied only in
launches that loaded an older state.

**Cause.** The first pipeline discarded the transform's pickle, and the next one pickled the live objects again.

**Fix.** The loader keeps the pickle until it closes.

**Cost.** That memory: a few megabytes for a tokenizer, and at most 512 MiB for a plain callable.

**Test.** `tests/loader/test_transform_factory.py::test_a_restarted_pipeline_has_the_arguments_of_the_constructor`.
