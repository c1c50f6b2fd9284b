"""Checks the logs of `exactstream consume` against the data files and the loader's guarantees.

This package shares no ordering, block or parsing code with the loader, so that one bug cannot
be in both. `events` and `digests` are on every worker's start-up path and import nothing heavy.
"""
