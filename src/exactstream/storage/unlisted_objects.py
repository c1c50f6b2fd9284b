"""The content that a store keeps outside its listing: incomplete uploads and earlier versions."""

from collections.abc import Callable, Collection
from contextlib import closing, suppress
from functools import partial
from typing import Any, NamedTuple

from exactstream.errors import StorageError
from exactstream.storage.base import Store
from exactstream.storage.posix.store import PosixStore
from exactstream.storage.remote.aws_profile import call_without_botocore_logs
from exactstream.storage.remote.s3_config import TRANSIENT_STATUS_CODES
from exactstream.storage.remote.store import RemoteStore
from exactstream.storage.retry import TransientError
from exactstream.storage.wait_clock import poll_future
from exactstream.threads import map_requests


class UnlistedObjects(NamedTuple):
    """The URLs of earlier object versions, and the reason for each check that was impossible."""

    version_urls: set[str]
    failures: set[str]


def clean_unlisted_objects(store: Store, prefixes: Collection[str]) -> UnlistedObjects:
    """Delete the incomplete uploads of the names that start with one of `prefixes`.

    Their earlier versions are only listed, because deleting one overrides the bucket's retention.
    """
    unlisted = UnlistedObjects(set(), set())
    if isinstance(store, PosixStore):
        for directory in {prefix.rpartition("/")[0] for prefix in prefixes}:
            store.delete_objects(store.list_temporary_files(directory))
    elif isinstance(store, RemoteStore) and store.s3_settings:
        with closing(store.s3_settings.create_botocore_client()) as client:
            _clean_s3_objects(client, store, sorted(prefixes), unlisted)
    else:
        unlisted.failures.add("they can be listed only on S3")
    return unlisted


def _clean_s3_objects(
    client: Any, store: RemoteStore, prefixes: list[str], result: UnlistedObjects
) -> None:
    url = store.url

    def list_entries(operation: str, field: str, prefix: str) -> list[dict[str, Any]]:
        paginator = client.get_paginator(operation)
        pages = paginator.paginate(Bucket=url.bucket, Prefix=url.key_prefix + prefix)
        return [entry for page in pages for entry in page.get(field, ())]

    def record_versions(prefix: str) -> None:
        for entry in list_entries("list_object_versions", "Versions", prefix):
            if not entry["IsLatest"]:
                result.version_urls.add(f"{url.root}/{entry['Key']}?versionId={entry['VersionId']}")

    def abort_uploads(prefix: str) -> None:
        for entry in list_entries("list_multipart_uploads", "Uploads", prefix):
            client.abort_multipart_upload(
                Bucket=url.bucket, Key=entry["Key"], UploadId=entry["UploadId"]
            )

    def run_request(request: Callable[[], None]) -> None:
        try:
            send_botocore_request(store, request)
        except StorageError as error:
            result.failures.add(str(error))

    functions = [record_versions, abort_uploads]
    with suppress(StorageError):  # The listing itself may be permitted.
        read_versioning = partial(client.get_bucket_versioning, Bucket=url.bucket)
        if prefixes and "Status" not in send_botocore_request(store, read_versioning):
            functions.remove(record_versions)  # Versioning was never enabled.
    requests = [partial(function, prefix) for function in functions for prefix in prefixes]
    map_requests(run_request, requests, is_concurrent=True)


def send_botocore_request(
    store: RemoteStore, request: Callable[[], Any], verb: str = "list"
) -> Any:
    """Call botocore with the store's retries. Its messages can quote a credential."""
    from botocore import exceptions

    def send_once() -> Any:
        try:
            future = call_without_botocore_logs(request)
            while not poll_future(future):
                pass
            return future.result()
        except exceptions.ClientError as error:
            cause = f"{error.operation_name} failed with {error.response['Error']['Code']}"
            status = error.response["ResponseMetadata"]["HTTPStatusCode"]
            is_transient = status in TRANSIENT_STATUS_CODES
        except exceptions.BotoCoreError as error:
            cause = type(error).__name__
            is_network = isinstance(error, exceptions.ConnectionError | exceptions.HTTPClientError)
            is_transient = is_network and not isinstance(error, exceptions.SSLError)
        raise (TransientError if is_transient else StorageError)(cause)

    return store._run_with_retries(verb, "", send_once)
