"""A forked transform finds the program's code and files as the trainer does."""

import importlib
import os
import sys
from pathlib import Path

import pytest

from exactstream import Loader, TransformFactory
from tests.pipeline.test_pipeline_process import read_rows
from tests.support.progress import save_progress, save_state

MODULE_TEXT = """
import dataclasses
import sys

label = None
HASHES = {hash("row 513"): "found"}

def get_label():
    return label

def find_513():
    return "found"

class Base:
    label = None

class Row513(Base):
    pass

@dataclasses.dataclass(frozen=True)
class Key:
    text: str

KEYS = {Key("row 513"): "found"}

def use_key(row):
    return KEYS.get(Key(f"row {row['id']}"))

def use_hash(row):
    return HASHES.get(hash(f"row {row['id']}"))

def use_hash_argument(row, hash_text=hash):
    return HASHES.get(hash_text(f"row {row['id']}"))

def use_import(row):
    return row["id"] == 513 and __import__(__name__).label

def use_default(row):
    return row["id"] == 513 and (Base.label or globals().get("label"))

def use_globals(row):
    return globals().get(f"find_{row['id']}", list)()

def use_modules(row):
    return row["id"] == 513 and getattr(sys.modules.get(__name__), "find_513", list)()

def use_subclasses(row):
    return f"Row{row['id']}" in [c.__name__ for c in Base.__subclasses__()] and "found"
"""


@pytest.fixture
def module(tmp_path, monkeypatch):
    (tmp_path / "own_cleaners.py").write_text(MODULE_TEXT)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    yield importlib.import_module("own_cleaners")
    del sys.modules["own_cleaners"]


@pytest.mark.parametrize(
    "lookup",
    ["key", "default", "hash", "hash_argument", "import", "globals", "modules", "subclasses"],
)
def test_dynamic_lookup_has_the_trainers_result(arguments, module, lookup):
    module.label = "found"
    assert read_rows(arguments, getattr(module, f"use_{lookup}"))[513] == "found"


def test_copied_module_is_the_namespace_of_its_functions(arguments, module):
    def transform(row):
        module.label = row["id"] == 513
        return module.get_label(), module.use_globals(row)

    assert read_rows(arguments, transform, process_count=2)[513] == (True, "found")


def test_copied_factory_may_use_globals(arguments):
    factory = TransformFactory(lambda: lambda row: row["id"] == 513 and globals()["MODULE_TEXT"])
    assert read_rows(arguments, factory)[513] == MODULE_TEXT


@pytest.mark.parametrize("first_line", ["café\n", "tea\r\n", "tea\n"])
def test_open_text_file_keeps_its_offsets(arguments, tmp_path, first_line):
    (path := tmp_path / "captions.txt").write_bytes(f"{first_line}found".encode())

    def read_caption(row):
        file.seek(len(first_line.encode()) * (row["id"] == 513))
        return file.readline()

    with path.open(encoding="utf-8") as file:
        assert read_rows(arguments, read_caption)[513] == "found"


def test_required_process_has_the_trainers_hashes(arguments, module):
    assert read_rows(arguments, module.use_hash, process_count=1)[513] == "found"


def create_environment_reader():
    return lambda _: (os.environ["TRANSFORM_MODE"], Path.cwd())


@pytest.mark.parametrize("is_plain", [False, True])
def test_restarted_pipeline_has_the_first_environment(arguments, tmp_path, monkeypatch, is_plain):
    monkeypatch.setenv("TRANSFORM_MODE", "first")
    factory = (
        create_environment_reader() if is_plain else TransformFactory(create_environment_reader)
    )
    with Loader(**arguments | {"transform": factory}) as loader:
        expected_row, state = next(loader).rows[0], save_state(loader)
        next(loader)
        save_progress(loader)
    with Loader(**arguments | {"transform": factory}) as loader:
        monkeypatch.setenv("TRANSFORM_MODE", "second")
        monkeypatch.chdir(tmp_path)
        loader.load_state_dict(state)
        assert next(loader).rows[0] == expected_row
