"""Decides which files under a data location are the corpus. See docs/formats.md."""

from exactstream.index.selection.selector import (
    FileSelection,
    IgnoredFile,
    SelectionRequest,
    select_files,
)

__all__ = ["FileSelection", "IgnoredFile", "SelectionRequest", "select_files"]
