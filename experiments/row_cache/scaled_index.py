"""Index the 1/32-scale reference job so that a lane needs as many pages as in a larger corpus.

The job's own index fits in its root, and has one block per segment. Usage:

    python -m experiments.row_cache.scaled_index SEGMENT_COUNT DIRECTORY --index-name NAME

8192 segments imitate the full-scale job, and 1024, or one per lane, a corpus of 40 TB.
"""

import runpy
import sys

from exactstream.index.building import publish

if __name__ == "__main__":
    publish.MAX_SEGMENT_COUNT = int(sys.argv.pop(1))
    publish._MIN_BLOCKS_PER_PAGE //= 32
    publish._MAX_INLINE_TABLE_BYTES //= 32
    sys.argv += ["--stages", "index"]
    runpy.run_module("benchmarks.reference_job", run_name="__main__")
