"""The indexes and checkpoints of every released format version give their recorded results."""

import json
import lzma
import os
import shutil

import msgspec
import pytest

from exactstream import Loader
from exactstream.formats.columnar.layout import PageColumn, StoredColumn
from exactstream.formats.json_rows import AT_HEADER, LineLayout
from exactstream.index import open_index
from exactstream.index.deletion.takedown_search import _compute_missing_keys
from exactstream.index.keys.row_search import iterate_keys, select_rows_after
from tests.compatibility import jobs
from tests.compatibility.corpora import CORPUS_WRITERS
from tests.compatibility.generate import STATE_PREDICATES, read_state
from tests.support.columnar_files import read_index
from tests.support.loader_jobs import wait_until

COMPRESSED_KINDS = {"header", "header inside a row", "seek point", "copy"}
BLOCK_KINDS = {
    "jsonl": {"header", "stripped"},
    "jsonl_gzip": COMPRESSED_KINDS,
    "jsonl_zstd": COMPRESSED_KINDS,
    "parquet": {"pages", "dictionary and pages", "values", "Snappy values", "copy", "zstd copy"},
    "arrow": {"buffers", "values", "copy", "zstd copy"},
}


VERSION_1_CORPUS_NAMES = ("plain", "compressed", "columnar", "copied")
READABLE_CORPUS_NAMES = (*VERSION_1_CORPUS_NAMES, "lists", "tokens", "samples")
VERSION_5_CORPUS_NAMES = [name for name in CORPUS_WRITERS if name != "shuffled"]
CORPUS_NAMES = {
    "version_1": VERSION_1_CORPUS_NAMES,
    "version_2": READABLE_CORPUS_NAMES,
    "version_3": READABLE_CORPUS_NAMES,
    "version_4": READABLE_CORPUS_NAMES,
}
JOB_NAMES = {
    "version_1": jobs.VERSION_1_JOB_NAMES,
    "version_2": jobs.VERSION_2_JOB_NAMES,
    "version_3": jobs.VERSION_3_JOB_NAMES,
    "version_4": jobs.VERSION_3_JOB_NAMES,
    "version_5": jobs.JOB_NAMES,
}
ORDER_JOB_NAMES = ("mid_round", "packed_mixture_tail")


def parametrize_by_version(parameter_name, names_by_version):
    cases = [(version, name) for version, names in names_by_version.items() for name in names]
    return pytest.mark.parametrize(("directory", parameter_name), cases, indirect=["directory"])


@pytest.fixture(params=list(JOB_NAMES))
def directory(request, tmp_path):
    return jobs.copy_fixtures(request.param, tmp_path / "copy")


@pytest.fixture
def expected(directory):
    return json.loads(lzma.decompress((directory / jobs.EXPECTED_NAME).read_bytes()))


@parametrize_by_version("corpus_name", CORPUS_NAMES | {"version_5": VERSION_5_CORPUS_NAMES})
def test_rows_are_unchanged(directory, expected, corpus_name):
    rows = read_index(directory / "corpora" / corpus_name / "index").rows
    assert jobs.convert_to_json(rows) == expected["rows"][corpus_name]


@parametrize_by_version(
    "corpus_name", {"version_4": READABLE_CORPUS_NAMES, "version_5": ["plain", "csv_and_lance"]}
)
def test_row_keys_are_unchanged(directory, corpus_name):
    def list_keys():
        chunks = iterate_keys(index.index_store, select_rows_after(files, {}))
        return [chunk.keys.tolist() for chunk in chunks]

    with open_index(location := directory / "corpora" / corpus_name / "index") as index:
        files = index.list_files()
        stored_keys = list_keys()
        shutil.rmtree(location / "keys")
        _compute_missing_keys(index.index_store, [index], {file.file_id for file in files})
        assert list_keys() == stored_keys


@pytest.mark.parametrize(
    ("directory", "job_name", "world_size"),
    [
        (version, job_name, world_size)
        for version, job_names in JOB_NAMES.items()
        for job_name in job_names
        for world_size in ([2] if version == "version_5" else [1, 5])
    ],
    indirect=["directory"],
)
def test_checkpoint_resumes_at_another_world_size(directory, expected, job_name, world_size):
    arguments, job = jobs.get_arguments(directory, job_name), expected["jobs"][job_name]
    assert jobs.describe_location(arguments["checkpoint_location"]) == job["location"]
    steps = jobs.run_job(arguments, world_size)
    assert steps == [job["steps"][step] for step in job["remaining_steps"]]
    assert jobs.describe_bad_rows(arguments["checkpoint_location"]) == job["final_bad_rows"]


@parametrize_by_version(
    "job_name",
    dict.fromkeys(JOB_NAMES, ORDER_JOB_NAMES)
    | {"version_5": [*ORDER_JOB_NAMES, "whole_documents", "published_early"]},
)
def test_order_from_step_0_is_unchanged(directory, expected, job_name, monkeypatch):
    order_version = read_state(directory / "checkpoints" / job_name).phase.order_version
    monkeypatch.setattr("exactstream.order.resume.ORDER_VERSION", order_version)
    shutil.rmtree(directory / "checkpoints")
    steps = jobs.run_job(jobs.get_arguments(directory, job_name), 2)
    assert steps == expected["jobs"][job_name]["steps"]


@pytest.mark.parametrize("job_name", STATE_PREDICATES)
def test_checkpoint_has_the_state_that_its_name_says(directory, job_name):
    assert STATE_PREDICATES[job_name](read_state(directory / "checkpoints" / job_name))


@pytest.mark.parametrize("job_name", ["row_cache", "packed_row_cache"])
@pytest.mark.parametrize("directory", ["version_2"], indirect=True)
def test_a_run_deletes_the_row_caches_of_earlier_runs(directory, job_name):
    arguments = jobs.get_arguments(directory, job_name)
    cache_directory = directory / "checkpoints" / job_name / "row-cache"
    assert list(cache_directory.glob("*/[0-9]*"))
    with Loader(**arguments):
        wait_until(lambda: not any(names for _, _, names in os.walk(cache_directory)))


def classify_lines(block):
    if block.extents[0].is_in_sidecar:
        return "copy"
    layout = (
        msgspec.msgpack.decode(block.context, type=LineLayout) if block.context else LineLayout()
    )
    if layout.seek_parameter != AT_HEADER:
        return "seek point"
    if layout.skipped_byte_count:
        return "header inside a row"
    return "stripped" if layout.needs_stripping else "header"


def classify_columns(block):
    extent_index = 0
    for column in msgspec.msgpack.decode(block.context, type=list[StoredColumn]):
        if isinstance(column, PageColumn):
            yield "dictionary and pages" if column.extent_count > len(column.chunks) else "pages"
        elif column.extent_count == 2:
            yield "Snappy values" if column.snappy_size else "values"
        elif block.extents[extent_index].is_in_sidecar:
            yield "zstd copy" if column.zstd_size else "copy"
        else:
            yield "buffers"
        extent_index += column.extent_count


@pytest.mark.parametrize("directory", ["version_1", "version_2"], indirect=True)
def test_fixtures_contain_every_block_kind(directory):
    kinds = {format_name: set() for format_name in BLOCK_KINDS}
    for corpus_name in CORPUS_NAMES["version_1"]:
        for block in read_index(directory / "corpora" / corpus_name / "index").blocks:
            name = block.file.format_name
            is_jsonl = name.startswith("jsonl")
            kinds[name].update([classify_lines(block)] if is_jsonl else classify_columns(block))
    assert kinds == BLOCK_KINDS
