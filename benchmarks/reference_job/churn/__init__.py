"""The reference job with `elastic=True`, while machines leave and join."""
