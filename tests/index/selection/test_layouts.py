"""Each layout gives exactly the intended rows: at once, or through the command in its refusal."""

import json
import logging
import os
import shlex

import pytest

from exactstream import build_index
from exactstream.cli import main
from exactstream.errors import ConfigurationError, DataError
from tests.index.reading.test_remote import upload_files
from tests.index.selection import layouts
from tests.support.jsonl_files import encode_rows, read_all_rows

ACCEPTED_LAYOUTS = [
    layouts.write_dclm,
    layouts.write_redpajama_1t,
    layouts.write_fineweb_sample,
    layouts.write_spark_json,
    layouts.write_spark_stream,
    layouts.write_delta_table,
    layouts.write_datatrove_output,
    layouts.write_saved_dataset,
    layouts.write_hub_cache,
]
REFUSED_LAYOUTS = {
    layouts.write_c4_english: "held-out split 'validation'",
    layouts.write_c4_without_card: "variants of C4",
    layouts.write_c4: "en, en.noblocklist, en.noclean, realnewslike, multilingual",
    layouts.write_pile: "held-out split 'val'",
    layouts.write_dolma: "annotations of documents: 'attributes/",
    layouts.write_redpajama_v2: "annotations of documents",
    layouts.write_fineweb_without_card: "samples that repeat rows",
    layouts.write_fineweb: "other than default",
    layouts.write_fineweb_nested_samples: "other than sample-10BT",
    layouts.write_unfinished_spark_job: "unfinished Spark job",
    layouts.write_datatrove_with_exclusions: "rows that a filter removed",
    layouts.write_dataset_dict: "train, test, unsupervised",
    layouts.write_datasets_cache: "revisions in a datasets cache",
    layouts.write_hub_cache_with_two_revisions: "revisions in a Hub cache",
}


@pytest.fixture
def corpus(tmp_path):
    return layouts.Corpus(tmp_path / "the corpus's files")


@pytest.fixture
def index_directory(tmp_path):
    return tmp_path / "index"


@pytest.fixture(params=["disk", "s3"])
def store_corpus(request, corpus, index_directory):
    """A function that returns the data location and the index location of the written corpus."""

    def get_locations():
        if request.param == "disk":
            return corpus.directory, index_directory
        paths = [path for path in corpus.directory.rglob("*") if path.is_file()]
        contents = {str(path.relative_to(corpus.directory)): path.read_bytes() for path in paths}
        return upload_files(request.getfixturevalue("bucket"), contents)

    return get_locations


def read_ids(index_location):
    return sorted(row["id"] for row in read_all_rows(index_location))


def list_recommended_commands(data_location, index_location, cause, **options):
    with pytest.raises(ConfigurationError, match=cause) as refusal:
        build_index(data_location, index_location, **options)
    return [line for line in str(refusal.value).splitlines() if "exactstream index" in line]


def run_command(command):
    program, *arguments = shlex.split(command)
    assert (program, main(arguments)) == ("exactstream", 0)


@pytest.mark.parametrize("write_layout", ACCEPTED_LAYOUTS)
def test_layout_needs_no_option(corpus, store_corpus, write_layout):
    write_layout(corpus)
    assert read_ids(build_index(*store_corpus()).index_location) == corpus.expected_ids


@pytest.mark.parametrize(("write_layout", "cause"), REFUSED_LAYOUTS.items())
def test_refusal_ends_with_a_command_that_works(corpus, store_corpus, write_layout, cause):
    write_layout(corpus)
    data_location, index_location = store_corpus()
    run_command(list_recommended_commands(data_location, index_location, cause)[-1])
    assert read_ids(index_location) == corpus.expected_ids


def test_refusal_has_a_command_that_indexes_all_parts(corpus, index_directory):
    for path in ("train.json", "test.json", "dev.arrow", "more/train.JSONL.gz"):
        corpus.write_shard(path)
    for path in ("cache-036203ede075c787.arrow", "old/a.arrow"):
        corpus.write_shard(path, is_expected=False)
    corpus.write_json("dataset_info.json", {"features": {}})
    commands = list_recommended_commands(
        corpus.directory, index_directory, "held-out", exclude="old"
    )
    run_command(commands[0])
    assert read_ids(index_directory) == corpus.expected_ids


@pytest.mark.parametrize(
    ("kept_path", "other_path", "cause"),
    [
        ("a.jsonl", "a.jsonl.gz", "copies in another format"),
        ("-[a]*.jsonl", "-[a]*.parquet", "copies in another format"),
        ("split=train/a.parquet", "split=test/a.parquet", "held-out split 'test'"),
        ("wiki.Train.jsonl", "wiki.Valid0.jsonl", "held-out split 'Valid'"),
        ("v1_6/a.json.gz", "v1_6-sample/b.json.gz", "samples that repeat rows"),
        ("train-00000-of-00002.parquet", "train-00000-of-00003.parquet", "shard series"),
        ("a.jsonl", "b.jsonl.xz", "compression other than gzip"),
        ("a.jsonl", "b.jsonl.tar.gz", "in an archive"),
        ("a.jsonl.zst", "b.jsonl.zst.part", "unfinished downloads"),
    ],
)
def test_other_conflicts(corpus, index_directory, kept_path, other_path, cause):
    corpus.write_shard(kept_path)
    os.utime(corpus.directory / corpus.write_shard(other_path, is_expected=False), (1, 1))
    run_command(list_recommended_commands(corpus.directory, index_directory, cause)[-1])
    assert read_ids(index_directory) == corpus.expected_ids


def test_link_to_a_selected_directory_is_refused(corpus, index_directory):
    corpus.write_shard("v2/a.jsonl")
    (corpus.directory / "latest").symlink_to("v2")
    run_command(list_recommended_commands(corpus.directory, index_directory, "'latest/a")[-1])
    assert read_ids(index_directory) == corpus.expected_ids


def test_large_json_array_is_refused_until_it_has_a_readable_copy(corpus, index_directory):
    corpus.write_shard("a.jsonl")
    corpus.write_json("b.json", [{"text": "x" * 1000}] * 1100)
    assert list_recommended_commands(corpus.directory, index_directory, r"JSON arrays.*'b\.json'")
    corpus.write_shard("b.jsonl")
    assert build_index(corpus.directory, index_directory).row_count == corpus.row_count


@pytest.mark.parametrize(
    "paths",
    [
        ["latest/a.jsonl", "contest.jsonl", "devanagari.jsonl", "medieval.jsonl"],
        ["train/unit-test.jsonl", "train/a.jsonl"],
        ["val_Latn/train/0.parquet", "deu_Latn/train/0.parquet"],
        ["validation/a.jsonl", "test/a.jsonl"],
        ["attributes/a.jsonl", "sample/a.jsonl"],
        ["removed/a.jsonl"],
        ["a/c4-00000-of-00002.jsonl", "b/c4-00000-of-00003.jsonl"],
    ],
)
def test_unambiguous_names_are_not_refused(corpus, index_directory, paths):
    for path in paths:
        corpus.write_shard(path)
    corpus.write_file("README.md", b"---\ntags: [unclosed\n---\n")
    corpus.write_json("state.json", {"step": 1})
    assert build_index(corpus.directory, index_directory).row_count == corpus.row_count


def test_json_lines_named_json_is_read_with_its_whole_series(corpus, index_directory):
    corpus.write_shard("web-1.json")
    corpus.write_shard("web-2.json", row_count=1)
    long_rows = encode_rows([{"id": 6, "text": "x" * 600_000}, {"id": 7}])
    corpus.write_file("books.JSON", b"\xef\xbb\xbf" + long_rows.replace(b"\n", b"\r\n\r\n"))
    corpus.write_json("config.json", {"id": 8}, None)
    assert build_index(corpus.directory, index_directory).ignored_paths == ["config.json"]
    assert read_ids(index_directory) == list(range(8))
    corpus.write_file("web-3.json", b"<html>503</html>")
    with pytest.raises(DataError, match=r"web-3\.json: .*HTML"):
        build_index(corpus.directory, index_directory)


@pytest.mark.parametrize(("separator", "encoding"), [("\r", "utf-8"), ("\n", "utf-16")])
def test_unreadable_json_lines_named_json_is_damaged(corpus, index_directory, separator, encoding):
    corpus.write_shard("a.jsonl")
    corpus.write_file("b.json", separator.join(['{"id": 8}', '{"id": 9}']).encode(encoding))
    with pytest.raises(DataError, match=r"b\.json: unsupported content"):
        build_index(corpus.directory, index_directory)


def test_configuration_that_has_all_files_is_not_refused(corpus, index_directory):
    corpus.write_card({"en": corpus.write_shard("en.jsonl"), "all": ["*.jsonl"]})
    corpus.write_shard("de.jsonl")
    assert build_index(corpus.directory, index_directory).row_count == corpus.row_count


def test_compressed_json_lines_without_json_in_its_name_is_read(corpus, index_directory):
    for path in ("a.jsonl", "b-0.gz", "c-0.zst"):
        corpus.write_shard(path)
    corpus.write_file("urls.txt.gz", layouts.compress_gzip(b"a.jsonl\nb-0.gz\n"))
    assert build_index(corpus.directory, index_directory).ignored_paths == ["urls.txt.gz"]
    assert read_ids(index_directory) == corpus.expected_ids


@pytest.mark.parametrize(("suffix", "cause"), [("a/b.jsonl", "of a file"), ("*/b*", "is a glob")])
def test_file_or_glob_as_the_data_location(corpus, store_corpus, suffix, cause):
    corpus.write_shard("a/b.jsonl")
    corpus.write_shard("a/c.jsonl", is_expected=False)
    data_location, index_location = store_corpus()
    run_command(list_recommended_commands(f"{data_location}/{suffix}", index_location, cause)[-1])
    assert read_ids(index_location) == corpus.expected_ids


def test_exclusion_that_matches_nothing_is_refused(corpus, index_directory):
    corpus.write_shard("a/old.jsonl")
    with pytest.raises(ConfigurationError, match=r"exclude='old\*' matches nothing"):
        build_index(corpus.directory, index_directory, exclude="old*")


@pytest.mark.parametrize(("suffix", "pattern"), [("", "**/*.parquet"), ("/lang=a%20b", None)])
def test_manifest_applies_to_a_pattern_and_a_partition(corpus, index_directory, suffix, pattern):
    layouts.write_delta_table(corpus)
    build_index(f"{corpus.directory}{suffix}", index_directory, pattern=pattern)
    assert read_ids(index_directory) == corpus.expected_ids


@pytest.mark.parametrize(
    "options", [{}, {"pattern": "*.jsonl"}, {"report_progress": lambda *counts: None}]
)
def test_largest_ignored_file_is_reported_first(corpus, index_directory, caplog, options):
    corpus.write_shard("a.jsonl")
    corpus.write_shard(".b.jsonl")
    for number in range(20):
        corpus.write_file(f".{number}.crc", b"crc")
    with caplog.at_level(logging.WARNING):
        build_index(corpus.directory, index_directory, **options)
    assert "The largest: '.b.jsonl' (135 bytes, " in caplog.text


def test_command_reports_ignored_files_by_size(corpus, index_directory, capsys):
    layouts.write_delta_table(corpus)
    arguments = ["index", str(corpus.directory), str(index_directory)]
    assert main(arguments) == 0
    assert "largest first\n  _delta_log/" in capsys.readouterr().out
    assert main([*arguments, "--json"]) == 0
    files = json.loads(capsys.readouterr().out)["ignored_files"]
    assert [file["size"] for file in files] == sorted(
        (file["size"] for file in files), reverse=True
    )
    reasons = [file["reason"] for file in files if file["path"].endswith(".parquet")]
    assert reasons == ["not listed in the Delta manifest"]


def test_directory_markers_are_not_data(minio_server, bucket):
    locations = upload_files(bucket, {"full.parquet/a.jsonl": encode_rows([{"id": 0}])})
    for key in ("data/", "data/full.parquet/", "data/empty.parquet/"):
        assert minio_server.send_request("PUT", f"/{bucket.name}/{key}") == 200
    assert read_ids(build_index(*locations).index_location) == [0]
