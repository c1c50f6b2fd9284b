"""CSV and TSV files. A scan copies each row to the sidecar as MessagePack, so no job parses CSV."""

from collections.abc import Iterator, Sequence
from functools import lru_cache, partial
from itertools import accumulate
from typing import Any

import msgspec
import numpy as np

from exactstream.formats.base import (
    Block,
    BlockRecord,
    Buffer,
    DamagedFileError,
    FileRecord,
    FileScan,
    Payload,
)
from exactstream.formats.row_table import ByteRowCodec
from exactstream.formats.sized_rows import SampleDecoder, check_columns, create_sample_block

_encode_row = msgspec.msgpack.Encoder().encode
_decode_stored_row = msgspec.msgpack.Decoder().decode  # A map, or a bad row's message and bytes.


def scan_file(scan: FileScan) -> Iterator[BlockRecord]:
    from exactstream.formats.csv_reader import MalformedRecord, open_csv

    rows: list[bytes] = []
    byte_count = 0

    def create_block() -> BlockRecord:
        offsets = np.array([0, *accumulate(map(len, rows))])
        return create_sample_block(scan, b"".join(rows), offsets, is_copied=True)

    try:
        with open_csv(scan.stream, scan.path, scan.csv) as reader:
            scan.file_context = _encode_row(names := reader.names)
            for record in reader.iterate_records():
                if isinstance(record, MalformedRecord):
                    text = record.text.rstrip("\r\n").encode(errors="surrogatepass")
                    rows.append(_encode_row([record.message, text]))
                else:
                    rows.append(_encode_row(dict(zip(names, record, strict=False))))
                if (byte_count := byte_count + len(rows[-1])) >= scan.block_bytes:
                    yield create_block()
                    rows, byte_count = [], 0
    except DamagedFileError:
        yield from [create_block()] if rows else []
        raise
    yield from [create_block()] if rows else []


def _decode_row(columns: Sequence[str] | None, data: Buffer) -> Any:
    if type(row := _decode_stored_row(data)) is list:
        raise ValueError(row[0])
    return {name: row[name] for name in columns} if columns else row


@lru_cache(maxsize=256)
def _create_codec(columns: Sequence[str] | None) -> ByteRowCodec:
    return ByteRowCodec(partial(_decode_row, columns))


class CsvDecoder(SampleDecoder):
    def get_codec(self, file: FileRecord) -> ByteRowCodec:
        if self._columns:
            check_columns(self._columns, _decode_stored_row(file.context), file.path)
        return _create_codec(self._columns)

    def encode_rows(self, block: Block, payload: Payload) -> list[bytes]:
        rows, decode_row = self.split_block(block, payload), self.get_codec(block.file).decode_row

        def select_columns(data: bytes) -> bytes:
            try:
                return _encode_row(decode_row(data))
            except ValueError:
                return data

        return list(map(select_columns, rows)) if self._columns else rows


create_decoder = CsvDecoder
