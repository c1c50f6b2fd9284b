"""Lists of paths and row IDs, as ordinary tools save them."""

import numpy as np
import pytest

from exactstream import Loader, Source, build_index
from exactstream.index import open_index
from tests.support.jsonl_files import write_files


@pytest.fixture(autouse=True)
def write_corpus(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    names = ["a b.jsonl", "data/c.jsonl", "d.jsonl", "unlisted.jsonl"]
    write_files(tmp_path / "data", dict.fromkeys(names, b"{}\n" * 5))


@pytest.mark.parametrize("data_location", ["data", "./data/", "{}/data"])
def test_paths_may_be_absolute_or_padded(tmp_path, cli, data_location):
    text = f"\ufeffa b.jsonl \r\n\r\n{tmp_path}/data/data/c.jsonl\t\r\n  ./d.jsonl"
    (tmp_path / "paths.txt").write_bytes(text.encode())
    cli.get_json("index", data_location.format(tmp_path), "index", "--paths-from", "paths.txt")
    paths = [file.path for file in open_index("index").list_files()]
    assert paths == ["a b.jsonl", "d.jsonl", "data/c.jsonl"]


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"header": "blocked rows"},
        {"fmt": "%d ", "header": "row_id", "comments": ""},
        {"fmt": '"%d"', "header": '\ufeff"Row ID"', "comments": "", "newline": "\r\n"},
        {"fmt": "%.1f"},
    ],
)
def test_row_ids_may_have_a_header_or_floating_point_notation(cli, options):
    build_index("data", "index", pattern="**/*")
    np.savetxt("ids.txt", [17, 0, 3], encoding="utf-8", **options)
    cli.get_json("compile-exclusions", "index", "ids.txt", "list")
    with Loader(Source("index", excluded_row_ids="list"), global_batch_size=4) as loader:
        assert set(range(20)).difference(*(batch.row_ids for batch in loader)) == {0, 3, 17}


@pytest.mark.parametrize("text", ["1\n2.5\n", "1\nnan\n", "1e30\n", "row_id,score\n1,2\n"])
def test_other_values_are_no_row_ids(tmp_path, cli, text):
    (tmp_path / "ids.txt").write_text(text)
    assert "ids.txt is not a list" in cli.get_error("compile-exclusions", "index", "ids.txt", "x")
