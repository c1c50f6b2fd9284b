"""The properties of CSV and TSV files that their content can leave ambiguous."""

from dataclasses import dataclass

from exactstream.errors import ConfigurationError
from exactstream.validation import check_type


@dataclass(frozen=True)
class CsvOptions:
    """How `build_index` reads CSV and TSV files. Each file's content decides a value of None.

    A record is one bad row if it has another field count than the header, an invalid quote or
    encoding, or repeats the header. After a quote that is never closed, the next line is the next
    row. A file in which most rows have another field count is damaged. Excel's `sep=` line, and
    lines of only delimiters and spaces, are no rows.

    Example: `CsvOptions(encoding="cp1252", has_header=False)`.

    Args:
        delimiter: One character. The default is the comma, tab, semicolon or `|` of the first line.
        encoding: A name of Python's codecs. The default is UTF-8, or the UTF-16 or UTF-32 that the
            first bytes indicate.
        has_header: Whether the first line names the columns. If False, they are `column_1` and so
            on. The default refuses a first line that looks like a row or a title, and one that
            differs from the rows neither in form nor by a conventional name such as `text`.
        has_quoting: Whether double quotes enclose fields, as in RFC 4180. The default is True,
            except for tab-separated files in which most quotes violate that syntax.

    Raises:
        ConfigurationError: A value is invalid.
    """

    delimiter: str | None = None
    encoding: str | None = None
    has_header: bool | None = None
    has_quoting: bool | None = None

    def __post_init__(self) -> None:
        if (value := self.delimiter) is not None and (
            not isinstance(value, str) or len(value) != 1 or value in '"\r\n'
        ):
            raise ConfigurationError(
                f"delimiter must be one character other than a quote or a line end, got {value!r}"
            )
        try:
            "".encode("utf-8" if self.encoding is None else self.encoding)
        except (LookupError, TypeError):
            raise ConfigurationError(
                f"encoding must name a text encoding such as 'cp1252', got {self.encoding!r}"
            ) from None
        for name in ("has_header", "has_quoting"):
            if (flag := getattr(self, name)) is not None:
                check_type(name, flag, bool)
