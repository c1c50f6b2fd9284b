"""Keeps the takedowns that a job has seen, so that no other index delivers their rows to it.

A *record* describes the erased rows of one index location. A *result* lists those that one build of
another location has, so that a resume searches no build again. An *approval* says that a source's
exclusions cover a set of records, so that its workers may save rows.
See journal/takedown-records.md.
"""

from collections.abc import Callable, Mapping
from enum import Enum, auto
from functools import cache, partial

from exactstream.checkpoint.encoding import compute_checksum, encode_object, read_object
from exactstream.checkpoint.names import TAKEDOWN_DIRECTORY, is_own_name
from exactstream.checkpoint.resume.corpora import CorpusFiles, JobExclusions, RecordedRows
from exactstream.order.settings import JobSettings, SourceSettings
from exactstream.storage import Store
from exactstream.threads import map_requests

UnwrittenObjects = dict[str, Callable[[], bytes]]
"""By name, a `partial` that returns each object. The coordinator process calls it in rank 0."""

_RESULT_PREFIX = f"{TAKEDOWN_DIRECTORY}/results/"


class TakedownTiming(Enum):
    """When a resume checks the takedowns. A large mixture needs a request for each source."""

    IMMEDIATE = auto()
    DEFERRED = auto()  # While the workers prefetch, and before the start record of a static run.
    OMITTED = auto()  # For a standby of an elastic launch, which has passed the check.


def get_takedown_name(record_key: str) -> str:
    return f"{TAKEDOWN_DIRECTORY}/{record_key}"


def _get_approval_name(source: SourceSettings, record_names: list[str]) -> str:
    key = (source.fingerprint, source.selection_key, source.exclusion_key, record_names)
    return f"{TAKEDOWN_DIRECTORY}/approvals/{compute_checksum(repr(key).encode())}"


def is_approved(store: Store, source: SourceSettings) -> bool:
    """Return whether a launch has found that `source` has no row of any record in `store`."""
    names = {info.name for info in store.list_objects(TAKEDOWN_DIRECTORY)}
    record_names = sorted(filter(is_own_name, names))
    return not record_names or _get_approval_name(source, record_names) in names


def check_takedowns(
    store: Store | None,
    settings: JobSettings,
    exclusions: JobExclusions,
    corpora: Mapping[str, CorpusFiles],
) -> UnwrittenObjects:
    """Check the sources against all takedowns, and return the objects that `store` lacks.

    Raises:
        DataError: A source does not exclude a row that a takedown has erased, from its own index,
            from that of another source, or from one that has a record in `store`.
    """
    sources = [source for source in settings.sources if source.name in corpora]
    if not sources:
        return {}
    is_concurrent = store is None or store.has_high_latency
    stored_names: set[str] = set()
    own_keys: dict[str, str] = {}

    def list_stored_names() -> None:
        infos = store.list_objects(TAKEDOWN_DIRECTORY) if store else ()
        stored_names.update(info.name for info in infos)

    def check_own_index(source: SourceSettings) -> None:
        files = corpora[source.name]
        own_keys[source.name] = files.check_erased_rows(source, exclusions.get(source.name))

    tasks: list[Callable[[], None]] = [list_stored_names]
    tasks += (partial(check_own_index, source) for source in sources)
    map_requests(lambda task: task(), tasks, is_concurrent=is_concurrent)
    unwritten: UnwrittenObjects = {
        get_takedown_name(key): partial(cache(corpora[name].encode_takedown_record))
        for name, key in own_keys.items()
        if key and get_takedown_name(key) not in stored_names
    }
    record_names = sorted([*filter(is_own_name, stored_names), *unwritten])

    @cache
    def read_record(name: str) -> bytes:
        return store.read_object(name) if store and name in stored_names else unwritten[name]()

    def check_other_records(source: SourceSettings) -> None:
        files, own_key = corpora[source.name], own_keys[source.name]
        if not (names := [name for name in record_names if name != get_takedown_name(own_key)]):
            return
        name = _RESULT_PREFIX + compute_checksum(
            repr((source.fingerprint, own_key, names)).encode()
        )
        if store and name in stored_names:
            rows = read_object(store, name, RecordedRows)
        else:
            prefix = f"{store.location}/" if store else ""
            rows = files.find_recorded_rows(source, {prefix + n: read_record(n) for n in names})
            unwritten[name] = partial(encode_object, rows)
        files.check_recorded_rows(source, exclusions.get(source.name), rows)

    used_sources = [source for source in sources if source.is_used]
    map_requests(check_other_records, used_sources, is_concurrent=is_concurrent)
    if record_names and settings.packing:  # Only such a job saves rows.
        approvals = {_get_approval_name(source, record_names) for source in used_sources}
        unwritten |= dict.fromkeys(approvals - stored_names, partial(bytes))
    return unwritten


def write_takedown_objects(store: Store, objects: UnwrittenObjects) -> None:
    def write_object(name: str) -> None:
        store.write_object(name, objects[name]())

    map_requests(write_object, list(objects), is_concurrent=store.has_high_latency)


def copy_takedown_records(source: Store, target: Store) -> None:
    """Give a fork the records of its original."""
    names = {info.name for info in source.list_objects(TAKEDOWN_DIRECTORY)}
    names.difference_update(info.name for info in target.list_objects(TAKEDOWN_DIRECTORY))
    objects = {name: partial(source.read_object, name) for name in filter(is_own_name, names)}
    write_takedown_objects(target, dict(objects))
