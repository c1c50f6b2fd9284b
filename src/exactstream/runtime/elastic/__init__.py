"""The run of a loader with `elastic=True`."""
