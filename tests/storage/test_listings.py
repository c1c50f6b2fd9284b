"""A listing is complete or raises, and a deletion is durable and follows no link."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit

import pytest

from exactstream import Loader, build_index
from exactstream.checkpoint.redaction import delete_row_caches
from exactstream.errors import StorageError
from exactstream.index.selection.selector import SelectionRequest, select_files
from exactstream.storage import StorageOptions, open_store
from exactstream.storage.posix import store as posix
from exactstream.storage.temporary_file import open_temporary_file
from tests.storage.test_error_text import create_options
from tests.storage.test_redirects import run_gateway
from tests.support.credential_server import run_http_server
from tests.support.loader_jobs import create_corpus


def list_names(store, prefix=""):
    return [info.name for info in store.list_objects(prefix)]


@pytest.mark.parametrize("object_count", [1, 2, 1000, 2100])
def test_error_page_with_status_200_omits_no_object(bucket, fault_proxy, object_count):
    names = [f"data/{index:04d}" for index in range(object_count)]
    direct_store = open_store(bucket.url, bucket.get_options())
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda name: direct_store.write_object(name, b"x"), names))
    for path_substring in ("list-type", "continuation-token", "start-after", ""):
        for failure_count in (1, 3) if path_substring != "list-type" else (1,):
            fault_proxy.set_faults(
                failure="maintenance_page",
                failure_count=failure_count,
                path_substring=path_substring,
            )
            assert list_names(open_store(bucket.url), "data") == names


def test_lasting_error_page_is_no_empty_location(bucket, fault_proxy):
    store = open_store(bucket.url, StorageOptions(retry_timeout_seconds=0.2))
    assert store.list_objects("data") == []
    fault_proxy.set_faults(failure="maintenance_page")
    with pytest.raises(StorageError, match="cannot list"):
        store.list_objects("data")


@pytest.mark.parametrize("renamed_name", ["a", "b", "b/c"])
@pytest.mark.parametrize("call_index", [1, 2, 3])
def test_renamed_directory_is_listed(tmp_path, monkeypatch, renamed_name, call_index):
    store, walk_directory, directories = open_store(tmp_path), posix._walk_directory, []
    for name in ("a/1", "b/2", "b/c/3"):
        store.write_object(name, b"x")

    def rename_and_walk(directory, *arguments):
        if len(directories) == call_index:
            os.rename(tmp_path / renamed_name, tmp_path / f"{renamed_name}-new")  # noqa: PTH104
        directories.append(directory)
        return walk_directory(directory, *arguments)

    monkeypatch.setattr(posix, "_walk_directory", rename_and_walk)
    assert sorted(name[-1] for name in list_names(store)) == ["1", "2", "3"]


@pytest.mark.parametrize("moved_name", ["", "c", "c/1"])
@pytest.mark.parametrize("walk_index", [0, 1])
def test_move_between_two_directories_omits_no_file(tmp_path, monkeypatch, moved_name, walk_index):
    """The file's size identifies it. Its old name is acceptable, since reading that raises."""
    store, walk_directory, parents = open_store(tmp_path), posix._walk_directory, []
    for size, name in enumerate(["a/c/1", "b/c/1"]):
        store.write_object(name, bytes(size))

    def move_and_walk(directory, *arguments):
        if Path(directory).parent == tmp_path:
            parents.append(Path(directory))
            if len(parents) == 2 * walk_index + 2:
                (parents[-1] / moved_name).rename(parents[-2] / "moved")
        return walk_directory(directory, *arguments)

    monkeypatch.setattr(posix, "_walk_directory", move_and_walk)
    assert sorted(info.size for info in store.list_objects()) == [0, 1]


@pytest.mark.parametrize("move_count", [1, 2, 3, 5, 1000])
def test_file_that_moves_during_every_walk_is_listed(tmp_path, monkeypatch, move_count):
    """The file leaves each directory just before that is read."""

    def move_and_scan(directory):
        if (path := Path(directory, "1.jsonl")).exists() and next(moves, None) is not None:
            path.rename(data / ("b/1.jsonl" if path.parent.name == "a" else "a/1.jsonl"))
        return scan_directory(directory)

    data, scan_directory, moves = tmp_path / "data", os.scandir, iter(range(move_count))
    for name in ("a/0.jsonl", "a/1.jsonl", "b/2.jsonl"):
        open_store(data).write_object(name, f'{{"name": "{name}"}}'.encode())
    monkeypatch.setattr(os, "scandir", move_and_scan)
    options = StorageOptions(retry_timeout_seconds=0 if move_count == 1000 else 60)
    build = partial(build_index, data, tmp_path / "index", storage_options=options, process_count=1)
    if move_count == 1000:
        with pytest.raises(StorageError, match=r"files keep moving.*--paths-from"):
            build()
    else:
        assert build().row_count == 3


def test_index_inside_the_corpus_may_change_during_the_listing(tmp_path, monkeypatch):
    def write_and_scan(directory):
        (tmp_path / "index/scans" / os.urandom(16).hex()).touch()
        return scan_directory(directory)

    (tmp_path / "a.jsonl").write_text('{"id": 0}')
    (tmp_path / "index/scans").mkdir(parents=True)
    store, scan_directory = (
        open_store(tmp_path, StorageOptions(retry_timeout_seconds=0)),
        os.scandir,
    )
    monkeypatch.setattr(os, "scandir", write_and_scan)
    request = SelectionRequest(index_location=str(tmp_path / "index"))
    assert [file.name for file in select_files(store, request).files] == ["a.jsonl"]


@pytest.mark.parametrize(
    ("name", "arguments"),
    [
        (".cache/{}.jsonl", {}),
        ("logs/{}.txt", {}),
        ("raw/{}.jsonl", {"exclusions": ["raw"]}),
        ("raw/{}.jsonl", {"patterns": ["*.jsonl"]}),
    ],
)
def test_unselected_files_may_appear_during_the_listing(tmp_path, monkeypatch, name, arguments):
    def write_and_scan(directory):
        (tmp_path / name.format(os.urandom(8).hex())).touch()
        return scan_directory(directory)

    store = open_store(tmp_path, StorageOptions(retry_timeout_seconds=0))
    for path in ("a.jsonl", name.format(0)):
        store.write_object(path, b'{"id": 0}')
    scan_directory = os.scandir
    monkeypatch.setattr(os, "scandir", write_and_scan)
    files = select_files(store, SelectionRequest(**arguments)).files
    assert [file.name for file in files] == ["a.jsonl"]


def test_object_that_moves_to_an_earlier_page_is_listed(bucket):
    def move_object(request):
        if "continuation-token" in request.path and next(moves, False):
            store.write_object("a.jsonl", b"x")
            store.delete_objects(["z.jsonl"])

    store, names, moves = open_store(bucket.url), [f"m{i}.jsonl" for i in range(1001)], iter([True])
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda name: store.write_object(name, b"x"), [*names, "z.jsonl"]))
    with run_gateway(bucket, move_object) as options:
        files = select_files(open_store(bucket.url, options), SelectionRequest(["*"])).files
    assert {file.name for file in files} == {"a.jsonl", *names}


def test_object_that_moves_during_two_listings_is_listed():
    moves = [("m1999.jsonl", "z.jsonl", "m1500a.jsonl"), ("m0999.jsonl", "m1500a.jsonl", "a.jsonl")]
    check_listing_with_moves(2100, moves)


def check_listing_with_moves(static_key_count, moves):
    """Before the page after a move's first key is listed, its second key becomes its third."""
    keys = {*(f"m{number:04}.jsonl" for number in range(static_key_count)), "z.jsonl"}

    def respond(request, body):
        query = dict(parse_qsl(urlsplit(request.path).query))
        offset = query.get("continuation-token") or query.get("start-after", "")
        if moves and moves[0][0] == offset:
            keys.symmetric_difference_update(moves.pop(0)[1:])
        page = sorted(key for key in keys if key > offset)[:1000]
        text = "".join(
            f"<Contents><Key>{key}</Key><Size>1</Size>"
            "<LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
            for key in page
        )
        if len(page) == 1000:
            text += f"<NextContinuationToken>{page[-1]}</NextContinuationToken>"
        return 200, {}, f"<ListBucketResult>{text}</ListBucketResult>".encode()

    with run_http_server(respond) as url:
        store = open_store("s3://bucket", create_options("s3", url, retry_timeout_seconds=0))
        assert len(store.list_snapshot()) == len(keys)


def test_deletion_syncs_each_remaining_directory(tmp_path, monkeypatch):
    store, synced = open_store(tmp_path), {}
    for name in ("a/1", "a/2", "b/c/3"):
        store.write_object(name, b"x")

    def record_sync(descriptor):
        path = os.path.realpath(f"/proc/self/fd/{descriptor}")
        synced[path] = os.listdir(descriptor)  # noqa: PTH208

    monkeypatch.setattr(os, "fsync", record_sync)
    store.delete_objects(["a/1", "b/c/3"])
    assert synced == {str(tmp_path / "a"): ["2"], str(tmp_path): ["a"]}


def test_row_cache_cleanup_keeps_other_files(tmp_path):
    store = open_store(tmp_path / "job")
    for name in ("row-cache/rows/5-0-0", "row-cache/notes.txt"):
        store.write_object(name, b"x")
    open_store(tmp_path / "shared").write_object("result", b"x")
    (tmp_path / "job/row-cache/rows/link").symlink_to(tmp_path / "shared")
    delete_row_caches(store)
    assert list_names(store) == ["row-cache/notes.txt", "row-cache/rows/link/result"]


@pytest.mark.parametrize("link", ["directory", "file", "model"])
def test_expired_model_keeps_the_targets_of_its_links(tmp_path, link):
    torch = pytest.importorskip("torch")
    from exactstream import LoaderOptions
    from exactstream.integrations.distributed_checkpoint import DistributedCheckpointer

    model, models, shared = torch.nn.Linear(1, 1), tmp_path / "models", tmp_path / "shared"
    optimizer = torch.optim.SGD(model.parameters())
    with Loader(
        create_corpus(tmp_path, 20),
        global_batch_size=4,
        checkpoint_location=tmp_path / "job",
        options=LoaderOptions(retained_checkpoint_count=1),
    ) as loader:
        checkpointer = DistributedCheckpointer(
            loader, model, optimizer, models, delete_expired_models=True
        )
        batch = next(loader)
        optimizer.step()
        checkpointer.save_checkpoint(batch).result()
        (first_model,) = models.iterdir()
        if link == "model":
            first_model.rename(shared)
            first_model.symlink_to(shared)
        else:
            open_store(shared).write_object("tokenizer.json", b"x")
            target = shared if link == "directory" else shared / "tokenizer.json"
            (first_model / "tokenizer").symlink_to(target)
        expected = list_names(open_store(shared))
        for batch in loader:
            optimizer.step()
            checkpointer.save_checkpoint(batch).result()
    assert not os.path.lexists(first_model)
    assert list_names(open_store(shared)) == expected != []


def test_full_temporary_directory_raises_storage_error():
    with open_temporary_file() as file, Path("/dev/full").open("wb") as full_device:
        os.dup2(full_device.fileno(), file.fileno())
        with pytest.raises(StorageError, match="TMPDIR"):
            file.write(bytes(1 << 20))


def test_file_that_moves_by_copy_and_delete_is_listed_once(tmp_path, monkeypatch):
    def move_and_scan(directory):
        if Path(directory) == tmp_path / "directory" and (tmp_path / "a.jsonl").exists():
            (tmp_path / "b.jsonl").write_bytes(b"x")
            (tmp_path / "a.jsonl").unlink()
        entries = list(scan_directory(directory))
        return sorted(entries, key=lambda entry: entry.name)

    (tmp_path / "directory").mkdir()
    (store := open_store(tmp_path)).write_object("a.jsonl", b"x")
    scan_directory = os.scandir
    monkeypatch.setattr(os, "scandir", move_and_scan)
    files = select_files(store, SelectionRequest(["*"])).files
    assert [file.name for file in files] == ["b.jsonl"]


def test_http_server_without_listings_gets_one_request():
    methods = []

    class Handler(BaseHTTPRequestHandler):
        def log_request(self, *_):
            methods.append(self.command)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        with pytest.raises(StorageError, match="501"):
            open_store(f"http://127.0.0.1:{server.server_port}").list_objects()
        server.shutdown()
    assert methods == ["PROPFIND"]
