"""A worker's side of the row cache. `checkpoint.row_cache` describes the stored objects."""
