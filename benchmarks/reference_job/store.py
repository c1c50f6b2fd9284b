"""The benchmark's own access to the bucket, which does not depend on the measured package."""

import os
from contextlib import suppress

import msgspec
import zstandard
from obstore.store import S3Store

from benchmarks.reference_job.job import BUCKET_NAME, Job
from benchmarks.reference_job.proxy import StoreProxy
from tests.support.minio import Bucket, MinioServer


def connect_to_store(servers: list[str]) -> StoreProxy:
    """Send the requests of this process and of its later children through a new proxy."""
    proxy = StoreProxy(servers)
    os.environ.update(Bucket(BUCKET_NAME, proxy.port).environment)
    with suppress(RuntimeError):  # The bucket exists.
        MinioServer(proxy.port).create_bucket(BUCKET_NAME)
    return proxy


def open_prefix(prefix: str) -> S3Store:
    """Call `connect_to_store` first, in this process or in its parent."""
    endpoint, options = os.environ["AWS_ENDPOINT_URL"], {"allow_http": True, "timeout": "300s"}
    return S3Store(BUCKET_NAME, prefix=prefix, endpoint=endpoint, client_options=options)


def list_object_sizes(prefix: str) -> dict[str, int]:
    return {entry["path"]: entry["size"] for entry in open_prefix(prefix).list().collect()}


def delete_prefix(prefix: str) -> None:
    open_prefix(prefix).delete(list(list_object_sizes(prefix)))


def count_lanes(job: Job) -> int:
    """Count the lanes of the splits that have several in the first manifest, or else return 0."""
    prefix = f"{job.checkpoint_prefix}/manifests"
    if not (names := list_object_sizes(prefix)):
        return 0
    body = bytes(open_prefix(prefix).get(min(names)).bytes()).partition(b"\n")[2]
    state = msgspec.json.decode(body if body[:1] == b"{" else zstandard.decompress(body))["state"]
    lane_counts = (source.get("lane_count", 0) for source in state["phase"]["sources"])
    pairs = zip(lane_counts, state["split_tables"], strict=True)
    return sum(lane_count * sum(map(bool, table)) for lane_count, table in pairs)
