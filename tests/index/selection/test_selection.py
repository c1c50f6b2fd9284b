"""No directory adds, repeats or loses rows without a refusal, and similar valid ones are read."""

import os
import shutil

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactstream import build_index
from exactstream.errors import ConfigurationError, DataError, StorageError
from exactstream.storage.posix.store import PosixStore
from tests.index.reading.test_remote import upload_files
from tests.index.selection import layouts
from tests.index.selection.test_layouts import list_recommended_commands, read_ids, run_command
from tests.support.columnar_files import write_arrow
from tests.support.jsonl_files import compress_gzip, compress_parts, compress_zstd, encode_rows


@pytest.fixture
def corpus(tmp_path):
    return layouts.Corpus(tmp_path / "corpus")


def write_ids(corpus, files):
    """Write a file for each path of `files`, with the rows of its IDs."""
    for path, ids in files.items():
        rows = [{"id": row_id, "text": f"row {row_id}"} for row_id in ids]
        compress = {"gz": compress_parts(compress_gzip, None), "zst": compress_zstd}
        corpus.write_file(path, compress.get(path.rpartition(".")[2], bytes)(encode_rows(rows)))
        if ".parquet" in path or path.endswith(".arrow"):
            write_table = write_arrow if path.endswith(".arrow") else pq.write_table
            write_table(pa.Table.from_pylist(rows), corpus.directory / path)


def index_ids(corpus, location=None, **options):
    index_directory = corpus.directory.with_name("index")
    build_index(location or corpus.directory, index_directory, **options)
    return read_ids(index_directory)


def run_remedies(corpus, cause):
    """Return the IDs that each command of the refusal indexes."""
    index_directory, results = corpus.directory.with_name("index"), []
    for command in list_recommended_commands(corpus.directory, index_directory, cause):
        run_command(command)
        results.append(read_ids(index_directory))
        shutil.rmtree(index_directory)
    return results


@pytest.mark.parametrize(
    ("path", "row_count"),
    [
        ("lang=yo/data_1.json", 1),
        ("yo/data_0.json", 1),
        ("members.gz", 3),
        ("frame.parquet.gzip", 3),
        ("frame.parquet.snappy", 3),
    ],
)
def test_shard_with_an_ambiguous_name_is_read(corpus, path, row_count):
    write_ids(corpus, {"lang=en/data_0.json": range(5), path: range(5, 5 + row_count)})
    assert index_ids(corpus) == list(range(5 + row_count))


@pytest.mark.parametrize(
    "path", ["_x9.jsonl", "_x9.zst", "web/_x9.parquet", "_unknown/a.arrow", "yo.json"]
)
def test_ignored_file_with_the_columns_of_the_corpus_is_refused(corpus, path):
    write_ids(corpus, {"en.json": [0, 1], path: [2]})
    corpus.write_file("_manifest.jsonl", encode_rows([{"file": "a"}, {"file": "b"}]))
    assert run_remedies(corpus, path) == [[0, 1, 2], [0, 1]]


def test_small_array_with_the_columns_of_the_corpus_is_refused(corpus):
    corpus.write_shard("a.jsonl")
    corpus.write_json("b.json", [{"id": 9, "text": "row 9"}])
    assert run_remedies(corpus, "JSON arrays") == [corpus.expected_ids]


@pytest.mark.parametrize("suffix", [".stats.json", "_meta.json", ".json"])
@pytest.mark.parametrize("shard_name", ["part-{:05}.parquet", "web-{:05}-of-00002.jsonl.gz"])
def test_metadata_that_is_named_after_a_shard_is_ignored(corpus, shard_name, suffix):
    for number in range(2):
        path = corpus.write_shard(shard_name.format(number))
        corpus.write_json(path.partition(".")[0] + suffix, {"id": -1, "bytes": 135}, None)
    assert index_ids(corpus) == corpus.expected_ids


@pytest.mark.parametrize(
    ("path", "cause"),
    [
        ("web-1.jsonl.0badc0de.partial", "unfinished downloads"),
        ("web-1.jsonl.rojopoz4.partial", "unfinished downloads"),
        ("web-1.parquet_.gstmp", "unfinished downloads"),
        ("web-1.jsonl.gz.6eFa90Bc", "unfinished downloads"),
        ("web-1.jsonl._COPYING_", "unfinished downloads"),
        ("web-1.zst.part", "unfinished downloads"),
        ("more/.web-1.jsonl.Xy3zQ1", "unfinished downloads"),
        (f".azDownload-{layouts.create_uuid(0)}-web-1.jsonl", "unfinished downloads"),
        ("web-1.tar.zst", "unpack them"),
        ("web-1.arrow.xz", "unpack them"),
    ],
)
def test_shard_that_cannot_be_read_is_refused_until_it_has_a_copy(corpus, path, cause):
    corpus.write_shard("web-0.zst")
    corpus.write_file(path, b"partial content")
    assert run_remedies(corpus, cause) == [corpus.expected_ids]
    corpus.write_shard("more/web-1.jsonl" if "/" in path else "web-1.jsonl")
    assert index_ids(corpus) == corpus.expected_ids


def test_shard_with_the_control_file_of_a_downloader_is_refused(corpus):
    corpus.write_shard("a.jsonl")
    corpus.write_file(corpus.write_shard("b.jsonl", is_expected=False) + ".aria2")
    assert run_remedies(corpus, r"unfinished downloads.*'b\.jsonl'") == [corpus.expected_ids]


@pytest.mark.parametrize(
    ("training_path", "held_out_path"),
    [
        ("train/a.jsonl", "train/test.jsonl"),
        ("train/a.parquet", "train/validation-00000-of-00001.parquet"),
        ("training/c4-train.00001.json.gz", "training/c4-validation.00000.json.gz"),
        ("train/web_0.jsonl", "train/web_val.jsonl"),
        ("dev/train.jsonl", "dev/test.jsonl"),
        ("web/train/0.jsonl", "eval/math/train/0.jsonl"),
        ("train_set/train-0.parquet", "validation_set/train-0.parquet"),
    ],
)
def test_held_out_name_counts_in_any_part_of_the_path(corpus, training_path, held_out_path):
    write_ids(corpus, {training_path: [0, 1], held_out_path: [2, 3]})
    assert run_remedies(corpus, "held-out split") == [[0, 1, 2, 3], [0, 1]]


@pytest.mark.parametrize(
    "files",
    [
        {"a.gz": range(40), "a.zst": range(40)},
        {"a.parquet": range(40), "a.gz.parquet": range(40)},
        {"a.jsonl": range(40), "a (1).jsonl": range(40)},
        {"a.jsonl.zst": range(40), "a_0.parquet": range(9), "a_1.parquet": range(9, 40)},
        {"a.arrow": range(40), "a.part1.gz": range(0, 40, 2), "a.part2.gz": range(1, 40, 2)},
        {"a.parquet": range(40), "a/0.parquet": range(30, 40), "a/1.parquet": range(30)},
        {"a.jsonl": range(40), "a-0.jsonl": range(20)},
        {"a.jsonl": range(20), "a-0.jsonl": range(20), "a-1.jsonl": range(20, 40)},
        {"all.jsonl": range(40), "news.jsonl": range(25), "books.jsonl": range(25, 40)},
        {f"a-00000-of-00001-{digit * 16}.parquet": range(40) for digit in "1e"},
    ],
    ids=" ".join,
)
def test_related_files_with_the_same_rows_are_refused(corpus, files):
    write_ids(corpus, files)
    assert run_remedies(corpus, "not one complete corpus")[-1] == list(range(40))


@pytest.mark.parametrize("extension", ["jsonl.zst", "parquet", "arrow"])
def test_related_names_with_distinct_rows_are_read(corpus, extension):
    names = ["a", "a_1", "a_2", "a_extra", "a/0"]
    files = {
        f"{name}.{extension}": [0, *range(9 * i + 1, 9 * i + 9)] for i, name in enumerate(names)
    }
    write_ids(corpus, files)
    assert index_ids(corpus) == sorted(row_id for ids in files.values() for row_id in ids)


def test_pattern_selects_a_cache_file_only_by_its_prefix(corpus):
    write_ids(corpus, {"cache/a.arrow": [0], f"cache/cache-{'5c' * 8}.arrow": [1]})
    assert index_ids(corpus, pattern="cache/*") == [0]
    assert index_ids(corpus, pattern=["**/*.arrow", "**/cache-*"]) == [0, 1]


@pytest.mark.parametrize("table_path", ["data", "a=1/data/b=2", "table"])
@pytest.mark.parametrize("access", ["direct", "link", "link in the location"])
def test_partition_follows_the_log_of_its_table(tmp_path, table_path, access):
    layouts.write_delta_table(table := layouts.Corpus(tmp_path / table_path))
    (link := tmp_path / "mixture/english").parent.mkdir()
    link.symlink_to(partition := table.directory / "lang=a%20b")
    location = {"direct": partition, "link": link}.get(access, link.parent)
    assert index_ids(table, location) == table.expected_ids


def test_partition_follows_the_log_of_a_table_named_data_in_a_bucket(corpus, bucket):
    layouts.write_delta_table(corpus)
    paths = filter(os.path.isfile, corpus.directory.rglob("*"))
    contents = {str(path.relative_to(corpus.directory)): path.read_bytes() for path in paths}
    data_location, index_location = upload_files(bucket, contents)
    assert data_location.endswith("/data")
    build_index(f"{data_location}/lang=a%20b", index_location)
    assert read_ids(index_location) == corpus.expected_ids


@pytest.mark.parametrize(
    ("directory", "cause", "is_refused"),
    [("a=1", "HTTP 503", True), ("a=1", "HTTP 403", True), ("data", "HTTP 403", False)],
)
def test_failed_listing_of_a_parent(corpus, monkeypatch, directory, cause, is_refused):
    corpus.write_shard(f"{directory}/a.parquet")
    corpus.write_file("_delta_log/_last_checkpoint")
    list_objects = PosixStore.list_objects

    def fail_listing(store, prefix=""):
        if store.location == str(corpus.directory):
            raise StorageError(cause)
        return list_objects(store, prefix)

    monkeypatch.setattr(PosixStore, "list_objects", fail_listing)
    if is_refused:
        with pytest.raises(StorageError, match=cause):
            index_ids(corpus, corpus.directory / directory)
    paths = ["a.parquet"] if is_refused else None
    assert index_ids(corpus, corpus.directory / directory, paths=paths) == corpus.expected_ids


@pytest.mark.parametrize("pattern", [None, "**/*.arrow"])
def test_split_that_a_dataset_dict_no_longer_lists_is_ignored(corpus, pattern):
    corpus.write_json("web/dataset_dict.json", {"splits": ["clean"]})
    layouts.write_saved_dataset(corpus, "web/clean/")
    layouts.write_saved_dataset(corpus, "web/unfiltered/", is_expected=False)
    corpus.write_shard("web/added/a.arrow")
    assert index_ids(corpus, pattern=pattern) == corpus.expected_ids


def test_dataset_and_dataset_dict_in_one_directory_are_refused(corpus):
    layouts.write_saved_dataset(corpus, is_expected=False)
    corpus.write_json("dataset_dict.json", {"splits": ["train"]})
    layouts.write_saved_dataset(corpus, "train/")
    assert run_remedies(corpus, "splits of a DatasetDict")[-1] == corpus.expected_ids


@pytest.mark.parametrize(
    ("path", "content"),
    [
        ("dataset_dict.json", b'{"splits": ["a", '),
        ("dataset_dict.json", b"{}"),
        ("README.md", b"---\nlicense: mit\nconfigs:\n- config_na"),
        ("README.md", b"---\r\nlanguage:\r\n- e"),
        ("README.md", b"---\nconfigs: [unclosed\n---\n"),
    ],
)
def test_damaged_manifest_is_refused(corpus, path, content):
    corpus.write_shard("a/0.jsonl")
    corpus.write_shard("b/0.jsonl", is_expected=False)
    corpus.write_file(path, content)
    with pytest.raises(DataError, match="Restore it"):
        index_ids(corpus)
    remedy = {"pattern": "a/*"} if path == "README.md" else {"paths": ["a/0.jsonl"]}
    assert index_ids(corpus, **remedy) == corpus.expected_ids


@pytest.mark.parametrize(
    "content",
    [
        b"",
        b"---\n# Notes\nSource: a crawl",
        b"---\nconfigs:\n- en\n- de\n---\n",
        b"---\nconfigs: [da, no, 1.0, 2021-03-01]\n---\n",
        b"---\r\nauthor: a lab\r\n...\r\n# Data",
        b"---\nftp://example.org\n",
    ],
)
def test_readme_without_data_files_is_not_refused(corpus, content):
    corpus.write_shard("a.jsonl")
    corpus.write_file("README.md", content)
    assert index_ids(corpus) == corpus.expected_ids


@pytest.mark.parametrize("path", ["_x9.jsonl", "yo.json"])
@pytest.mark.parametrize("optional_row_id", [1, 2])
def test_optional_key_does_not_hide_a_shard(corpus, path, optional_row_id):
    rows = [{"id": row_id, "text": f"row {row_id}"} for row_id in range(3)]
    rows[optional_row_id]["title"] = "a"
    corpus.write_file("en.json", encode_rows(rows[:2]))
    corpus.write_file(path, encode_rows(rows[2:]))
    assert run_remedies(corpus, path) == [[0, 1, 2], [0, 1]]


@pytest.mark.parametrize("extension", ["json.gz", "json.zst", "parquet.tmp"])
def test_file_that_a_manifest_omits_needs_no_readable_copy(corpus, extension):
    layouts.write_spark_stream(corpus)
    corpus.write_shard(f"part-00009.{extension}", is_expected=False)
    assert index_ids(corpus) == corpus.expected_ids


def test_broken_link_in_a_sibling_of_the_data_location_is_not_read(corpus):
    corpus.write_shard("data/a.parquet")
    corpus.write_file("metadata/2020/sources.csv")
    (corpus.directory / "metadata/2020/licenses.csv").symlink_to("absent")
    assert index_ids(corpus, corpus.directory / "data") == corpus.expected_ids


@pytest.mark.parametrize("codec", ["zst", "bz2"])
def test_archive_beside_its_unpacked_directory_is_ignored(corpus, codec):
    corpus.write_shard("raw/web/2020/a.jsonl")
    corpus.write_file(f"raw/web.tar.{codec}", b"archive")
    assert index_ids(corpus) == corpus.expected_ids


@pytest.mark.parametrize(
    "files",
    [
        {"a.jsonl": range(500), "a_0.jsonl.zst": range(500), "a_1.jsonl.zst": range(500, 900)},
        {"a.jsonl.gz": range(900), "a/0.jsonl": range(250), "a/1.jsonl": range(250, 500)},
    ],
    ids=["interrupted merge", "interrupted split"],
)
def test_partial_copy_in_another_format_has_a_command_for_each_side(corpus, files):
    write_ids(corpus, files | {"test.jsonl": [900]})
    assert sorted(run_remedies(corpus, "other side")[1:]) == [list(range(500)), list(range(900))]


def test_no_command_combines_the_shards_of_two_uploads(corpus):
    paths = [f"a-{n // 2:05}-of-00002-{str(n) * 16}.parquet" for n in range(4)]
    write_ids(corpus, dict(zip(paths, [[0], [0, 1, 2], [3], [1, 2]], strict=True)))
    with pytest.raises(ConfigurationError, match=r"several uploads.*--paths-from"):
        index_ids(corpus)
    assert index_ids(corpus, paths=paths[1:3]) == [0, 1, 2, 3]


def test_hidden_shard_with_only_the_required_column_is_refused(corpus):
    write_ids(corpus, {"en.jsonl": [0, 1]})
    corpus.write_file("_x9.jsonl", encode_rows([{"id": 2}]))
    assert run_remedies(corpus, "hidden name") == [[0, 1, 2], [0, 1]]
