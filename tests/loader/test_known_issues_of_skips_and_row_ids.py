"""Open bugs of skips and plain `excluded_row_ids`. Each test accepts a refusal or correct rows."""

from contextlib import closing, suppress

import pytest

from exactstream import Loader, Source, build_index
from exactstream.errors import ConfigurationError, TransformError
from exactstream.runtime.corpora import _Corpus
from tests.loader.test_known_issues import mark_known_issue
from tests.loader.test_skip_filters import read_steps
from tests.support.loader_jobs import create_corpus
from tests.support.skip_jobs import run_steps, skip_steps


@mark_known_issue("only a status snapshot or a checkpoint stores a run's sample rows")
def test_skip_of_a_run_without_samples_is_replayed_with_another_filter(arguments):
    _, checkpoint = run_steps(arguments, 2)
    steps = read_steps(arguments, divisor=4, step_count=8)
    # A run that is killed before its first snapshot leaves none.
    max((arguments["checkpoint_location"] / "status").iterdir()).unlink()
    skip_steps(arguments, checkpoint, range(5, 8))
    skipped_ids = {row_id for step in range(5, 8) for row_id in steps[step]}
    with suppress(TransformError):
        steps = read_steps(arguments, divisor=2)
        assert skipped_ids.isdisjoint(row_id for step in steps.values() for row_id in step)


@mark_known_issue("the job has no record of these row IDs, so they count as new after a rebuild")
@pytest.mark.parametrize("history", ["earlier_release", "file_excluded_first"])
def test_unchanged_row_ids_inside_an_excluded_file_omit_no_other_rows(
    arguments, tmp_path, monkeypatch, history
):
    def open_loader(**source_arguments):
        return Loader(**arguments | {"index_location": Source(index, **source_arguments)})

    index, path = create_corpus(tmp_path, 90), "shard-000.jsonl"  # It has the IDs below 30.
    exclusions = {"excluded_row_ids": [3, 17], "excluded_paths": [path]}
    first_exclusions = {"excluded_paths": [path]}
    with monkeypatch.context() as patch:
        if history == "earlier_release":  # It stored no `covered_row_ranges`.
            first_exclusions = {"excluded_row_ids": [3, 17]}
            patch.setattr(_Corpus, "_mark_covered_rows", lambda _, index, old, entry, ids: entry)
        for source_arguments in (first_exclusions, exclusions):
            with open_loader(**source_arguments) as loader:
                loader.save_checkpoint(after_batch=next(loader))
    (tmp_path / "data" / path).unlink()
    build_index(tmp_path / "data", index)
    with suppress(ConfigurationError), closing(open_loader(**exclusions)) as loader:
        loader.load_state_dict(None)
        assert {row["id"] for batch in loader for row in batch.rows} == set(range(30, 90))
