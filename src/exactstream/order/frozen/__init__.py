"""The orders of earlier releases, which stored jobs keep. No result here may change."""
