"""Damaged WebDataset shards, and tar archives that are no such shards."""

import gzip
import os
import random
import shutil
import subprocess

import pytest

from exactstream.errors import DataError
from tests.formats.tokens.files import read_rows, write_tar

CONTENTS = [random.Random(index).randbytes(3000) for index in range(60)]
MEMBERS = [(f"{index:02}.jpg", content) for index, content in enumerate(CONTENTS)]
SAMPLE_BYTES = 512 + 3072
LINES = b'{"id": 1}\n{"id": 2}\n'


@pytest.fixture
def archive(tmp_path_factory):
    write_tar(path := tmp_path_factory.mktemp("archive") / "a.tar", MEMBERS)
    return path.read_bytes()


def read_contents(directory, **options):
    return [row["jpg"] for row in read_rows(directory, **options)]


@pytest.mark.parametrize("received_size", [20 * SAMPLE_BYTES, 19 * SAMPLE_BYTES + 2000])
@pytest.mark.parametrize("name", ["a.tar", "a.tar.gz"])
def test_zero_filled_shard_keeps_only_received_samples(tmp_path, archive, name, received_size):
    data = gzip.compress(archive, 0) if name.endswith(".gz") else archive
    (tmp_path / name).write_bytes(data[:received_size].ljust(len(data), b"\0"))
    with pytest.raises(DataError, match="zero bytes"):
        read_rows(tmp_path)
    assert read_contents(tmp_path, allow_damaged=True) == CONTENTS[:19]


def test_unusual_padding_is_refused_with_the_size_to_keep(tmp_path, archive):
    (tmp_path / "a.tar").write_bytes(archive + bytes(41 * 512))
    with pytest.raises(DataError, match="truncate the archive to") as refusal:
        read_rows(tmp_path)
    os.truncate(tmp_path / "a.tar", int(str(refusal.value).split()[-2]))
    assert read_contents(tmp_path) == CONTENTS


@pytest.mark.skipif(not shutil.which("tar"), reason="needs the tar command")
@pytest.mark.parametrize("blocking_factor", [1, 20, 64, 128, 2048])
def test_padding_to_a_record_size_is_valid(tmp_path, blocking_factor):
    (tmp_path / "data").mkdir()
    for name, content in MEMBERS:
        (tmp_path / name).write_bytes(content)
    command = ["tar", "-b", str(blocking_factor), "-cf", "data/a.tar", *dict(MEMBERS)]
    subprocess.run(command, cwd=tmp_path, check=True)
    assert read_contents(tmp_path / "data") == CONTENTS


@pytest.mark.parametrize("changed_offsets", [[2000], [2000, 5 * SAMPLE_BYTES + 20]])
def test_samples_of_a_member_that_fails_its_checksum_are_dropped(
    tmp_path, archive, changed_offsets
):
    size = 30 * SAMPLE_BYTES
    member = bytearray(gzip.compress(archive[size:], 0))
    for offset in changed_offsets:  # The second is in a header, where `tarfile` stops.
        member[offset] ^= 4
    (tmp_path / "a.tar.gz").write_bytes(gzip.compress(archive[:size]) + member)
    assert read_contents(tmp_path, allow_damaged=True) == CONTENTS[:30]


@pytest.mark.parametrize(
    "names",
    [
        ["en.0.jsonl", "en.1.jsonl", "de.0.jsonl", "de.1.jsonl"],
        ["web.train.jsonl", "web.test.jsonl"],
        ["en.json.gz", "de.json.gz"],
        ["en.json", "de.json"],
        ["en.parquet", "en.sha256", "de.parquet", "de.sha256"],
    ],
    ids=" ".join,
)
def test_archive_of_shards_is_refused(tmp_path, names):
    members = [(name, gzip.compress(LINES) if name.endswith(".gz") else LINES) for name in names]
    write_tar(tmp_path / "a.tar", members)
    with pytest.raises(DataError, match="tar archive of data files"):
        read_rows(tmp_path)


@pytest.mark.parametrize(
    "sample",
    [
        {"json": b'{\n"a": [\n{"b": 1}\n]\n}\n'},
        {"json.gz": gzip.compress(b'{"a": 1}\n')},
        {"jsonl": LINES, "wav": b"RIFF"},
        {"words.jsonl": LINES, "turns.jsonl": LINES},
        {"0.npy": b"a", "1.npy": b"b"},
    ],
    ids=" ".join,
)
def test_samples_with_the_extensions_of_data_files_are_read(tmp_path, sample):
    write_tar(
        tmp_path / "a.tar", [(f"{key}.{e}", data) for key in "ab" for e, data in sample.items()]
    )
    assert read_rows(tmp_path) == [{"__key__": key, "__url__": "a.tar", **sample} for key in "ab"]


def test_last_shard_of_a_series_may_have_one_sample(tmp_path):
    sample = {"npy": b"a", "turns.jsonl": LINES}
    for name, keys in {"talk-09.tar": "ab", "talk-10.tar": "c"}.items():
        write_tar(tmp_path / name, [(f"{k}.{e}", data) for k in keys for e, data in sample.items()])
    assert [row["__key__"] for row in read_rows(tmp_path)] == ["a", "b", "c"]
