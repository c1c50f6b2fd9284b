"""Builds what a run needs to find its coordinator and its checkpoints."""

import os
import secrets
import time
from collections import Counter
from functools import partial

import xxhash

from exactstream.checkpoint.run_log import RunLog, RunLogSettings
from exactstream.checkpoint.takedowns import TakedownTiming
from exactstream.coordination.messages import RunSettings
from exactstream.coordination.transport.rendezvous import (
    SUBKEY_SEPARATOR,
    WRITER_KEY_PREFIX,
    Rendezvous,
    StoreRendezvous,
)
from exactstream.errors import ConfigurationError
from exactstream.options import LoaderOptions
from exactstream.runtime.corpora import MAX_UNLISTED_SOURCE_COUNT, describe_corpora
from exactstream.runtime.launch.environment import detect_launch_id, find_group_position
from exactstream.runtime.launch.process_group import find_process_group_rendezvous
from exactstream.runtime.launch.volume_check import check_volume, record_volume
from exactstream.runtime.resources import LoaderResources
from exactstream.storage import Store, open_store
from exactstream.storage.locations import compute_storage_key

# Tells apart the loaders without checkpoints that a worker opens for the same corpus.
_reader_counts: Counter[tuple[str, int]] = Counter()


def create_rendezvous(resources: LoaderResources, settings: RunSettings) -> Rendezvous:
    """Return the rendezvous of a new run. Call this once per run."""
    subkey = ""
    if settings.worker_count > 1 and not settings.saves_checkpoints:
        corpus, _ = reader = _identify_reader(resources)
        _reader_counts[reader] += 1
        subkey = SUBKEY_SEPARATOR + _compute_key(f"{corpus} {_reader_counts[reader]}")
    rendezvous = choose_rendezvous(settings, resources.options, resources.checkpoint_store, subkey)
    return rendezvous._replace(supersede=resources.supersede)


def release_subkey(resources: LoaderResources) -> None:
    """Decrement `_reader_counts` after a `LaunchError`: the failed worker never incremented it."""
    if not resources.saves_checkpoints:
        _reader_counts[_identify_reader(resources)] -= 1


def choose_rendezvous(
    settings: RunSettings, options: LoaderOptions, store: Store | None, subkey: str = ""
) -> Rendezvous:
    """Choose where rank 0 publishes its address, or raise `ConfigurationError` if nowhere."""
    worker_count = settings.worker_count
    identity = detect_launch_id(worker_count) if worker_count > 1 else "single worker"
    in_store = in_checkpoints = None
    if store is not None:
        prefix = WRITER_KEY_PREFIX if settings.saves_checkpoints else ""
        in_store = StoreRendezvous(store, prefix + _compute_key(identity) + subkey)
        in_checkpoints = in_store if settings.saves_checkpoints else None
    if worker_count == 1:
        return Rendezvous(None, None, in_checkpoints)
    if store is not None and (in_checkpoints or options.rendezvous_location is not None):
        identity += f" {store.location}"  # Other jobs may use the same location or process group.
    key = _compute_key(identity) + subkey
    if options.rendezvous_location is not None:
        in_store = StoreRendezvous(open_store(options.rendezvous_location, options.storage), key)
    elif not in_checkpoints and (in_group := find_process_group_rendezvous(key)):
        return Rendezvous(in_process_group=in_group)  # A read-only loader then writes nothing.
    if in_store is None:
        raise ConfigurationError(
            f"the workers of world_size={settings.world_size} cannot find each "
            "other: pass checkpoint_location, initialize torch.distributed or jax.distributed "
            "first, or set LoaderOptions.rendezvous_location"
        )
    in_group = find_process_group_rendezvous(key, min_group_size=worker_count)
    storage_key = compute_storage_key(options.storage)
    return Rendezvous(in_store, in_group, in_checkpoints, storage_key=storage_key)


def _identify_reader(resources: LoaderResources) -> tuple[str, int]:
    topology = resources.topology
    launch_id = detect_launch_id(topology.worker_count)
    fingerprints = [source.fingerprint for source in resources.pipeline.job.sources]
    corpus = f"{launch_id} {fingerprints} {topology.world_size} {topology.replica_count}"
    # With one worker per process, another mesh can give the process another worker index.
    group_rank, group_size = find_group_position() or (0, 0)
    return corpus, group_rank if group_size == topology.worker_count else topology.worker


def _compute_key(identity: str) -> str:
    return xxhash.xxh3_64_hexdigest(os.fsencode(identity))


def create_run_log(resources: LoaderResources, settings: RunSettings) -> RunLog | None:
    if resources.checkpoint_store is None:
        return None
    timing = TakedownTiming.DEFERRED if resources.saves_checkpoints else TakedownTiming.IMMEDIATE
    log_settings = create_run_log_settings(resources, settings, secrets.token_hex(16), timing)
    return RunLog(resources.checkpoint_store, log_settings)


def create_run_log_settings(
    resources: LoaderResources, settings: RunSettings, writer_id: str, timing: TakedownTiming
) -> RunLogSettings:
    """`timing` applies only to a large mixture."""
    assert resources.checkpoint_store
    corpora = describe_corpora(resources.pipeline.indexes, resources.exclusion_requests)
    indexes = list(resources.pipeline.indexes.values())
    return RunLogSettings(
        settings.job,
        settings.world_size,
        writer_id,
        time.time(),
        settings.requested_checkpoint_id,
        resources.options.retained_checkpoint_count,
        corpora,
        resources.supersede and resources.saves_checkpoints and resources.topology.worker == 0,
        partial(check_volume, resources.checkpoint_store, indexes),
        partial(record_volume, resources.checkpoint_store, indexes),
        settings.requested_step,
        timing if len(indexes) > MAX_UNLISTED_SOURCE_COUNT else TakedownTiming.IMMEDIATE,
        not resources.saves_checkpoints,
    )
