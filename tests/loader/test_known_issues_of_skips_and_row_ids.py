"""Open bugs of skips and plain `excluded_row_ids`. Each test accepts a refusal or correct rows."""

from contextlib import closing, suppress

import pytest

from exactstream import Loader, Source, build_index
from exactstream.errors import ConfigurationError
from exactstream.runtime.corpora import _Corpus
from tests.loader.test_known_issues import mark_known_issue
from tests.support.loader_jobs import create_corpus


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
