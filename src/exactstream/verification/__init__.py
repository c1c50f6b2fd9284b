"""Checks the logs of `exactstream consume` against the data files and the loader's guarantees.

This package shares no code with the loader that orders rows or finds their boundaries in a file, so
that one bug cannot be in both. It does share file selection, subsets and the conversion of values.
`verifier.verify_logs` is the entry point. Its modules use these terms:

- An *item* is an element of `Batch.rows`: a row, or a sequence when packing.
- An *entry* is one row in one batch, or when packing the part of one row in one sequence.
- A *unit* is what must be delivered once per epoch: a row, or a token when packing.
- A *lineage* is the steps of a run and of the earlier runs whose checkpoints it descends from.

No process holds all rows or entries. They are kept in temporary files, and checked in tasks that
each cover a range of steps or of row IDs.
"""
