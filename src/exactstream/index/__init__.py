"""The index of a corpus. `exactstream.index.building.build` creates one."""

from exactstream.formats.base import Block
from exactstream.index.file_table import IndexedFile, describe_corpus_difference
from exactstream.index.reading.reader import Index, open_index

__all__ = ["Block", "Index", "IndexedFile", "describe_corpus_difference", "open_index"]
