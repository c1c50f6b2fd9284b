"""The loader beside a training step on a GPU."""
