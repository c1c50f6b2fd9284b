"""Collects the counters of a run from its threads and its pipeline process."""

from exactstream.ipc.shared_queue import PipelineStatus
from exactstream.metrics import LoaderMetrics
from exactstream.pipeline.client import PipelineClient
from exactstream.pipeline.prefetcher import PipelineSettings
from exactstream.reading.statistics import sum_statistics
from exactstream.runtime.run import Run


def collect_metrics(run: Run, settings: PipelineSettings) -> LoaderMetrics:
    if not run.is_started:
        return LoaderMetrics()
    prefetcher, local = run.prefetcher, sum_statistics(settings.indexes.values())
    child = prefetcher.read_status() if isinstance(prefetcher, PipelineClient) else PipelineStatus()
    return LoaderMetrics(
        step=run.boundary.step,
        row_count=run.row_count,
        bad_row_count=run.bad_row_count,
        filtered_row_count=sum(run.boundary.filtered_row_counts.values()),
        startup_seconds=run.startup_seconds,
        stall_seconds=run.stall_seconds,
        queued_batch_count=prefetcher.step_count,
        prefetched_row_count=prefetcher.item_count,
        prefetched_byte_count=prefetcher.byte_count,
        reread_byte_count=prefetcher.reread_byte_count,
        bytes_read=local.bytes_read + child.bytes_read,
        request_count=local.request_count + child.request_count,
        retry_count=local.retry_count + child.retry_count,
        hedge_count=local.hedge_count + child.hedge_count,
        saved_checkpoint_count=run.saver.saved_count,
        failed_checkpoint_count=run.saver.failed_count,
        last_checkpoint_seconds=run.saver.last_latency_seconds,
        background_cpu_seconds=run.thread_timer.measure_seconds(),
        pipeline_cpu_seconds=child.cpu_nanoseconds / 1e9,
        transform_seconds=sum(monitor.table.sum_call_seconds() for monitor in run.call_monitors),
        slow_transform_count=sum(monitor.slow_call_count for monitor in run.call_monitors),
    )
