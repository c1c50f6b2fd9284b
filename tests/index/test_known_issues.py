"""Open bugs of rebuilds and takedowns. Each test states the promise that is not kept yet."""

from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import pytest

from exactstream import Source, remove_copies
from exactstream.errors import ConfigurationError, DataError
from exactstream.storage import open_store
from exactstream.storage.posix.store import PosixStore
from exactstream.storage.unlisted_objects import clean_unlisted_objects
from tests.index.deletion.test_erased_rows import build_version_2
from tests.index.keys.test_row_keys import write_rows
from tests.index.keys.test_shared_prompts import (
    check_erased_copy,
    create_many_shot_rows,
    create_questions,
    create_text,
)
from tests.storage.test_error_text import create_options
from tests.support.credential_server import run_http_server
from tests.support.rebuilds import (
    list_keys,
    read_keys,
    rebuild_index,
    write_keys,
)

A, B = list_keys("a"), list_keys("b")
expect_failure = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@pytest.fixture(autouse=True)
def write_corpus(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_keys("a.jsonl", A)


@expect_failure(reason="obstore can neither list nor abort uploads")
@pytest.mark.parametrize("scheme", ["gs", "az"])
def test_takedown_can_abort_a_delayed_upload(scheme):
    with run_http_server(lambda request, body: (404, {}, b"")) as endpoint:
        options = create_options(scheme, endpoint, retry_timeout_seconds=0)
        with closing(open_store(f"{scheme}://bucket", options)) as store:
            assert not clean_unlisted_objects(store, ["copies/"]).failures


@expect_failure(raises=DataError, reason="they look like one text with another title")
def test_rows_that_share_only_a_prompt_do_not_match():
    write_keys("b.jsonl", B[:1], prompt="Answer briefly. " * 9)
    rebuild_index(always_copy=True)
    remove_copies("index", row_ids=[200])
    write_keys("c.jsonl", B[1:2], prompt="Answer briefly. " * 9)
    rebuild_index(always_copy=True)


@expect_failure(raises=pytest.fail.Exception, reason="it looks like another question")
def test_short_question_is_found_with_another_text():
    check_erased_copy(create_questions(), note="A long note on the question {}".format)


@expect_failure(raises=pytest.fail.Exception, reason="it looks like another chat with that prompt")
def test_erased_system_prompt_is_found_with_another_question():
    rows = [{"system": create_text(i, 900), "q": create_text(f"q{i}", 40)} for i in range(100)]
    check_erased_copy(rows, q="Another question on document {}".format)


@expect_failure(raises=pytest.fail.Exception, reason="they look like other questions on a context")
def test_document_that_occurs_twice_is_found_with_other_titles():
    rows = [
        {"text": create_text(i // 2, 900), "title": f"The title of article {i}"} for i in range(100)
    ]
    write_rows("a.jsonl", rows)
    rebuild_index()
    remove_copies("index", row_ids=[10, 11])
    write_rows("b.jsonl", [row | {"title": row["title"].upper()} for row in rows])
    with pytest.raises(DataError, match=r"indices \[10, 11\]"):
        rebuild_index()


@expect_failure(raises=pytest.fail.Exception, reason="only the whole conversation identifies it")
def test_question_after_over_32_shared_examples_is_found_with_another_turn():
    rows, turn = create_many_shot_rows(has_messages=True), {"role": "assistant", "content": "Yes."}
    check_erased_copy(rows, messages=lambda index: [*rows[index]["messages"], turn])


@expect_failure(reason="no build has digests of the excluded file, or a record of its move")
def test_exclusion_follows_a_file_that_was_split_between_version_2_builds():
    write_keys("b.jsonl", B)
    build_version_2()
    read_keys("index", "job", 1, excluded_paths=["a.jsonl"])
    Path("data/a.jsonl").unlink()
    write_keys("x.jsonl", A[:100])
    write_keys("y.jsonl", A[100:])
    build_version_2()
    with suppress(ConfigurationError):
        assert "a7" not in read_keys({"new": Source("index", allow_repeated_rows=True)}, "job")


@expect_failure(raises=pytest.fail.Exception, reason="only 35 values of a row are classified")
@pytest.mark.parametrize("list_length", [0, 32])
def test_question_after_35_shared_values_is_found(list_length):
    texts = [create_text(f"example {index}", 300 - index) for index in range(35)]
    columns = {f"text_{index}": text for index, text in enumerate(texts[list_length:])}
    columns["examples"] = texts[:list_length]
    check_erased_copy([columns | {"q": create_text(index, 50)} for index in range(100)], score=int)


@expect_failure(raises=ConfigurationError, reason="a returning source inherits all exclusions")
def test_older_job_keeps_its_division_of_a_linked_directory(monkeypatch):
    write_keys("b.jsonl", B)
    Path("link").symlink_to("data")
    rebuild_index()
    rebuild_index("other", "link")
    sources = {
        "a": Source("index", excluded_paths=["b.jsonl"], allow_repeated_rows=True),
        "b": Source("other", excluded_paths=["a.jsonl"], allow_repeated_rows=True),
    }
    with monkeypatch.context() as patcher:  # 4c9f779 resolved no links.
        patcher.setattr(PosixStore, "resolve_location", lambda store: store.location)
        keys = read_keys(sources, "job", 1) | read_keys({"a": sources["a"]}, "job", 1)
    assert keys | read_keys(sources, "job") == {*A, *B}
