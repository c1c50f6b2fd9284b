"""Refuses plain `excluded_row_ids` that could refer to either of two builds of an index."""

from collections.abc import Mapping
from functools import partial

from exactstream.checkpoint.exclusions import read_exclusions
from exactstream.checkpoint.log import iterate_takeovers
from exactstream.checkpoint.records import CommitRecord, ForkRecord, LogRecord, StartRecord
from exactstream.checkpoint.resume.corpora import (
    CorpusFiles,
    JobExclusions,
    RowIdOrigin,
    find_file_table,
)
from exactstream.errors import ConfigurationError
from exactstream.order.settings import SourceSettings
from exactstream.storage import Store

_COMPILE_REMEDY = "For IDs of the current index, pass the output of compile_excluded_row_ids"


def read_later_builds(store: Store, last: LogRecord | None, run_number: int) -> dict[str, str]:
    """Return the fingerprint that each source last had, from the run or fork `run_number` on."""
    builds: dict[str, str] = {}
    for record in iterate_takeovers(store, last, run_number - 1):
        if isinstance(record, ForkRecord):
            builds = record.later_builds | builds
        elif isinstance(record, StartRecord) and record.settings:
            builds = {s.name: s.fingerprint for s in record.settings.sources if s.is_used} | builds
    return builds


class RowIdCheck:
    """`recorded` are the job's exclusions as of the record `last`."""

    def __init__(
        self,
        store: Store,
        last: LogRecord | None,
        recorded: JobExclusions,
        corpora: Mapping[str, CorpusFiles],
    ) -> None:
        self._store, self._last, self._recorded, self._corpora = store, last, recorded, corpora

    def check_added_source(self, source: SourceSettings, run_number: int) -> None:
        """Check a source that the resumed checkpoint of `run_number` lacks, and so does not pin."""
        if self._find_origin(source, self._recorded) is not RowIdOrigin.NEW:
            return
        builds = read_later_builds(self._store, self._last, run_number)
        if (fingerprint := builds.get(source.name, source.fingerprint)) != source.fingerprint:
            raise ConfigurationError(
                f"source {source.name!r}: the new excluded_row_ids are ambiguous. The job last "
                f"read the index {fingerprint}, but the resumed checkpoint precedes that source, "
                f"which now reads {source.fingerprint}. For IDs from the job's batches, start once "
                "with them from a checkpoint that has the source, then roll back or fork again. "
                f"{_COMPILE_REMEDY}"
            )

    def check_loaded_state(self, source: SourceSettings) -> None:
        """A launch that ended before its `load_state_dict` has bound its IDs to another build."""
        if self._find_origin(source, self._recorded) is not RowIdOrigin.EARLIER_BUILD:
            return
        records = iterate_takeovers(self._store, self._last, 0)
        commit = next((record for record in records if isinstance(record, CommitRecord)), None)
        if (
            commit
            and self._find_origin(source, read_exclusions(self._store, commit)) is RowIdOrigin.NEW
        ):
            raise ConfigurationError(
                f"source {source.name!r}: excluded_row_ids are ambiguous. A launch that saved no "
                "checkpoint applied them to another index than that of the loaded state, "
                f"{source.fingerprint}. Those rows stay excluded, so omit their IDs. "
                f"{_COMPILE_REMEDY}, and call load_state_dict before entering `with`"
            )

    def _find_origin(self, source: SourceSettings, exclusions: JobExclusions) -> RowIdOrigin | None:
        if (files := self._corpora.get(source.name)) is None:
            return None
        return files.find_row_id_origin(source, exclusions, partial(find_file_table, self._store))
