"""Exports `Loader.get_metrics()` to Prometheus."""

from collections.abc import Iterator

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from exactstream.loader import Loader

# A field of `LoaderMetrics`, its exported name and its help text.
_COUNTERS = (
    ("row_count", "rows", "Rows or packed sequences delivered."),
    ("bad_row_count", "bad_rows", "Bad rows that consumed steps have passed."),
    ("filtered_row_count", "filtered_rows", "Rows that a filter rejected."),
    ("stall_seconds", "stall_seconds", "Time spent waiting for batches after the first."),
    ("bytes_read", "read_bytes", "Bytes read from the data and index locations."),
    ("reread_byte_count", "reread_bytes", "Bytes read again because of the memory budget."),
    ("request_count", "requests", "Storage requests, including retries and hedged requests."),
    ("retry_count", "retries", "Retried storage requests."),
    ("hedge_count", "hedged_requests", "Hedged storage requests."),
    ("saved_checkpoint_count", "saved_checkpoints", "Committed checkpoints."),
    ("failed_checkpoint_count", "failed_checkpoints", "Checkpoints refused or of unknown outcome."),
    ("background_cpu_seconds", "background_cpu_seconds", "CPU time of threads in the trainer."),
    ("pipeline_cpu_seconds", "pipeline_cpu_seconds", "CPU time of the pipeline process."),
    ("transform_seconds", "transform_seconds", "Duration of finished transform calls."),
    ("slow_transform_count", "slow_transforms", "Transform calls of over a second."),
    ("received_byte_count", "received_bytes", "Bytes of items received from other workers."),
    ("relayed_byte_count", "relayed_bytes", "Bytes of items received through the coordinator."),
)
_GAUGES = (
    ("step", "step", "Steps consumed, including those before the resume."),
    ("startup_seconds", "startup_seconds", "Time from construction to the first batch."),
    ("queued_batch_count", "queued_batches", "Batches available without waiting."),
    ("prefetched_row_count", "prefetched_rows", "Rows in memory that are not yet delivered."),
    ("prefetched_byte_count", "prefetched_bytes", "Estimated size of the prefetched rows."),
    ("last_checkpoint_seconds", "last_checkpoint_seconds", "Latency of the last saved checkpoint."),
    ("idle_fraction", "idle_fraction", "Share of all ranks' time spent on uneven batches."),
)
# Fields of `Stall`. They are exported only while the job is stalled.
_STALL_GAUGES = (
    ("seconds", "job_stall_seconds", "Duration of the job's current stall."),
    ("read_seconds", "job_stall_read_seconds", "Duration so far of the read that stalls the job."),
)


class LoaderCollector(Collector):
    """Reads a loader's metrics at each scrape. Register it with a `CollectorRegistry`.

    Args:
        loader: Its `rank` and `replica_index` become the labels of each metric.

    Example:
        prometheus_client.REGISTRY.register(LoaderCollector(loader))
    """

    def __init__(self, loader: Loader) -> None:
        self._loader = loader

    def collect(self) -> Iterator[Metric]:
        """Yield the current counters and gauges. The registry calls this at each scrape."""
        metrics = self._loader.get_metrics()
        labels = {"rank": str(self._loader.rank), "replica": str(self._loader.replica_index)}
        for family_type, entries in (CounterMetricFamily, _COUNTERS), (GaugeMetricFamily, _GAUGES):
            for field_name, name, help_text in entries:
                family = family_type(f"exactstream_{name}", help_text, labels=list(labels))
                if (value := getattr(metrics, field_name)) is not None:
                    family.add_metric(list(labels.values()), value)
                yield family
        tokens = CounterMetricFamily(
            "exactstream_tokens", "Packed tokens, without padding.", labels=[*labels, "source"]
        )
        for source_name, token_count in metrics.token_counts.items():
            tokens.add_metric([*labels.values(), source_name], token_count)
        yield tokens
        for field_name, name, help_text in _STALL_GAUGES:
            names = [*labels, "cause", "cause_rank", "cause_host", "subject"]
            gauge = GaugeMetricFamily(f"exactstream_{name}", help_text, labels=names)
            if (stall := metrics.stall) and (value := getattr(stall, field_name)) is not None:
                # Each subject is a new time series, so only one rank exports it.
                subject = stall.subject if stall.rank == self._loader.rank else ""
                values = [*labels.values(), stall.cause, str(stall.rank), stall.host, subject]
                gauge.add_metric(values, value)
            yield gauge
