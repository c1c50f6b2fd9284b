"""The objects of a copy. Each has a *block table* beside it, from which a build makes its pages."""

from collections.abc import Iterator

import numpy as np
from xxhash import xxh3_64_intdigest

from exactstream.formats.base import FileRecord
from exactstream.index import pages
from exactstream.index.layout import (
    COPY_DIRECTORY,
    CopyGroup,
    CopyLayout,
    IndexPage,
    describe_copy_object,
    get_copy_name,
)
from exactstream.index.scan import ScannedFile, iterate_stored_results
from exactstream.storage import Store

BLOCK_TABLE_SUFFIX = ".blocks"


def list_block_table_names(group: CopyGroup) -> list[str]:
    return [get_copy_name(group.key, n) + BLOCK_TABLE_SUFFIX for n in range(group.object_count)]


def list_finished_block_tables(store: Store) -> set[str]:
    """Return the names of the block tables whose objects exist too."""
    names = {info.name for info in store.list_objects(COPY_DIRECTORY)}
    return names.intersection(name + BLOCK_TABLE_SUFFIX for name in names)


def iterate_copy_objects(
    layout: CopyLayout, store: Store
) -> Iterator[tuple[FileRecord, ScannedFile]]:
    """Describe each object, in stored order, as a scan describes a data file."""
    names = [name for group in layout.groups for name in list_block_table_names(group)]
    for name, columns in zip(names, iterate_stored_results(names, store, list[bytes]), strict=True):
        blocks = np.stack(pages.unpack_columns(IndexPage(columns=columns)), axis=1, dtype="<i8")
        totals, file = blocks.sum(0), describe_copy_object(name.removesuffix(BLOCK_TABLE_SUFFIX))
        scanned = ScannedFile(
            sidecar_name=file.path,
            block_values=blocks.tobytes(),
            row_count=totals.item(pages.ROW_COUNT),
            block_count=len(blocks),
            stored_byte_count=totals.item(pages.SIZE),
            decoded_byte_count=totals.item(pages.DECODED_SIZE),
            sidecar_byte_count=totals.item(pages.SIZE),
            checksum=xxh3_64_intdigest(blocks.tobytes()),
        )
        yield file, scanned
