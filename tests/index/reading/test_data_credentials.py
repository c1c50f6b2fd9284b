"""The token of an index's URL is used for the data only if the server accepts it there."""

import pytest

from exactstream import Loader, Source, build_index
from exactstream.index.reading.reader import open_index
from exactstream.storage import open_store
from tests.storage.test_redirects import serve_files
from tests.support.credential_server import run_http_server


@pytest.mark.parametrize("status", [403, 404])
@pytest.mark.parametrize("is_data_public", [False, True])
def test_data_is_read_with_the_accepted_credentials(tmp_path, status, is_data_public):
    def respond(request, body):
        if request.path.startswith("/data") and ("key=hidden" in request.path) == is_data_public:
            return status, {}, b""
        return serve_files(tmp_path, request)

    (tmp_path / "data").mkdir()
    (tmp_path / "data/a.jsonl").write_text("".join(f'{{"id": {i}}}\n' for i in range(8)))
    with run_http_server(respond) as url:
        data_url = f"{url}/data" if is_data_public else f"{url}/data?key=hidden"
        build_index(data_url, tmp_path / "index", paths=["a.jsonl"], process_count=1)
        with Loader(f"{url}/index?key=hidden", global_batch_size=8) as loader:
            assert sorted(row["id"] for batch in loader for row in batch.rows) == list(range(8))


@pytest.mark.parametrize(
    ("is_data_public", "status"), [(True, 403), (True, 404), (False, 404), (False, 302)]
)
def test_credentials_are_selected_without_the_first_file(tmp_path, is_data_public, status):
    def respond(request, body):
        if request.path == "/login":
            return 200, {}, b"<html>Sign in</html>"
        if request.path.startswith("/data") and ("key=hidden" in request.path) == is_data_public:
            return status, {"Location": "/login"}, b""
        return serve_files(tmp_path, request)

    (tmp_path / "data").mkdir()
    for name, row_ids in {"a.jsonl": range(8, 16), "b.jsonl": range(8)}.items():
        (tmp_path / "data" / name).write_text("".join(f'{{"id": {i}}}\n' for i in row_ids))
    with run_http_server(respond) as url:
        data_url = f"{url}/data" if is_data_public else f"{url}/data?key=hidden"
        build_index(data_url, tmp_path / "index", paths=["a.jsonl", "b.jsonl"], process_count=1)
        (tmp_path / "data/a.jsonl").unlink()
        source = Source(f"{url}/index?key=hidden", excluded_paths=["a.jsonl"])
        with Loader(source, global_batch_size=8) as loader:
            assert sorted(row["id"] for batch in loader for row in batch.rows) == list(range(8))


def test_damaged_file_table_does_not_fail_the_selection_of_credentials(tmp_path):
    open_store(tmp_path).write_object("data/a.jsonl", b'{"id": 0}')
    with run_http_server(lambda request, body: serve_files(tmp_path, request)) as url:
        build_index(f"{url}/data", tmp_path / "index", paths=["a.jsonl"], process_count=1)
        (tmp_path / "data/a.jsonl").unlink()
        for path in tmp_path.glob("index/tables/*/*"):
            path.write_bytes(b"damaged")
        with open_index(f"{url}/index?key=hidden") as index:
            assert index.data_store.unredacted_location.endswith("key=hidden")
