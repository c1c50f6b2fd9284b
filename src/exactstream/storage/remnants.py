"""The content that a store keeps outside its listing: incomplete uploads and earlier versions."""

from collections.abc import Callable, Collection
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from exactstream.storage.aws_profile import call_without_botocore_logs
from exactstream.storage.base import Store
from exactstream.storage.durable_file import TEMPORARY_PREFIX
from exactstream.storage.remote import RemoteStore
from exactstream.storage.urls import StoreUrl
from exactstream.threads import map_requests


class Remnants(NamedTuple):
    """The URLs of earlier object versions, and the reason for each check that was impossible."""

    version_urls: set[str]
    failures: set[str]


def clean_remnants(store: Store, prefixes: Collection[str]) -> Remnants:
    """Delete the incomplete uploads of the names that start with one of `prefixes`.

    Their earlier versions are only listed, because deleting one overrides the bucket's retention.
    """
    remnants = Remnants(set(), set())
    if not isinstance(store, RemoteStore):
        for directory in {prefix.rpartition("/")[0] for prefix in prefixes}:
            for path in Path(store.location, directory).rglob(f"{TEMPORARY_PREFIX}*"):
                path.unlink(missing_ok=True)
    elif store.s3_settings:
        with closing(store.s3_settings.create_botocore_client()) as client:
            _clean_s3_remnants(client, store.url, sorted(prefixes), remnants)
    else:
        remnants.failures.add("they can be listed only on S3")
    return remnants


def _clean_s3_remnants(client: Any, url: StoreUrl, prefixes: list[str], result: Remnants) -> None:
    from botocore.exceptions import BotoCoreError, ClientError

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
            call_without_botocore_logs(request).result()
        except ClientError as error:  # Its message can quote a credential.
            code = error.response["Error"]["Code"]
            result.failures.add(f"{error.operation_name} failed with {code}")
        except BotoCoreError as error:
            result.failures.add(type(error).__name__)

    requests = [partial(f, prefix) for f in (record_versions, abort_uploads) for prefix in prefixes]
    map_requests(run_request, requests, is_concurrent=True)
