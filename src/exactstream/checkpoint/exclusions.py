"""Keeps a job's exclusions in its commit log, where rollbacks and forks cannot lose them.

Every log record refers to one object with all exclusions that any run has started with.
"""

from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from exactstream.checkpoint.corpora import CorpusFiles
from exactstream.checkpoint.encoding import (
    ObjectReference,
    compute_checksum,
    encode_object,
    read_referenced_object,
)
from exactstream.checkpoint.names import EXCLUSION_DIRECTORY
from exactstream.checkpoint.records import LogRecord
from exactstream.order.state import Exclusions, JobSettings
from exactstream.storage import Store

JobExclusions = dict[str, Exclusions]  # By source name.


def read_exclusions(
    store: Store, last: LogRecord | None, expected: JobExclusions | None = None
) -> JobExclusions:
    """Return the exclusions as of record `last`. If they equal `expected`, nothing is read."""
    if last is None or last.exclusions is None:
        return {}
    if expected and compute_checksum(encode_object(expected)) == last.exclusions.checksum:
        return expected
    return read_referenced_object(store, last.exclusions, JobExclusions)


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
    settings: JobSettings, recorded: JobExclusions, corpora: Mapping[str, CorpusFiles]
) -> tuple[JobSettings, JobExclusions]:
    """Add the loader's exclusions to `recorded`. Also return `settings` with the keys of all.

    Raises:
        ConfigurationError: A path or a row ID is not in its source's index.
    """
    exclusions, sources = dict(recorded), []
    for source in settings.sources:
        name = source.name
        if name in corpora and (source.exclusion_key or name in recorded):
            exclusions[name] = corpora[name].extend_exclusions(source, recorded.get(name))
            source = replace(source, exclusion_key=compute_exclusion_key(exclusions[name]))
        sources.append(source)
    return replace(settings, sources=tuple(sources)), dict(sorted(exclusions.items()))


def list_extended_sources(recorded: JobExclusions, exclusions: JobExclusions) -> list[str]:
    """Return the sources of which `exclusions` has rows that `recorded` lacks."""
    keys = {name: compute_exclusion_key(value) for name, value in exclusions.items()}
    return [name for name, key in keys.items() if key != compute_exclusion_key(recorded.get(name))]


def compute_exclusion_key(exclusions: Exclusions | None) -> str:
    """Return a value that depends on the excluded rows, but not on where their lists are stored."""
    if exclusions is None:
        return ""
    checksums = [header.checksum for header in exclusions.compiled_lists]
    return compute_checksum(msgspec.msgpack.encode((exclusions.row_ranges, checksums)))
