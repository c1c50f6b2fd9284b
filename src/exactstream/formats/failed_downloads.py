"""Recognizes what a failed download leaves under the name of a data file."""

from exactstream.formats.json_rows import BYTE_ORDER_MARK, decode_line
from exactstream.formats.registry import find_format_by_extension

MAX_ERROR_BODY_BYTES = 16 << 10

_ERROR_KEYS = frozenset(
    {"error", "errors", "error_code", "error_description", "errorcode", "detail"}
)
_STATUS_KEYS = frozenset({"code", "status", "statuscode", "status_code", "documentation_url"})
_OTHER_KEYS = frozenset(
    {"message", "path", "request_id", "requestid", "success", "timestamp", "title", "type"}
)


def describe_failed_download(path: str, size: int, head: bytes) -> str | None:
    """Return why a file is the result of a failed download, or None if it may be data.

    `head` holds the first `MAX_ERROR_BODY_BYTES` of the file's `size` bytes. HTML, XML and plain
    text need no check here, because no format accepts them.
    """
    format_name = find_format_by_extension(path)
    has_binary_extension = format_name not in (None, "jsonl")
    has_binary_extension &= not path.lower().endswith((".csv", ".tsv"))
    if has_binary_extension and not size:
        return "it has 0 bytes, but even a file without rows has a header; download it again"
    if format_name in ("jsonl_gzip", "jsonl_zstd") and not head.strip(b"\0"):
        return f"it starts with {len(head)} zero bytes instead of a header; download it again"
    if size > len(head):
        return None
    try:
        keys = {key.lower() for key in decode_line(head.removeprefix(BYTE_ORDER_MARK))}
    except ValueError:
        return None
    names_error = keys & _ERROR_KEYS or ("message" in keys and keys & _STATUS_KEYS)
    if has_binary_extension or (names_error and keys <= _ERROR_KEYS | _STATUS_KEYS | _OTHER_KEYS):
        return (
            f"it is one JSON object with the keys {sorted(keys)}, like a server's error response; "
            "download it again"
        )
    return None
