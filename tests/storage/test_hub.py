"""An hf:// index names one commit, and the token reaches only the Hub."""

import logging
from pathlib import Path

import pytest

from exactstream import Loader, StorageOptions, build_index
from exactstream.errors import ConfigurationError, StorageError
from exactstream.storage import open_store
from tests.index.selection.test_layouts import read_ids
from tests.support.hub_server import REPOSITORY_URL, TOKEN
from tests.support.jsonl_files import encode_rows

pytestmark = pytest.mark.usefixtures("hub")


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def create_files(numbers, directory="en #1/"):
    return {
        f"{directory}part-{n}.jsonl": encode_rows({"id": 10 * n + i} for i in range(10))
        for n in numbers
    }


@pytest.mark.parametrize("options", [{}, {"prefer_in_place": True}])
def test_index_stays_on_its_commit(hub, options):
    other_files = create_files([9], "de/") | {"README.md": b"# Corpus"}
    commit = hub.create_commit(create_files(range(5)) | other_files)
    summary = build_index(f"{REPOSITORY_URL}/en #1", "index", process_count=1, **options)
    assert summary.data_location == f"{REPOSITORY_URL}@{commit}/en #1"
    hub.create_commit(dict.fromkeys(create_files(range(4)), b'{"id": -1}\n'))
    with Loader("index", global_batch_size=8) as loader:
        assert sorted(row["id"] for batch in loader for row in batch.rows) == list(range(50))


def test_rebuild_on_a_later_commit_reads_only_new_files(hub):
    hub.create_commit(create_files(range(3)))
    build_index(REPOSITORY_URL, "index", prefer_in_place=True, process_count=1)
    commit = hub.create_commit(create_files(range(4)))
    hub.resolved_paths.clear()
    summary = build_index(REPOSITORY_URL, "index", prefer_in_place=True, process_count=1)
    assert set(hub.resolved_paths) == create_files([3]).keys()
    assert (summary.data_location, read_ids("index")) == (
        f"{REPOSITORY_URL}@{commit}",
        [*range(40)],
    )


@pytest.mark.parametrize("revision", ["v1.0", "refs/convert/parquet", "topic%2Fnew"])
def test_revision_and_paths(hub, revision):
    hub.create_commit(files := create_files([0, 1]), revision.replace("%2F", "/"))
    hub.create_commit(create_files([2]))
    build_index(f"{REPOSITORY_URL}@{revision}", "index", paths=list(files)[1:], process_count=1)
    assert read_ids("index") == list(range(10, 20))


def test_download_url_is_reused_until_it_expires(hub):
    hub.create_commit({"a": b"0123456789"})
    hub.failures = [503, 429]
    store = open_store(REPOSITORY_URL, StorageOptions(hedge_requests=False))
    hub.failures = [503, 429]
    assert [store.read_range("a", i, i + 2) for i in (0, 4)] == [b"01", b"45"]
    assert hub.resolved_paths == ["a"]
    hub.signature = "signature1"
    assert (store.read_range("a", 8, 10), hub.resolved_paths) == (b"89", ["a", "a"])
    with pytest.raises(FileNotFoundError, match=f"{REPOSITORY_URL}@.*/b does not exist"):
        store.read_object("b")


def test_token_reaches_no_log_index_or_other_server(hub, caplog):
    caplog.set_level(logging.DEBUG)
    hub.create_commit(create_files(range(3)))
    options = StorageOptions(config={"endpoint": hub.download_url})  # As for an index on S3.
    summary = build_index(REPOSITORY_URL, "index", storage_options=options, process_count=1)
    with Loader("index", global_batch_size=8, checkpoint_location="job") as loader:
        loader.save_checkpoint(after_batch=next(loader)).result()
    stored = b"".join(path.read_bytes() for path in Path().rglob("*") if path.is_file())
    assert summary.data_location.encode() in stored and hub.download_headers
    for text in (stored.decode("latin-1"), caplog.text, *hub.download_headers):
        assert TOKEN not in text and hub.signature not in text


@pytest.mark.parametrize(
    ("url", "token", "error_type", "message"),
    [
        (REPOSITORY_URL, "hf_wrong", StorageError, "HTTP 401.*HF_TOKEN"),
        (f"{REPOSITORY_URL}@{'0' * 40}", "hf_wrong", StorageError, "cannot list.*HTTP 401"),
        (f"{REPOSITORY_URL}@absent", TOKEN, StorageError, "corpus@absent.*HTTP 404.*revision"),
        (f"{REPOSITORY_URL}/absent", TOKEN, ConfigurationError, "does not exist"),
        (f"{REPOSITORY_URL}/en #1/*.jsonl", TOKEN, ConfigurationError, "is a glob"),
        (f"{REPOSITORY_URL}?token={TOKEN}", TOKEN, ConfigurationError, "without a token"),
        (f"hf://{TOKEN}@datasets/owner/corpus", TOKEN, ConfigurationError, "without a token"),
        ("hf://owner/corpus", TOKEN, ConfigurationError, "hf://datasets/OWNER/NAME"),
    ],
    ids=range(8),
)
def test_error_names_the_cause_and_no_token(hub, monkeypatch, url, token, error_type, message):
    hub.create_commit(create_files([0]))
    monkeypatch.setenv("HF_TOKEN", token)
    with pytest.raises(error_type, match=message) as failure:
        build_index(url, "index", process_count=1)
    assert token not in str(failure.value)


def test_hub_is_read_only(hub):
    hub.create_commit({})
    with pytest.raises(StorageError, match="an hf:// location is read-only"):
        open_store(REPOSITORY_URL).write_object("a", b"")
