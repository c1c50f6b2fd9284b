# A bad MDS image stopped the job or was delivered

**Found by** the models that tested transforms and followed leads. A truncated JPEG raised `OSError` from `next()`, or was
delivered if there was no transform. Rejected animations were delivered after a retry. A corrupt AVIF header ended a build.

**Cause.** Retries and pool processes got Pillow's pickle, which decodes the first frame and drops the file. Nothing else
decoded the pixels. Opening caught only `OSError`.

**Fix.** A row's pickle holds the file's bytes, so every call gets a fresh `Image.open`. An image that a transform returns, or
that none reads, is decoded before delivery. Any error of a plugin makes the row bad, unless it is about memory or has an errno.

Decoding every image before the transform was rejected without building it. It changes the pixels of `thumbnail` for stored
jobs, or doubles the work. It would also ignore a factory's `LOAD_TRUNCATED_IMAGES` with a process pool, but not without one.

**Cost.** Without a transform, the loader decodes the pixels, and prefetched rows are larger. Truncated images are now bad
rows, but [only in new jobs](skip-after-image-became-bad.md).

**Test.** `tests/transform/test_images.py`.
