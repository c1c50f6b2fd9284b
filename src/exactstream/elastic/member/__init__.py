"""A worker's side of the elastic protocol, as a consumer of items and an owner of splits."""
