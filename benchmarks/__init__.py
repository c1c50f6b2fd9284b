"""Benchmarks. Run them from the repository root; see benchmarks/README.md."""
