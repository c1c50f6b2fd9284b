# An animated image lost frames

**Found by** a model that tested transforms with real loaders. Only the current frame left a child process.

**Cause.** Pillow's pickle holds one frame.

**Fix.** The loader attaches the file's bytes to an animation before it is loaded. A copy opens them, seeks to the frame, and takes the
pickled pixels, which the transform may have changed. Refusing the pickle would have been exact in the trainer, but would stop jobs with a
`process_count` at a camera's MPO file. Sending all decoded frames can take gigabytes for one row.

**Cost.** The file is sent too, and the trainer decodes the current frame again. Above 64 MiB, or after a transform has loaded its own
WebP or AVIF file, no bytes are available. `seek` then raises and names the remedies.

**Tests.** `test_an_animated_image_keeps_its_frames` in `tests/transform/test_transform_failures.py`, and
`test_an_animation_keeps_its_frames_position_and_changes` and the next one in `tests/transform/test_images.py`.
