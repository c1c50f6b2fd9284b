"""The CPU time and the traffic of taking down two rows from objects of 275 MB on MinIO.

Run: python -m benchmarks.takedown_cost SOURCE_DIRECTORY...

Each source directory builds its own index, and they then take rows down alternately.
"""

import os
import subprocess
import sys
from collections import defaultdict

from benchmarks.corpus_lifecycle.corpus import Corpus
from benchmarks.harness.report import format_range, print_table
from tests.support.fault_proxy import run_fault_proxy
from tests.support.minio import run_minio_server

BUILD_PROGRAM = """
import sys, exactstream
from exactstream.index.shuffled import groups
groups._MAX_OBJECT_COUNT = 2
exactstream.build_index(*sys.argv[1:], key_columns=["uid"], always_copy=True, process_count=2)
"""
TAKEDOWN_PROGRAM = """
import sys, time, pytest, exactstream.takedown
from exactstream.index import open_index
location, first_id = sys.argv[1], int(sys.argv[2])
start_time = time.process_time()
report = exactstream.remove_copies(location, row_ids=[first_id, first_id + 40_000])
print(time.process_time() - start_time, len(report.removed_objects))
with open_index(location) as index, pytest.raises(Exception, match="erased"):
    assert index.read_row(first_id + 1)["uid"] == first_id + 1
    index.read_row(first_id)
"""


def main() -> None:
    sources, results = sys.argv[1:], defaultdict(list)
    with (
        run_minio_server() as server,
        run_fault_proxy(bucket := server.create_bucket()) as proxy,
    ):
        os.environ.update(bucket.environment)
        (corpus := Corpus(f"{bucket.url}/data", 80_000, 16, 16_650)).write_files(range(16))
        for number, source in enumerate(sources):
            command = [
                sys.executable,
                "-c",
                BUILD_PROGRAM,
                corpus.location,
                f"{bucket.url}/{number}",
            ]
            subprocess.run(command, env=os.environ | {"PYTHONPATH": source}, check=True)
        for row_id in (100, 5000, 30_000):
            for number, source in enumerate(sources):
                proxy.clear_requests()
                command = [
                    sys.executable,
                    "-c",
                    TAKEDOWN_PROGRAM,
                    f"{bucket.url}/{number}",
                    str(row_id),
                ]
                environment = os.environ | proxy.bucket.environment | {"PYTHONPATH": source}
                output = subprocess.check_output(command, env=environment)
                seconds, object_count = map(float, output.split())
                records = proxy.get_requests()
                megabytes = sum(r.request_bytes + r.response_bytes for r in records) / 1e6
                results[source].append(
                    [v / object_count for v in (seconds, megabytes, len(records))]
                )
    rows = [[s, *map(format_range, zip(*results[s], strict=True))] for s in sources]
    print_table("For each replaced object", ["Source", "CPU s", "MB", "Requests"], rows)


if __name__ == "__main__":
    main()
