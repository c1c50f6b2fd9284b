"""The fragments of a Lance table. A scan reads one with `pylance`, and copies its rows."""

from collections.abc import Iterator
from pathlib import Path
from shutil import copyfileobj
from tempfile import TemporaryDirectory
from typing import TYPE_CHECKING

from exactstream.errors import DataError
from exactstream.formats.base import BlockRecord, FileScan, TableEntry
from exactstream.formats.columnar.decoder import ColumnarDecoder
from exactstream.storage import Store, open_object

if TYPE_CHECKING:
    import pyarrow as pa

create_decoder = ColumnarDecoder

_BATCH_BYTES = 16 << 20


def scan_file(scan: FileScan) -> Iterator[BlockRecord]:
    from exactstream.formats.columnar.builder import BlockBuilder, select_columns

    assert scan.store
    builder = None
    for batch in iterate_batches(scan.store, scan.path, scan.table_entry):
        if scan.columns:
            batch = batch.select(select_columns(scan, batch.schema))
        builder = builder or BlockBuilder(scan, batch.schema, [])
        yield from builder.copy_batches([builder.normalize_batch(batch)])


def iterate_batches(store: Store, path: str, entry: TableEntry) -> "Iterator[pa.RecordBatch]":
    """Yield the rows of the fragment whose first data file is `path`.

    The library reads a local table with only that fragment's files, so that the store's
    credentials, retries and checks apply.
    """
    if not entry.manifest_path:
        raise DataError(
            "only the manifest of a Lance table gives a file's rows; index the directory that has "
            "_versions, without paths (--paths-from)"
        )
    import lance

    prefix = entry.manifest_path.rpartition("_versions/")[0]
    with TemporaryDirectory(prefix="exactstream-") as directory:
        for name in (entry.manifest_path, *(name for name, _ in entry.files)):
            (target := Path(directory, name.removeprefix(prefix))).parent.mkdir(
                parents=True, exist_ok=True
            )
            if store.is_remote:
                with open_object(store, name) as source, target.open("wb") as file:
                    copyfileobj(source, file)
            else:
                target.symlink_to(Path(store.location, name))
        try:
            fragment = lance.dataset(directory).get_fragment(entry.fragment_id)
            assert fragment
            row_count = 0
            for batch in fragment.to_batches(
                batch_size_bytes=_BATCH_BYTES, batch_readahead=2, blob_handling="all_binary"
            ):
                row_count += len(batch)
                yield from [batch] if len(batch) else []
            if row_count != (expected_count := fragment.count_rows()):
                raise ValueError(f"it has {row_count} rows, expected {expected_count}")
        except (OSError, ValueError) as error:  # Damage and storage faults have the same types.
            cause = " ".join(str(error).split())
            cause = cause.replace(directory.lstrip("/"), f"{store.location}/{prefix}".strip("/"))
            raise DataError(f"cannot read the Lance fragment of {path!r}: {cause}") from None
