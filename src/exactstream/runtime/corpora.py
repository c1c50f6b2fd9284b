"""Implements `CorpusFiles`, through which the commit log compares and restricts a job's indexes."""

import logging
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache, partial

from msgspec.structs import replace

from exactstream.checkpoint.encoding import compute_checksum
from exactstream.checkpoint.exclusions import get_inactive_key
from exactstream.checkpoint.names import get_file_table_name
from exactstream.checkpoint.resume.corpora import CorpusFiles, FindTable, JobExclusions, RowIdOrigin
from exactstream.errors import ConfigurationError, StorageError
from exactstream.index import Index, describe_corpus_difference
from exactstream.index.deletion.equal_files import check_equal_files
from exactstream.index.deletion.erased_rows import (
    check_erased_rows,
    check_recorded_rows,
    lacks_takedowns,
    read_index_tombstones,
    select_erased_aliases,
)
from exactstream.index.deletion.exclusion_transfer import ExclusionTransfer
from exactstream.index.deletion.exclusions import ExclusionRequest
from exactstream.index.deletion.takedown_record import (
    are_nested,
    compute_record_key,
    encode_record,
    find_recorded_rows,
)
from exactstream.index.deletion.tombstone_list import Tombstones
from exactstream.index.file_table import encode_file_table, read_file_table
from exactstream.index.history.overlap import BuildFiles, find_shared_file
from exactstream.index.reading.token_header_check import check_token_headers
from exactstream.order.row_ranges import RowRanges
from exactstream.order.settings import SourceSettings
from exactstream.order.state import Exclusions
from exactstream.reading.pass_rows import read_pass_row_ids
from exactstream.runtime.launch.replaced_indexes import pin_source
from exactstream.storage.posix.store import PosixStore

MAX_UNLISTED_SOURCE_COUNT = 8  # Their reads are as fast as listings, and cheaper.

logger = logging.getLogger(__name__)


def describe_corpora(
    indexes: Mapping[str, Index], requests: Mapping[str, ExclusionRequest]
) -> dict[str, CorpusFiles]:
    """Return each source's `CorpusFiles`, without I/O. `indexes` are the latest builds."""
    corpora, read_files = {}, cache(lambda index: BuildFiles(index.encode_file_table(), index))
    for name, index in indexes.items():
        corpus = _Corpus(indexes, requests[name], read_files)
        corpora[name] = CorpusFiles(
            partial(_encode_table_with_location, index),
            partial(describe_corpus_difference, index=index),
            corpus.find_shared_file,
            partial(pin_source, index),
            corpus.extend_exclusions,
            corpus.inherit_exclusions,
            corpus.list_edited_paths,
            corpus.check_erased_rows,
            "" if index.is_unfinished else index.fingerprint,
            partial(check_token_headers, index),
            corpus.find_row_id_origin,
            partial(corpus.encode_takedown_record, index),
            corpus.find_recorded_rows,
            corpus.check_recorded_rows,
            corpus.check_equal_files,
            corpus.check_added_rows,
            corpus.report_later_build,
            read_row_ids=partial(read_pass_row_ids, index),
        )
    return corpora


def _encode_table_with_location(index: Index) -> bytes:
    """A later run that omits the source still needs the URLs of its files."""
    table = read_file_table(index.index_store, index.fingerprint)
    table.data_location = index.data_location
    return encode_file_table(table)


@dataclass
class _Corpus:
    """One source's view of the job's indexes. `CorpusFiles` describes the public methods."""

    _latest_indexes: Mapping[str, Index]
    _request: ExclusionRequest
    _read_files: Callable[[Index], BuildFiles]
    _tombstones: Tombstones = field(default_factory=dict)  # As of `check_erased_rows`.

    def find_shared_file(
        self, source: SourceSettings, other: SourceSettings, find_table: FindTable
    ) -> str | None:
        if not (old := self._find_files(source, other.name, other.fingerprint, find_table)):
            raise ConfigurationError(
                f"source {source.name!r} may repeat the consumed rows of source {other.name!r}, "
                f"whose file table {get_file_table_name(other.fingerprint)} is missing from the "
                "checkpoint location. Restore it, add that source with weight=0, or pass "
                "Source(allow_repeated_rows=True)"
            )
        new = self._read_files(build := self._get_build(source))
        added_rows = build.selection.rows if source.added_after else None
        return find_shared_file(old, other.subset, new, source.subset, added_rows)

    def check_added_rows(self, source: SourceSettings, sources: Sequence[SourceSettings]) -> None:
        location = self._latest_indexes[source.name].location
        if not source.row_count:
            raise ConfigurationError(
                f"added_after={source.added_after!r} and subset={source.subset} select none of the "
                f"rows of the latest build in {location}; index the new files first"
            )
        names = {name for name, index in self._latest_indexes.items() if index.location == location}
        others = (s for s in sources if s.name in names and s.name != source.name and s.is_used)
        for other in () if source.allow_repeated_rows else others:
            if path := self.find_shared_file(source, other, lambda _: None):
                raise ConfigurationError(
                    f"added_after={source.added_after!r} selects rows of {path!r} that source "
                    f"{other.name!r} may deliver too, from the build {other.fingerprint}. A source "
                    "without a checkpoint reads the latest build, so omit this one"
                )

    def report_later_build(self, source: SourceSettings) -> None:
        build, latest = self._get_build(source), self._latest_indexes[source.name]
        logger.warning(
            "source %r stays on the build %s, with %d rows in %d files. The latest build in %s has "
            "%d rows in %d files. To train on the rows that it has added, add a source with "
            "Source(..., added_after=%r)",
            *(source.name, build.fingerprint, build.row_count, build.file_count, latest.location),
            *(latest.row_count, latest.file_count, build.fingerprint),
        )

    def list_edited_paths(self, source: SourceSettings) -> list[str]:
        return self._get_build(source).edited_paths

    def check_erased_rows(self, source: SourceSettings, exclusions: Exclusions | None) -> str:
        latest_index = self._latest_indexes[source.name]
        if len(self._latest_indexes) > MAX_UNLISTED_SOURCE_COUNT and lacks_takedowns(latest_index):
            self._tombstones = {}
        elif source.is_used:
            self._tombstones = check_erased_rows(self._get_build(source).exclude_rows(exclusions))
        else:
            self._tombstones = read_index_tombstones(latest_index)
        return compute_record_key(self._tombstones)

    def encode_takedown_record(self, latest_index: Index) -> bytes:
        return encode_record(latest_index.get_finished_build(), self._tombstones)

    def find_recorded_rows(
        self, source: SourceSettings, records: dict[str, bytes]
    ) -> dict[str, bytes]:
        build = self._get_build(source)
        build = build.get_finished_build() if records else build
        return find_recorded_rows(build, self._tombstones, records)

    def check_recorded_rows(
        self, source: SourceSettings, exclusions: Exclusions | None, rows: dict[str, bytes]
    ) -> None:
        check_recorded_rows(self._get_build(source).exclude_rows(exclusions), rows)

    def extend_exclusions(
        self, source: SourceSettings, exclusions: JobExclusions, find_table: FindTable
    ) -> Exclusions:
        request, index = self._request, self._get_build(source).get_finished_build()
        earlier = {
            key: entry
            for key, entry in exclusions.items()
            if key == get_inactive_key(source.name, entry.fingerprint)
        }
        if request.row_ranges.row_count and self._has_earlier_row_ids(
            source, earlier, find_table, is_new_build=source.name not in exclusions
        ):
            request = request._replace(row_ranges=RowRanges())
        if earlier_paths := {path for entry in earlier.values() for path in entry.paths}:
            # An unchanged argument may name a file that this build no longer has.
            earlier_paths -= {file.path for file in self._read_files(index).files}
            prefix = f"{index.data_location}/"
            paths = [
                path for path in request.paths if path.removeprefix(prefix) not in earlier_paths
            ]
            request = request._replace(paths=tuple(paths))
        recorded, latest = exclusions.get(source.name), self._latest_indexes[source.name]
        if new_paths := set(request.paths).difference(recorded.paths if recorded else ()):
            ignored_paths = select_erased_aliases(latest, self._read_files(index).files, new_paths)
            request = request._replace(paths=tuple(sorted(set(request.paths) - ignored_paths)))
        result = request.extend_exclusions(index, recorded, exclusions.values(), latest)
        return self._mark_covered_rows(index, recorded, result, request.row_ranges)

    def find_row_id_origin(
        self, source: SourceSettings, exclusions: JobExclusions, find_table: FindTable
    ) -> RowIdOrigin | None:
        if not (requested := self._request.row_ranges).row_count:
            return None
        earlier, is_new_build = {}, True
        for key, entry in exclusions.items():
            if key not in (source.name, get_inactive_key(source.name, entry.fingerprint)):
                continue
            if entry.fingerprint != source.fingerprint:
                earlier[key] = entry
            elif requested.is_subset(RowRanges.decode(entry.row_ranges)):
                return None
            else:
                is_new_build = False
        is_earlier = self._has_earlier_row_ids(
            source, earlier, find_table, is_new_build=is_new_build
        )
        return RowIdOrigin.EARLIER_BUILD if is_earlier else RowIdOrigin.NEW

    def inherit_exclusions(
        self,
        source: SourceSettings,
        exclusions: JobExclusions,
        saved: JobExclusions,
        find_table: FindTable,
    ) -> Exclusions:
        self._get_build(source).get_finished_build()
        own = result = exclusions.get(source.name) or Exclusions(source.fingerprint)
        others = {
            k: e
            for k, e in exclusions.items()
            if k != source.name and not e.has_same_rows(saved.get(k))
        }
        if others:
            transfer = self._transfer_exclusions(source, own, others, find_table)
            # What the source did not inherit up to its checkpoint stays with the other entries.
            if transfer.ranges.row_count or transfer.lists or transfer.edited_paths:
                transfer.subtract_transfer(
                    self._transfer_exclusions(source, own, saved, find_table)
                )
            result = transfer.extend_target()
            result = self._mark_covered_rows(self._get_build(source), own, result, RowRanges())
            if result != own:
                logger.warning(
                    "source %r now also excludes the rows that the job has excluded in another "
                    "source or index build",
                    source.name,
                )
        rows = self._get_build(source).selection.rows
        if (
            source.is_used
            and rows.row_count
            and rows.is_subset(RowRanges.decode(result.row_ranges))
        ):
            raise ConfigurationError(
                "excluded_paths and excluded_row_ids leave no row; omit the source from the "
                "mixture, or give it weight=0. Exclusions apply to all sources of a job"
            )
        return result

    def _mark_covered_rows(
        self, index: Index, previous: Exclusions | None, entry: Exclusions, requested: RowRanges
    ) -> Exclusions:
        """Record the plain row IDs that `entry.row_ranges` hides among those of whole files."""
        previous = previous or Exclusions(entry.fingerprint)
        if not entry.paths:
            return entry
        checksum = previous.row_id_checksum
        if requested.row_count:
            checksum = compute_checksum(requested.encode())
        is_unchanged = (entry.paths, entry.row_ranges) == (previous.paths, previous.row_ranges)
        if is_unchanged and checksum == previous.row_id_checksum:
            return replace(previous, compiled_lists=entry.compiled_lists)
        select_rows = self._read_files(index).select_file_rows
        earlier = RowRanges.decode(previous.row_ranges).subtract_rows(
            select_rows({*previous.paths})
        )
        parts = [requested, earlier, RowRanges.decode(previous.covered_row_ranges)]
        row_ids = RowRanges.from_union(parts)
        covered = row_ids.subtract_rows(row_ids.subtract_rows(select_rows({*entry.paths})))
        encoded = covered.encode() if covered.row_count else b""
        return replace(entry, covered_row_ranges=encoded, row_id_checksum=checksum or "")

    def _get_build(self, source: SourceSettings) -> Index:
        latest_index = self._latest_indexes[source.name]
        return latest_index.find_build(source.fingerprint) or latest_index

    def _find_build(self, source: SourceSettings, name: str, fingerprint: str) -> Index | None:
        """Search the locations of source `name` and of `source`, and then those of all sources."""
        indexes = self._latest_indexes
        builds = (
            indexes[key].find_build(fingerprint) for key in (name, source.name) if key in indexes
        )
        latest_builds = (index for index in indexes.values() if index.fingerprint == fingerprint)
        if build := next(filter(None, builds), None) or next(latest_builds, None):
            return build
        for index in (index for key, index in indexes.items() if key not in (name, source.name)):
            with suppress(StorageError):  # A server may answer 403 for an absent root.
                if build := index.find_build(fingerprint):
                    return build
        return None

    def _find_files(
        self, source: SourceSettings, name: str, fingerprint: str, find_table: FindTable
    ) -> BuildFiles | None:
        if index := self._find_build(source, name, fingerprint):
            return self._read_files(index)
        return BuildFiles(table) if (table := find_table(fingerprint)) else None

    def _is_same_corpus(self, first: Index, second: Index) -> bool:
        """Return False for independent indexes of separate directories, even with equal files."""
        return (
            are_nested(first.data_location, second.data_location)
            or first.location == second.location
            or any(self._read_files(index).has_previous_index for index in (first, second))
            or (
                isinstance(first_store := first.data_store, PosixStore)
                and isinstance(second_store := second.data_store, PosixStore)
                and are_nested(first_store.resolve_location(), second_store.resolve_location())
            )
        )

    def check_equal_files(
        self, source: SourceSettings, exclusions: JobExclusions, accepted: JobExclusions
    ) -> None:
        index = self._get_build(source)
        for key, entry in exclusions.items():
            name = key.removesuffix(get_inactive_key("", entry.fingerprint))
            if name == source.name or entry.has_same_rows(previous := accepted.get(key)):
                continue
            other = self._find_build(source, name, entry.fingerprint)
            if other and not self._is_same_corpus(index, other):
                if previous and previous.fingerprint != entry.fingerprint:
                    previous = None
                check_equal_files(
                    index.exclude_rows(exclusions.get(source.name)),
                    self._read_files(index).files,
                    other.exclude_rows(entry),
                    self._read_files(other).files,
                    other.exclude_rows(previous),
                    name,
                )

    def _transfer_exclusions(
        self, source: SourceSettings, own: Exclusions, others: JobExclusions, find_table: FindTable
    ) -> ExclusionTransfer:
        transfer, index = ExclusionTransfer(own), self._get_build(source)
        for key, entry in others.items():
            name = key.removesuffix(get_inactive_key("", entry.fingerprint))
            other_index = self._find_build(source, name, entry.fingerprint)
            is_same_source = name == source.name
            if other_index and not (is_same_source or self._is_same_corpus(index, other_index)):
                continue
            if entry.fingerprint == source.fingerprint:
                transfer.add_same_build(entry)
            elif old := self._find_files(source, name, entry.fingerprint, find_table):
                new = self._read_files(index)
                transfer.add_other_build(entry, old, new, is_same_corpus=is_same_source)
            else:
                raise ConfigurationError(
                    f"the job excludes rows of the index {entry.fingerprint}, whose file table "
                    "was not found; restore that index or add it to the mixture with weight=0, or "
                    "start in a new checkpoint_location"
                )
        return transfer

    def _has_earlier_row_ids(
        self,
        source: SourceSettings,
        earlier: JobExclusions,
        find_table: FindTable,
        *,
        is_new_build: bool,
    ) -> bool:
        """Return whether `excluded_row_ids` is what the source had on an earlier build.

        `is_new_build` says that the source has no exclusions for its current build yet.

        Raises:
            ConfigurationError: The rows have moved, and it is a part or an extension of that, or
                an earlier release may have had it without a record.
        """
        requested, ambiguous_fingerprint = self._request.row_ranges, None
        for key, entry in earlier.items():
            whole_files, name = RowRanges(), source.name
            if old := self._find_files(source, name, entry.fingerprint, find_table):
                whole_files = old.select_file_rows(set(entry.paths))
            recorded = RowRanges.decode(entry.row_ranges)
            covered = RowRanges.decode(entry.covered_row_ranges)
            repeated = covered.subtract_rows(covered.subtract_rows(requested))
            row_ids = RowRanges.from_union([recorded.subtract_rows(whole_files), repeated])
            if requested.is_disjoint(row_ids):
                may_be_unrecorded = is_new_build and entry.row_id_checksum is None
                is_part, is_extension = may_be_unrecorded and requested.is_subset(recorded), False
            else:
                is_part = requested.is_subset(row_ids if repeated.row_count else recorded)
                is_extension = row_ids.is_subset(requested)
                if is_part and is_extension and repeated.row_count in (0, covered.row_count):
                    return True
            if is_part or is_extension:
                empty = Exclusions(source.fingerprint)
                moved = self._transfer_exclusions(source, empty, {key: entry}, find_table).ranges
                if not (requested if is_part else row_ids).is_subset(moved):
                    ambiguous_fingerprint = entry.fingerprint
        if ambiguous_fingerprint:
            raise ConfigurationError(
                f"excluded_row_ids repeats IDs that the job has for the index "
                f"{ambiguous_fingerprint}, which are other rows in its current index "
                f"{source.fingerprint}. The earlier rows "
                "stay excluded, so omit their IDs. To exclude the current rows with those IDs, "
                "pass the output of compile_excluded_row_ids"
            )
        return False
