"""The hashes by which a row is recognized in another file."""
