"""What a `Loader` opens once and passes to each of its runs."""

import os
from collections.abc import Callable, Mapping
from contextlib import ExitStack
from typing import Any

from msgspec.structs import replace

from exactstream.batch import BatchFormat
from exactstream.checkpoint.exclusions import extend_exclusions
from exactstream.checkpoint.takedowns import check_takedowns
from exactstream.coordination.transport.network import start_coordinator_process
from exactstream.index.deletion.exclusions import ExclusionRequest
from exactstream.ipc.child_process import ChildProcess
from exactstream.options import BalanceOptions, LoaderOptions, Source
from exactstream.order.batch_sizes import apply_targets
from exactstream.order.defaults import choose_split_count
from exactstream.order.settings import JobSettings
from exactstream.pipeline.collation import Collator
from exactstream.pipeline.launcher import PipelineLauncher
from exactstream.pipeline.settings import PipelineSettings
from exactstream.runtime import configuration
from exactstream.runtime.balance import create_padding_item, describe_balance
from exactstream.runtime.corpora import describe_corpora
from exactstream.runtime.sources import check_token_sources, describe_source, open_sources
from exactstream.storage import Location, open_store
from exactstream.validation import check_integer


class LoaderResources:
    """Starts the child processes, and opens the indexes and the checkpoint store.

    `job` lacks `sources` and `default_split_count`, which depend on the indexes. `pipeline.job`
    has them. The keyword arguments are those of `Loader`.
    """

    def __init__(
        self,
        job: JobSettings,
        sources: Mapping[str, Source],
        topology: configuration.Topology,
        options: LoaderOptions,
        *,
        transform: Callable[..., Any] | None,
        collate: Callable[[list[Any]], Any] | None,
        balance: BalanceOptions | None,
        prefetch_rows: int | None,
        checkpoint_location: Location | None,
        saves_checkpoints: bool,
        supersede: bool,
    ) -> None:
        self.topology = topology
        self.options = options
        self.saves_checkpoints = saves_checkpoints
        self.supersede = supersede
        self.checkpoint_store = None
        self.balance = balance
        self.balance_settings = describe_balance(balance, job.packing, collate)
        caller = configuration.create_transform_caller(
            transform, job.packing, options.transform, sources
        )
        with ExitStack() as cleanup:
            self._coordinator = start_coordinator_process(topology.worker, topology.worker_count)
            cleanup.callback(self._close_unused_coordinator)
            self.launcher = PipelineLauncher(
                caller,
                options,
                topology.replica_index,
                topology.replica_count,
                has_remote_source=any(
                    "://" in f"{s.index_location} {s.data_location}" for s in sources.values()
                ),
            )
            cleanup.callback(self.launcher.close)
            if checkpoint_location is not None:
                self.checkpoint_store = open_store(checkpoint_location, options.storage)
                cleanup.callback(self.checkpoint_store.close)
            writable_store = self.checkpoint_store if saves_checkpoints else None
            indexes = open_sources(sources, options, topology, writable_store)
            for index in indexes.values():
                cleanup.callback(index.close)
            if job.packing and transform is None:
                check_token_sources(
                    indexes[name] for name, source in sources.items() if source.transform is None
                )
            self.exclusion_requests = requests = {
                name: ExclusionRequest.from_arguments(s.excluded_paths, s.excluded_row_ids)
                for name, s in sources.items()
            }
            source_settings = tuple(
                describe_source(
                    name, source, indexes[name], requests[name].compute_key(), transform is not None
                )
                for name, source in sources.items()
            )
            max_batch_size = max(apply_targets(job).batch_sizes)
            split_count = choose_split_count(max_batch_size, source_settings, job.packing)
            job = replace(job, sources=source_settings, default_split_count=split_count)
            # Otherwise rank 0 resolves the exclusions, and sends them with each assignment.
            if checkpoint_location is None:
                corpora = describe_corpora(indexes, requests)
                _, exclusions = extend_exclusions(None, job, {}, corpora)
                check_takedowns(None, job, exclusions, corpora)
                indexes = {n: index.exclude_rows(exclusions.get(n)) for n, index in indexes.items()}
            self.pipeline = PipelineSettings(
                job,
                topology.rank,
                topology.world_size,
                indexes,
                None if prefetch_rows is None else check_integer("prefetch_rows", prefetch_rows, 0),
                options.prefetch,
                caller is not None,
                options.lists_as_numpy,
                topology.replica_count,
                first_item_number=0 if saves_checkpoints else None,
                checkpoint_location=writable_store.unredacted_location if writable_store else "",
            )
            self.batch_format = BatchFormat.from_arguments(
                collate, balance, create_padding_item(balance, job.packing)
            )
            self.collator = Collator(collate, self.batch_format) if collate else None
            self.close = cleanup.pop_all().close

    def list_index_locations(self) -> tuple[bytes, ...]:
        """Return the value of `RunSettings.index_locations`."""
        indexes = self.pipeline.indexes.values() if self.checkpoint_store else ()
        return tuple(os.fsencode(index.location) for index in indexes)

    def take_coordinator_process(self) -> ChildProcess | None:
        """Return the process for a new run's coordinator, if it needs one."""
        process, self._coordinator, topology = self._coordinator, None, self.topology
        return process or start_coordinator_process(topology.worker, topology.worker_count)

    def _close_unused_coordinator(self) -> None:
        """A run closes the process that it took, which may serve other ranks after `close`."""
        if self._coordinator:
            self._coordinator.close()
