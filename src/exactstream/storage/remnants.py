"""The content that a store keeps outside its listing: incomplete uploads and earlier versions."""

from collections.abc import Collection
from contextlib import closing
from pathlib import Path

from exactstream.storage.base import Store
from exactstream.storage.durable_file import TEMPORARY_PREFIX
from exactstream.storage.remote import RemoteStore
from exactstream.threads import map_requests


class VersionListingError(Exception):
    """A store did not list its earlier versions. The message is the reason."""


def clean_remnants(store: Store, prefixes: Collection[str]) -> list[str]:
    """Delete the incomplete uploads of the names that start with one of `prefixes`.

    Returns the URL of each earlier version of those names. Deleting a version overrides the
    bucket's retention policy, so that is left to its owner.

    Raises:
        VersionListingError: The store is on GCS or Azure, or an S3 request failed.
    """
    if isinstance(store, RemoteStore):
        return _clean_s3_remnants(store, prefixes) if prefixes else []
    for directory in {prefix.rpartition("/")[0] for prefix in prefixes}:
        for path in Path(store.location, directory).rglob(f"{TEMPORARY_PREFIX}*"):
            path.unlink(missing_ok=True)
    return []


def _clean_s3_remnants(store: RemoteStore, prefixes: Collection[str]) -> list[str]:
    from botocore.exceptions import BotoCoreError, ClientError

    if (settings := store.s3_settings) is None:
        raise VersionListingError("they can be listed only on S3")
    bucket, key_prefix = store.url.bucket, store.url.key_prefix

    def clean_prefix(prefix: str) -> list[str]:
        query = {"Bucket": bucket, "Prefix": key_prefix + prefix}
        for page in client.get_paginator("list_multipart_uploads").paginate(**query):
            for upload in page.get("Uploads", ()):
                client.abort_multipart_upload(
                    Bucket=bucket, Key=upload["Key"], UploadId=upload["UploadId"]
                )
        return [
            f"{store.url.root}/{version['Key']}?versionId={version['VersionId']}"
            for page in client.get_paginator("list_object_versions").paginate(**query)
            for version in page.get("Versions", ())
            if not version["IsLatest"]
        ]

    try:
        with closing(settings.create_botocore_client()) as client:
            url_lists = map_requests(clean_prefix, sorted(prefixes), is_concurrent=True)
    except ClientError as error:  # Its message can quote a credential.
        reason = f"{error.operation_name} failed with {error.response['Error']['Code']}"
    except BotoCoreError as error:
        reason = type(error).__name__
    else:
        return sorted({url for urls in url_lists for url in urls})
    raise VersionListingError(reason)
