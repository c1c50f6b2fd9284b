"""The main job and the commands on each format, on a file system and on S3."""

import json
from contextlib import closing
from dataclasses import dataclass

import numpy as np
import pytest

from exactstream import (
    Loader,
    LoaderOptions,
    StorageOptions,
    iterate_bad_rows,
    list_checkpoints,
)
from exactstream.cli import main
from exactstream.errors import DataError
from exactstream.index import open_index
from exactstream.storage import Store, open_store
from tests.formats.tokens import files
from tests.support.consume_job import ConsumeJob
from tests.support.progress import save_progress

ROW_COUNT = 1500
SHARDS = [range(0, 1100), range(1100, 1103), range(1103, ROW_COUNT)]
BAD_ROW_IDS = [*range(300, 700, 20), 1101, ROW_COUNT - 1]
EXTENSIONS = {"megatron": "bin", "flat": "npy", "mds": "mds", "zstd": "mds.zstd", "tar": "tar"}
INDEX_VARIANTS = ["disk", "s3", "s3 --prefer-in-place"]
TOKEN_OPTIONS = {
    "megatron": "--vocabulary-size 50257",
    "flat": "--vocabulary-size 50257 --token-dtype uint16 --eos-token-id 50256",
}


def write_shard(kind, path, row_ids):
    documents = files.generate_documents(len(row_ids))
    rows = [(i, i in BAD_ROW_IDS, tokens) for i, tokens in zip(row_ids, documents, strict=True)]
    if kind in TOKEN_OPTIONS:
        write_file = files.write_megatron if kind == "megatron" else files.write_flat_array
        write_file(path, [np.insert(tokens, 0, [60_000] * is_bad) for _, is_bad, tokens in rows])
    elif kind == "tar":
        members = [[(f"{i}.txt", tokens.tobytes())] * (1 + is_bad) for i, is_bad, tokens in rows]
        files.write_tar(path, [member for sample in members for member in sample])
    else:
        files.write_mds(
            path, [b"\xff" * is_bad + str(t.tolist()).encode() for _, is_bad, t in rows]
        )


@dataclass
class Corpus:
    store: Store
    job: ConsumeJob
    token_options: list[str]

    @property
    def index_location(self):
        return f"{self.store.location}/index"


@pytest.fixture(params=[f"{kind} {variant}" for kind in EXTENSIONS for variant in INDEX_VARIANTS])
def corpus(request, tmp_path):
    kind, store_name, *options = request.param.split()
    location = tmp_path if store_name == "disk" else request.getfixturevalue("bucket").url
    (directory := tmp_path / "shards").mkdir()
    for number, row_ids in enumerate(SHARDS):
        write_shard(kind, directory / f"{number}.{EXTENSIONS[kind]}", row_ids)
    with closing(open_store(location)) as store:
        for path in directory.iterdir():
            store.upload_file(f"data/{path.name}", path)
        corpus = Corpus(store, ConsumeJob(tmp_path, None), TOKEN_OPTIONS.get(kind, "").split())
        options += corpus.token_options
        assert not main(["index", f"{location}/data", corpus.index_location, *options])
        corpus.job.index_locations["default"] = corpus.index_location
        corpus.job.checkpoint_location = f"{location}/checkpoints"
        yield corpus


def test_job_is_exact_through_kills_and_resizes(corpus, capsys):
    def run_command(*arguments):
        capsys.readouterr()
        assert main([*map(str, arguments), "--json"]) == 0, capsys.readouterr()
        return json.loads(capsys.readouterr().out)

    job = corpus.job
    options = "--global-batch-size 36 --split-count 12 --wait-for-checkpoints --grace-period 0"
    options += " --sequence-length 64 --separator-token-id 50256" * bool(corpus.token_options)
    for world_size, fault, saved_step in [(3, "mid-step:13", 10), (2, "mid-checkpoint:30:1", 25)]:
        result = job.run_processes(world_size, f"{options} --inject-fault kill:{fault}")
        assert result.returncode != 0
        assert [c.step for c in list_checkpoints(job.checkpoint_location)][-1] == saved_step
    job.run_threads(4, options.replace(" --grace-period 0", ""))

    location = ["--checkpoint-location", job.checkpoint_location]
    data = ["--data", f"{corpus.store.location}/data", *corpus.token_options]
    report = run_command("verify", job.log_directory, *data, *location)
    runs = [(run["world_size"], run["start_step"]) for run in report["runs"]]
    assert runs == [(3, 0), (2, 10), (4, 25)]
    assert report["epochs"][0]["delivered_row_count"] == ROW_COUNT - len(BAD_ROW_IDS)
    bad_rows = sorted((row.row_id, row.stage) for row in iterate_bad_rows(job.checkpoint_location))
    assert bad_rows == [(row_id, "decode") for row_id in BAD_ROW_IDS]

    assert run_command("show", corpus.index_location, "--row", 300)["failure"]["stage"] == "decode"
    row = run_command("show", corpus.index_location, "--row", 0)["row"]
    assert row["token_ids"][-1] == files.EOS_TOKEN_ID if corpus.token_options else row
    (step,) = run_command("show", corpus.index_location, *location, "--step", 32, "--read-data")
    events = [event for event in job.read_events("batch") if event["step"] == 32]
    row_ids = [row_id for event in events for row_id in event["row_ids"]]
    shown_ids = [i for item in step["items"] for i in item.get("packed_row_ids", [item["row_id"]])]
    assert sorted(shown_ids) == sorted(row_ids)
    plan = run_command("plan", corpus.index_location, "--global-batch-size", 36, "--workers", 3)
    assert plan["row_count"] == ROW_COUNT


def test_resume_reads_only_open_blocks(corpus):
    arguments = {
        "global_batch_size": 2,
        "split_count": 1,
        "prefetch_rows": 0,
        "checkpoint_location": corpus.job.directory / "resume",
        "options": LoaderOptions(storage=StorageOptions(hedge_requests=False)),
    }
    with Loader(corpus.index_location, **arguments | {"prefetch_rows": 200}) as loader:
        for _ in range(600):
            next(loader)
        save_progress(loader).result()
        first_byte_count = loader.get_metrics().bytes_read
    with Loader(corpus.index_location, **arguments) as loader:
        assert next(loader).step == 600
        assert loader.get_metrics().bytes_read < first_byte_count / 4


def test_damage_after_indexing_is_reported(corpus):
    with open_index(corpus.index_location) as index:
        file = index.find_block(0).file
    is_copied = index.copy_reader or file.sidecar_name
    name = f"index/{file.sidecar_name or file.path}" if is_copied else f"data/{file.path}"
    data = bytearray(corpus.store.read_object(name))
    data[len(data) // 2] ^= 1
    corpus.store.write_object(name, bytes(data))
    with (
        pytest.raises(DataError, match=f"{file.path}.*checksum"),
        Loader(corpus.index_location, global_batch_size=64) as loader,
    ):
        list(loader)
