"""Draws a schedule's corpus, and the settings of each of its launches."""

import math
from random import Random

import numpy as np
from msgspec.structs import replace

from exactstream.checkpoint.resume.corpora import CorpusFiles
from exactstream.order.row_ranges import RowRanges
from exactstream.order.settings import JobSettings, PackingSettings, SourceSettings
from exactstream.order.state import CompiledRowIds, Exclusions
from tests.support.job_changes import (
    draw_item_format,
    draw_row_changes,
    draw_schedules,
    draw_whole_rows,
)
from tests.support.row_variants import FixedLength, RowVariant
from tests.support.sequential_model import MODELS, ModelSource

_MAX_SEQUENCE_LENGTH = 6


def get_exclusion_level(exclusions):
    return exclusions.compiled_lists[0].checksum if exclusions else ""


def set_exclusion_levels(settings, levels):
    sources = tuple(replace(s, exclusion_key=levels.get(s.name, "")) for s in settings.sources)
    return replace(settings, sources=sources)


def has_schedule(settings):
    return bool(settings.batch_size_changes or any(s.weight_changes for s in settings.sources))


def omit_exclusions(settings):
    """Return the settings of a launcher that relies on the commit log for earlier exclusions."""
    return set_exclusion_levels(settings, {})


class Workload:
    """A job of about ten steps, so that most steps are near a rebalance or an epoch's end."""

    def __init__(self, random, order_versions=(1, 2, 3), mixture_share=0.35):
        self._random = random
        self.order_version = random.choice(order_versions)
        is_mixture, is_packed = random.random() < mixture_share, random.random() < 0.35
        is_packed |= self.order_version == 5  # Nothing else differs from version 4.
        names = ["a", "b", "c"][: random.randint(2, 3)] if is_mixture else ["default"]
        packing = (
            PackingSettings(random.randint(2, _MAX_SEQUENCE_LENGTH), None) if is_packed else None
        )
        split_count = random.randint(1, 8)
        if packing and self.order_version > 1 and (split_count + packing.sequence_length) % 2 == 0:
            packing = replace(packing, split_documents=False)
        if self.order_version == 5:
            packing, split_count = draw_whole_rows(random, packing), min(split_count, 4)
        self._settings = JobSettings(
            sources=(),
            global_batch_size=1,
            default_split_count=split_count,
            is_mixture=is_mixture,
            drop_last=random.random() < 0.2,
            packing=packing,
        )
        # Only a corpus of more than 100 rows has steps that need no confirmation.
        is_large = not (is_mixture or is_packed) and random.random() < 0.5
        row_counts = range(130, 220) if is_large else range(4, 48 // len(names))
        epoch_counts = [1, 1, 2] if self.order_version == 1 else [1, 1, 1, 1.5, 2]
        self.lengths, self._varied_lengths, sources = {}, {}, {}
        for name in names:
            row_count, epoch_count = random.choice(row_counts), random.choice(epoch_counts)
            self.lengths[name] = [
                self._draw_lengths(row_count) for _ in range(math.ceil(epoch_count) + 1)
            ]
            ends_job = is_mixture and random.random() < 0.15
            sources[name] = ModelSource(self.lengths[name].__getitem__, 1, epoch_count, ends_job)
        self._row_random, self._exclusion_levels = Random(repr(self.lengths)), {}
        self._has_row_changes = not self._settings.drop_last and self._row_random.random() < 0.4
        rejects_rows = packing and packing.overlong_rows == "reject"
        for epochs in self.lengths.values() if self._has_row_changes or rejects_rows else ():
            position = epochs[0].index(length := max(filter(None, epochs[0])))
            for lengths in epochs:
                lengths[position] = FixedLength(length)
            self._settings = replace(self._settings, max_bad_row_fraction=0.5)
        if rejects_rows:
            self._settings = replace(self._settings, max_bad_row_fraction=1)
        self.model = MODELS[self.order_version](
            sources, split_count, packing and packing.sequence_length
        )
        self._scheduled_settings = None
        if random.random() < 0.3:  # Every launch repeats a schedule, since none may rewrite it.
            self._scheduled_settings = draw_schedules(
                random,
                self._draw_mix(True),
                range(1, 8),
                self._draw_batch_size(),
                self.order_version,
            )

    @property
    def kind(self):
        mixing = "mixed" if self._settings.is_mixture else "single-source"
        items = "packed" if self._settings.packing else "rows"
        return (
            f"{mixing} {items}, order version {self.order_version}"
            + ", with row changes" * self._has_row_changes
        )

    def draw_settings(self, *, has_all_sources):
        settings = self._scheduled_settings or self._draw_mix(has_all_sources)
        if self._has_row_changes:
            settings = draw_row_changes(self._row_random, settings, self._exclusion_levels)
            if self._row_random.random() < 0.3:
                settings = omit_exclusions(settings)
        return draw_item_format(self._random, settings, _MAX_SEQUENCE_LENGTH)

    def get_lengths(self, name, epoch, variant):
        if (key := (name, epoch, variant)) not in self._varied_lengths:
            lengths = variant.vary_lengths(self.lengths[name][epoch], self._settings.packing)
            self._varied_lengths[key] = lengths
        return self._varied_lengths[key]

    def describe_corpora(self, *, has_row_ids=False):
        """Return what `RunLog` needs to extend a job's exclusions."""
        files = CorpusFiles(
            bytes, str, lambda *_: [], None, self._extend_exclusions, self._get_exclusions
        )._replace(read_row_ids=lambda *arguments: arguments[-1])  # Row IDs equal positions.
        return dict.fromkeys(self.lengths, files) if self._has_row_changes or has_row_ids else {}

    def _get_exclusions(self, source, exclusions, *_):
        """The simulated sources share no row."""
        return exclusions.get(source.name, Exclusions(source.fingerprint))

    def _extend_exclusions(self, source, exclusions, _):
        """The level of `RowVariant` travels as the checksum of an empty compiled list."""
        level = max(source.exclusion_key, get_exclusion_level(exclusions.get(source.name)))
        variant, lengths = RowVariant(exclusion_level=int(level)), self.lengths[source.name][0]
        row_ids = np.flatnonzero(
            [variant.is_excluded(i) and type(n) is not FixedLength for i, n in enumerate(lengths)]
        )
        ranges, header = RowRanges(row_ids, row_ids + 1), CompiledRowIds("", "", level, 0, 1, b"")
        return Exclusions(source.name, (), ranges.encode(), ranges.row_count, (header,))

    def _draw_mix(self, has_all_sources):
        random, sources = self._random, self.model.sources
        weights = dict.fromkeys(sources, 1.0)
        if self._settings.is_mixture and random.random() < 0.6:
            count = len(sources) if has_all_sources else random.randint(1, len(sources))
            names = sorted(random.sample(list(sources), count))
            weights = {name: random.choice([0.25, 1.0, 3.0]) for name in names}
        settings = tuple(
            SourceSettings(name, name, len(s.lengths), weights[name], s.epoch_count, s.ends_job)
            for name, s in sources.items()
            if name in weights
        )
        return replace(self._settings, sources=settings, global_batch_size=self._draw_batch_size())

    def _draw_batch_size(self):
        max_item_length = _MAX_SEQUENCE_LENGTH if self._settings.packing else 1
        item_counts = [
            max(1, sum(filter(None, lengths)) // max_item_length)
            for epochs in self.lengths.values()
            for lengths in epochs[:-1]
        ]
        batch_size = 1 + sum(item_counts) // self._random.randint(3, 12)
        if (packing := self._settings.packing) and packing.overlong_rows != "split":
            truncates = packing.overlong_rows == "truncate"
            item_counts += [  # Overlong rows lose tokens, at any sequence length.
                max(
                    1, sum(min(n, limit) for n in sizes if n and (truncates or n <= limit)) // limit
                )
                for epochs in self.lengths.values()
                for sizes in epochs[:-1]
                for limit in range(1, _MAX_SEQUENCE_LENGTH + 1)
            ]
        return min(batch_size, *item_counts) if self._settings.drop_last else batch_size

    def _draw_lengths(self, row_count):
        random, packing = self._random, self._settings.packing
        lengths = random.choices([1, 1, 2, 3, 5, 14] if packing else [1], k=row_count)
        first_clustered_id = random.randrange(row_count)
        cluster = range(row_count)[first_clustered_id:][: random.choice([0, row_count // 5])]
        scattered = random.sample(range(row_count), random.choice([0, 1, row_count // 5]))
        for position in [*cluster, *scattered]:
            lengths[position] = None
        lengths[random.randrange(row_count)] = packing.sequence_length if packing else 1
        return lengths
