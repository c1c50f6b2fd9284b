"""How exclusions, a filter, `columns` and `transform_version` change the rows of a model source."""

from typing import NamedTuple

from exactstream.order.shuffle import derive_key


class FixedLength(int):
    """The length of a row that no change affects, so that each epoch keeps a step."""


class RevisedLength(int):
    """The length of a row whose token IDs differ from the original ones."""


class SkippedLength(int):
    """The length of a row that is neither delivered nor bad."""


EXCLUDED, FILTERED = SkippedLength(), SkippedLength()


class RowVariant(NamedTuple):
    transform_version: str | None = None
    columns: tuple | None = None
    has_filter: bool = False
    exclusion_level: int = 0  # Each level excludes the rows of the lower ones too.
    max_length: int | None = None  # With `overlong_rows="reject"`, a longer row is bad.

    def apply_settings(self, settings, name):
        """Return the variant of source `name`, whose `exclusion_key` is a level."""
        is_limited = settings.packing and settings.packing.overlong_rows == "reject"
        max_length = settings.packing.sequence_length if is_limited else None
        for source in settings.sources:
            if source.name == name:
                fields = (source.columns, source.has_filter, int(source.exclusion_key or 0))
                return RowVariant(settings.transform_version, *fields, max_length)
        return self._replace(transform_version=settings.transform_version, max_length=max_length)

    def is_excluded(self, position):
        """Level 1 excludes scattered rows, and each further level also a run of them."""
        level = self.exclusion_level
        return derive_key(1, position) % 12 < level or derive_key(2, position // 16) % 6 < level - 1

    def vary_length(self, position, length, is_packed):
        if isinstance(length, FixedLength):
            return length
        if self.is_excluded(position):
            return EXCLUDED
        key = derive_key(len(self.columns or ()), *(self.transform_version or "").encode())
        if self.has_filter and derive_key(key, 3, position) % 3 == 0:
            return FILTERED
        if key and (choice := derive_key(key, 4, position) % 24) < 12:
            if choice == 0:
                return None
            if not is_packed:
                return 1
            return RevisedLength(max(1, (length or 0) + [0, 0, 3, -2][choice % 4]))
        return length

    def vary_lengths(self, lengths, is_packed):
        if self == RowVariant():
            return lengths
        lengths = [self.vary_length(*entry, is_packed) for entry in enumerate(lengths)]
        if self.max_length is None:
            return lengths
        return [
            n if type(n) is FixedLength or (n or 0) <= self.max_length else None for n in lengths
        ]
