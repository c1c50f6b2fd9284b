"""Turns the tokens of rows into sequences of a fixed length."""
