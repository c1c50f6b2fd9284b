# A plain callable's copy lacks the settings of third-party libraries

**This is still open** if the setting affects no sample row. It was in the manual's caveats.

**Attempt.** A prototype compared the scalar globals of all installed modules in a trainer with those of a fresh interpreter, in order to copy the
differences. The trainer had changed Arrow's I/O thread count, and PyTorch's matmul precision and handling of denormals. Ten of 7,306 values differed. None was
one of those settings, which are in native memory. Seven were function addresses, which must not be copied. It was not kept.

Only the trainer itself has all settings, so `process_count=0` or a factory remains the remedy.

**Test,** expected to fail: `test_a_setting_that_affects_no_sample_row_applies` in `tests/transform/test_plain_callables.py`.
