"""Reads and checks the checkpoint from which a run starts."""
