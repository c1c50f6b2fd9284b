"""Index a dataset of the Hugging Face Hub, and read one shuffled epoch.

python examples/read_hub.py hf://datasets/OWNER/NAME[@REVISION][/DIRECTORY] INDEX_LOCATION
"""

import sys

from exactstream import Loader, build_index

dataset_url, index_location = sys.argv[1:]
build_index(dataset_url, index_location)  # The token comes from HF_TOKEN or `hf auth login`.
with Loader(index_location, global_batch_size=100) as loader:
    for batch in loader:
        print(f"step {batch.step}: {len(batch.rows)} rows, first {batch.rows[0]}")
