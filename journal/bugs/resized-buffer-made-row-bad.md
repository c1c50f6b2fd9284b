# A transform could not resize its reused buffer

**Found by** a model that tested the core: 40 of 2,000 good rows were listed as bad, and their number depended on the batch size.

**Cause.** The loader kept the previous result, a view of the buffer, during the next call. It also kept the original of each large copy.
NumPy, `bytearray` and `BytesIO` refuse to resize then. Every attempt follows a known-good row, so the failure repeated.

**Fix.** The result is released once it is copied. Large copies are found by the original's ID alone, and compared as before.

**Test.** `tests/transform/test_result_copies.py::test_a_reused_buffer_may_be_resized`.
