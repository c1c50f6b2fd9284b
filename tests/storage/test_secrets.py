"""No error, `repr`, report or log has the credentials of a location, or a run's join token."""

import functools
import http.server
import logging
import threading

import pytest

from exactstream import Loader, LoaderOptions, Source, build_index, remove_copies
from exactstream.cli import main
from exactstream.errors import ConfigurationError, DataError, ExactStreamError
from exactstream.storage import open_store, retry
from tests.support.loader_jobs import create_corpus

URLS = [
    "http://user:SECRET@127.0.0.1:1/data/a.jsonl",
    "https://127.0.0.1:1/data/a.jsonl?token=SECRET",
    "https://127.0.0.1:1/data/a.jsonl?any-name=SECRET",
    "http://SECRET@127.0.0.1:1/data/a.jsonl?SECRET",
]


@pytest.mark.parametrize("url", URLS)
def test_errors_about_a_url_have_no_credentials(tmp_path, url):
    index = create_corpus(tmp_path, 10)
    for operation in (
        lambda: Loader(Source(index, excluded_paths=[url]), global_batch_size=2).__enter__(),
        lambda: Source(index, excluded_paths=url),
        lambda: Loader([Source(url)], global_batch_size=2),
        lambda: Loader(index, global_batch_size=url),
        lambda: remove_copies(index, paths=[url]),
        lambda: build_index(tmp_path / "data", tmp_path / "other", paths=[url]),
    ):
        with pytest.raises(ExactStreamError, match=r"127\.0\.0\.1:1/data/a\.jsonl") as caught:
            operation()
        assert "SECRET" not in f"{caught.value} {caught.value!r}"


@pytest.mark.parametrize("url", URLS)
def test_options_have_no_credentials_in_their_repr(url):
    source = Source(url, data_location=url, excluded_paths=[url])
    text = repr([source, LoaderOptions(data_location=url, rendezvous_location=url)])
    assert "SECRET" not in text
    assert text.count("127.0.0.1:1/data/a.jsonl") == 5


def test_errors_keep_the_container_of_an_azure_url():
    message = "run `exactstream rollback abfss://jobs@account.dfs.core.windows.net/run ID`"
    assert str(ConfigurationError(message)) == message


@pytest.mark.parametrize("directory", ["has_secret=false", "signature=v2", "lang=en/sig=1"])
def test_errors_keep_paths_that_resemble_parameters(tmp_path, directory):
    store, name = open_store(tmp_path / "data"), f"{directory}/0.jsonl"
    store.write_object(name, b'{"id": 0}\n')
    build_index(tmp_path / "data", tmp_path / "index")
    store.write_object(name, b"{}")
    with (
        pytest.raises(DataError, match=rf"excluded_paths=\['{name}'\]"),
        Loader(tmp_path / "index", global_batch_size=1) as loader,
    ):
        next(loader)


@pytest.mark.parametrize(
    "location",
    [
        "az://container/data?sv=1&sig=SECRET",
        "s3://key:SECRET/x@bucket/data",
        "https:/host/data?token=SECRET",
        "AccountName=a;AccountKey=SECRET",
    ],
)
def test_errors_have_no_credentials_of_invalid_locations(location):
    assert "SECRET" not in str(ConfigurationError(f"got {location!r}"))


class RangeHandler(http.server.SimpleHTTPRequestHandler):
    def do_GET(self):
        if "Range" not in self.headers:
            return super().do_GET()
        with open(self.translate_path(self.path), "rb") as file:  # noqa: PTH123
            data = file.read()
        start, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        self.send_response(206)
        self.send_header("Content-Range", f"bytes {start}-{last}/{len(data)}")
        self.send_header("Content-Length", str(last + 1 - start))
        self.end_headers()
        self.wfile.write(data[start : last + 1])

    def log_message(self, *arguments):
        pass


def test_plan_prints_no_credentials(tmp_path, capsys):
    create_corpus(tmp_path / "a", 40)
    create_corpus(tmp_path / "b", 50)
    handler = functools.partial(RangeHandler, directory=tmp_path)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        root = f"http://user:SECRET@127.0.0.1:{server.server_port}"
        urls = [f"{root}/{name}/index?id=SECRET" for name in "ab"]
        exit_code = main(["plan", *urls, "--global-batch-size", "4", "--workers", "2"])
        server.shutdown()
    output = "".join(capsys.readouterr())
    assert exit_code == 0, output
    assert "/b/index" in output
    assert "SECRET" not in output


def test_retry_warning_has_no_join_token(tmp_path, bucket, fault_proxy, monkeypatch, caplog):
    monkeypatch.setattr(retry, "WARNING_INTERVAL_SECONDS", 0)
    fault_proxy.set_faults(
        failure="unavailable", failure_count=3, method="PUT", path_substring="coordinators"
    )
    index = create_corpus(tmp_path, 10)
    with (
        caplog.at_level(logging.WARNING),
        Loader(index, global_batch_size=2, checkpoint_location=bucket.url),
    ):
        (address,) = open_store(bucket.url).list_objects("coordinators")
    assert "coordinators/" in caplog.text
    assert address.name.split("=")[2] not in caplog.text
