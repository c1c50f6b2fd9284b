"""Searches stored objects for text without the product's decoders."""

import base64
import re
import zlib
from contextlib import closing, suppress
from pathlib import Path

import zstandard

from exactstream.storage import open_store


def iterate_decodings(data):
    """Yield `data`, and recursively each zstd frame and each Base64 zlib stream at any offset."""
    yield data
    for match in re.finditer(re.escape(zstandard.FRAME_HEADER), data):
        with suppress(zstandard.ZstdError):
            decompressor = zstandard.ZstdDecompressor().decompressobj()
            yield from iterate_decodings(decompressor.decompress(data[match.start() :]))
    for text in re.findall(rb'"(e[A-Za-z0-9+/]+=*)"', data):
        with suppress(ValueError, zlib.error):
            yield zlib.decompress(base64.b64decode(text))


def find_markers(location):
    """Return each NAME of `<<NAME>>` in the location, including its hidden files."""
    with closing(open_store(location)) as store:
        if store.is_remote:
            contents = [store.read_object(name) for name, _ in store.list_objects()]
        else:
            contents = [path.read_bytes() for path in Path(location).rglob("*") if path.is_file()]
    decodings = (decoded for content in contents for decoded in iterate_decodings(content))
    return {name.decode() for data in decodings for name in re.findall(rb"<<(\w+)>> ", data)}
