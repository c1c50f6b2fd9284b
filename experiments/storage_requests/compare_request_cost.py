"""Compare the client CPU time of one 256 KiB ranged read, for several designs.

    python -m experiments.storage_requests.compare_request_cost

Set TOKIO_WORKER_THREADS to compare sizes of obstore's thread pool.
"""

import asyncio
import os
import random
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from exactstream.storage import open_store
from exactstream.storage.remote.client import get_client
from exactstream.storage.urls import parse_url
from tests.support.minio import run_minio_server

SIZE = 256 << 10
DATA = random.Random(0).randbytes(SIZE)


def compare_readers(readers, read_count, thread_count):
    def run_reads(read):
        for _ in range(read_count // thread_count):
            if read() != DATA:
                raise RuntimeError("a read returned incorrect bytes")

    for _ in range(3):
        for name, read in readers.items():
            cpu_start, wall_start = time.process_time(), time.perf_counter()
            with ThreadPoolExecutor(thread_count) as executor:
                list(executor.map(run_reads, [read] * thread_count))
            cpu_seconds = time.process_time() - cpu_start
            bytes_per_second = read_count * SIZE / (time.perf_counter() - wall_start)
            print(
                f"{name:20} {thread_count} threads: {cpu_seconds / read_count * 1e6:6.0f} us CPU, "
                f"{bytes_per_second / 1e6:6.0f} MB/s"
            )


def build_remote_readers(bucket):
    store = open_store(bucket.url, bucket.get_options())
    store.write_object("data", DATA)
    backend = get_client(parse_url(bucket.url), bucket.get_options()).backend
    options = {"range": (0, SIZE)}
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()

    async def read_asynchronously():
        response = await backend.get_async("data", options=options)
        return bytes(await response.bytes_async())

    return {
        "obstore, direct": lambda: bytes(backend.get("data", options=options).bytes()),
        "obstore, event loop": lambda: asyncio.run_coroutine_threadsafe(
            read_asynchronously(), loop
        ).result(),
        "RemoteStore": lambda: store.read_range("data", 0, SIZE, object_size=SIZE),
    }


def main():
    with tempfile.TemporaryDirectory() as directory:
        store = open_store(directory)
        store.write_object("data", DATA)
        descriptor = os.open(f"{directory}/data", os.O_RDONLY)
        readers = {
            "pread, open file": lambda: os.pread(descriptor, SIZE, 0),
            "PosixStore": lambda: store.read_range("data", 0, SIZE, object_size=SIZE),
        }
        compare_readers(readers, 20_000, 1)
        os.close(descriptor)
    with run_minio_server() as server:
        readers = build_remote_readers(server.create_bucket())
        for thread_count in (1, 8):
            compare_readers(readers, 400, thread_count)


if __name__ == "__main__":
    main()
