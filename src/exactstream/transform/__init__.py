"""Runs the user's transforms and filters, and classifies their failures."""
