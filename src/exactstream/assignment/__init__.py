"""Decides which rank trains on which item of a step, without I/O."""
