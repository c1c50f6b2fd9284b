"""A row cache of some step near a resume, with gaps, and with pages that are lost or cut short."""

import random

from msgspec.structs import replace

from exactstream.checkpoint.row_cache import SplitCache
from exactstream.pipeline.row_cache.chunks import LayoutKeys, RowCacheSettings, encode_chunk
from exactstream.pipeline.row_cache.reader import CachedRows
from exactstream.reading.row_encoding import encode_value


class DamagingStore:
    """Holds one object, and returns a third of the ranges damaged or not at all."""

    has_high_latency = False

    def __init__(self, generator):
        self.content = b""
        self._generator = generator

    def read_range(self, name, start, stop):
        if (draw := self._generator.random()) < 0.15:
            raise FileNotFoundError(name)
        return self.content[start : self._generator.randrange(start, stop) if draw < 0.3 else stop]

    def close(self):
        self.content = b""


class SimulatedRowCache(CachedRows):
    """A row's ID and value equal its position. Half of all states get no cache."""

    def __init__(self, state):
        generator, keys = random.Random(repr(state.cursors)), LayoutKeys(0, False, True)
        store, chunks = DamagingStore(generator), []
        has_cache = state.step and generator.random() < 0.5
        for source, table in zip(state.phase.sources, state.split_tables, strict=True):
            if not has_cache or source.settings.name in state.exclusions:
                continue
            for start, stop in (bounds for ranges in table for bounds in ranges):
                while positions := range(start, min(stop, start + generator.randint(1, 8))):
                    start = positions.stop
                    rows = [
                        (p, encode_value(p)) if generator.random() < 0.9 else None
                        for p in positions
                    ]
                    chunk = encode_chunk(
                        keys.get_key(source), positions[0], generator.randrange(3), rows
                    )
                    if chunk.tier:
                        offset, store.content = len(store.content), store.content + chunk.data
                        chunk = replace(
                            chunk, object_name="rows", start=offset, stop=len(store.content)
                        )
                    chunks.append(chunk)
        super().__init__(RowCacheSettings("", None, False, [SplitCache(chunks, [])]), keys, 1 << 20)
        self._store = store
