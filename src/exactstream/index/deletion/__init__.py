"""Exclusions, which omit rows from a job, and takedowns, which erase them from an index."""
