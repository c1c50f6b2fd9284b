"""Reads CSV and TSV with the `csv` module, and delimits malformed records. See journal/csv.md."""

import csv
import io
import json
import re
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import chain, islice
from typing import BinaryIO, NamedTuple

from exactstream.formats.base import DamagedFileError
from exactstream.formats.csv_options import CsvOptions
from exactstream.formats.decompression import DECOMPRESSION_ERRORS, open_checked, open_decompressed
from exactstream.formats.json_scan import MAX_ROW_BYTES

_HEAD_BYTES = _CHUNK_LENGTH = 64 << 10
_DELIMITERS = ",\t;|"
_ZERO_SECTOR = "\0" * 512
_SAMPLED_LINE_COUNT = 1000
# After a malformed record, this many consecutive valid lines show that it has ended.
_CONFIRMING_LINE_COUNT = 10
_OTHER_CONTENT = re.compile(
    r'\s*(?:<(?:[!?]|html|head|body|error)|[\[{]\s*["{]|version https://git-lfs|PK\x03\x04|PAR1\x15|BZh\d1AY|.7zXZ)',
    re.I,
)
_VALUE_IN_HEADER = re.compile(r"(?s)[-+]?\d*[.,]?\d+|\w+://.*|.{100,}|(?:\S+ ){5,}\S+\.")
# Only its names can tell a header from the rows of a table of short words.
_CONVENTIONAL_NAME = re.compile(
    "(?i)(?:address|answer|author|body|caption|category|city|class|code|column|comment|completion"
    "|content|context|country|date|definition|description|document|file|id|image|input|instruction"
    "|item|key|label|lang|language|message|name|note|output|path|prompt|query|question|response"
    "|review|sentence|source|src|summary|tag|target|term|text|tgt|title|token|topic|translation"
    "|type|user|value|word)s?"
)
_MIN_SIMILAR_SHARE = 0.05
_HEADER_REMEDY = (
    "Remove any lines above the header. If the file has none, pass "
    "csv=CsvOptions(has_header=False) (--no-csv-header), or True (--csv-header) to accept the line"
)


class MalformedRecord(NamedTuple):
    """A bad row. `message` does not quote `text`."""

    message: str
    text: str


@contextmanager
def open_csv(stream: BinaryIO, path: str, options: CsvOptions | None) -> Iterator["CsvReader"]:
    """Yield a reader of the seekable and possibly compressed `stream`, which stays open."""
    options = options or CsvOptions()
    csv.field_size_limit(max(csv.field_size_limit(), MAX_ROW_BYTES))
    try:
        head = open_decompressed(stream).read(_HEAD_BYTES)
        stream.seek(0)
        encoding = options.encoding or json.detect_encoding(head)
        line_end = re.search(r"\r*\n|\r", head.decode(encoding, "replace"))
        newline = "\r" if line_end and line_end[0] == "\r" else "\n"
        text = io.TextIOWrapper(open_checked(stream), encoding, "surrogateescape", newline)
        try:
            yield CsvReader(text, newline, ".tsv" in path.rpartition("/")[2].lower(), options)
        finally:
            text.detach()
    except (*DECOMPRESSION_ERRORS, UnicodeError) as error:
        raise DamagedFileError(f"it is truncated or corrupt: {error}") from None


def _describe_form(field: str) -> tuple[bool, ...]:
    is_short = field.count(" ") < 4 and not _VALUE_IN_HEADER.fullmatch(field)
    return (
        is_short,
        field[:1].isupper(),
        field.isascii(),
        "_" in field,
        bool(re.search(r"\d", field)),
    )


class CsvReader:
    """Yields the fields of each row, or a `MalformedRecord`. `names` is empty for a blank file."""

    def __init__(
        self, text: io.TextIOWrapper, newline: str, is_tsv: bool, options: CsvOptions
    ) -> None:
        self._text, self._newline = text, newline
        self._has_damage = False
        self._lines: list[str] = []  # Those before `_index` are consumed.
        self._index = self._discarded_line_count = self._searched_line_count = 0
        self._has_quoting = options.has_quoting
        self._delimiter = options.delimiter or ""
        self._skips_spaces = False
        self.names: list[str] = []
        for line in self._iterate_lines(0):
            line = self._lines[self._index] = line.removeprefix("\ufeff")
            if hint := re.fullmatch(r'(?i)"?sep=(.)"?[\r\n]*', line):  # Excel's convention.
                self._delimiter = self._delimiter or hint[1]
            elif line.strip(f"{_DELIMITERS} \r\n"):
                self._read_header(line, is_tsv, options.has_header)
                break
            self._index += 1

    def _read_header(self, line: str, is_tsv: bool, has_header: bool | None) -> None:
        if _OTHER_CONTENT.match(line) and has_header is None:
            raise DamagedFileError(
                "unsupported content: it is HTML, JSON, a Git LFS pointer or a binary file such as "
                "a workbook, expected CSV or TSV"
            )
        unquoted = re.sub(r'"[^"]*"', "", line)
        if not self._delimiter:
            is_tabbed = is_tsv and ("\t" in line or has_header is False)
            candidates = "\t" * is_tsv + _DELIMITERS * (not is_tabbed)
            self._delimiter = max(candidates, key=unquoted.count)
        count = unquoted.count(self._delimiter)
        self._skips_spaces = 0 < count == unquoted.count(f"{self._delimiter} ")
        self._skips_spaces &= has_header is not False
        if self._delimiter != "\t" and self._has_quoting is None:
            self._has_quoting = True
        fields, line_count = self._parse_record(self._index)
        location = self._describe_lines(line_count)
        if fields is None or not self._is_decoded(line):
            raise DamagedFileError(f"the header in {location} {self._describe_fault(fields, line)}")
        names = [""] * len(fields) if has_header is False else [name.strip() for name in fields]
        # pandas leaves the first name empty, and a trailing delimiter the last ones.
        is_title = len(names) > 2 and names[0] and not names[1]
        if has_header is None and (is_title or any(map(_VALUE_IN_HEADER.fullmatch, names))):
            raise DamagedFileError(f"{location} looks like a row or a title. {_HEADER_REMEDY}")
        if has_header is None and self._resembles_rows(names, self._index + line_count):
            raise DamagedFileError(
                f"{location} can be a header or a row, because later rows have values of the same "
                f"form in every column. {_HEADER_REMEDY}"
            )
        self.names = [name or f"column_{number}" for number, name in enumerate(names, 1)]
        if len(set(self.names)) < len(names):
            raise DamagedFileError(f"the header in {location} repeats a name. {_HEADER_REMEDY}")
        self._index += line_count * (has_header is not False)

    def _resembles_rows(self, names: list[str], index: int) -> bool:
        """Return whether no column shows that `names` differ from the buffered rows at `index`."""
        lines = (line.replace("\r", "") for line in self._lines[index:][:_SAMPLED_LINE_COUNT])
        records = csv.reader(lines, delimiter=self._delimiter, skipinitialspace=True)
        rows = [[value.strip() for value in row] for row in records if len(row) == len(names)]
        rows = [row for row in rows if row != names and any(row)]
        for name, values in zip(names, zip(*rows, strict=True), strict=False):
            similar_count = list(map(_describe_form, values)).count(_describe_form(name))
            if similar_count < _MIN_SIMILAR_SHARE * len(rows) or (
                _CONVENTIONAL_NAME.fullmatch(name) and values.count(name) < 2
            ):
                return False
        return bool(rows)

    def iterate_records(self) -> Iterator[list[str] | MalformedRecord]:
        """Raise `DamagedFileError` at the end if most rows contradict the header."""
        lines, names, field_counts = self._lines, self.names, Counter[int]()
        row_count, padding = 0, f"{self._delimiter} \r\n\x1a"
        while self._index < len(lines) or self._read_lines():
            if 2 * self._index > len(lines) > _SAMPLED_LINE_COUNT:
                del lines[: self._index]
                self._discarded_line_count += self._index
                self._index = 0
            index = self._index
            if lines[index][0] in padding and not lines[index].strip(padding):
                self._index += 1
                continue
            fields, line_count = self._parse_record(index)
            if fields is None:
                line_count = self._count_malformed_lines(line_count)
            text = lines[index] if line_count == 1 else "".join(lines[index : index + line_count])
            if fields and len(fields) != len(names):
                field_counts[len(fields)] += 1
            if not fields or len(fields) != len(names) or not self._is_decoded(text):
                fault = self._describe_fault(fields, text)
            elif names[1:] and fields[-1] == names[-1] and fields[1:] == names[1:]:
                fault = "repeats the header" * (fields[0].lstrip("\ufeff") in (names[0], ""))
            else:
                fault = ""
            if fields and not fault:
                yield fields
            else:
                yield MalformedRecord(
                    f"the row in {self._describe_lines(line_count)} {fault}", text
                )
            self._index += line_count
            row_count += 1
        if 2 * field_counts.total() > row_count > 1:
            raise DamagedFileError(
                f"its first line has {len(names)} fields between {self._delimiter!r}, but "
                f"{field_counts.total()} of {row_count} rows have another count, mostly "
                f"{field_counts.most_common(1)[0][0]}. Remove any lines above the header, quote "
                "fields that contain the delimiter, or pass csv=CsvOptions(delimiter=...) "
                "(--csv-delimiter)"
            )

    def _read_lines(self) -> bool:
        """Append the next lines. Damage is raised only once those before it have been used."""
        if self._has_damage:
            raise DamagedFileError(
                f"line {self._discarded_line_count + len(self._lines) + 1} has 512 zero bytes, "
                f"as in an unfinished download, or more than {MAX_ROW_BYTES} characters"
            )
        text = self._text.read(_CHUNK_LENGTH) + self._text.readline(MAX_ROW_BYTES + 1)
        lines = [line + self._newline for line in text.split(self._newline)]
        lines[-1] = lines[-1][:-1]
        for index, line in enumerate(lines if len(text) > MAX_ROW_BYTES or "\0" in text else ()):
            if len(line) > MAX_ROW_BYTES or _ZERO_SECTOR in line:
                self._has_damage, lines = True, lines[:index]
                break
        self._lines += (lines := list(filter(None, lines)))
        return bool(lines) or (self._has_damage and self._read_lines())

    def _iterate_lines(self, index: int) -> Iterator[str]:
        while index < len(self._lines) or self._read_lines():
            yield self._lines[index]
            index += 1

    def _parse_record(self, index: int) -> tuple[list[str] | None, int]:
        """Return the fields, or None after a syntax error, and the number of lines read."""
        line = self._lines[index]
        has_quote = '"' in line
        if has_quote and self._has_quoting is None:
            self._has_quoting = self._detect_quoting(index)
        if not (has_quote and self._has_quoting) and not self._skips_spaces:
            return line.rstrip("\r\n").split(self._delimiter), 1  # It is 10 times as fast.
        stop = len(self._lines)  # Only lines that are not read yet need a call of Python code.
        reader = csv.reader(
            chain(map(self._lines.__getitem__, range(index, stop)), self._iterate_lines(stop)),
            delimiter=self._delimiter,
            skipinitialspace=self._skips_spaces,
            quoting=csv.QUOTE_MINIMAL if self._has_quoting else csv.QUOTE_NONE,
            strict=True,
        )
        try:
            return next(reader), reader.line_num
        except csv.Error:
            return None, reader.line_num

    def _detect_quoting(self, index: int) -> bool:
        """Spreadsheets and pandas quote the fields of TSV, but most other writers do not."""
        text = "".join(islice(self._iterate_lines(index), _SAMPLED_LINE_COUNT))
        quoted = r'"(?:[^"]++|"")*+(?:"(?=[\t\r\n]|\Z)|(?=\Z)(?<=\n))'
        fields = re.findall(rf'({quoted})|[^\t\r\n"]*+(")[^\t\r\n]*|[^\t\r\n]+', text)
        # If each line is a complete row, a pair of quotes in different lines proves nothing.
        tab_counts = {line.count("\t") for line in text.split("\n") if line.strip()}
        is_row_per_line = tab_counts == {len(self.names) - 1} != {0}
        votes = [
            bool(f) for f, stray in fields if stray or (f and not (is_row_per_line and "\n" in f))
        ]
        if not votes:
            raise DamagedFileError(
                "its quotes can be text or enclose a field of several lines; pass "
                "csv=CsvOptions(has_quoting=...) (--csv-quoting or --no-csv-quoting)"
            )
        return 2 * sum(votes) > len(votes)

    def _count_malformed_lines(self, parsed_line_count: int) -> int:
        """Return the length of the record at `_index`, whose quotes are invalid.

        It lacks a closing quote, and later lines are other rows. Or it has an unescaped quote, and
        they continue its field. In the second case, one of them closes that field.
        """
        index, lines = self._index, self._lines
        closing_quote = rf'"(?:{re.escape(self._delimiter)}|[\r\n]*\Z)'
        is_closed = re.match(closing_quote, lines[index][max(0, lines[index].rfind('"')) :])
        if is_closed and lines[index].count('"') % 2 == 0:
            return 1
        valid_count = size = 0
        start = index + 1
        # An earlier search has passed these lines, and found no closing quote.
        is_searched = self._discarded_line_count + start < self._searched_line_count
        for offset, line in enumerate(() if is_searched else self._iterate_lines(start)):
            fields, line_count = self._parse_record(start + offset)
            is_valid = fields is not None and len(fields) == len(self.names)
            if line.count('"') % 2:
                if is_valid and line_count > 1:
                    break
                if re.search(closing_quote, line):
                    return offset + 2
            valid_count = valid_count + 1 if is_valid else 0
            self._searched_line_count = self._discarded_line_count + start + offset + 1
            if valid_count == _CONFIRMING_LINE_COUNT or (size := size + len(line)) > MAX_ROW_BYTES:
                break
        is_cut = not lines[index + parsed_line_count - 1].endswith(("\r", "\n", '"'))
        if is_cut and lines[index].count('"') % 2 and not (valid_count or is_searched):
            raise DamagedFileError(
                f"truncated: the quote in {self._describe_lines(1)} is still open in the last "
                "line, which has no line end"
            )
        return 1

    @staticmethod
    def _is_decoded(text: str) -> bool:
        try:
            return text.isascii() or bool(text.encode())
        except UnicodeEncodeError:
            return False

    def _describe_fault(self, fields: list[str] | None, text: str) -> str:
        if not self._is_decoded(text):
            return (
                f"is not valid {self._text.encoding}; for a file of Excel on Windows, index with "
                "csv=CsvOptions(encoding='cp1252') (--csv-encoding)"
            )
        if fields is None:
            return "has a quote that is not closed, or not doubled inside a quoted field"
        return f"has {len(fields)} field{'s' * (len(fields) > 1)}, expected {len(self.names)}"

    def _describe_lines(self, line_count: int) -> str:
        first = self._discarded_line_count + self._index + 1
        return f"lines {first} to {first + line_count - 1}" if line_count > 1 else f"line {first}"
