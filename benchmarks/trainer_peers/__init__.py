"""The adapters for JAX and Ray Train beside Grain and Ray Data."""
