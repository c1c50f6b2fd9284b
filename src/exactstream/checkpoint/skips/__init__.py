"""Finds and stores the rows of the steps that a rollback skips."""
