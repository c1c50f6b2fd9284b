# A panic on one row stopped every run

**Found by** the model that tested transforms: `tokenizers` panicked on a row of 11 million spaces.

**Cause.** PyO3's `PanicException` derives from `BaseException`, and all such classes counted as a request to exit.

**Fix.** Only `SystemExit`, `KeyboardInterrupt` and `GeneratorExit` do. Cancellations and timeouts that derive from
`BaseException` are environment errors. A panic that poisons the library also fails the known-good rows. This costs nothing.

**Test.** `test_a_panic_of_a_rust_extension_makes_the_row_bad` in `tests/transform/test_error_causes.py`.
