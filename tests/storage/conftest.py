import pytest

from tests.support.credential_server import run_credential_server
from tests.support.minio import Keys, run_minio_server


@pytest.fixture
def credential_server(minio_server, tmp_path):
    bucket = minio_server.create_bucket()
    with run_credential_server(bucket, tmp_path) as server:
        yield server
    minio_server.delete_bucket(bucket)


@pytest.fixture(scope="session")
def second_minio_server():
    """A server with other keys than `minio_server`. It also serves BUCKET.s3.localhost."""
    keys = Keys("second-server-access", "second-server-secret")
    with run_minio_server(keys=keys, environment={"MINIO_DOMAIN": "s3.localhost"}) as server:
        yield server
