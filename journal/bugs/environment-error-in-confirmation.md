# An environment error confirmed a bad row

A model that tested transforms found this with real loaders.
Any failure in the trainer confirmed that of the copy. An environment error is now retried.
`tests/transform/test_transform_failures.py` shows it.
