"""Times the resume of other loaders on the reference job's limited store."""
