"""A row that is copied or moved to another file keeps its subset."""

import json
import random
import shutil
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from exactstream.errors import ConfigurationError
from exactstream.index import open_index
from exactstream.index.file_table import read_file_table
from exactstream.index.keys.row_keys import CONTENT_KEY, FIRST_VALUE_KEY, iterate_file_keys
from exactstream.index.keys.row_search import create_range
from exactstream.index.layout import encode_object, get_sample_name
from exactstream.storage import open_store
from tests.index.history.test_build_sequences import convert_to_version
from tests.index.keys.test_row_keys import add_long_column
from tests.support.rebuilds import (
    build_and_confirm,
    list_keys,
    read_keys,
    rebuild_index,
    write_keys,
)

A, B, C = list_keys("a", 1500), list_keys("b"), list_keys("c")
SUBSETS = [(0, 0.5), (0.5, 0.873), (0.873, 1)]


@pytest.fixture(autouse=True)
def write_corpus(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_keys("a.jsonl", A)


def check_subsets(subsets_by_key, expected_keys, location="index", **options):
    keys = [read_keys(location, subset=subset, **options) for subset in SUBSETS]
    assert set().union(*keys) == set(expected_keys)
    for subset, part in zip(SUBSETS, keys, strict=True):
        assert {subsets_by_key.setdefault(key, subset) for key in part} == {subset}


@pytest.mark.parametrize("always_copy", [False, True])
def test_copies_of_copies_keep_the_subset_of_their_original(always_copy):
    rebuild_index(always_copy=always_copy)
    check_subsets(subsets := {}, A)
    write_keys("0.jsonl.gz", random.Random(0).sample(B + A[::3] * 2, 1200))
    assert not rebuild_index(always_copy=always_copy).confirmation_key
    check_subsets(subsets, A + B)
    write_keys("c.jsonl", C + B[::7] + A[::5])
    add_long_column("c.jsonl")
    write_keys("a.jsonl", A + B[:50])
    rebuild_index("second", always_copy=always_copy, previous_index="index")
    check_subsets(subsets, A + B + C, "second")


def test_rows_keep_their_subset_long_after_their_file_was_deleted():
    write_keys("b.jsonl", B)
    rebuild_index()
    check_subsets(subsets := {}, A + B)
    Path("data/a.jsonl").unlink()
    build_and_confirm(build=rebuild_index)
    write_keys("c.jsonl", C + A[301::20])
    assert not rebuild_index("second", previous_index="index").confirmation_key
    check_subsets(subsets, B + C + A[301::20], "second")


def test_job_resumes_a_subset_with_inherited_values():
    rebuild_index(always_copy=True)
    write_keys("b.jsonl", B + A[::2])
    rebuild_index(always_copy=True)
    options = {"subset": (0.2, 0.7), "excluded_paths": ["a.jsonl"]}
    first, rest = (read_keys("index", "job", count, **options) for count in (2, None))
    assert first.isdisjoint(rest) and first | rest == read_keys(**options)


def test_file_with_too_many_copied_rows_counts_as_edited(monkeypatch):
    monkeypatch.setattr("exactstream.index.history.origin_search._MIN_BULK_COPY_ROW_COUNT", 100)
    rebuild_index()
    check_subsets(subsets := {}, A)
    write_keys("b.jsonl", B + A[500:])
    write_keys("c.jsonl", C + A[::50])
    rebuild_index()
    with pytest.raises(ConfigurationError, match=r"\['b.jsonl'\] to excluded_paths"):
        read_keys(subset=SUBSETS[0])
    write_keys("d.jsonl", A[501::50])  # These rows must not inherit from the edited file.
    rebuild_index()
    check_subsets(subsets, A + C, excluded_paths=["b.jsonl"])


def test_many_inherited_values_are_stored_outside_the_file_table(monkeypatch):
    monkeypatch.setattr("exactstream.index.history.matched_rows._MAX_INLINE_VALUE_BYTES", 0)
    rebuild_index()
    check_subsets(subsets := {}, A)
    write_keys("b.jsonl", B + A[::30])
    rebuild_index()
    for path in Path("index/matches").glob("?" * 16):
        path.write_bytes(b"damaged")
    check_subsets(subsets, A + B)
    write_keys("c.jsonl", C + A[::45])
    rebuild_index("second", previous_index="index", always_copy=True)
    check_subsets(subsets, A + B + C, "second")


def test_duplicate_of_rows_in_several_subsets_is_accepted():
    write_keys("b.jsonl", A[::-1], origin="b")
    write_keys("a.jsonl", A, origin="a")
    rebuild_index()
    write_keys("c.jsonl", C + A[::30], origin="c")
    assert not rebuild_index().confirmation_key
    assert read_keys(subset=SUBSETS[0])


@pytest.mark.parametrize("is_bulk", [False, True])
def test_duplicates_with_other_columns_are_refused_only_in_bulk(is_bulk):
    write_keys("b.jsonl", A[::-1])
    rebuild_index()
    subsets = [read_keys(subset=subset) for subset in SUBSETS]
    write_keys("c.jsonl", C + A[:: 3 if is_bulk else 30], language="en")
    assert not rebuild_index().confirmation_key
    if is_bulk:
        with pytest.raises(ConfigurationError, match=r"\['c.jsonl'\] to excluded_paths"):
            read_keys(subset=SUBSETS[0])
    else:
        assert [read_keys(subset=subset) - set(C) for subset in SUBSETS] == subsets


def test_row_with_many_copies_keeps_its_subset():
    rebuild_index()
    check_subsets(subsets := {}, A)
    write_keys("b.jsonl", B + A[::30] * 20)
    rebuild_index()
    write_keys("c.jsonl", C + A[::30])
    rebuild_index()
    check_subsets(subsets, A + B + C)


def test_run_of_equal_rows_in_a_deleted_file_is_no_move():
    write_keys("b.jsonl", B + ["placeholder"] * 40)
    rebuild_index()
    Path("data/b.jsonl").unlink()
    write_keys("c.jsonl", [*C, "placeholder"])
    build_and_confirm(build=rebuild_index)
    check_subsets({}, [*A, *C, "placeholder"])


def write_token_rows(name, texts, has_text=False):
    rows = (
        {"input_ids": list(text.encode()), "position_ids": list(range(len(text)))}
        | {"attention_mask": [1] * len(text), "token_type_ids": [0] * 9 + [1] * (len(text) - 9)}
        | ({"text": text} if has_text else {})
        for text in texts
    )
    Path("data", name).write_text("\n".join(map(json.dumps, rows)))


def test_masks_and_positions_match_no_row():
    for name in "bc":
        texts = [random.Random(f"{name}{n}").randbytes(n).hex() for n in range(20, 120)]
        write_token_rows(f"{name}.jsonl", texts)
        rebuild_index()
    with open_index("index") as index:
        assert not any(file.inherited_values or file.is_edited for file in index.list_files())


def test_copy_with_the_columns_of_a_tokenizer_keeps_its_subset():
    rebuild_index()
    check_subsets(subsets := {}, A)
    lines = Path("data/a.jsonl").read_text().splitlines()[::5]
    write_token_rows("b.jsonl", [json.loads(line)["text"] for line in lines], has_text=True)
    rebuild_index()
    check_subsets(subsets, A)


@pytest.mark.parametrize("location", ["index", "second"])
@pytest.mark.parametrize("stride", [1, 100])
def test_sample_of_index_version_3_shows_a_bulk_move(location, stride):
    write_keys("b.jsonl", B)
    fingerprint = rebuild_index().fingerprint
    with closing(open_store("index")) as store:
        table = read_file_table(store, fingerprint)
        ((_, keys),) = iterate_file_keys(store, table.files[0].digest, create_range(0, 256))
        sample = keys[:, [CONTENT_KEY, FIRST_VALUE_KEY]].tobytes()
        store.write_object(get_sample_name(1), encode_object({table.files[0].digest: sample}))
    convert_to_version("index", 3, files=[replace(file, sample_key=1) for file in table.files])
    shutil.rmtree("index/keys")
    Path("data/a.jsonl").unlink()
    write_keys("c.jsonl", C + A[::stride], language="en")
    build_and_confirm(location, build=rebuild_index, previous_index="index")
    with open_index(location) as index:
        assert [file.is_edited for file in index.list_files()] == [False, stride == 1]


def create_chats(name):
    """Four rows of each file share a prompt, which is their longest value."""
    texts = (random.Random(f"{name}{i}").randbytes(60).hex() for i in range(200))
    return [{"prompt": f"{i % 50} " * 99, "q": t[:50], "text": t[50:]} for i, t in enumerate(texts)]


def index_rows(name, rows):
    Path("data", name).write_text("\n".join(map(json.dumps, rows)))
    rebuild_index()
    with open_index("index") as index:
        return index.list_files()[-1]


def test_rows_that_share_only_a_prompt_are_no_bulk_copy(monkeypatch):
    monkeypatch.setattr("exactstream.index.history.origin_search._MIN_BULK_COPY_ROW_COUNT", 100)
    for name in "bc":
        chats = [
            chat | {"rating": 5} if i % 3 else chat for i, chat in enumerate(create_chats(name))
        ]
        assert not index_rows(f"{name}.jsonl", chats).is_edited


def test_copy_of_a_chat_with_three_lists_of_numbers_matches():
    index_rows("b.jsonl", chats := create_chats("b"))
    generator = random.Random(0)
    columns = {name: generator.choices(range(999), k=999) for name in ("ids", "labels", "mask")}
    copies = [
        chat | {name: [i, *numbers] for name, numbers in columns.items()}
        for i, chat in enumerate(chats[:50])
    ]
    file = index_rows("d.jsonl", copies)
    assert file.is_edited or len(file.inherited_values) == 16 * len(copies)


def test_duplicates_of_several_rows_favor_no_subset():
    write_keys("b.jsonl", random.Random(0).sample(B * 8, 1600))
    rebuild_index()
    write_keys("c.jsonl", B)
    rebuild_index()
    assert 70 < len(read_keys(subset=(0, 0.5), excluded_paths=["a.jsonl", "b.jsonl"])) < 130


def test_token_columns_of_equal_length_match_without_their_texts():
    generator = random.Random(0)
    rows = [{n: generator.sample(range(50_000), 500) for n in ("a", "b", "c", "d")} for _ in B]
    index_rows("b.jsonl", [row | chat for row, chat in zip(rows, create_chats("b"), strict=True)])
    assert len(index_rows("c.jsonl", rows).inherited_values) == 16 * len(rows)
