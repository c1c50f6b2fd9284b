"""Follows files and rows from one build to the next."""
