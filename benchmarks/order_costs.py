"""What the order itself costs: exchanges, planner time, block loads, padding and manifest size.

python -m benchmarks.order_costs [CASE ...]

The real planner and one real sequencer run in this process, on synthetic row lengths. Each split
loads its own blocks, as if it had its own worker, and drops one that 64 positions have not needed.
"""

import argparse
import time
from collections import Counter, deque

import numpy as np
from msgspec.structs import replace

from benchmarks.harness.report import format_number, print_table
from exactstream.checkpoint.encoding import encode_object
from exactstream.checkpoint.manifest import Manifest, SettingsChange
from exactstream.order.events import PhaseChange, SummaryRequest
from exactstream.order.invariants import check_state
from exactstream.order.layout import LayoutCache, read_row_ids
from exactstream.order.phase_planner import Planner
from exactstream.order.resume import create_initial_state
from exactstream.order.sequencer import Sequencer
from exactstream.order.settings import JobSettings, PackingSettings, SourceSettings
from exactstream.order.splits import list_positions, slice_ranges
from exactstream.order.state import BadRow

_BLOCK_ROW_COUNT = 4  # 64 KiB blocks of 16 KB rows.
_CACHED_POSITION_COUNT = 64
_PACKING = PackingSettings(4096, 0)
_BAD_ROW = BadRow("", 0, 0, 0, "decode", "", "")
_HEADER = [
    "Case",
    "Steps",
    "Exchanges",
    "Planner ms a step",
    "Longest planner call, ms",
    "Loads per block",
    "Evaluations per row",
    "Padding, %",
    "Largest manifest, KB",
]


class SyntheticCorpus:
    """Log-normal lengths of about one sequence. One shard in 25 has 5% bad rows."""

    def __init__(self, row_count: int, long_row_count: int) -> None:
        generator = np.random.default_rng(row_count)
        self.lengths = generator.lognormal(7.82, 1, row_count).astype(np.int64)
        self.lengths[row_count - long_row_count :] = 10_000_000
        self.is_bad = (np.arange(row_count) // 400 % 25 == 1) & (generator.random(row_count) < 0.05)
        self.block_count = row_count // _BLOCK_ROW_COUNT
        self.segment_row_counts = np.full(self.block_count, _BLOCK_ROW_COUNT)

    def read_block_row_counts(self, segment_id: int) -> np.ndarray:
        return self.segment_row_counts[:1]


class MeasuredJob:
    def __init__(self, settings: JobSettings, order_version: int, long_row_count: int) -> None:
        self._settings, self._start = settings, create_initial_state(settings, order_version)
        self._events = deque()
        self._planner = Planner(settings, self._start, 1, lambda _, e: self._events.append(e))
        self._sequencer = Sequencer(
            settings, self._start, range(self._start.split_count), self._send_event
        )
        sources = self._start.phase.sources
        self._corpora = [SyntheticCorpus(s.settings.row_count, long_row_count) for s in sources]
        self._layouts, self._tokens = LayoutCache(settings), np.zeros(10_000_000, np.int32)
        self._counts, self._planner_seconds, self._manifest_sizes = Counter(), [], [0]
        self._evaluated_rows, self._last_uses = set(), {}

    def measure_steps(self, max_step_count: int) -> list[float]:
        sequencer, counts = self._sequencer, self._counts
        while counts["steps"] < max_step_count:
            if sequencer.cutter.steps:
                self._record_step(sequencer.cutter.steps.popleft())
            elif self._events:
                counts["exchanges"] += isinstance(self._events[0], PhaseChange | SummaryRequest)
                sequencer.handle_event(self._events.popleft())
            elif sequencer.is_finished:
                break
            else:
                stop_round = sequencer.get_required_round()
                for buffer, count in sequencer.get_demands(stop_round):
                    self._evaluate_positions(buffer, count)
                sequencer.advance_rounds(stop_round)
        return [
            counts["steps"],
            counts["exchanges"],
            1000 * sum(self._planner_seconds) / counts["steps"],
            1000 * max(self._planner_seconds),
            counts["loads"] / len({key[1:] for key in self._last_uses}),
            counts["evaluations"] / len(self._evaluated_rows),
            100 * counts["padding"] / max(1, counts["tokens"]),
            max(self._manifest_sizes) / 1000,
        ]

    def _send_event(self, event) -> None:
        start_time = time.process_time()
        self._planner.handle_event(0, event)
        self._planner_seconds.append(time.process_time() - start_time)

    def _evaluate_positions(self, buffer, count: int) -> None:
        index, corpus = buffer.source_index, self._corpora[buffer.source_index]
        layout = self._layouts.get_layout(self._sequencer.schedule.phase, index, corpus)
        ranges = slice_ranges(buffer.ranges, buffer.scan_index, buffer.scan_index + count)
        row_ids = read_row_ids(layout, corpus, list_positions(ranges))
        self._counts["evaluations"] += count
        for split_index, row_id in enumerate(row_ids.tolist(), buffer.scan_index):
            self._evaluated_rows.add((index, buffer.epoch, row_id))
            key = (id(buffer), index, buffer.epoch, row_id // _BLOCK_ROW_COUNT)
            distance = split_index - self._last_uses.get(key, -np.inf)
            self._counts["loads"] += distance > _CACHED_POSITION_COUNT
            self._last_uses[key] = split_index
        bad_rows = dict.fromkeys(np.flatnonzero(corpus.is_bad[row_ids]).tolist(), _BAD_ROW)
        buffer.add_rows([self._tokens[:n] for n in corpus.lengths[row_ids]], row_ids, bad_rows)

    def _record_step(self, step) -> None:
        self._counts["steps"] += 1
        if packing := self._settings.packing:
            self._counts["tokens"] += len(step.items) * packing.sequence_length
            self._counts["padding"] += sum(item.padding_token_count for item in step.items)
        slot, cursor_table = step.boundary.slot, step.boundary.cursor_table
        phase_index = self._planner.find_phase_index(slot)
        if step.step % 10 == 9 and not step.is_last_in_epoch and phase_index is not None:
            tables = self._planner.release_phases(phase_index)._asdict()
            state = replace(
                self._start, slot=slot, cursors=cursor_table.get_cursors(slot), **tables
            )
            check_state(state)
            changes = [SettingsChange(0, self._settings)]
            manifest = Manifest(state.phase.order_version, 1, changes, state)
            self._manifest_sizes.append(len(encode_object(manifest)))


def create_settings(batch_size: int, sources: list[tuple], packing=None) -> JobSettings:
    """Each source is a row count, a weight and an epoch count."""
    named = tuple(SourceSettings(f"source-{i:04}", f"{i:032}", *s) for i, s in enumerate(sources))
    return JobSettings(named, batch_size, batch_size, is_mixture=len(named) > 1, packing=packing)


def create_reweighted_settings() -> JobSettings:
    settings, generator = (
        create_settings(256, [(1_000_000, 1.0, None)] * 6),
        np.random.default_rng(0),
    )
    sources = (
        replace(source, weight_changes=tuple(enumerate(generator.random(400).tolist(), 1)))
        for source in settings.sources
    )
    return replace(settings, sources=tuple(sources))


_SMALL_SOURCES = [(500 + 20 * number, 0.005, None) for number in range(100)]
_SIX_SOURCES = [
    (41_420, 60, 1, True),
    (16_000, 20),
    (8000, 10),
    *((400 * n, n, None) for n in (5, 3, 2)),
]
# Settings, the most steps to take, and how many rows have 10 million tokens.
# 41,420 rows are ten times the open blocks of 64 splits, in lanes that end inside blocks.
CASES = {
    "rows": (create_settings(64, [(41_420,)]), 10_000, 0),
    "packed": (create_settings(64, [(41_420,)], _PACKING), 10_000, 0),
    "six-sources": (create_settings(64, _SIX_SOURCES, _PACKING), 10_000, 0),
    "validation": (create_settings(2048, [(1220,)], _PACKING), 10_000, 0),
    "long-documents": (create_settings(2048, [(30_000,)], _PACKING), 10_000, 2),
    "100-small-sources": (create_settings(3072, [(2_000_000,), *_SMALL_SOURCES]), 120, 0),
    "100-ending-sources": (create_settings(512, [(n, n) for n, _, _ in _SMALL_SOURCES]), 10_000, 0),
    "1000-sources": (create_settings(2048, [(20_000, 1000 + n) for n in range(1000)]), 10, 0),
    "400-reweightings": (create_reweighted_settings(), 400, 0),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--order-version", type=int, choices=[1, 2], default=2)
    arguments = parser.parse_args()

    def measure_case(name: str) -> list[str]:
        settings, step_count, long_row_count = CASES[name]
        job = MeasuredJob(settings, arguments.order_version, long_row_count)
        return [name, *map(format_number, job.measure_steps(step_count))]

    title = f"Order version {arguments.order_version}"
    print_table(title, _HEADER, map(measure_case, arguments.cases))


if __name__ == "__main__":
    main()
