"""A worker's side of the protocol."""
