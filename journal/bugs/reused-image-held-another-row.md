# A reused image held another row's data

**Found by** the model that tested the result copy.
If a transform reused an image from `Image.open`, a `StringIO` or the dict behind a `MappingProxyType`, 99 of 100 results held
another row's data with `process_count=0`, as on 4c9f779.

**Cause.** The result copy returned these types as they were.

**Fix.** They are copied, and so are the values of Python 3.15's `frozendict`. An image that only the row or the result refers to is kept.

**Cost.** Rows with images are traversed too. The copy of a shared image has only its current frame.

Later fixes cover [a dict's view](lazy-results.md) and [an XML element](views-and-native-parts-of-results.md).

**Test.** `tests/transform/test_result_copies.py::test_images_and_read_only_mappings_may_be_reused`.
