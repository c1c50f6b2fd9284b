"""`remove-copies` erases files and rows from indexes and checkpoints, and says what remains."""

import json
import os
import random
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from itertools import islice

import pytest
import zstandard

import exactstream
from exactstream import Loader, PackingOptions, Source, build_index, remove_copies
from exactstream.checkpoint.redaction import REDACTED_MESSAGE
from exactstream.errors import DamagedCheckpointError, StorageError, TooManyBadRowsError
from exactstream.index.shuffled import groups
from exactstream.storage import open_store
from exactstream.storage.posix.durable_file import TEMPORARY_PREFIX
from exactstream.storage.posix.store import PosixStore
from exactstream.storage.remote.s3_config import S3Settings
from exactstream.takedown import IncompleteTakedownError
from tests.support.marker_search import find_markers
from tests.support.progress import save_progress

FILE_ROW_COUNT = 400
ALL_ROW_IDS = set(range(4 * FILE_ROW_COUNT))
BAD_ROW_IDS = {row_id for row_id in ALL_ROW_IDS if row_id % 10 == 3}
REMOVED_PATH, FILE_ROW_IDS = "1.jsonl.zst", set(range(FILE_ROW_COUNT, 2 * FILE_ROW_COUNT))
# Runs the command line, and sends itself SIGKILL after the first change of a matching object.
KILLED_COMMAND = """
import os, signal, sys
from exactstream.cli import main
from exactstream.storage.posix.store import PosixStore
from exactstream.storage.remote.store import RemoteStore

def wrap_method(method):
    def call_and_kill(store, names, *arguments):
        method(store, names, *arguments)
        if f"'{sys.argv[1]}/" in repr(names):
            os.kill(os.getpid(), signal.SIGKILL)
    return call_and_kill
for store_type in (PosixStore, RemoteStore):
    for name in ("upload_file", "write_object", "delete_objects"):
        setattr(store_type, name, wrap_method(getattr(store_type, name)))
sys.exit(main(sys.argv[2:]))
"""


def write_shard(location, path, numbers):
    rows = ({"id": n, "text": f"<<{n}>> {random.Random(n).randbytes(60).hex()}"} for n in numbers)
    content = "".join(json.dumps(row) + "\n" for row in rows).encode()
    with closing(open_store(f"{location}/data")) as store:
        store.write_object(path, zstandard.compress(content))


def index_corpus(location):
    return build_index(f"{location}/data", f"{location}/index", process_count=1).fingerprint


def find_numbers(*locations):
    return {int(marker) for location in locations for marker in find_markers(location)}


def extract_id(row):
    return reject_row(row) if row["id"] in BAD_ROW_IDS else row["id"]


def reject_row(row):
    raise ValueError(f"cannot parse {row['text']}")


def tokenize_row(row):
    return [row["id"]] * (3 + row["id"] % 17)


def tokenize_row_differently(row):
    return [row["id"]] * 7


def open_loader(location, source=None, run_name="run", **options):
    defaults = {"global_batch_size": 8, "transform": extract_id, "max_bad_row_fraction": 0.5}
    return Loader(
        source or f"{location}/index",
        checkpoint_location=f"{location}/{run_name}",
        **defaults | options,
    )


def run_first_steps(location, checkpoint_count=2):
    delivered_ids = []
    with open_loader(location) as loader:
        for _ in range(checkpoint_count):
            delivered_ids += [number for batch in islice(loader, 20) for number in batch.rows]
            save_progress(loader).result()
    return delivered_ids


def read_messages(checkpoint_location):
    return {row.row_id: row.message for row in exactstream.iterate_bad_rows(checkpoint_location)}


@pytest.fixture
def location(request, tmp_path, monkeypatch):
    monkeypatch.setattr(groups, "MAX_BATCH_BYTES", 300_000)  # The group has two objects.
    kind, location = getattr(request, "param", "local"), tmp_path
    if kind != "local":
        location = (bucket := request.getfixturevalue("bucket")).url
    if kind == "versioned":
        body = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
        server = request.getfixturevalue("minio_server")
        assert server.send_request("PUT", f"/{bucket.name}?versioning=", body=body) == 200
    for number in range(4):
        first_id = number * FILE_ROW_COUNT
        write_shard(location, f"{number}.jsonl.zst", range(first_id, first_id + FILE_ROW_COUNT))
    index_corpus(location)
    return location


@pytest.mark.parametrize("location", ["local", "remote"], indirect=True)
def test_killed_takedown_under_load_leaves_no_marker_and_loses_no_row(location):
    index, run = f"{location}/index", f"{location}/run"
    first_ids, old_messages = run_first_steps(location), read_messages(run)
    single_ids = {*sorted(old_messages)[::3], *range(5, len(ALL_ROW_IDS), 97)} - FILE_ROW_IDS
    removed_ids = single_ids | FILE_ROW_IDS
    with closing(open_store(run)) as store:
        source = Source(index, excluded_paths=[REMOVED_PATH], excluded_row_ids=single_ids)
        barrier, step_permits = threading.Barrier(3, timeout=120), threading.Semaphore(0)
        step_barrier = threading.Barrier(2, lambda: step_permits.acquire(timeout=0.5), timeout=120)

        def consume_epoch(rank):
            delivered_ids = []
            with open_loader(location, source, rank=rank, world_size=2, prefetch_rows=8) as loader:
                for number, batch in enumerate(loader):
                    delivered_ids += batch.rows
                    if number % 10 == 0:
                        save_progress(loader).result()
                    (step_barrier if number else barrier).wait()
                save_progress(loader).result()
                barrier.wait()
                save_progress(loader, {"is_after_takedown": True}).result()
            return delivered_ids

        arguments = ["remove-copies", index, REMOVED_PATH, "--checkpoint-location", run, "--json"]
        arguments += ["--row-ids", *map(str, single_ids)]
        with ThreadPoolExecutor() as executor, ExitStack() as cleanup:
            cleanup.callback(barrier.abort)
            cleanup.callback(step_barrier.abort)
            futures = [executor.submit(consume_epoch, rank) for rank in range(2)]
            barrier.wait()
            store.write_object("row-cache/rows/1-0-0", zstandard.compress(b"<<400>> cached" * 9))
            assert find_numbers(run) >= old_messages.keys() | {400}
            for directory in ("copies", "redacted", "bad-rows", None):
                assert directory is None or find_numbers(index, run) & removed_ids
                command = [sys.executable, "-c", KILLED_COMMAND, str(directory), *arguments]
                result = subprocess.run(command, capture_output=True, timeout=120, check=False)
                assert result.returncode == (-signal.SIGKILL if directory else 0), result.stderr
                assert read_messages(run).keys() >= old_messages.keys()
            assert not barrier.n_waiting  # The job has not reached the end of its epoch.
            step_permits.release(len(ALL_ROW_IDS))
            barrier.wait()
            later_ids = [row_id for future in futures for row_id in future.result()]

    assert sorted(later_ids) == sorted(ALL_ROW_IDS - BAD_ROW_IDS - removed_ids - set(first_ids))
    assert find_numbers(index) == ALL_ROW_IDS - removed_ids
    assert find_numbers(run) == BAD_ROW_IDS - removed_ids
    redacted_ids = {i for i, message in read_messages(run).items() if message == REDACTED_MESSAGE}
    assert redacted_ids == old_messages.keys() & removed_ids
    assert len(json.loads(result.stdout)["original_files"]) == 4
    checkpoint = exactstream.list_checkpoints(run)[1]
    exactstream.fork_checkpoint(run, checkpoint.checkpoint_id, f"{location}/fork")
    assert read_messages(f"{location}/fork").keys() == old_messages.keys()
    with open_loader(location, source, "fork") as loader:
        assert sorted(i for batch in loader for i in batch.rows) == sorted(later_ids)


def test_second_takedown_redacts_a_redacted_segment(location, cli):
    run_first_steps(location, 1)
    row_ids = sorted(read_messages(location / "run"))
    quoted_ids = find_numbers(location / "run")
    logged_ids = find_numbers(location / "run/step-log")  # Also bad rows after the checkpoint.
    assert quoted_ids == {*row_ids, *logged_ids} <= BAD_ROW_IDS
    (location / "ids.csv").write_text(f"row_id\r\n{row_ids[1]}\r\n")
    command = ["remove-copies", location / "index", "--checkpoint-location", location / "run"]
    output = cli.get_text(*command, "--row-ids", row_ids[0])
    assert f"0.jsonl.zst: row indices [{row_ids[0]}]" in output and "run/bad-rows/" in output
    cli.get_text(*command, "--row-id-file", location / "ids.csv")
    assert find_numbers(location / "run") == quoted_ids - set(row_ids[:2])
    assert sorted(read_messages(location / "run")) == row_ids


def test_takedown_redacts_bad_rows_that_only_the_step_log_has(location):
    run_first_steps(location, 1)
    listed_ids = set(read_messages(location / "run"))
    with open_loader(location) as loader:
        assert list(loader)[-1].next_position  # It waits until all steps are logged.
    assert find_numbers(location / "run") == BAD_ROW_IDS != listed_ids
    remove_copies(
        location / "index",
        row_ids=BAD_ROW_IDS - listed_ids,
        checkpoint_locations=[location / "run"],
    )
    assert find_numbers(location / "run") == listed_ids


def test_redacted_segment_of_another_checkpoint_is_refused(location):
    run_first_steps(location)
    remove_copies(location / "index", paths=[REMOVED_PATH], checkpoint_locations=[location / "run"])
    first_path, second_path = (location / "run/redacted/bad-rows").iterdir()
    first_path.write_bytes(second_path.read_bytes())
    with pytest.raises(DamagedCheckpointError, match="missing"):
        read_messages(location / "run")


def remove_first_file(location):
    remove_copies(
        location / "index", paths=["0.jsonl.zst"], checkpoint_locations=[location / "run"]
    )


def test_segment_that_is_deleted_during_a_takedown_is_skipped(location, monkeypatch):
    def delete_and_read(store, name):
        if name == f"bad-rows/{path.name}":
            path.unlink(missing_ok=True)
        return read_object(store, name)

    run_first_steps(location)
    path, read_object = min((location / "run/bad-rows").iterdir()), PosixStore.read_object
    monkeypatch.setattr(PosixStore, "read_object", delete_and_read)
    remove_first_file(location)
    assert min(find_numbers(location / "run")) >= FILE_ROW_COUNT


def test_damaged_segment_stops_no_other_redaction(location):
    run_first_steps(location)
    path = min((location / "run/bad-rows").iterdir())
    path.write_bytes((content := path.read_bytes())[:-1])
    with pytest.raises(DamagedCheckpointError, match=f"{path.name} is damaged.*Restore it"):
        remove_first_file(location)
    assert list(path.parent.iterdir()) == [path]
    path.unlink()
    remove_first_file(location)
    path.write_bytes(content)
    remove_first_file(location)
    assert min(find_numbers(location / "run")) >= FILE_ROW_COUNT


def test_takedown_replaces_damaged_objects_that_hold_no_unique_data(location):
    run_first_steps(location)
    row_ids = read_messages(location / "run").keys()
    name = min((location / "run/bad-rows").iterdir()).name
    open_store(location / "run").write_object(f"redacted/bad-rows/{name}", b"<<3>>")
    (status_path,) = (location / "run/status").iterdir()
    status_path.write_bytes(b"<<3>>")
    remove_first_file(location)
    assert min(find_numbers(location / "run")) >= FILE_ROW_COUNT
    assert read_messages(location / "run").keys() == row_ids


def test_error_of_a_failed_run_and_temporary_files_are_erased(location):
    with (
        pytest.raises(TooManyBadRowsError),
        open_loader(location, transform=reject_row) as loader,
    ):
        list(loader)
    row_ids = find_numbers(location / "run")
    assert row_ids
    for path in (location / "index/copies").glob("*/[01]"):
        os.link(path, path.with_name(TEMPORARY_PREFIX + path.name))  # As after a kill on NFS.
    remove_copies(location / "index", row_ids=row_ids, checkpoint_locations=[location / "run"])
    assert find_numbers(location / "index", location / "run") == ALL_ROW_IDS - row_ids


def test_row_is_erased_in_renamed_and_edited_versions_of_its_file(location, cli):
    first_fingerprint = index_corpus(location)
    write_shard(location, "0.jsonl.zst", range(2, FILE_ROW_COUNT))
    (location / "data/3.jsonl.zst").rename(location / "data/4.jsonl.zst")
    second_fingerprint = index_corpus(location)
    command = ["remove-copies", location / "index", "--row-ids", 7, 1500]
    assert "pass the fingerprint" in cli.get_error(*command)
    for _ in range(2):
        report = cli.get_json(*command, "--fingerprint", first_fingerprint)
        expected_ids = {first_fingerprint: [7, 1500], second_fingerprint: [5, 1498]}
        assert report["excluded_row_ids"] == expected_ids
        assert report["original_files"] == [
            {"location": f"{location}/data/0.jsonl.zst", "row_indices": [5]},
            {"location": f"{location}/data/4.jsonl.zst", "row_indices": [300]},
        ]
    assert find_numbers(location / "index") == ALL_ROW_IDS - {7, 1500}


def test_invalid_request_erases_nothing(location, cli):
    command = ["remove-copies", location / "index"]
    assert "pass a path" in cli.get_error(*command)
    assert "from 0 to 1599" in cli.get_error(*command, REMOVED_PATH, "--row-ids", 1600)
    assert "'0'" in cli.get_error(*command, "--row-ids", 1, "--fingerprint", 0)
    assert "no job" in cli.get_error(
        *command, REMOVED_PATH, "--checkpoint-location", location / "x"
    )
    assert find_numbers(location / "index") == ALL_ROW_IDS


@pytest.mark.parametrize("is_copy_shuffled", [False], indirect=True)
def test_row_in_a_published_sidecar_needs_its_whole_file(is_copy_shuffled, location, cli):
    command = ["remove-copies", location / "index"]
    assert REMOVED_PATH in cli.get_error(*command, "--row-ids", 500)
    cli.get_text(*command, REMOVED_PATH, "--row-ids", 500)
    assert find_numbers(location / "index") == ALL_ROW_IDS - FILE_ROW_IDS


@pytest.mark.parametrize("method_name", ["upload_file", "delete_objects"])
def test_lost_write_is_detected_by_reading_back(location, monkeypatch, method_name):
    run_first_steps(location, 1)
    monkeypatch.setattr(PosixStore, method_name, lambda *_: None)
    with pytest.raises(StorageError, match="read back"):
        remove_copies(
            location / "index", paths=[REMOVED_PATH], checkpoint_locations=[location / "run"]
        )


@pytest.mark.parametrize("location", ["versioned"], indirect=True)
def test_versioned_bucket_fails_until_the_listed_versions_are_deleted(location, bucket, cli):
    run_first_steps(location, 1)
    command = ["remove-copies", f"{location}/index", REMOVED_PATH, "--row-ids", 7]
    command += ["--checkpoint-location", f"{location}/run"]
    report = json.loads(cli.get_text(*command, "--json", exit_code=2))
    with (
        closing(open_store(location)) as store,
        closing(store.s3_settings.create_botocore_client()) as client,
    ):
        for url in report["remaining_versions"]:
            key, version_id = url.removeprefix(f"{location}/").split("?versionId=")
            client.delete_object(Bucket=bucket.name, Key=key, VersionId=version_id)
        key = f"index/{report['removed_objects'][0]}"
        client.create_multipart_upload(Bucket=bucket.name, Key=key)
        assert client.list_multipart_uploads(Bucket=bucket.name, Prefix=key)["Uploads"]
        assert cli.get_json(*command)["remaining_versions"] == []
        assert "Uploads" not in client.list_multipart_uploads(Bucket=bucket.name, Prefix=key)
        for version in client.list_object_versions(Bucket=bucket.name)["Versions"]:
            if not version["Key"].startswith("data/"):
                source = {"Bucket": bucket.name} | {k: version[k] for k in ("Key", "VersionId")}
                content = client.get_object(**source)["Body"].read()
                store.write_object(f"versions/{version['VersionId']}", content)
    assert find_numbers(f"{location}/versions") == ALL_ROW_IDS - FILE_ROW_IDS - {7}


@pytest.mark.parametrize("location", ["remote"], indirect=True)
def test_failed_version_listing_fails_and_logs_no_credential(location, bucket, caplog, monkeypatch):
    create_client = S3Settings.create_botocore_client

    def create_rejected_client(settings):
        monkeypatch.setitem(settings._settings, "secret_access_key", "incorrect")
        return create_client(settings)

    monkeypatch.setattr(S3Settings, "create_botocore_client", create_rejected_client)
    caplog.set_level("DEBUG")
    with pytest.raises(IncompleteTakedownError, match="--allow-unchecked-versions"):
        remove_copies(f"{location}/index", row_ids=[7])
    report = remove_copies(f"{location}/index", row_ids=[7], allow_unchecked_versions=True)
    assert "ListObjectVersions failed with SignatureDoesNotMatch" in report.warnings[-1]
    assert report.warnings[-1] in caplog.text and bucket.keys.access_key not in caplog.text


@pytest.mark.parametrize("location", ["versioned"], indirect=True)
@pytest.mark.parametrize("failure", ["unavailable", "reset"])
def test_version_listing_is_retried(location, fault_proxy, failure):
    fault_proxy.set_faults(failure=failure, failure_count=9, path_substring="?versions")
    with pytest.raises(IncompleteTakedownError) as error:
        remove_copies(f"{location}/index", row_ids=[7])
    assert not error.value.report.warnings
    assert any("/copies/" in url for url in error.value.report.remaining_versions)


def test_version_listing_trusts_the_certificates_of_other_requests(bucket, tmp_path, monkeypatch):
    with closing(open_store(bucket.url)) as store:
        (path := tmp_path / "certificates.pem").touch()
        monkeypatch.setenv("SSL_CERT_FILE", str(path))
        with closing(store.s3_settings.create_botocore_client()) as client:
            assert client._endpoint.http_session._verify == str(path)


def test_show_step_before_a_takedown_gives_exact_rows_or_candidates(location, cli):
    packing = PackingOptions(16, None)
    with open_loader(location, transform=tokenize_row, packing=packing, split_count=8) as loader:
        for _ in range(2):
            list(islice(loader, 6))
            save_progress(loader).result()
    command = ["show", location / "index", "--checkpoint-location", location / "run", "--read-data"]
    command += ["--step", "0:12", "--transform", f"{__name__}:tokenize_row"]
    expected_items = [item for step in cli.get_json(*command) for item in step["items"]]
    # One row is inside the first interval, and one is partly delivered at the first checkpoint.
    partial_item = next(item for item in expected_items[49:56] if item["first_token_offset"])
    row_ids = [expected_items[16]["packed_row_ids"][-1], partial_item["row_id"]]
    remove_copies(location / "index", row_ids=row_ids)

    items = [item for step in cli.get_json(*command) for item in step["items"]]
    for item, expected_item in zip(items, expected_items, strict=True):
        if candidates := item.get("candidate_row_ids"):
            assert set(expected_item["packed_row_ids"]) <= set(candidates)
        else:
            assert item == expected_item
    assert items[:16] == expected_items[:16]
    unknown_splits = {item["split_id"] for item in items if "candidate_row_ids" in item}
    assert unknown_splits == {expected_items[16]["split_id"], partial_item["split_id"]}
    assert "depend on rows that a takedown has erased" in cli.get_text(*command)
    error = cli.get_error(*command[:-1], f"{__name__}:tokenize_row_differently")
    assert "transform differs" in error
