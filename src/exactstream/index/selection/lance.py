"""Lists the fragments of a Lance table's latest version, with the `pylance` package."""

from pathlib import Path
from tempfile import TemporaryDirectory

import lance
from xxhash import xxh3_64_intdigest

from exactstream.errors import ConfigurationError
from exactstream.formats.base import TableEntry
from exactstream.index.selection.globs import group_paths
from exactstream.index.selection.table_directory import TableDirectory

_MAX_VERSION = 2**64 - 1


def read_table(table: TableDirectory) -> set[str]:
    """Return all paths except the first data file of each fragment, which stands for its rows."""
    names = [name for name in table.list_names("_versions/") if name.endswith(".manifest")]
    manifest_path = "_versions/" + max((n for n in names if n[0].isdigit()), key=_parse_version)
    with TemporaryDirectory(prefix="exactstream-") as directory:
        Path(directory, "_versions").mkdir()
        Path(directory, manifest_path).write_bytes(table.read_file(manifest_path))
        dataset = lance.dataset(directory)
        fragments = dataset.get_fragments()
    blob_paths = group_paths(table.file_sizes, lambda path: f"{path.rpartition('/')[0]}.lance")
    schema_text, required_paths = repr(dataset.lance_schema.to_pyarrow()), []
    for fragment in fragments:
        metadata = fragment.metadata
        files = [*metadata.files, *(overlay.data_file for overlay in metadata.overlays)]
        if any(file and file.base_id is not None for file in [*files, metadata.deletion_file]):
            raise ConfigurationError(
                f"{table.location} is a Lance table with files outside its directory, as in a "
                "branch or a shallow clone. Copy it with lance.write_dataset, and index the copy"
            )
        paths = [f"data/{file.path}" for file in files]
        paths += [blob for path in paths for blob in blob_paths.get(path, ())]
        paths += filter(None, [fragment.deletion_file()])
        required_paths += paths
        table.entries[paths[0]] = TableEntry(
            manifest_path=table.prefix + manifest_path,
            fragment_id=fragment.fragment_id,
            files=tuple((table.prefix + p, table.file_sizes.get(p, 0)) for p in paths),
            metadata_hash=xxh3_64_intdigest(f"{schema_text} {metadata.to_json()}".encode()),
        )
    table.subtract_current_paths(required_paths)
    return table.file_sizes.keys() - table.entries.keys()


def _parse_version(name: str) -> int:
    """Newer writers subtract the version from the maximum, so that the latest is listed first."""
    digits = name.removesuffix(".manifest")
    return _MAX_VERSION - int(digits) if len(digits) == 20 else int(digits)
