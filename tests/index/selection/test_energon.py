"""An Energon dataset gives its training split, whatever the names of its shards."""

import io
import json
import tarfile

import pytest
import yaml

from exactstream import build_index
from exactstream.errors import ConfigurationError, DataError
from tests.index.reading.test_remote import upload_files
from tests.support.jsonl_files import read_all_rows, write_files

NAMES = [f"parts/shard_{number:03}.tar" for number in range(5)]
SPLITS = {"train": NAMES[:3], "val": NAMES[3:4], "test": NAMES[4:]}


def create_dataset(splits=SPLITS, exclude=(), extension="yaml"):
    encode = yaml.dump if extension == "yaml" else json.dumps
    manifest = encode({"exclude": list(exclude), "split_parts": splits})
    files = {f".nv-meta/split.{extension}": manifest.encode()}
    for number, name in enumerate(NAMES):
        with tarfile.open(fileobj=(buffer := io.BytesIO()), mode="w") as archive:
            archive.addfile(tarfile.TarInfo(f"{number}.txt"), io.BytesIO())
        files[name] = buffer.getvalue()
    return files


def index_shards(data_location, index_location, **options):
    build_index(data_location, index_location, process_count=1, **options)
    return sorted(int(row["__key__"]) for row in read_all_rows(index_location))


@pytest.fixture
def index_dataset(tmp_path):
    def index_files(files, **options):
        write_files(tmp_path / "data", files)
        return index_shards(tmp_path / "data", tmp_path / "index", **options)

    return index_files


@pytest.mark.parametrize("pattern", [None, "**/*.tar"])
@pytest.mark.parametrize("extension", ["yaml", "json"])
def test_only_the_training_split_is_indexed(index_dataset, extension, pattern):
    assert index_dataset(create_dataset(extension=extension), pattern=pattern) == [0, 1, 2]


@pytest.mark.parametrize("store", ["disk", "s3"])
def test_splits_apply_to_a_subdirectory(tmp_path, request, store):
    write_files(tmp_path / "data", files := create_dataset())
    data_location, index_location = tmp_path / "data", tmp_path / "index"
    if store == "s3":
        data_location, index_location = upload_files(request.getfixturevalue("bucket"), files)
    assert index_shards(f"{data_location}/parts", index_location) == [0, 1, 2]


def test_pattern_selects_a_held_out_split(index_dataset):
    assert index_dataset(create_dataset(), pattern=NAMES[3]) == [3]


def test_held_out_splits_are_refused_if_the_training_shards_are_missing(index_dataset):
    files = create_dataset(SPLITS | {"train": ["parts/missing.tar"]})
    with pytest.raises(ConfigurationError, match=r"no shard of its 'train' split.*--pattern"):
        index_dataset(files)


def test_names_may_start_with_the_current_directory(index_dataset):
    splits = {split: [f"./{name}" for name in names] for split, names in SPLITS.items()}
    assert index_dataset(create_dataset(splits)) == [0, 1, 2]


def test_brace_ranges_and_excluded_shards(index_dataset):
    files = create_dataset({"train": ["parts/shard_{000..003}.tar"]}, ["parts/shard_00{1,2}.tar"])
    assert index_dataset(files) == [0, 3]


def test_excluded_sample_is_refused_until_its_shard_is_left_out(index_dataset):
    files = create_dataset(exclude=[f"{NAMES[1]}/1", f"{NAMES[4]}/4"])
    with pytest.raises(ConfigurationError, match=f"Leave '{NAMES[1]}' out"):
        index_dataset(files)
    assert index_dataset(files, exclude=NAMES[1]) == [0, 2]


@pytest.mark.parametrize("content", [b"", b"split_parts: [", b"exclude: []"])
def test_damaged_manifest_is_refused(index_dataset, content):
    with pytest.raises(DataError, match=r"Energon manifest .* is damaged"):
        index_dataset(create_dataset() | {".nv-meta/split.yaml": content})
