# A quoted text passed for a failed allocation

**Found by** the model that tested the fixes of transforms. One bad row stopped every run, because its `ValueError` quoted a decoded
page with the words "out of memory". So did a `CancelledOrderError`.

**Cause.** The messages of all classes were searched, and a quotation is recognized only in the stored row. Any name with `Cancelled` matched.

**Fix.** The built-in classes for invalid values, and the program's subclasses of them, count only with the system's message for
`ENOMEM`. Libraries' subclasses, such as orjson's, are still searched. Only the whole names `Cancelled` and `CancelledError` match.

**Cost.** A failed allocation that is reported by a plain `ValueError` in other words, and without a cause, looks like bad data, as in 4c9f779.

**Tests.** `test_an_error_that_quotes_decoded_text_makes_the_row_bad` and the next one in `tests/transform/test_error_causes.py`.
