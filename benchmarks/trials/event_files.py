"""A job's timeline in TensorBoard event files. This module runs in the environment of the peers."""

from pathlib import Path

from benchmarks.harness.checks import check_answer


def write_events(directory: str, run_count: int, point_counts: dict[str, int]) -> None:
    from tensorboard.compat.proto.event_pb2 import Event
    from tensorboard.compat.proto.summary_pb2 import Summary
    from tensorboard.summary.writer.event_file_writer import EventFileWriter

    for run_index in range(run_count):
        writer = EventFileWriter(directory, filename_suffix=f".{run_index}")
        for tag, count in point_counts.items():
            for index in range(count):
                summary = Summary(value=[Summary.Value(tag=tag, simple_value=index)])
                writer.add_event(Event(wall_time=run_index + index / count, summary=summary))
        writer.close()


def draw_chart(directory: str, run_count: int, point_counts: dict[str, int]) -> int:
    """Return the size of the SVG file."""
    from matplotlib.figure import Figure
    from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

    events, figure = EventAccumulator(directory, {"scalars": 0}).Reload(), Figure()
    for axes, (tag, count) in zip(figure.subplots(4), point_counts.items(), strict=True):
        check_answer(len(points := events.Scalars(tag)) == run_count * count, "every point")
        axes.plot([point.wall_time for point in points], [point.value for point in points])
    figure.savefig(path := Path(directory).with_suffix(".svg"))
    return path.stat().st_size
