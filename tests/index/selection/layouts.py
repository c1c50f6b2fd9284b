"""Small corpora with the paths of public datasets, and with the files that common tools write.

Each generator fills a `Corpus`, and marks the rows that a user of that directory means to train on.
"""

import json
import uuid
from urllib.parse import quote

import pyarrow as pa
import pyarrow.parquet as pq
import yaml

from tests.support.columnar_files import write_arrow
from tests.support.jsonl_files import compress_gzip, compress_zstd, encode_rows, write_files


def create_uuid(number):
    return str(uuid.uuid5(uuid.NAMESPACE_OID, str(number)))


class Corpus:
    """Writes shards whose rows have distinct IDs."""

    def __init__(self, directory):
        self.directory = directory
        self.expected_ids = []
        self.row_count = 0

    def write_shard(self, path, *, is_expected=True, row_count=5):
        ids = range(self.row_count, self.row_count + row_count)
        self.row_count += row_count
        self.expected_ids += ids if is_expected else []
        rows = [{"id": row_id, "text": f"row {row_id}"} for row_id in ids]
        extension = path.rpartition(".")[2]
        compress = {"gz": compress_gzip, "zst": compress_zstd}.get(extension, bytes)
        self.write_file(path, compress(encode_rows(rows)))
        if write_table := {"parquet": pq.write_table, "arrow": write_arrow}.get(extension):
            write_table(pa.Table.from_pylist(rows), self.directory / path)
        return path

    def write_file(self, path, content=b""):
        write_files(self.directory, {path: content})

    def write_json(self, path, value, indent=2):
        self.write_file(path, json.dumps(value, indent=indent).encode())

    def write_card(self, data_files):
        entries = [{"config_name": name, "data_files": files} for name, files in data_files.items()]
        self.write_file("README.md", f"---\n{yaml.dump({'configs': entries})}---\n# Data".encode())


def write_c4_english(corpus, directory="en", is_expected=True):
    for number in range(3):
        path = f"{directory}/c4-train.{number:05}-of-01024.json.gz"
        corpus.write_shard(path, is_expected=is_expected)
    corpus.write_shard(f"{directory}/c4-validation.00000-of-00008.json.gz", is_expected=False)


def write_c4_without_card(corpus):
    for name in ("en", "en.noblocklist", "en.noclean", "realnewslike"):
        write_c4_english(corpus, name, is_expected=name == "en")
    for name in ("c4-en", "c4-en-validation", "c4-de"):
        corpus.write_shard(
            f"multilingual/{name}.tfrecord-00000-of-00128.json.gz", is_expected=False
        )


def write_c4(corpus):
    write_c4_without_card(corpus)
    splits = ("train", "validation")
    corpus.write_card(
        {
            name: [{"split": split, "path": f"{name}/c4-{split}.*.json.gz"} for split in splits]
            for name in ("en", "en.noblocklist", "en.noclean", "realnewslike")
        }
        | {"multilingual": [{"split": "train", "path": ["multilingual/c4-de.*.json.gz"]}]}
    )


def write_pile(corpus):
    for number in range(3):
        corpus.write_shard(f"train/{number:02}.jsonl.zst")
    for split in ("val", "test"):
        corpus.write_shard(f"{split}.jsonl.zst", is_expected=False)
    corpus.write_file("SHA256SUMS.txt", b"0  val.jsonl.zst\n")


def write_dolma(corpus):
    for name in ("2019-09/0933_uk_all.jsonl.gz", "2019-08/0106_vi_all.jsonl.gz"):
        corpus.write_shard(f"documents/{name}")
        for tagger in ("toxicity-0", "paragraph_duplicates"):
            corpus.write_shard(f"attributes/{tagger}/{name}", is_expected=False)


def write_dclm(corpus):
    for number in range(8):
        directory = f"global-shard_0{1 + number // 4}_of_10/local-shard_{number // 2 % 2}_of_10"
        corpus.write_shard(f"{directory}/shard_{number % 2:08}_processed.jsonl.zst")


def write_redpajama_1t(corpus):
    corpus.write_shard(f"arxiv/arxiv_{create_uuid(0)}.jsonl")
    corpus.write_shard("c4/c4-train.00000-of-01024.jsonl")
    corpus.write_shard("common_crawl/2023-06/en_head_0000.json.gz.dedup.classifier.jsonl.zst")
    corpus.write_shard(f"github/filtered_{'0a' * 16}.sampled.jsonl")
    corpus.write_shard("wikipedia/wiki.jsonl")
    corpus.write_file("sha256/c4_SHA256SUMS.txt", b"0  c4-train.00000-of-01024.jsonl\n")


def write_redpajama_v2(corpus):
    for prefix in ("", "sample/"):
        for name in ("2023-06/0000/en_head", "2023-06/0001/de_middle"):
            corpus.write_shard(f"{prefix}documents/{name}.json.gz", is_expected=not prefix)
            corpus.write_shard(f"{prefix}quality_signals/{name}.signals.json.gz", is_expected=False)
            for kind in ("duplicates", "minhash"):
                corpus.write_shard(f"{prefix}{kind}/{name}.{kind}.parquet", is_expected=False)


def write_fineweb_without_card(corpus):
    for dump in ("2013-20", "2024-10"):
        corpus.write_shard(f"data/CC-MAIN-{dump}/000_00000.parquet")
    for size in ("10BT", "100BT"):
        corpus.write_shard(f"sample/{size}/000_00000.parquet", is_expected=False)


def write_fineweb_card(corpus):
    paths = {
        "default": "data/*/*",
        "sample-10BT": "sample/10BT/*",
        "sample-100BT": "sample/100BT/*",
        "CC-MAIN-2024-10": "data/CC-MAIN-2024-10/*",
    }
    corpus.write_card({name: [{"split": "train", "path": path}] for name, path in paths.items()})


def write_fineweb(corpus):
    write_fineweb_without_card(corpus)
    write_fineweb_card(corpus)


def write_fineweb_sample(corpus):
    corpus.write_shard("sample/10BT/000_00000.parquet")
    corpus.write_file(".cache/huggingface/download/sample/10BT/000_00000.parquet.metadata")
    write_fineweb_card(corpus)


def write_fineweb_nested_samples(corpus):
    write_fineweb_sample(corpus)
    corpus.write_shard("sample/100BT/000_00000.parquet", is_expected=False)


def write_spark_json(corpus):
    corpus.write_shard("wiki.jsonl")
    for number, (partition, row_count) in enumerate([("en", 0), ("en", 9), ("de", 1)]):
        name = f"part-{number:05}-{create_uuid(0)}.c000.json"
        corpus.write_shard(f"web/_lang={partition}/{name}", row_count=row_count)
        corpus.write_file(f"web/_lang={partition}/.{name}.crc", b"crc\0")
    corpus.write_file("web/_SUCCESS")


def get_spark_name(number):
    return f"part-00000-{create_uuid(number)}-c000.snappy.parquet"


def write_unfinished_spark_job(corpus):
    corpus.write_shard(get_spark_name(0))
    corpus.write_shard(f"_temporary/0/task_0001_m_000001/{get_spark_name(1)}", is_expected=False)


def write_spark_stream(corpus):
    paths = [corpus.write_shard(f"lang=a b/{get_spark_name(number)}") for number in range(3)]
    corpus.write_shard(f"lang=a b/{get_spark_name(3)}", is_expected=False)  # A failed attempt.
    for name, batch_paths in {"8": paths[:1], "9.compact": paths[:2], "10": paths[2:]}.items():
        entries = [{"path": f"file:///old/{quote(path)}", "action": "add"} for path in batch_paths]
        corpus.write_file(f"_spark_metadata/{name}", b"v1\n" + encode_rows(entries))


def create_rows(row_ids):
    """Return a table in which the even IDs have the partition value `a b`."""
    rows = [{"id": i, "text": f"row {i}", "lang": "de" if i % 2 else "a b"} for i in row_ids]
    return pa.Table.from_pylist(rows)


def write_delta_table(corpus):
    """Write a table with one partition, in which a delete has replaced the file."""
    import deltalake

    deltalake.write_deltalake(corpus.directory, create_rows(range(0, 20, 2)), partition_by=["lang"])
    deltalake.DeltaTable(corpus.directory).delete("id < 10")
    corpus.expected_ids += range(10, 20, 2)


def write_datatrove_output(corpus):
    for rank in range(2):
        corpus.write_shard(f"output/{rank:05}.jsonl.gz")
        corpus.write_file(f"logs/completions/{rank:05}")
        corpus.write_json(f"logs/stats/{rank:05}.json", [{"name": "a"}, {"name": "b"}], 4)
    corpus.write_json("logs/executor.json", {"pipeline": [{"name": "a"}, {"name": "b"}]}, 4)


def write_datatrove_with_exclusions(corpus):
    write_datatrove_output(corpus)
    corpus.write_shard("removed/1_url/00000.jsonl.gz", is_expected=False)


def write_saved_dataset(corpus, prefix="", is_expected=True):
    """Imitate `save_to_disk` with one shard and then with two, followed by `map`."""
    names = [f"data-{number:05}-of-00002.arrow" for number in range(2)]
    for name in ["data-00000-of-00001.arrow", *names, "cache-036203ede075c787.arrow"]:
        corpus.write_shard(prefix + name, is_expected=is_expected and name in names)
    corpus.write_json(f"{prefix}state.json", {"_data_files": [{"filename": n} for n in names]})
    corpus.write_json(f"{prefix}dataset_info.json", {"citation": "", "features": {}})


def write_dataset_dict(corpus):
    corpus.write_json("dataset_dict.json", {"splits": ["train", "test", "unsupervised"]}, None)
    for split in ("train", "test", "unsupervised"):
        write_saved_dataset(corpus, f"{split}/", is_expected=split == "train")


def write_datasets_cache(corpus):
    directory = "owner___web/default/0.0.0/a822eb60d35b755f"
    for number in range(2):
        corpus.write_shard(f"{directory}/web-train-{number:05}-of-00002.arrow")
        cache_name = f"cache-369317d8c68f514b_{number:05}_of_00002.arrow"
        corpus.write_shard(f"{directory}/{cache_name}", is_expected=False)
    corpus.write_shard(f"{directory}/web-test.arrow", is_expected=False)
    corpus.write_shard(f"{directory[:-1]}0.incomplete/web-train.arrow", is_expected=False)
    corpus.write_json(f"{directory}/dataset_info.json", {"splits": {"train": {}}}, None)
    corpus.write_file(f"{directory}_builder.lock")


def write_hub_cache(corpus, revisions=("a" * 40,)):
    corpus.write_file("refs/main", revisions[0].encode())
    (corpus.directory / "blobs").mkdir()
    for revision in revisions:
        name = f"snapshots/{revision}/data/train-00000-of-00001.parquet"
        path = corpus.directory / corpus.write_shard(name, is_expected=revision == revisions[0])
        path.symlink_to(path.rename(corpus.directory / "blobs" / (revision[0] * 64)))


def write_hub_cache_with_two_revisions(corpus):
    write_hub_cache(corpus, ["a" * 40, "b" * 40])
