"""The whole life of a corpus: build, one epoch, append, takedown and verification."""
