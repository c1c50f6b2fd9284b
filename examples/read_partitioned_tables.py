"""Read one shuffled epoch of a Delta Lake table and of an Iceberg table, partitioned by `lang`.

python examples/read_partitioned_tables.py DIRECTORY
"""

import sys
from collections import Counter
from pathlib import Path

import pyarrow as pa
from deltalake import write_deltalake
from pyiceberg.catalog.memory import InMemoryCatalog  # It needs pyiceberg[sql-sqlite].

from exactstream import Loader, build_index

directory = Path(sys.argv[1]).absolute()
rows = pa.table({"text": [f"Review {i}" for i in range(900)], "lang": ["de", "en", "en"] * 300})
write_deltalake(directory / "delta", rows, partition_by=["lang"])  # Its files lack `lang`.
with InMemoryCatalog("example", warehouse=str(directory)) as catalog:
    catalog.create_namespace("reviews")
    table = catalog.create_table("reviews.all", rows.schema, f"file://{directory}/iceberg")
    table.update_spec().add_identity("lang").commit()
    table.append(rows)

for name in ("delta", "iceberg"):
    build_index(directory / name, directory / f"{name}-index")
    with Loader(directory / f"{name}-index", global_batch_size=100) as loader:
        counts = Counter(row["lang"] for batch in loader for row in batch.rows)
    print(f"{name}: {counts['de']} rows in de, {counts['en']} rows in en")
