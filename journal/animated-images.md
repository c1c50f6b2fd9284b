# An animated image loses frames

A model that tested transforms found this with real loaders.
Pillow's pickle has one frame. No fix has been attempted.
`tests/loader/test_transform_failures.py` shows it.
