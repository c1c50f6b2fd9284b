"""`--bad-row-error` in the commands that call a transform."""

from pathlib import Path

import pytest

from tests.support.loader_jobs import create_corpus

TRANSFORM = ("--transform", f"{__name__}:check_caption")
DECLARATION = ("--bad-row-error", f"{__name__}:CaptionError")


class CaptionError(Exception):
    pass


def check_caption(row):
    if row["id"] % 100 == 77:
        raise CaptionError("the caption is empty")
    return row


@pytest.fixture
def index_location(tmp_path):
    return create_corpus(tmp_path, 300)


def test_verify_and_show_accept_the_classes_of_a_run(cli, index_location, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    location = ("--checkpoint-location", tmp_path / "checkpoints")
    arguments = ("--workers", 2, "--global-batch-size", 300, "--log-directory", tmp_path / "logs")
    cli.get_text("run", index_location, *arguments, *location, *TRANSFORM, *DECLARATION)
    cli.get_text("verify", tmp_path / "logs", "--data", tmp_path / "data", *location, *TRANSFORM)
    (step,) = cli.get_json(
        "show", index_location, "--step", 0, "--read-data", *location, *TRANSFORM
    )
    assert sorted(item["row_id"] for item in step["items"]) == [
        row_id for row_id in range(300) if row_id % 100 != 77
    ]


@pytest.mark.parametrize("name", [DECLARATION[1], f"{__name__}.CaptionError", "Exception"])
def test_show_needs_the_declaration_for_a_row(cli, index_location, name):
    arguments = ("show", index_location, "--row", 77, *TRANSFORM)
    assert "--bad-row-error" in cli.get_error(*arguments)
    row = cli.get_json(*arguments, "--bad-row-error", name)
    assert row["failure"]["error_type"] == "CaptionError"


@pytest.mark.parametrize("name", ["absent:Error", "NoSuchError", "print", "json:loads"])
def test_a_name_that_is_no_exception_class_is_refused(cli, index_location, name):
    arguments = ("show", index_location, "--row", 77, *TRANSFORM, "--bad-row-error", name)
    assert "bad-row-error" in cli.get_error(*arguments).replace("_", "-")
