"""What is a row, and what is a bad row, in JSON Lines."""

import inspect
import json
import random
import sys

import numpy as np
import pytest

from exactstream.errors import ConfigurationError
from exactstream.formats import ReadOptions
from exactstream.formats.json_rows import MAX_NESTING_DEPTH, decode_line
from tests.support.jsonl_files import (
    BASIC_FILE_NAMES,
    ENCODERS,
    encode_rows,
    generate_rows,
    index_files,
    mutate_bytes,
    read_all_rows,
)

BOM = b"\xef\xbb\xbf"
VARIANTS = {
    "bom": lambda text: BOM + text,
    "concatenated boms": lambda text: text.replace(b'{"id": 1', BOM + b'{"id": 1'),
    "crlf": lambda text: text.replace(b"\n", b"\r\n"),
    "blank lines": lambda text: b"\n" * 3000 + text.replace(b"\n", b"\n \t\r\n\n") + b" ",
    "indentation": lambda text: text.replace(b"\n{", b" \n\t{"),
    "no final newline": lambda text: text[:-1],
}


@pytest.mark.parametrize("name", [*BASIC_FILE_NAMES, "member-per-row.jsonl.gz"])
@pytest.mark.parametrize("variant", VARIANTS)
def test_ordinary_variants_give_the_same_rows(tmp_path, name, variant):
    expected = generate_rows(60)
    index_files(tmp_path, {name.upper(): ENCODERS[name](VARIANTS[variant](encode_rows(expected)))})
    assert read_all_rows(tmp_path / "index") == expected


def test_everything_that_json_dumps_writes_is_a_good_row(tmp_path):
    values = [float("nan"), -float("inf"), 2**64 + 1, -(10**400), -0.0, 1e-320, "\ud800", "\0\n"]
    text = "".join(json.dumps({"value": value}) + "\n" for value in values)
    index_files(tmp_path, {"a.jsonl": f'{text}{{"value": "\u2028\x85"}}\n{{}}'.encode()})
    expected = [*({"value": value} for value in [*values, "\u2028\x85"]), {}]
    assert repr(read_all_rows(tmp_path / "index")) == repr(expected)


@pytest.mark.parametrize(
    ("lines", "message"),
    [
        ([b"[1]", b"null", b'"text"', b"7"], "expected a JSON object"),
        ([b'{"a": 1} {"a": 2}'], "Extra data"),
        ([b'{"a":', b"}"], "Expecting value"),
        ([b'{"a": "\xff"}', b'{"a": "\xed\xa0\x80"}'], "can't decode byte"),
        ([b'{"a": "\t"}'], "Invalid control character"),
        ([b'{"a": ' + b"1" * 5000 + b"}"], "out of range"),
        ([b'{"a": ' + b"[" * 100_000], "nested more than"),
    ],
)
def test_bad_rows_do_not_affect_their_neighbors(tmp_path, lines, message):
    index_files(tmp_path, {"a.jsonl": b"\n".join([*lines, b'{"id": 0}', *lines, b'{"id": 1}'])})
    actual = read_all_rows(tmp_path / "index")
    assert [actual.pop(len(lines)), actual.pop()] == [{"id": 0}, {"id": 1}]
    assert [message in str(error) for error in actual] == [True] * 2 * len(lines)


@pytest.mark.parametrize("value", [b"1", rb'"\ud800 \\\" [[[[ \\"'])
@pytest.mark.parametrize("spare_frame_count", [MAX_NESTING_DEPTH + 50, 100_000])
def test_nesting_limit_is_independent_of_the_recursion_limit(value, spare_frame_count):
    def nest_value(depth):
        return b'{"a":' * depth + value + b"}" * depth

    previous_limit = sys.getrecursionlimit()
    sys.setrecursionlimit(len(inspect.stack(0)) + spare_frame_count)
    try:
        assert "a" in decode_line(nest_value(MAX_NESTING_DEPTH))
        with pytest.raises(ValueError, match="nested more than"):
            decode_line(nest_value(MAX_NESTING_DEPTH + 1))
    finally:
        sys.setrecursionlimit(previous_limit)


def test_memory_error_is_not_a_bad_row(tmp_path, monkeypatch):
    def fail_allocation(line):
        raise MemoryError

    index_files(tmp_path, {"a.jsonl": b"{}\n"})
    monkeypatch.setattr("exactstream.formats.json_rows.from_json", fail_allocation)
    with pytest.raises(MemoryError):
        read_all_rows(tmp_path / "index")


def test_mutated_lines_are_judged_like_the_standard_library():
    def describe_result(decode, line):
        try:
            value = decode(line)
        except ValueError:
            return None
        return repr(value) if isinstance(value, dict) else None

    generator = random.Random(0)
    original = (
        r'{"a": [1, -2.5e-3, true, null, NaN], "b": {"c": "é\n\ud83d\ude00"}, "a": 0}'.encode()
    )
    for _ in range(20_000):
        line = mutate_bytes(original, generator)
        expected = describe_result(lambda line: json.loads(line.decode()), line)
        assert describe_result(decode_line, line) == expected, line


def test_columns_and_numpy_lists(tmp_path):
    lists = [[1, 2], [1, 2.5], [], [True], [1, None], [2**70], ["a"]]
    rows = [*({"extra": 1, "values": values} for values in lists), {"extra": 1}]
    index_files(tmp_path, {"a.jsonl": encode_rows(rows)})
    options = ReadOptions(columns=("values",), lists_as_numpy=True)
    *actual, error = read_all_rows(tmp_path / "index", read_options=options)
    assert "no column 'values'" in str(error)
    assert [list(row) for row in actual] == [["values"]] * len(lists)
    assert [list(row["values"]) for row in actual] == lists
    assert [row["values"].dtype for row in actual[:3]] == [np.int64, np.float64, np.int64]
    assert all(type(row["values"]) is list for row in actual[3:])


@pytest.mark.parametrize("columns", ["text", (), ("a", "a"), (1,)])
def test_invalid_columns_are_refused(columns):
    with pytest.raises(ConfigurationError, match="columns must be"):
        ReadOptions(columns=columns)
