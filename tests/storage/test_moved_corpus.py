"""A moved corpus needs neither its old store nor stored credentials."""

import shutil

import pytest

from exactstream import (
    Loader,
    Source,
    StorageOptions,
    build_index,
    compile_excluded_row_ids,
    remove_copies,
)
from exactstream.index import open_index
from exactstream.storage import open_store
from tests.index.reading.test_originals import count_rows, create_index
from tests.storage.test_redirects import serve_files
from tests.support.credential_server import run_http_server
from tests.support.loader_jobs import create_corpus
from tests.support.progress import save_progress


def copy_objects(source_location, target_location):
    source, target = open_store(source_location), open_store(target_location)
    for name, _ in source.list_objects():
        target.write_object(name, source.read_object(name))


@pytest.mark.parametrize("deleted_names", [[], ["0.jsonl.gz", "7.jsonl.gz"]])
def test_local_copy_opens_no_client(bucket, tmp_path, monkeypatch, deleted_names):
    create_index(f"{bucket.url}/web")
    copy_objects(bucket.url, tmp_path)
    open_store(tmp_path / "web/data").delete_objects(deleted_names)
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    source = Source(tmp_path / "web/index", excluded_paths=deleted_names)
    assert count_rows(source) == 400 - 50 * len(deleted_names)


def test_index_that_moved_alone_does_not_sample_an_empty_location(bucket, fault_proxy):
    copy_objects(create_index(f"{bucket.url}/old"), f"{bucket.url}/new/index")
    fault_proxy.clear_requests()
    with open_index(f"{bucket.url}/new/index") as index:
        assert index.data_location == f"{bucket.url}/old/data"
    # The root, the first file, and a listing.
    assert len({request.path for request in fault_proxy.get_requests()}) == 3


@pytest.mark.parametrize("fault", ["deleted", "unreachable", "no_credentials"])
def test_rebuild_and_takedown_do_not_need_the_old_store(
    bucket, fault_proxy, minio_server, tmp_path, monkeypatch, fault
):
    index, options = tmp_path / "index", StorageOptions(retry_timeout_seconds=0)
    create_index(bucket.url)
    copy_objects(f"{bucket.url}/data", tmp_path / "data")
    build_index(f"{bucket.url}/data", index, always_copy=True, exclude="7.*")
    remove_copies(index, row_ids=[3])
    if fault == "deleted":
        minio_server.delete_bucket(bucket)
    elif fault == "unreachable":
        fault_proxy.set_faults(failure="reset")
    else:
        monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    fault_proxy.clear_requests()
    build_index(tmp_path / "data", index, always_copy=True, storage_options=options)
    assert fault_proxy.get_requests() == []
    report = remove_copies(index, row_ids=[60], storage_options=options)
    assert any("not checked" in warning for warning in report.warnings) == (fault != "deleted")
    assert count_rows(Source(index, excluded_row_ids=[3, 60])) == 398


def test_job_on_a_replaced_build_resumes_without_the_old_bucket(bucket, minio_server, tmp_path):
    def open_loader():
        return Loader(tmp_path / "index", global_batch_size=8, checkpoint_location=tmp_path / "job")

    create_corpus(tmp_path / "new", 90)
    copy_objects(tmp_path / "new/data", bucket.url)
    build_index(bucket.url, tmp_path / "index", exclude="*2.jsonl")
    with open_loader() as loader:
        rows = list(next(loader).rows)
        save_progress(loader).result()
    minio_server.delete_bucket(bucket)
    build_index(tmp_path / "new/data", tmp_path / "index")
    with open_loader() as loader:
        rows += [row for batch in loader for row in batch.rows]
    assert sorted(row["id"] for row in rows) == list(range(60))


@pytest.fixture(params=["http://user:hidden%2F@{}/{}", "http://{}/{}?key=hidden"])
def get_url(request, tmp_path):
    """Publishes a corpus and a list on a server that needs credentials."""

    def respond(request, body):
        if "Authorization" in request.headers or request.path.endswith("?key=hidden"):
            return serve_files(tmp_path, request)
        return 401, {}, b""

    compile_excluded_row_ids(create_corpus(tmp_path / "old", 90), range(9), tmp_path / "old/list")
    (tmp_path / "old").rename(tmp_path / "new corpus")
    with run_http_server(respond) as url:
        yield lambda name: request.param.format(url.removeprefix("http://"), f"new%20corpus/{name}")


@pytest.mark.parametrize("transform", [None, dict])
def test_url_credentials_apply_to_moved_data_and_to_lists(get_url, tmp_path, transform):
    source, rows = Source(get_url("index"), excluded_row_ids=get_url("list")), []
    for _ in range(3):
        with Loader(
            source, global_batch_size=27, checkpoint_location=tmp_path / "job", transform=transform
        ) as loader:
            rows += next(loader).rows
            save_progress(loader).result()
    assert sorted(row["id"] for row in rows) == list(range(9, 90))
    assert not [p for p in tmp_path.rglob("*") if p.is_file() and b"hidden" in p.read_bytes()]


def test_url_credentials_apply_to_previous_index(get_url, tmp_path):
    data = shutil.copytree(tmp_path / "new corpus/data", tmp_path / "data")
    lines = (data / "shard-000.jsonl").read_text().splitlines(keepends=True)
    (data / "shard-000.jsonl").write_text("".join(lines[::-2]))
    assert build_index(data, tmp_path / "index", previous_index=get_url("index")).row_count == 75


@pytest.mark.parametrize("is_moved", [False, True])
def test_token_of_the_index_is_not_forced_on_public_data(tmp_path, is_moved):
    def respond(request, body):
        is_accepted = ("key=hidden" in request.path) == ("/index/" in request.path)
        return serve_files(tmp_path, request) if is_accepted else (403, {}, b"")

    index = create_corpus(tmp_path / "web", 30, file_count=1)
    with run_http_server(respond) as url:
        if not is_moved:
            shutil.rmtree(index)
            build_index(f"{url}/web/data", index, paths=["shard-000.jsonl"])
        assert count_rows(f"{url}/web/index?key=hidden") == 30
