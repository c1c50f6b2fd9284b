"""Stores and reads the step log in a checkpoint location."""
