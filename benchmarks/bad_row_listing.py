"""Time a resume's check that no bad-row object is lost, after few and after many checkpoints.

The objects have the names of a job that saves every 20 steps. It also runs on release 0.2.
"""

import argparse
import tempfile
import time
from functools import partial, reduce
from operator import xor
from pathlib import Path
from types import SimpleNamespace

import xxhash

from exactstream.checkpoint.resume.bad_row_check import check_segment_names
from exactstream.storage import Store, open_store
from exactstream.threads import map_requests
from tests.support.fault_proxy import run_fault_proxy
from tests.support.minio import run_minio_server

_LATENCY_SECONDS = 0.03


def time_check(label: str, store: Store, names: list[str], repeats: int) -> None:
    """The location has no log, so only a complete listing avoids a request for it."""
    entry = SimpleNamespace(
        step=20 * len(names),
        manifest=SimpleNamespace(name=names[-1]),
        bad_row_count=len(names),
        bad_row_object_count=len(names),
        bad_row_name_digest=reduce(xor, (xxhash.xxh32_intdigest(n.encode()) for n in names)),
    )
    results = []
    for _ in range(repeats):
        start_time, start_cpu_seconds = time.perf_counter(), time.process_time()
        check_segment_names(store, entry)
        cpu_seconds = time.process_time() - start_cpu_seconds
        results.append(f"{time.perf_counter() - start_time:.2f} s ({cpu_seconds:.2f} CPU s)")
    print(f"{len(names):,} objects, {label}:", ", ".join(results), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--checkpoint-counts", type=int, nargs="+", default=[600, 58_600])
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for count in arguments.checkpoint_counts:
        names = [f"bad-rows/{20 * i:08d}-{2 * i}-{i}-abcdef" for i in range(1, count + 1)]
        with tempfile.TemporaryDirectory() as directory:
            Path(directory, "bad-rows").mkdir()
            for name in names:
                Path(directory, name).touch()
            time_check("file system", open_store(directory), names, arguments.repeats)
        with (
            run_minio_server() as server,
            run_fault_proxy(bucket := server.create_bucket()) as proxy,
        ):
            write = partial(open_store(bucket.url, bucket.get_options()).write_object, data=b"x")
            map_requests(write, names, is_concurrent=True)
            proxy.set_faults(latency_seconds=_LATENCY_SECONDS)
            store = open_store(bucket.url, proxy.bucket.get_options())
            time_check("MinIO with 30 ms per request", store, names, arguments.repeats)


if __name__ == "__main__":
    main()
