"""Whole jobs on two servers with different credentials, and on credentials that keep expiring."""

import itertools
import json

import pytest

from exactstream import (
    Loader,
    LoaderOptions,
    Source,
    StorageOptions,
    build_index,
    iterate_bad_rows,
    list_checkpoints,
    roll_back_to_checkpoint,
)
from exactstream.errors import StorageError
from exactstream.storage import open_store
from tests.conftest import set_environment
from tests.support.consume_job import ConsumeJob, run_command
from tests.support.progress import save_progress

ROW_COUNT = 500


def get_output(*arguments):
    result = run_command(*arguments)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout + result.stderr


def create_remote_job(directory, data_url, checkpoint_url):
    job = ConsumeJob(directory).generate_source(row_count=ROW_COUNT)
    store = open_store(f"{data_url}/data")
    for path in job.data_locations["default"].iterdir():
        store.upload_file(path.name, path)
    job.data_locations["default"] = store.location
    job.index_locations["default"] = f"{data_url}/index"
    job.checkpoint_location = f"{checkpoint_url}/run"
    get_output("index", store.location, job.index_locations["default"])
    return job


def verify_epoch(job):
    arguments = ["--data", job.data_locations["default"], "--transform", job.transform, "--json"]
    arguments += ["--checkpoint-location", job.checkpoint_location]
    result = run_command("verify", job.log_directory, *arguments)
    assert result.returncode == 0, result.stdout + result.stderr
    report, bad_row_count = json.loads(result.stdout), len(job.bad_row_ids["default"])
    assert report["epochs"][0]["delivered_row_count"] == ROW_COUNT - bad_row_count
    assert report["listed_bad_row_count"] == bad_row_count
    return report


def read_written_text(job, *buckets):
    """Return the job's logs and every object in `buckets`."""
    contents = [path.read_bytes() for path in job.read_logs()]
    for bucket in buckets:
        store = open_store(bucket.url, bucket.get_options())
        contents += [store.read_object(name) for name, _ in store.list_objects()]
    return b"".join(contents).decode("latin-1")


def test_job_is_killed_and_resized_on_two_servers(
    minio_server, second_minio_server, tmp_path, monkeypatch
):
    data, checkpoints = buckets = minio_server.create_bucket(), second_minio_server.create_bucket()
    for bucket, other in itertools.permutations(buckets):
        options = other.get_options(config={"endpoint": bucket.endpoint})
        with pytest.raises(StorageError, match="InvalidAccessKeyId"):
            open_store(bucket.url, options).list_objects()
    with (tmp_path / "storage.toml").open("w") as file:
        for bucket in buckets:
            file.write(f'["{bucket.url}"]\n')
            file.writelines(f'{key} = "{value}"\n' for key, value in bucket.config.items())
    monkeypatch.setenv("EXACTSTREAM_STORAGE_CONFIG", file.name)
    job = create_remote_job(tmp_path, data.url, checkpoints.url)

    killed = job.run_processes(4, "--wait-for-checkpoints --inject-fault kill:mid-step:13")
    assert "signal 9" in killed.stderr
    resumed = job.run_processes(3)
    assert resumed.returncode == 0, resumed.stderr
    runs = verify_epoch(job)["runs"]
    assert [(run["world_size"], run["start_step"]) for run in runs] == [(4, 0), (3, 10)]

    index, location = job.index_locations["default"], job.checkpoint_location
    text = killed.stderr + resumed.stderr
    text += get_output("plan", index, "--global-batch-size", 16, "--workers", 4)
    text += get_output("show", index, "--step", 3, "--checkpoint-location", location)
    text += "".join(get_output(name, location) for name in ("status", "checkpoints", "bad-rows"))
    text += get_output("rollback", location, list_checkpoints(location)[0].checkpoint_id)
    text += read_written_text(job, *buckets)
    assert [key for bucket in buckets for key in bucket.keys if key in text] == []


def test_functions_take_settings_for_each_location(minio_server, second_minio_server):
    first, second = minio_server.create_bucket(), second_minio_server.create_bucket()
    storage = StorageOptions(config=first.config, location_configs={second.url: second.config})
    sources, location = {}, f"{second.url}/run"
    for name, data, index in [("web", first, second), ("code", second, first)]:
        lines = "".join(f'{{"id": "{name}-{number}"}}\n' for number in range(20)) + "{\n"
        open_store(data.url, storage).write_object("data/a.jsonl", lines.encode())
        build_index(f"{data.url}/data", f"{index.url}/index", storage_options=storage)
        sources[name] = Source(f"{index.url}/index")

    def read_steps():
        options = LoaderOptions(storage=storage)
        with Loader(
            sources, global_batch_size=4, checkpoint_location=location, options=options
        ) as loader:
            for batch in loader:
                yield [row["id"] for row in batch.rows]
                save_progress(loader).result()

    steps = list(read_steps())
    expected_ids = [f"{name}-{number}" for name in sources for number in range(20)]
    assert sorted(itertools.chain(*steps)) == sorted(expected_ids)
    assert len(list(iterate_bad_rows(location, storage_options=storage))) == 2
    (checkpoint,) = (c for c in list_checkpoints(location, storage_options=storage) if c.step == 8)
    roll_back_to_checkpoint(location, checkpoint.checkpoint_id, storage_options=storage)
    assert list(read_steps()) == steps[8:]


@pytest.mark.parametrize("source", ["web_identity", "role_profile"])
def test_job_outlives_its_credentials(credential_server, tmp_path, monkeypatch, source):
    server, bucket = credential_server, credential_server.bucket
    set_environment(monkeypatch, server.create_environment(source))
    job = create_remote_job(tmp_path, bucket.url, bucket.url)
    server.lifetime_seconds = 2
    # A client that trusts the stated hour is rejected after 2 s, as with a wrong clock.
    server.advertised_lifetimes = itertools.cycle([None, 3600, 3600])
    failures = [(400, "Throttling"), (400, "IDPCommunicationError"), (503,), (0,)]
    server.failures = itertools.cycle(item for failure in failures for item in (failure, None))

    result = job.run_processes(2, "--step-time 0.4 --checkpoint-interval 2 --prefetch-rows 0")
    assert result.returncode == 0, result.stderr
    assert server.counts["expired_request"] >= 2
    assert server.counts["failed_refresh"] >= len(failures)
    (run,) = verify_epoch(job)["runs"]
    assert run["checkpoint_refusals"] == []
    assert server.find_secrets(result.stderr + read_written_text(job, bucket)) == []
