# The `torch` extra accepted a release that cannot run

**Found by** a model that tested the trainers with the lowest declared versions. With torch 2.8.0, a `Loader` in a process group of two raised
`AttributeError`, and every save of `DistributedCheckpointer` raised `TypeError`. Both pass with 2.9.0 and 2.14.1.

**Cause.** That release lacks `ProcessGroup.get_group_store`, and `no_dist` of `async_save`. The tests run only on 2.13.0.

**Fix.** The extra requires 2.9. With the lowest versions of all required dependencies, 1,811 tests of the formats, the index and the stored
versions passed. Four could not write their input, because pyarrow 24 has no list views in Parquet.

**Test.** `tests/docs/test_dependencies.py::test_torch_extra_excludes_releases_without_get_group_store` checks only the declaration.
