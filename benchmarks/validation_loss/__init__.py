"""What the shuffle costs a small language model, against a full permutation."""
