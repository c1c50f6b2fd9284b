# A closed or verified image in a result made its row bad

**Found by** the model that tested the fixes of transforms: 25 of 300 good rows were listed, although the transform raised nothing.

**Cause.** The loader decodes the images of a result. `close` and `verify` release the file, so that `load` then raises.

**Fix.** Only an image that still has its file is decoded. It costs nothing.

**Test.** `test_a_result_may_hold_an_image_without_its_file` in `tests/transform/test_images.py`.
