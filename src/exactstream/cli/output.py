"""Terminal, JSON and CSV output in which users' text cannot act as a control sequence."""

import argparse
import json
import re
import sys
from collections.abc import Callable, Iterable, Sequence
from typing import TextIO, TypeVar

T = TypeVar("T")

_PRINTABLE_ASCII = bytes(range(0x20, 0x7F))
_FORMULA_START = re.compile(r"\n(?= *[-=+@])")


def add_json_option(parser: argparse.ArgumentParser) -> None:
    """Add `--json`, which sets `arguments.json`."""
    parser.add_argument("--json", action="store_true", help="print JSON instead of text")


def escape_text(text: str) -> str:
    """Replace each unprintable character, including newline, by its backslash escape."""
    if text.isprintable():
        return text
    return "".join(
        character if character.isprintable() else character.encode("unicode_escape").decode()
        for character in text
    )


def escape_texts(texts: list[str]) -> list[str]:
    """Apply `escape_text` to each of `texts`, quickly if all are printable ASCII."""
    joined = "".join(texts)
    if joined.isascii() and not joined.encode().translate(None, _PRINTABLE_ASCII):
        return texts
    return list(map(escape_text, texts))


def quote_csv_cells(texts: list[str]) -> list[str]:
    """Escape and quote `texts`. An apostrophe disables one that is a spreadsheet formula."""
    lines = "\n" + "\n".join(escape_texts(texts)).replace('"', '""')
    lines = _FORMULA_START.sub("\n'", lines)
    return (lines.replace("\n", '"\n"') + '"').split("\n")[1:]


def escape_json(encoded: str) -> str:
    """Return the same JSON with an escape for DEL and for each non-ASCII character."""
    if encoded.isascii() and "\x7f" not in encoded:
        return encoded
    return re.sub("[^\0-~]+", lambda match: json.dumps(match[0])[1:-1], encoded)


def write_text(text: str, stream: TextIO | None = None) -> None:
    """Write escaped `text` to `stream`, by default stdout, whatever its encoding."""
    stream = stream or sys.stdout
    encoding = stream.encoding or "utf-8"
    stream.write(text.encode(encoding, "backslashreplace").decode(encoding))


def print_line(text: str = "", stream: TextIO | None = None) -> None:
    """Print `text` as one escaped line."""
    write_text(escape_text(text) + "\n", stream)


def print_error(message: str) -> None:
    """Print `message` to stderr, keeping its line breaks."""
    for line in message.split("\n"):
        print_line(line, sys.stderr)


def print_json(value: object) -> None:
    """Print `value`, which may contain dataclasses and msgspec structs, as ASCII JSON."""
    import msgspec

    encoded = json.dumps(msgspec.to_builtins(value, enc_hook=_convert_to_builtin))
    # JSON has no NaN or infinity, so these become strings.
    print(json.dumps(json.loads(encoded, parse_constant=str), indent=2))


def print_result(arguments: argparse.Namespace, result: T, print_text: Callable[[T], None]) -> None:
    """Print `result` as JSON if `--json` was passed, and otherwise with `print_text`."""
    (print_json if arguments.json else print_text)(result)


def _convert_to_builtin(value: object) -> object:
    return value.tolist() if hasattr(value, "tolist") else repr(value)


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print aligned columns. Empty `headers` print no header line."""
    lines = [list(headers)] if headers else []
    lines += [[escape_text(str(cell)) for cell in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        print_line("  ".join(map(str.ljust, line, widths)).rstrip())


def format_bytes(byte_count: float) -> str:
    """Return `byte_count` in decimal units, such as `1.5 MB`."""
    if byte_count < 1000:
        return f"{byte_count:.0f} B"
    for unit in ("kB", "MB", "GB"):
        byte_count /= 1000
        if byte_count < 1000:
            return f"{byte_count:.1f} {unit}"
    return f"{byte_count / 1000:,.1f} TB"
