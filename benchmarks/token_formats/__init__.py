"""Token and sample formats, compared with their own libraries."""
