"""The history check must notice each kind of wrong delivery."""

import pytest

from tests.histories import arguments, job, operations
from tests.histories.runner import run_history


def remove_keyword(monkeypatch, module, function_name, keyword):
    """Make the API ignore an argument that the oracle expects to take effect."""
    function = getattr(module, function_name)

    def call_without_keyword(*positional_arguments, **keywords):
        keywords.pop(keyword, None)
        return function(*positional_arguments, **keywords)

    monkeypatch.setattr(module, function_name, call_without_keyword)


def has_failing_history(expected_kind):
    return any(run_history(seed).failure_kind == expected_kind for seed in range(20))


@pytest.mark.parametrize(
    ("keyword", "expected_kind"),
    [
        ("excluded_paths", "excluded rows arrived"),
        ("excluded_row_ids", "excluded rows arrived"),
        ("filter", "filtered rows arrived"),
        ("subset", "rows outside the source arrived"),
    ],
)
def test_ignored_source_argument_is_detected(monkeypatch, keyword, expected_kind):
    remove_keyword(monkeypatch, arguments, "Source", keyword)
    assert has_failing_history(expected_kind)


def test_ignored_skips_are_detected(monkeypatch):
    remove_keyword(monkeypatch, operations, "roll_back_to_checkpoint", "skip_steps")
    assert has_failing_history("a skipped step arrived")


@pytest.mark.parametrize(
    ("copy_count", "expected_kind"), [(0, "tokens never arrived"), (2, "tokens repeated")]
)
def test_lost_or_repeated_tokens_are_detected(monkeypatch, copy_count, expected_kind):
    get_token_ids = job.get_token_ids

    def alter_token_ids(row):
        first_id, *other_ids = get_token_ids(row)
        return (*[first_id] * (1 if first_id % 11 else copy_count), *other_ids)

    monkeypatch.setattr(job, "get_token_ids", alter_token_ids)
    assert has_failing_history(expected_kind)
