"""Which format reads which file. Format modules are imported on first use."""

import re
from importlib import import_module
from typing import cast

from exactstream.errors import DataError
from exactstream.formats.base import BlockDecoder, FileScan, Format, ReadOptions

# Each format's module name, with the patterns of its magic bytes and of its file extensions.
_FORMATS = {
    "jsonl_gzip": (rb"\x1f\x8b", r"(jsonl|ndjson|json)\.(gz|gzip)"),
    "jsonl_zstd": (rb"\x28\xb5\x2f\xfd|[\x50-\x5f]\x2a\x4d\x18", r"(jsonl|ndjson|json)\.zstd?"),
    "parquet": (rb"PAR[1E]", r"parquet(\.(gz|gzip|zstd?|snappy|lz4|br|brotli))?|pq"),
    "arrow": (rb"ARROW1|\xff\xff\xff\xff", r"arrows?|feather|ipc"),
    "jsonl": (rb'\xef\xbb\xbf|\s*\{\s*"|[\s -~]*\Z', r"jsonl|ndjson"),
    # These files can start with any bytes. `(?!)` matches nothing.
    "token_array": (rb"(?!)", r"bin|npy|ds"),
    "megatron": (rb"(?!)", r"(?!)"),  # A `.bin` file that has an `.idx` file.
    "mds": (rb"(?!)", r"mds(\.(zstd|gz|bz2|br|snappy))?"),
    "csv": (rb"(?!)", r"[ct]sv(\.(gz|gzip|zstd?))?"),
    "lance": (rb"(?!)", r"lance"),
    "webdataset": (rb"(?!)", r"(?<!json\.)(?<!jsonl\.)(tar|tar\.gz|tgz)"),
}
JSON_FORMATS = ("jsonl", "jsonl_gzip", "jsonl_zstd")
CONVERTED_FORMATS = ("csv", "lance")  # All their rows are copied.
TOKEN_FORMATS = ("megatron", "token_array")
MEGATRON_MAGIC = b"MMIDIDX\0\0"
_EXTENSION = re.compile(
    r"\.(?:{})\Z".format("|".join(f"(?P<{name}>{pair[1]})" for name, pair in _FORMATS.items())),
    re.IGNORECASE,
)
MAGIC_BYTE_COUNT = 16


def find_format_by_extension(path: str) -> str | None:
    """Return the name of the format that the extension of `path` stands for, in any case."""
    match = _EXTENSION.search(path)
    return match.lastgroup if match else None


def remove_extension(path: str) -> str:
    """Return `path` without the extension of a format or `.json`, or unchanged if it has none."""
    match = _EXTENSION.search(path) or re.search(r"\.json\Z", path, re.IGNORECASE)
    return path[: match.start()] if match else path


def holds_columns(path: str) -> bool:
    """Return whether the extension of `path` permits JSON Lines, CSV, Parquet or Arrow."""
    return find_format_by_extension(path) not in ("token_array", "mds", "webdataset", "lance")


def find_format_by_magic(head: bytes) -> str | None:
    """Return the name of the format whose files start as `head` does."""
    head = head[:MAGIC_BYTE_COUNT]
    return next((name for name, (magic, _) in _FORMATS.items() if re.match(magic, head)), None)


def get_companion_path(path: str) -> str:
    """Return the path that the `.idx` file of a `.bin` file would have, or "" for other files."""
    if not path.lower().endswith(".bin"):
        return ""
    return path[:-3] + ("IDX" if path.endswith("BIN") else "idx")


def list_adjacent_paths(path: str, offset: int) -> list[str]:
    """Return `path` with `offset` added to the last number of its name, padded and unpadded."""
    match = re.search(r"(\d+)[^/\d]*\Z", path)
    if not match or (number := int(match[1]) + offset) < 0:
        return []
    numbers = sorted({str(number), str(number).zfill(len(match[1]))})
    return [path[: match.start()] + digits + path[match.end(1) :] for digits in numbers]


def has_adjacent_file(scan: FileScan, offset: int) -> bool:
    """Return whether the scanned file has a predecessor (`offset` -1) or a successor (1)."""
    return any(scan.read_other_head(path, 1) for path in list_adjacent_paths(scan.path, offset))


def find_format_by_name(path: str, has_companion: bool, has_token_options: bool) -> str | None:
    """Return the format of a file whose first bytes may look like any magic number, or None."""
    if has_companion:
        return "megatron"
    name = find_format_by_extension(path) or "token_array"
    may_be_json = path.lower().endswith((".json", ".gz", ".gzip", ".zst", ".zstd"))
    is_token_array = name == "token_array" and has_token_options and not may_be_json
    return name if is_token_array or name in ("mds", "webdataset", *CONVERTED_FORMATS) else None


def describe_missing_token_options(path: str) -> str:
    """Return why the flat token array at `path` cannot be read, and the remedy."""
    companion_path = get_companion_path(path)
    return (
        f"{companion_path and f'a Megatron file needs {companion_path!r}, which is missing, and '}"
        "a flat token array needs token_files=TokenFileOptions(dtype=..., eos_token_id=...) "
        "(--token-dtype and --eos-token-id)"
    )


def load_format(name: str) -> Format:
    """Import the module of the format `name`."""
    if name not in _FORMATS:
        raise DataError(f"the index uses the unknown format {name!r}; upgrade exactstream")
    return cast(Format, import_module(f"exactstream.formats.{name}"))


class Decoders(dict[str, BlockDecoder]):
    """Creates the decoder for a format's name on first use."""

    def __init__(self, options: ReadOptions) -> None:
        self._options = options

    def __missing__(self, name: str) -> BlockDecoder:
        return self.setdefault(name, load_format(name).create_decoder(self._options))
