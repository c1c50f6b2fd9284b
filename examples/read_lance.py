"""Index two columns of a Lance table, and read one shuffled epoch of them.

python examples/read_lance.py DIRECTORY
"""

import sys

import lance
import pyarrow as pa

from exactstream import Loader, build_index

table_location, index_location = f"{sys.argv[1]}/reviews.lance", f"{sys.argv[1]}/index"
rows = [{"id": i, "text": f"Review {i}", "embedding": [i / 2] * 8} for i in range(1000)]
table = lance.write_dataset(pa.Table.from_pylist(rows), table_location, max_rows_per_file=300)
table.delete("id >= 990")  # The index has the rows of the table's latest version.

build_index(table_location, index_location, columns=["id", "text"])
with Loader(index_location, global_batch_size=100) as loader:
    for batch in loader:
        print(f"step {batch.step}: {len(batch.rows)} rows, first {batch.rows[0]}")
