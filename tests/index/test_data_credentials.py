"""The token of an index's URL is used for the data only if the server accepts it there."""

import pytest

from exactstream import Loader, build_index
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
