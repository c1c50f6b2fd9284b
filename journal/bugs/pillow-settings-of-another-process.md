# Images were bad because a Pillow setting was made in another process

**Found by** the model that tested the fixes of transforms. With `MAX_IMAGE_PIXELS = None` in the trainer, or in the factory of a
process pool, large MDS images were listed as bad.

**Cause.** The pipeline process opens the images. It had neither the trainer's settings nor, with a pool, the factory's.

**Fix.** Before a child process opens its first image, it waits for its factories, or reads the settings of a pool process that has called
them. It then takes the trainer's settings that no factory has replaced. This also covers sample rows, which were read before the factory returned.
A factory's job without MDS images gets none of the trainer's settings, so its stored order stays the same.

**Cost.** A pool process calls all factories at its first image, and not each at its source's first row.

**Tests** in `tests/transform/test_images.py`: `test_a_factory_may_change_which_images_can_be_opened`, and the three that start with `test_the_trainer_may`.
