"""The reference job. It uses only the public API, so it also measures release 0.1."""
