"""Keeps a job's exclusions in its commit log, where rollbacks and forks cannot lose them.

Every log record refers to one object with all exclusions that any run has started with. They
identify rows by file and row index, so they apply to every source and build that has those rows.
"""

from collections.abc import Mapping
from functools import cache, partial
from itertools import compress

import msgspec
from msgspec.structs import replace

from exactstream.checkpoint.encoding import (
    ObjectReference,
    compute_checksum,
    encode_object,
    read_object,
    read_referenced_object,
)
from exactstream.checkpoint.manifest import Manifest
from exactstream.checkpoint.names import EXCLUSION_DIRECTORY
from exactstream.checkpoint.records import LogRecord
from exactstream.checkpoint.resume.corpora import CorpusFiles, JobExclusions, find_file_table
from exactstream.errors import ConfigurationError
from exactstream.order.settings import JobSettings, SourceSettings
from exactstream.order.state import Exclusions
from exactstream.storage import Store
from exactstream.threads import map_requests

_FORMAT_2_HEADER = b"exactstream 2 "


def get_inactive_key(source_name: str, fingerprint: str) -> str:
    """Return the key in `JobExclusions` for a build that a source has read, but does not now."""
    return f"{source_name} (index {fingerprint})"


def read_exclusions(
    store: Store, last: LogRecord | None, expected: JobExclusions | None = None
) -> JobExclusions:
    """Return the exclusions as of record `last`. If they equal `expected`, nothing is read."""
    if last is None or last.exclusions is None:
        return {}
    if expected and compute_checksum(encode_object(expected)) == last.exclusions.checksum:
        return expected
    return read_referenced_object(store, last.exclusions, JobExclusions)


def list_format_2_exclusions(store: Store) -> list[str]:
    """Return the names of the objects from before exclusions applied to all sources."""

    def has_format_2(name: str) -> bool:
        return store.read_range(name, 0, len(_FORMAT_2_HEADER)) == _FORMAT_2_HEADER

    infos = store.list_objects(EXCLUSION_DIRECTORY)
    names = [name for name, size in infos if size >= len(_FORMAT_2_HEADER)]
    return list(
        compress(names, map_requests(has_format_2, names, is_concurrent=store.has_high_latency))
    )


def _read_division(store: Store | None) -> JobExclusions:
    """Return each source's last exclusions of format 2, which may divide an index between them."""
    if store is None:
        return {}
    versions = [read_object(store, name, JobExclusions) for name in list_format_2_exclusions(store)]
    entries = (item for version in versions for item in version.items())
    return dict(sorted(entries, key=lambda item: item[1].max_row_count))


def _select_other_parts(division: JobExclusions, source: SourceSettings) -> JobExclusions:
    """Return the other sources' entries of `division`, if `source` has one on its build."""
    if source.name not in division or division[source.name].fingerprint != source.fingerprint:
        return {}
    others = (item for item in division.items() if item[0] != source.name)
    return {get_inactive_key(name, entry.fingerprint): entry for name, entry in others}


def write_exclusions(
    store: Store, last: LogRecord | None, exclusions: JobExclusions
) -> ObjectReference | None:
    """Store `exclusions`, unless record `last` has them. The next record takes the result."""
    if not exclusions:
        return None
    checksum = compute_checksum(data := encode_object(exclusions))
    reference = ObjectReference(f"{EXCLUSION_DIRECTORY}/{checksum}", checksum)
    if last is None or last.exclusions != reference:
        store.write_object(reference.name, data)
    return reference


def extend_exclusions(
    store: Store | None,
    settings: JobSettings,
    recorded: JobExclusions,
    corpora: Mapping[str, CorpusFiles],
    manifest: Manifest | None = None,
) -> tuple[JobSettings, JobExclusions]:
    """Add the loader's exclusions to `recorded`. Also return `settings` with the keys of all.

    A source that ran up to `manifest` inherits only what the job has excluded since. An ordinary
    resume therefore compares no file tables. Sources with exclusions of format 2 keep their rows.

    Raises:
        ConfigurationError: A path or a row ID is not in its source's index, an exclusion cannot be
            converted to a source's build, a source has no row left, or a subset has edited files.
    """
    exclusions, find_table = dict(recorded), partial(find_file_table, store)
    saved_sources = manifest.settings_changes[-1].settings.sources if manifest else ()
    saved = {source.name: manifest.state.exclusions for source in saved_sources if manifest}
    sources = list(settings.sources)
    pending_sources = [source for source in sources if source.name in corpora]
    try:
        while pending_sources:
            # A source that shares a list location is refused until another has added its own list.
            retried_sources, pending_sources = pending_sources, []
            for source in retried_sources:
                _activate_build(exclusions, name := source.name, source.fingerprint)
                try:
                    if source.exclusion_key or name in exclusions:
                        entry = corpora[name].extend_exclusions(source, exclusions, find_table)
                        exclusions[name] = entry
                except ConfigurationError:
                    pending_sources.append(source)
                    if pending_sources == retried_sources:
                        raise
        requested, read_division = dict(exclusions), cache(partial(_read_division, store))
        for index, source in enumerate(sources):
            if (name := source.name) in corpora and requested:
                exempt = saved.get(name, {})
                others = (item for item in requested.items() if item[0] != name)
                if name in recorded and not all(e.has_same_rows(exempt.get(k)) for k, e in others):
                    exempt = _select_other_parts(read_division(), source) | exempt
                entry = corpora[name].inherit_exclusions(source, requested, exempt, find_table)
                if name in exclusions or entry != Exclusions(source.fingerprint):
                    exclusions[name] = entry
                    sources[index] = replace(source, exclusion_key=compute_exclusion_key(entry))
            if name in corpora and name not in saved and source.is_used:
                paths = exclusions[name].paths if name in exclusions else ()
                corpora[name].check_token_headers(paths)
            if name in corpora and name not in saved and not source.allow_repeated_rows:
                _check_edited_paths(corpora[name].list_edited_paths(source), exclusions.get(name))
        started_names = manifest.state.phase.settings_by_name if manifest else {}
        known_names = {*recorded, *started_names}
        used_names = {s.name for s in manifest.settings.sources if s.is_used} if manifest else ()
        starting = [
            s
            for s in sources
            if not (s.added_after or s.allow_repeated_rows or s.name in used_names)
        ]
        for source in sources:
            if source.added_after and (name := source.name) in corpora:
                compared = starting if name in started_names else sources
                if name not in started_names or source.is_used:
                    corpora[name].check_added_rows(source, compared)
            if (name := source.name) in corpora and source.is_used:
                accepted = recorded if name in known_names else {}
                corpora[name].check_equal_files(source, exclusions, accepted)
    except ConfigurationError as error:
        raise ConfigurationError(f"source {name!r}: {error}") from None
    return replace(settings, sources=tuple(sources)), dict(sorted(exclusions.items()))


def _check_edited_paths(edited_paths: list[str], exclusions: Exclusions | None) -> None:
    if paths := sorted(set(edited_paths).difference(exclusions.paths if exclusions else ())):
        raise ConfigurationError(
            f"{len(paths)} files were edited or resharded after an earlier build of the index, so "
            f"their rows may have been in another subset. Add {paths[:10]} to excluded_paths, or "
            "pass Source(allow_repeated_rows=True) if the model has not used an earlier build. If "
            "their build warned of deleted files, repeat it with the confirm_deletions it names"
        )


def _activate_build(exclusions: JobExclusions, source_name: str, fingerprint: str) -> None:
    """Make the entry under `source_name` that of `fingerprint`, and keep that of another build."""
    if (entry := exclusions.get(source_name)) and entry.fingerprint != fingerprint:
        exclusions[get_inactive_key(source_name, entry.fingerprint)] = exclusions.pop(source_name)
    if entry := exclusions.pop(get_inactive_key(source_name, fingerprint), None):
        exclusions[source_name] = entry


def relocate_compiled_lists(earlier: JobExclusions, current: JobExclusions) -> JobExclusions:
    """Return `earlier` with each compiled list at the location that `current` has for it."""
    headers = {h.checksum: h for entry in current.values() for h in entry.compiled_lists}
    return {
        key: replace(e, compiled_lists=tuple(headers.get(h.checksum, h) for h in e.compiled_lists))
        for key, e in earlier.items()
    }


def compute_exclusion_key(exclusions: Exclusions | None) -> str:
    """Return a value that depends on the excluded rows, but not on where their lists are stored."""
    if exclusions is None:
        return ""
    checksums = [header.checksum for header in exclusions.compiled_lists]
    return compute_checksum(msgspec.msgpack.encode((exclusions.row_ranges, checksums)))
