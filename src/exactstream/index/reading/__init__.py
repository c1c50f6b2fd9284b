"""Opens an index, and reads its pages, blocks and rows."""
