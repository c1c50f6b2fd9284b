"""Collects the counters of a run from its threads and its pipeline process."""

from collections.abc import Iterable
from dataclasses import replace

from exactstream.index import Index
from exactstream.metrics import LoaderMetrics
from exactstream.pipeline.settings import PipelineSettings
from exactstream.pipeline.step_queue import PipelineStatus
from exactstream.reading.statistics import sum_statistics
from exactstream.runtime.static.run import Run
from exactstream.transform.call_monitor import CallMonitor


def collect_metrics(run: Run, settings: PipelineSettings) -> LoaderMetrics:
    if not run.lifecycle.is_started:
        return LoaderMetrics()
    delivery, step_queue = run.delivery, run.delivery.step_queue
    item_count, byte_count = step_queue.measure_prefetch()
    exchange = run.stage.exchange
    metrics = replace(
        run.collect_metrics(delivery),
        step=delivery.boundary.step,
        filtered_row_count=sum(delivery.boundary.filtered_row_counts.values()),
        queued_batch_count=step_queue.step_count,
        prefetched_row_count=item_count,
        prefetched_byte_count=byte_count,
        token_counts=step_queue.get_token_counts(),
        received_byte_count=exchange.fetcher.received_byte_count if exchange else 0,
        relayed_byte_count=exchange.fetcher.relayed_byte_count if exchange else 0,
        stall=run.get_stall(),
    )
    status = step_queue.get_status()
    return add_pipeline_metrics(metrics, status, settings.indexes.values(), run.call_monitors)


def add_pipeline_metrics(
    metrics: LoaderMetrics,
    status: PipelineStatus,
    indexes: Iterable[Index],
    monitors: list[CallMonitor],
) -> LoaderMetrics:
    local = sum_statistics(indexes)
    return replace(
        metrics,
        reread_byte_count=status.reread_byte_count,
        bytes_read=local.bytes_read + status.bytes_read,
        request_count=local.request_count + status.request_count,
        retry_count=local.retry_count + status.retry_count,
        hedge_count=local.hedge_count + status.hedge_count,
        pipeline_cpu_seconds=status.cpu_nanoseconds / 1e9,
        transform_seconds=sum(monitor.table.sum_call_seconds() for monitor in monitors),
        slow_transform_count=sum(monitor.slow_call_count for monitor in monitors),
    )
