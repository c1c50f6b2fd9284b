"""Plans, reads, holds and decodes the blocks that a rank needs next."""
