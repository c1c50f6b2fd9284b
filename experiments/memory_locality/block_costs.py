"""Times each stage of reading an index's blocks one at a time. See journal/memory-locality.md.

python -m experiments.memory_locality.block_costs INDEX
"""

import sys
from collections import Counter
from time import perf_counter

from exactstream.index import open_index
from exactstream.order.shuffle import create_permutation, derive_key


def main():
    seconds, block_count = Counter(), 0

    def time_call(function, *arguments):
        start_time = perf_counter()
        result = function(*arguments)
        seconds[function.__name__] += perf_counter() - start_time
        return result

    with open_index(sys.argv[1]) as index:
        for segment_id in range(len(index.segment_row_counts)):
            segment = index.read_segment(segment_id)
            for block_index, row_count in enumerate(segment.block_row_counts):
                block = time_call(segment.get_block, block_index)
                row_order = time_call(create_permutation, row_count, derive_key(0, block_count))
                payload = time_call(index.fetch_block, block)
                rows = time_call(index.open_block, block, payload, row_order)
                time_call(rows.decode_rows, 0, row_count)
                block_count += 1
        print(f"{index.row_count / block_count:.1f} rows a block")
        for name, total in seconds.items():
            print(f"{name}: {total / index.row_count * 1e6:.2f} microseconds a row")


if __name__ == "__main__":
    main()
