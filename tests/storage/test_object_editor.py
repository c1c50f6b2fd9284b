"""`ObjectEditor` replaces exactly the edited ranges, and transfers little else on S3."""

import os
import random
import threading
from base64 import b64encode
from contextlib import closing

import pytest

from exactstream.errors import StorageError
from exactstream.storage import open_store, unlisted_objects
from exactstream.storage.base import ObjectChangedError
from exactstream.storage.object_editor import ObjectEditor
from tests.support.fault_proxy import run_fault_proxy
from tests.support.minio import run_minio_server

PART_BYTES = 5 << 20
CONTENT = random.Random(0).randbytes(4 * PART_BYTES + 1000)


@pytest.fixture
def store(bucket):
    with closing(open_store(bucket.url)) as store:
        store.write_object("object", CONTENT)
        yield store


def edit_object(store, offsets, suffix=b"", before_upload=lambda: None):
    """Zero ten bytes at each of `offsets`, and return the expected content."""
    expected = bytearray(CONTENT + suffix)
    with ObjectEditor(store, "object", threading.Semaphore()) as editor:
        editor.start_editing()
        for offset in offsets:
            assert editor.read_range(offset, offset + 10) == CONTENT[offset : offset + 10]
            editor.file.seek(offset)
            editor.file.write(bytes(10))
            expected[offset : offset + 10] = bytes(10)
        editor.file.seek(0, os.SEEK_END)
        editor.file.write(suffix)
        before_upload()
        editor.upload_changes()
    return expected


@pytest.mark.parametrize(
    ("offsets", "suffix", "byte_count"),
    [
        ([0], b"", PART_BYTES),
        ([2 * PART_BYTES - 5], b"", 2 * PART_BYTES),
        ([len(CONTENT) - 10, PART_BYTES], b"moved frame", PART_BYTES + 1000),
        ([2 * PART_BYTES], b"moved frame", PART_BYTES + 1000),
    ],
)
def test_only_the_edited_parts_are_transferred(store, offsets, suffix, byte_count):
    start_count = store.statistics.bytes_read
    expected = edit_object(store, offsets, suffix)
    assert store.statistics.bytes_read - start_count == byte_count
    assert store.read_object("object") == expected


def test_parts_are_copied_through_a_proxy(store, bucket, monkeypatch):
    with run_fault_proxy(bucket) as proxy:
        options = proxy.bucket.get_options(retry_timeout_seconds=20)
        with closing(open_store(bucket.url, options)) as proxied_store:
            monkeypatch.setattr(proxied_store, "upload_file", None)
            expected = edit_object(proxied_store, [PART_BYTES])
    assert store.read_object("object") == expected


def test_server_that_cannot_copy_parts_gets_the_whole_object(store, monkeypatch):
    send_request = unlisted_objects.send_botocore_request

    def refuse_copies(store, request, verb):
        if "CopySource" in request.keywords:
            raise StorageError("NotImplemented")
        return send_request(store, request, verb)

    monkeypatch.setattr(unlisted_objects, "send_botocore_request", refuse_copies)
    expected = edit_object(store, [PART_BYTES + 7], b"moved frame")
    assert store.read_object("object") == expected


def test_two_versions_of_equal_size_are_never_combined(store):
    other_content = CONTENT[::-1]
    with pytest.raises(ObjectChangedError):
        edit_object(store, [0], before_upload=lambda: store.write_object("object", other_content))
    assert store.read_object("object") == other_content


def test_edited_object_keeps_the_configured_encryption(monkeypatch):
    environment = {"MINIO_KMS_SECRET_KEY": f"test-key:{b64encode(bytes(32)).decode()}"}
    with run_minio_server(environment=environment) as server:
        bucket = server.create_bucket()
        for algorithm in ("AES256", "aws:kms"):
            config = {"aws_server_side_encryption": algorithm}
            config |= {"aws_sse_kms_key_id": "test-key"} if algorithm == "aws:kms" else {}
            with (
                closing(open_store(bucket.url, bucket.get_options(config=config))) as store,
                closing(store.s3_settings.create_botocore_client()) as client,
            ):
                store.write_object("object", CONTENT)
                monkeypatch.setattr(store, "upload_file", None)
                expected = edit_object(store, [PART_BYTES])
                assert store.read_object("object") == expected
                metadata = client.head_object(Bucket=bucket.name, Key="object")
                assert metadata.get("ServerSideEncryption") == algorithm
