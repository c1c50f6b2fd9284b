"""Samples of `tests.promises.rebuilds`, and proof that its checks can fail."""

import pytest

from exactstream.index.history.moved_rows import MoveSearch
from tests.promises.rebuilds.copies import check_copies
from tests.promises.rebuilds.files import PROMPT_COLUMNS
from tests.promises.rebuilds.job import Job, check_job


@pytest.mark.parametrize("seed", [1, 2, 3, 100581, 100797, 200302, 200545])
def test_rebuilds_keep_subsets_and_exclusions(seed, tmp_path):
    assert check_job(seed, tmp_path)["refused_files"]


@pytest.mark.parametrize("seed", [4, 8])
def test_moves_that_no_sample_shows_keep_subsets_and_exclusions(seed, tmp_path):
    assert check_job(seed, tmp_path, has_hidden_moves=True)["refused_files"]


def test_boilerplate_of_an_excluded_file_is_refused_by_row_id(tmp_path):
    assert check_job(100254, tmp_path, build_count=2)["rows"]


@pytest.mark.parametrize("seed", [0, 1, 100010])
def test_copied_rows_keep_subsets_exclusions_and_takedowns(seed, tmp_path):
    assert check_copies(seed, tmp_path)["copied_rows"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it lists five rows instead of one")
def test_refusal_lists_only_the_copies_of_excluded_rows(tmp_path):
    assert check_copies(20868, tmp_path, list(PROMPT_COLUMNS)[2])["refused_rows"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a unique context identifies a row")
def test_other_questions_on_the_context_of_an_edited_file_are_accepted(tmp_path):
    check_job(258, tmp_path, build_count=3, prompt_column="context")


@pytest.mark.parametrize("column", PROMPT_COLUMNS)
def test_chats_keep_subsets_exclusions_and_takedowns(column, tmp_path):
    assert check_job(1, tmp_path, build_count=3, prompt_column=column)["rows"]
    assert check_copies(0, tmp_path / "copies", column)["copied_rows"]


def test_server_without_etags_keeps_subsets_and_exclusions(tmp_path):
    assert check_job(5, tmp_path, build_count=2)["rows"]


@pytest.mark.parametrize("violation_name", ["subset_leak", "excluded_row_delivered"])
def test_unnoticed_moves_violate_the_promises(tmp_path, monkeypatch, violation_name):
    monkeypatch.setattr(MoveSearch, "record_matches", lambda *_: [])
    job = Job(1, tmp_path, url=None)
    check_build = job.check_subsets if violation_name == "subset_leak" else job.check_exclusions
    with pytest.raises(AssertionError, match=violation_name):
        for _ in range(20):
            job.build_index()
            check_build()
            job.corpus.move_rows()
