"""Passes a failed row to another worker, which then usually needs no read to evaluate it."""

from collections.abc import Iterable, Iterator

from exactstream.formats.row_table import RowTable, map_values
from exactstream.index import Block, Index
from exactstream.order.events import FailedRow, RowContent
from exactstream.reading.source_rows import SourceRow, decode_content, encode_content, read_rows

_MAX_REPORT_BYTES = 4 << 20  # Of the rows in one message. A larger row is read from the store.


def describe_failed_row(
    index: Index, block: Block, table: RowTable, row_id: int, lists_as_numpy: bool
) -> FailedRow:
    """Describe the only row of `table` by its stored bytes, or else by its decoded value."""
    format_name = "" if index.copy_reader else block.file.format_name
    if not index.has_token_rows and index.find_row_decoder(row_id, format_name):
        data = bytes(next(table.iterate_bytes()))
        return FailedRow(row_id, data if len(data) <= _MAX_REPORT_BYTES else None, format_name)
    (row,), errors = table.decode_rows()
    rows = [SourceRow(index, row_id, 0, row, errors.get(0))]
    content = RowContent(encode_content(rows, _MAX_REPORT_BYTES), lists_as_numpy)
    return FailedRow(row_id, content=content)


def group_failed_rows(rows: Iterable[FailedRow]) -> Iterator[list[FailedRow]]:
    """Yield the rows of each message."""
    group: list[FailedRow] = []
    byte_count = 0
    for row in rows:
        row_bytes = len(row.stored_data or row.content.data)
        if group and byte_count + row_bytes > _MAX_REPORT_BYTES:
            yield group
            group, byte_count = [], 0
        group.append(row)
        byte_count += row_bytes
    if group:
        yield group


def is_self_contained(row: FailedRow, index: Index, lists_as_numpy: bool) -> bool:
    """Return whether this worker can decode `row` as its own pipeline would, without a read."""
    if row.stored_data is not None:
        return index.find_row_decoder(row.row_id, row.format_name) is not None
    return row.content.is_usable(lists_as_numpy)


def load_failed_rows(
    failed_rows: Iterable[FailedRow], index: Index, epoch: int, lists_as_numpy: bool
) -> list[SourceRow]:
    rows, unread_ids = [], []
    for row in failed_rows:
        if not is_self_contained(row, index, lists_as_numpy):
            unread_ids.append(row.row_id)
        elif row.stored_data is None:
            rows += decode_content(index, [row.row_id], epoch, row.content.data)
        elif decode_row := index.find_row_decoder(row.row_id, row.format_name):
            (value,), errors = map_values(decode_row, [row.stored_data])
            rows.append(SourceRow(index, row.row_id, epoch, value, errors.get(0)))
    return [*rows, *read_rows(index, sorted(unread_ids), epoch)] if unread_ids else rows
