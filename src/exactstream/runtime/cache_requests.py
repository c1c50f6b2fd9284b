"""Tells a worker's pipeline when to save its row cache."""

import dataclasses
import threading
from collections.abc import Callable

from exactstream.checkpoint.row_cache import SplitCache
from exactstream.order.steps import StepBoundary
from exactstream.pipeline.prefetcher import PipelineSettings
from exactstream.pipeline.row_cache.chunks import RowCacheSettings
from exactstream.pipeline.row_cache.writer import CacheCommand, CacheRelease, CacheRequest
from exactstream.pipeline.transform_fingerprint import compute_transform_fingerprint
from exactstream.runtime.launch import LoaderResources

_CLOSE_SECONDS = 3.0  # About what the cache saves the next run.


class CacheRequests:
    """Tells the pipeline to save its row cache with each checkpoint.

    Any thread may call the methods. Only `wait_for_cache` blocks, and no commit waits for it.
    """

    def __init__(
        self, resources: LoaderResources, send_command: Callable[[CacheCommand], None]
    ) -> None:
        self._resources = resources
        self._send_command = send_command
        self._is_writer = (
            resources.saves_checkpoints
            and resources.topology.replica_index == 0
            and resources.options.prefetch.row_cache is not False
        )
        self._saved_step = self._finished_step = -1
        self._change = threading.Condition()

    def add_settings(
        self, pipeline: PipelineSettings, splits: list[SplitCache]
    ) -> PipelineSettings:
        """Return `pipeline` with the cache's settings and the assignment's `splits`."""
        store, options = self._resources.checkpoint_store, self._resources.options
        if store is None or options.prefetch.row_cache is False:
            return pipeline
        is_saved = self._resources.saves_checkpoints and options.prefetch.row_cache
        pool = pipeline.transform_pool if pipeline.job.packing else None
        fingerprint = compute_transform_fingerprint(pool.caller) if pool else 0
        settings = RowCacheSettings(store.location, options.storage, is_saved, splits, fingerprint)
        return dataclasses.replace(pipeline, row_cache=settings)

    def request_cache(self, run_number: int, boundary: StepBoundary) -> None:
        if self._is_writer:
            self._send_command(CacheRequest(run_number, boundary))

    def finish_checkpoint(self, step: int, is_saved: bool) -> None:
        if self._is_writer:
            self._saved_step = step if is_saved else self._saved_step
            self._send_command(CacheRelease(step))

    def finish_request(self, step: int) -> None:
        with self._change:
            self._finished_step = step
            self._change.notify_all()

    def wait_for_cache(self) -> None:
        """Wait briefly until the cache of the last saved checkpoint is written."""
        if self._finished_step < (step := self._saved_step):
            self._send_command(CacheRelease(step, is_closing=True))
            with self._change:
                self._change.wait_for(lambda: self._finished_step >= step, _CLOSE_SECONDS)
