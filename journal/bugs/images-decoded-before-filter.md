# Images were decoded before their filter

**Found by** the model that tested the fixes of transforms. With a filter and no transform, an MDS source raised `TooManyBadRowsError`
for truncated images that the filter rejects. With a process pool, or a fallback to the trainer, valid images raised `AttributeError`.

**Cause.** The images of a source without a transform were loaded with the row. The pickler of tasks then read their released files.

**Fix.** With a filter, the caller loads the images of the rows that it keeps. A loaded image is pickled by Pillow.

**Cost.** Such a source lists an invalid image with the stage `transform`, after the usual repeated attempts.

**Tests.** `test_a_filter_may_reject_an_invalid_image` and the next one in `tests/transform/test_images.py`.
