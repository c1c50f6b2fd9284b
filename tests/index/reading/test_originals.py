"""The check that the originals of copied files still exist."""

import shutil
from contextlib import closing
from urllib.parse import parse_qs, urlsplit

import pytest

from exactstream import (
    Loader,
    LoaderOptions,
    Source,
    StorageOptions,
    build_index,
    compile_excluded_row_ids,
)
from exactstream.errors import DataError
from exactstream.index import open_index
from exactstream.index.reading.originals import check_original_files
from exactstream.storage import open_store
from exactstream.threads import DaemonThreadPool
from tests.support.fault_proxy import run_fault_proxy
from tests.support.jsonl_files import compress_gzip, encode_rows, generate_rows


def create_index(location):
    with closing(open_store(f"{location}/data")) as store:
        for seed in range(8):
            content = compress_gzip(encode_rows(generate_rows(50, seed=seed)))
            store.write_object(f"{seed}.jsonl.gz", content)
    build_index(f"{location}/data", f"{location}/index", always_copy=True)
    return f"{location}/index"


def count_rows(sources, **storage_options):
    options = LoaderOptions(storage=StorageOptions(**storage_options))
    with Loader(sources, global_batch_size=64, options=options) as loader:
        return sum(len(batch.rows) for batch in loader)


@pytest.mark.parametrize("is_remote", [False, True])
@pytest.mark.parametrize("problem", ["does not exist", "has changed"])
def test_job_fails_unless_it_excludes_the_file(request, tmp_path, is_remote, problem):
    location = request.getfixturevalue("bucket").url if is_remote else tmp_path
    index = create_index(location)
    with closing(open_store(f"{location}/data")) as store:
        store.delete_objects(["1.jsonl.gz"])
        if problem == "has changed":
            store.write_object("1.jsonl.gz", compress_gzip(b"{}"))
    for options in {"subset": (0.4, 0.5)}, {"excluded_row_ids": range(99)}, {"epoch_count": None}:
        with pytest.raises(DataError, match=rf"1\.jsonl\.gz {problem}.*excluded_paths"):
            count_rows(Source(index, **options))
    compile_excluded_row_ids(index, range(50, 100), tmp_path / "list")
    for options in {"excluded_paths": ["1.jsonl.gz"]}, {"excluded_row_ids": tmp_path / "list"}:
        assert count_rows(Source(index, **options)) == 350
    other = Source(create_index(tmp_path / "other"))
    assert count_rows({"paused": Source(index, 0), "other": other}) == 400


def test_object_store_is_listed_once(bucket):
    location = create_index(bucket.url)
    with (
        run_fault_proxy(bucket) as proxy,
        open_index(location, storage_options=proxy.bucket.get_options()) as index,
    ):
        check_original_files(index)
        assert index.data_store.statistics.request_count == 2
        queries = [parse_qs(urlsplit(request.path).query) for request in proxy.get_requests()]
    # The second request only confirms the end of the listing, and returns its last key.
    offsets = [query.get("start-after") for query in queries if query.get("prefix") == ["data/"]]
    assert offsets == [None, ["data/6.jsonl.gz"]]


def test_deleted_bucket_fails_the_job(bucket, minio_server, tmp_path):
    create_index(bucket.url)
    build_index(f"{bucket.url}/data", tmp_path, always_copy=True)
    minio_server.delete_bucket(bucket)
    with pytest.raises(DataError, match=r"0\.jsonl\.gz does not exist"):
        count_rows(tmp_path)


@pytest.mark.parametrize("name", ["data", "data/3.jsonl.gz"])
def test_broken_link_fails_the_job(tmp_path, name):
    index = create_index(tmp_path)
    shutil.copytree(tmp_path / "data", tmp_path / "moved")
    (tmp_path / name).rename(tmp_path / "deleted")
    (tmp_path / name).symlink_to(tmp_path / "absent")
    with pytest.raises(DataError, match="does not exist; pass data_location"):
        count_rows(index)
    assert count_rows(Source(index, data_location=tmp_path / "moved")) == 400


@pytest.mark.parametrize("failure", ["unavailable", "hang", "reset"])
def test_outage_neither_stops_nor_blocks_the_job(bucket, fault_proxy, tmp_path, caplog, failure):
    create_index(bucket.url)
    build_index(f"{bucket.url}/data", tmp_path, always_copy=True)
    fault_proxy.set_faults(failure=failure)
    pool = DaemonThreadPool(None, "job")
    job = pool.submit_task(lambda: count_rows(tmp_path, request_timeout_seconds=1))
    assert job.result(60) == 400
    assert "cannot check the original files" in caplog.text


@pytest.mark.parametrize(
    ("directories", "expected_prefixes"),
    [(["en", "en/new", "de"], {"en/", "de/"}), ([f"en/{n}" for n in range(40)], {"en/"})],
)
def test_only_the_directories_of_the_files_are_listed(
    bucket, fault_proxy, directories, expected_prefixes
):
    store, paths = open_store(f"{bucket.url}/data"), [f"{name}/a.jsonl" for name in directories]
    for number, path in enumerate([*paths, "other/a.jsonl"]):
        store.write_object(path, encode_rows([{"id": number}]))
    build_index(store.location, f"{bucket.url}/index", paths=paths, process_count=1)
    fault_proxy.clear_requests()
    with open_index(f"{bucket.url}/index") as index:
        check_original_files(index)
        queries = [parse_qs(urlsplit(request.path).query) for request in fault_proxy.get_requests()]
        prefixes = {q["prefix"][0].removeprefix("data/") for q in queries if "prefix" in q}
        assert prefixes == expected_prefixes
        store.delete_objects(paths[-1:])
        with pytest.raises(DataError, match=f"{paths[-1]} does not exist"):
            check_original_files(index)
