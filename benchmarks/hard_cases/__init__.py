"""Jobs with uneven traffic, on real processes and MinIO."""
