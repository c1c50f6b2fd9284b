"""What a subset would read of a copy that is shuffled while its files are streamed side by side.

Run: python -m experiments.streamed_copy

Such a copy needs no spool: each batch takes the next rows of every file, and is permuted. But a
row's subset value is known only at the end of its file, so the batch cannot be sorted by it. The
table compares that with the real buckets, for one group of 128 files with 40,000 rows each, in
blocks of 16 rows. See journal/build-speed.md.
"""

import numpy as np

from benchmarks.harness.report import print_table
from exactstream.index.file_table import IndexedFile
from exactstream.index.shuffled.buckets import GroupBuckets
from exactstream.index.subsets import compute_subset_chunks, select_subset
from exactstream.order.row_ranges import RowRanges

FILE_COUNT, FILE_ROW_COUNT, BATCH_COUNT, BLOCK_ROW_COUNT = 128, 40_000, 320, 16


def describe_positions(positions: np.ndarray) -> list[str]:
    block_count = len(np.unique(positions // BLOCK_ROW_COUNT))
    range_count = len(RowRanges(positions, positions + 1).bounds) // 2
    return [f"{block_count * BLOCK_ROW_COUNT / len(positions):.2f}", f"{range_count:,}"]


def main() -> None:
    files = [IndexedFile(f"{n}.jsonl.zst", 0, FILE_ROW_COUNT, 0) for n in range(FILE_COUNT)]
    row_ids = np.arange(FILE_COUNT * FILE_ROW_COUNT)
    batches = row_ids % FILE_ROW_COUNT * BATCH_COUNT // FILE_ROW_COUNT
    streamed = (batches + np.random.default_rng(0).random(len(row_ids))).argsort().argsort()
    buckets, rows = GroupBuckets("5e" * 16, compute_subset_chunks(files), 1000), []
    for subset in [(0.99, 1), (0.9, 1), (0, 0.99)]:
        ids = row_ids[select_subset(files, subset).contains_rows(row_ids)]
        rows.append([subset, "buckets", *describe_positions(buckets.find_offsets(ids))])
        rows.append([subset, "streamed", *describe_positions(streamed[ids])])
    print_table("One group", ["Subset", "Layout", "Rows read per row used", "Ranges"], rows)


if __name__ == "__main__":
    main()
