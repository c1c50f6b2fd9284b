"""The runs of a loader whose rank and world size are fixed."""
