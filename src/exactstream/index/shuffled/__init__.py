"""The shuffled copy of a corpus. See journal/shuffled-copy.md.

A *group* is about 128 files. Its rows are divided into *buckets* by subset value, and permuted
inside each bucket. A row's *stored position* is its index in the concatenation of all groups.
"""
