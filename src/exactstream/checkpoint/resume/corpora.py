"""Compares a run's corpora with those of the checkpoint that it resumes."""

from collections.abc import Callable, Collection, Mapping, Sequence
from enum import Enum, auto
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from exactstream.checkpoint.names import FILE_TABLE_DIRECTORY, get_file_table_name
from exactstream.checkpoint.step_log.logged_steps import ReadRowIds
from exactstream.errors import ConfigurationError
from exactstream.order.settings import JobSettings, SourceSettings
from exactstream.order.state import Exclusions, JobState
from exactstream.storage import Store
from exactstream.threads import map_requests

JobExclusions = dict[str, Exclusions]
"""By source name. Those of a build that the source no longer reads are under `get_inactive_key`."""

RecordedRows = dict[str, bytes]
"""By the index location that has erased them, the encoded IDs of rows in another one's build."""

FindTable = Callable[[str], bytes | None]
"""Takes a fingerprint, and returns that file table if the checkpoint location has it."""


class RowIdOrigin(Enum):
    """What a job knows of a loader's plain `excluded_row_ids`, which name no build."""

    NEW = auto()
    EARLIER_BUILD = auto()  # It has these IDs for a build that the source does not read now.


class CorpusFiles(NamedTuple):
    """Access to the file table of a source's index, whose format this package does not know.

    Attributes:
        encode_table: Reads the table from the index.
        describe_difference: Names the files in which the index differs from a stored table.
        find_shared_file: Takes the settings of this source and of another. Returns the path of a
            file that may have a row in the subsets of both.
        pin_source: Takes the source's settings and a checkpoint's. Returns the former with the
            checkpoint's index, if a later build in the same location has replaced it.
        extend_exclusions: Takes the pinned settings and the job's exclusions. Returns the source's
            together with those of the loader's arguments.
        inherit_exclusions: Takes the same, and the job's exclusions when the source last ran.
            Returns the source's, with its rows that the other entries have gained since.
        list_edited_paths: Takes the pinned settings. If they have a subset, returns the files whose
            rows may have been in another one in an earlier build.
        check_erased_rows: Takes the pinned settings and the source's exclusions. Raises `DataError`
            if those leave a row that a takedown has erased. Returns the key of the index location's
            takedown record, or "" if it has had no takedown.
        table_fingerprint: Of the build that `encode_table` reads. A pinned source has another.
        check_token_headers: Takes a new source's excluded paths. Raises `ConfigurationError` if its
            index takes the header of another file for tokens.
        find_row_id_origin: Takes the pinned settings and a job's exclusions. Returns None if those
            have all plain `excluded_row_ids` for the source's build.
        encode_takedown_record: Describes the erased rows of the index location.
        find_recorded_rows: Takes the pinned settings, and other locations' records by URL. Returns
            their rows in the source's build.
        check_recorded_rows: Takes the pinned settings, the source's exclusions and that result.
            Raises `DataError` if the exclusions leave one of its rows.
        check_equal_files: Takes the pinned settings, the job's exclusions, and those with which the
            source has run. Raises `ConfigurationError` if it has a copy of a file with a new one.
        check_added_rows: Takes the settings of a new source with `added_after`, and those of all
            sources. Raises `ConfigurationError` if it has no rows, or another one has them.
        report_later_build: Takes the pinned settings, and logs how to add the latest build's rows.
        read_row_ids: See `ReadRowIds`.
    """

    encode_table: Callable[[], bytes]
    describe_difference: Callable[[bytes], str]
    find_shared_file: Callable[[SourceSettings, SourceSettings, FindTable], str | None]
    pin_source: Callable[[SourceSettings, SourceSettings], SourceSettings]
    extend_exclusions: Callable[[SourceSettings, JobExclusions, FindTable], Exclusions]
    inherit_exclusions: Callable[
        [SourceSettings, JobExclusions, JobExclusions, FindTable], Exclusions
    ]
    list_edited_paths: Callable[[SourceSettings], list[str]] = lambda _: []
    check_erased_rows: Callable[[SourceSettings, Exclusions | None], str] = lambda *_: ""
    table_fingerprint: str | None = None
    check_token_headers: Callable[[Collection[str]], None] = lambda _: None
    find_row_id_origin: Callable[[SourceSettings, JobExclusions, FindTable], RowIdOrigin | None] = (
        lambda *_: None
    )
    encode_takedown_record: Callable[[], bytes] = bytes
    find_recorded_rows: Callable[[SourceSettings, dict[str, bytes]], RecordedRows] = lambda *_: {}
    check_recorded_rows: Callable[[SourceSettings, Exclusions | None, RecordedRows], None] = (
        lambda *_: None
    )
    check_equal_files: Callable[[SourceSettings, JobExclusions, JobExclusions], None] = lambda *_: (
        None
    )
    check_added_rows: Callable[[SourceSettings, Sequence[SourceSettings]], None] = lambda *_: None
    report_later_build: Callable[[SourceSettings], None] = lambda _: None
    read_row_ids: ReadRowIds = lambda *_: None


def pin_sources(
    settings: JobSettings, state: JobState, corpora: Mapping[str, CorpusFiles]
) -> JobSettings:
    """Return `settings` with the indexes that `state` names, where those still exist."""
    saved = {source.settings.name: source.settings for source in state.phase.sources}
    sources = []
    for source in settings.sources:
        previous = saved.get(source.name, source)
        if previous.fingerprint != source.fingerprint and source.name in corpora:
            source = corpora[source.name].pin_source(source, previous)
        sources.append(source)
    continued = {source.added_after for source in sources}
    for source, latest in zip(sources, settings.sources, strict=True):
        if source.is_used and source.fingerprint not in (latest.fingerprint, *continued):
            corpora[source.name].report_later_build(source)
    return replace(settings, sources=tuple(sources))


def write_file_tables(
    store: Store, settings: JobSettings, corpora: Mapping[str, CorpusFiles]
) -> None:
    """Copy each source's file table to the checkpoint location, unless it is there."""
    tables = {
        get_file_table_name(source.fingerprint): corpora[source.name]
        for source in settings.sources
        if source.name in corpora
        and corpora[source.name].table_fingerprint in (None, source.fingerprint)
    }

    def write_table(name: str) -> None:
        store.create_object(name, tables[name].encode_table())  # The listing can be stale.

    stored_names = {info.name for info in store.list_objects(FILE_TABLE_DIRECTORY)}
    map_requests(
        write_table, sorted(tables.keys() - stored_names), is_concurrent=store.has_high_latency
    )


def check_corpora(
    store: Store,
    settings: JobSettings,
    saved_settings: JobSettings,
    state: JobState,
    corpora: Mapping[str, CorpusFiles],
    skipped_sources: Collection[SourceSettings] = (),
) -> None:
    """Raise if a source's files have changed, or if a source would start on consumed rows.

    It reads file tables only for a source that is changed, new or active for the first time. Skips
    withhold rows by source name, so such a source must not have those of `skipped_sources` either.
    """
    find_table = partial(find_file_table, store)
    saved = {source.settings.name: source.settings for source in state.phase.sources}
    consumed = {
        source.settings.name: source.settings
        for source, cursors in zip(state.phase.sources, state.cursors, strict=True)
        if any(source.pass_key) or any(cursors.cursors) or any(cursors.token_offsets)
    }
    accepted_names = {*consumed, *(s.name for s in saved_settings.sources if s.is_used)}
    for source in settings.sources:
        previous, files = saved.get(source.name), corpora.get(source.name)
        if previous and previous.fingerprint != source.fingerprint:
            # Without a stored table, `create_resumed_state` names only the fingerprints.
            if files and (stored := find_table(previous.fingerprint)):
                raise ConfigurationError(
                    f"source {source.name!r}: corpus fingerprint mismatch: checkpoint has "
                    f"{previous.fingerprint!r}, loader has {source.fingerprint!r}: "
                    f"{files.describe_difference(stored)}"
                )
            continue
        if source.is_used and source.name not in accepted_names and not source.allow_repeated_rows:
            _check_repeated_rows(source, list(consumed.values()), files, find_table)
            _check_skipped_rows(source, skipped_sources, files, find_table)


def find_file_table(store: Store | None, fingerprint: str) -> bytes | None:
    try:
        return store.read_object(get_file_table_name(fingerprint)) if store else None
    except FileNotFoundError:
        return None


def _have_overlapping_subsets(first: SourceSettings, second: SourceSettings) -> bool:
    return max(first.subset[0], second.subset[0]) < min(first.subset[1], second.subset[1])


def _describe_overlap(
    source: SourceSettings, other: SourceSettings, files: CorpusFiles | None, find_table: FindTable
) -> str | None:
    """Return how `source` relates to the corpus of `other`, or None if they share no row."""
    if other.fingerprint == source.fingerprint:
        return "is" if _have_overlapping_subsets(source, other) else None
    path = files.find_shared_file(source, other, find_table) if files else None
    return f"has files such as {path!r} that match" if path else None


def _check_skipped_rows(
    source: SourceSettings,
    skipped_sources: Collection[SourceSettings],
    files: CorpusFiles | None,
    find_table: FindTable,
) -> None:
    others = {(s.name, s.fingerprint, s.selection_key): s for s in skipped_sources if s.is_used}
    if (source.name, source.fingerprint, source.selection_key) in others:
        return
    for other in (other for other in others.values() if other.name != source.name):
        if relation := _describe_overlap(source, other, files, find_table):
            raise ConfigurationError(
                f"source {source.name!r} {relation} the corpus that skip_steps name "
                f"{other.name!r}, so skipped rows would be delivered; keep that name and index. "
                "To deliver them, pass Source(allow_repeated_rows=True)"
            )


def _describe_addition(source: SourceSettings, other: SourceSettings) -> str:
    if not source.added_after:
        return f"Source(added_after={other.fingerprint!r}) selects those of a later build."
    return (
        "added_after must name the job's last build. Build again with exclude for a file that has "
        "moved or edited rows, or with the confirm_deletions that its build has printed."
    )


def _check_repeated_rows(
    source: SourceSettings,
    consumed: list[SourceSettings],
    files: CorpusFiles | None,
    find_table: FindTable,
) -> None:
    for other in consumed:
        if not (relation := _describe_overlap(source, other, files, find_table)):
            continue
        raise ConfigurationError(
            f"source {source.name!r} {relation} the corpus that the checkpoint names "
            f"{other.name!r}, so consumed rows would repeat; keep that name and its index, and add "
            f"only new files as a new source. {_describe_addition(source, other)} To repeat rows, "
            "pass Source(allow_repeated_rows=True)"
        )
