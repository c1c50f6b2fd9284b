"""A plain callable gives the results that it has in the trainer when the loader is created."""

import calendar
import csv
import decimal
import importlib
import io
import locale
import mimetypes
import os
import random
import sys
import threading
import time
from contextlib import ExitStack
from functools import partial

import pyarrow
import pytest

from exactstream import Loader, LoaderOptions, PackingOptions, Source, TransformOptions
from tests.pipeline.test_pipeline_process import GOOD_IDS, read_rows
from tests.support.call_log import CallLog
from tests.support.loader_jobs import create_corpus
from tests.support.packages import require_packages
from tests.support.progress import save_progress, save_state


@pytest.fixture
def io_thread_count():
    """A process-wide setting that no new interpreter gets. Its default is 8."""
    previous_count = pyarrow.io_thread_count()
    pyarrow.set_io_thread_count(3)
    yield 3
    pyarrow.set_io_thread_count(previous_count)


def add_io_thread_count(row):
    return [row["id"] + pyarrow.io_thread_count()]


@pytest.mark.parametrize("process_count", [None, 0, 2])
@require_packages("transformers")
def test_a_tokenizer_keeps_the_attributes_that_its_pickle_omits(arguments, process_count):
    from tokenizers import Tokenizer, models

    backend = Tokenizer(models.WordLevel({"unknown": 0}, "unknown"))
    backend.add_special_tokens(["<end>"])
    backend.encode_special_tokens = True

    def tokenize_row(row):  # No sample row has a special token.
        text = "<end>" if row["id"] == 213 else "text"
        return backend.encode(text).ids

    assert read_rows(arguments, tokenize_row, process_count=process_count)[213] == [0]


INSTALLED_MODULE = """
from . import settings

def look_up_label(row, default=None):
    return settings.LABELS.get(row["id"], default)

class Labeler:
    def __call__(self, row):
        return look_up_label(row)
"""


@pytest.mark.parametrize(
    "select_transform",
    [
        lambda module: module.look_up_label,
        lambda module: partial(module.look_up_label, default=0),
        lambda module: module.Labeler(),
        lambda module: module.Labeler().__call__,
    ],
    ids=["function", "partial", "instance", "method"],
)
def test_an_installed_package_keeps_its_state(arguments, tmp_path, monkeypatch, select_transform):
    (package_directory := tmp_path / "site-packages/team").mkdir(parents=True)
    for name, text in {"__init__": "", "settings": "LABELS = {}", "rows": INSTALLED_MODULE}.items():
        (package_directory / f"{name}.py").write_text(text)
    monkeypatch.syspath_prepend(package_directory.parent)
    module = importlib.import_module("team.rows")
    try:
        module.settings.LABELS[213] = "spam"
        assert read_rows(arguments, select_transform(module), process_count=1)[213] == "spam"
    finally:
        del sys.modules["team"], sys.modules["team.rows"], sys.modules["team.settings"]


@pytest.mark.parametrize("options", [{}, {"thread_count": 2}], ids=str)
def test_a_library_keeps_the_trainers_setting(arguments, io_thread_count, options):
    rows = read_rows(arguments, add_io_thread_count, 3, **options)
    assert rows == {row_id: [row_id + io_thread_count] for row_id in GOOD_IDS}


@require_packages("torch")
def test_tensors_have_the_default_dtype_of_the_trainer(arguments):
    import torch

    torch.set_default_dtype(torch.float64)
    try:
        rows = read_rows(arguments, lambda _: torch.zeros(2))
    finally:
        torch.set_default_dtype(torch.float32)
    assert {tensor.dtype for tensor in rows.values()} == {torch.float64}


def test_packed_tokens_are_the_trainers_across_a_resume(arguments, io_thread_count):
    arguments |= {"transform": add_io_thread_count, "packing": PackingOptions(1, None)}
    with Loader(**arguments) as loader:
        batches = [next(loader)]
        state = save_state(loader)
        next(loader)
        save_progress(loader)
    with Loader(**arguments) as loader:
        loader.load_state_dict(state)  # This starts a second pipeline process.
        batches += loader
    token_ids = [sequence.token_ids.item() for batch in batches for sequence in batch.rows]
    assert sorted(token_ids) == [row_id + io_thread_count for row_id in GOOD_IDS]


def test_a_filter_has_the_trainers_setting(index_location, io_thread_count):
    source = Source(index_location, filter=lambda r: r["id"] % 2 * 5 < pyarrow.io_thread_count())
    with Loader(source, global_batch_size=16) as loader:
        row_ids = sorted(row["id"] for batch in loader for row in batch.rows)
    assert row_ids == [i for i in GOOD_IDS if i % 2 * 5 < io_thread_count]


def test_a_random_transform_does_not_use_the_trainers_generator(arguments, tmp_path):
    log = CallLog(tmp_path, lambda _: random.random())
    assert len(set(read_rows(arguments, log).values())) == len(GOOD_IDS)
    assert os.getpid() not in log.read_row_ids()


def test_pillow_keeps_the_trainers_setting(arguments, monkeypatch):
    from PIL import Image, ImageFile

    Image.linear_gradient("L").save(stream := io.BytesIO(), "JPEG")
    data = stream.getvalue()
    monkeypatch.setattr(ImageFile, "LOAD_TRUNCATED_IMAGES", True)

    def load_image(row):  # No sample row has a truncated image.
        return Image.open(io.BytesIO(data[:-200] if 210 < row["id"] < 218 else data)).copy().size

    assert set(read_rows(arguments, load_image).values()) == {(256, 256)}


def test_a_transform_in_the_trainer_keeps_its_thread_while_idle(tmp_path, monkeypatch):
    """An SQLite connection, for example, works only in the thread that opened it."""
    monkeypatch.setattr("exactstream.threads.IDLE_TIMEOUT_SECONDS", 0.01)
    threads = set()

    def record_thread(row):
        threads.add(threading.current_thread())
        return row["id"]

    index_location = create_corpus(tmp_path, 400)
    options = LoaderOptions(transform=TransformOptions(process_count=0))
    with Loader(
        index_location,
        global_batch_size=8,
        prefetch_rows=16,
        transform=record_thread,
        options=options,
    ) as loader:
        for batch in loader:
            if batch.step % 20 == 0:
                time.sleep(0.2)
    assert len(threads) == 1


def test_a_setting_that_affects_no_sample_row_applies(arguments, io_thread_count):
    rows = read_rows(arguments, lambda row: row["id"] == 513 and pyarrow.io_thread_count())
    assert rows[513] == io_thread_count


def read_standard_settings():
    return [
        mimetypes.guess_type("a.corpus")[0],
        csv.field_size_limit(),
        calendar.firstweekday(),
        locale.setlocale(locale.LC_COLLATE),
        decimal.DefaultContext.prec,
    ]


@pytest.mark.parametrize("process_count", [None, 2])
def test_the_fork_has_the_settings_of_the_standard_library(arguments, process_count):
    with ExitStack() as cleanup:
        cleanup.callback(mimetypes.init, [])  # This creates a new table.
        cleanup.callback(csv.field_size_limit, csv.field_size_limit(1000))
        cleanup.callback(calendar.setfirstweekday, calendar.firstweekday())
        cleanup.callback(locale.setlocale, locale.LC_ALL, locale.setlocale(locale.LC_ALL))
        cleanup.callback(setattr, decimal.DefaultContext, "prec", decimal.DefaultContext.prec)
        mimetypes.add_type("text/x-corpus", ".corpus")
        calendar.setfirstweekday(calendar.SUNDAY)
        locale.setlocale(locale.LC_COLLATE, "C.UTF-8")
        decimal.DefaultContext.prec = 5
        rows = read_rows(
            arguments,
            lambda row: row["id"] == 513 and read_standard_settings(),
            process_count=process_count,
        )
    assert rows[513] == ["text/x-corpus", 1000, calendar.SUNDAY, "C.UTF-8", 5]
