"""The digests of one row, as release 0.2 computed them. Stored keys must stay comparable."""

import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from datetime import date, time, timedelta
from functools import lru_cache
from itertools import chain
from numbers import Number
from typing import Any

import numpy as np
from xxhash import xxh3_64_digest, xxh3_64_intdigest

KEY_MASK = (1 << 63) - 1
EMPTY_CONTENT_KEY = xxh3_64_intdigest(b"\0") & KEY_MASK
_CANDIDATE_COUNT = 32
_LONGEST_VALUE_COUNT = 3
_MIN_DISTINCTIVE_VALUE_BYTES = 20
_MIN_DISTINCTIVE_STEP_CHANGE_COUNT = 10
_BATCH_VALUE_COUNT = 1 << 16
_BATCH_NUMBER_COUNT = 1 << 22

# A tag is the hash of a column, above `_SYSTEM_FLAG` and the kind of the value.
_TEXT, _IDENTIFIER, _NUMBERS = range(3)
_KIND_MASK, _SYSTEM_FLAG, _COLUMN_SHIFT = 3, 4, 3

# An ID or a hash, a path or a URL, or a timestamp. A copy of a row often gets new ones.
_match_identifier = re.compile(
    rb"[!-~]{,72}|(?=[^/]{,72}/)[!-~]{,1024}|.{,20}\d:\d\d:\d\d.{,20}"
).fullmatch
_find_system_column = re.compile(r"/'(system(_?(prompt|message|instruction))?|tools)'", re.I).search
# The groups are the paths of a message and of its list, and the name of a role's column.
_match_message_column = lru_cache(256)(
    re.compile(r"((.*?/)\d+/)'(?:(role|from)|value|content(?:'/\d+/'text)?)'").fullmatch
)
_SYSTEM_ROLES = (b"system", b"developer")
_find_list_index = re.compile(r"/\d").search

Value = tuple[bytes, str, int]
"""The bytes, the path and type, and the length, which is 0 unless the value can be distinctive."""


def list_candidates(
    values: Sequence[tuple[Value, int]], short_key: int, fallback: int
) -> list[int]:
    """Return the text key, and the digest and tag of each of the longest values and `fallback`.

    The *text key* is the sum of `short_key` and the digests of the distinctive texts.
    """
    candidates, system_prefixes = dict[int, tuple[int, int, int]](), tuple[str, ...]()
    conversation_keys, conversations = dict[str, int](), set[str]()
    for (value, column, _), digest in values:
        if (match := _match_message_column(column)) and match[3]:
            conversations.add(match[2])
            if value in _SYSTEM_ROLES:
                system_prefixes = (*system_prefixes[:_CANDIDATE_COUNT], match[1])
        elif match:
            conversation_keys[match[2]] = conversation_keys.get(match[2], 0) + digest & KEY_MASK
    for column in conversations.intersection(conversation_keys):
        # A whole conversation is a text too, which stands in for turns that are short.
        key = conversation_keys[column]
        candidates[key] = (1, key, _compute_column_tag(column) | _TEXT)
    for (value, column, length), digest in values:
        if length:
            tag, key = _compute_column_tag(column), digest & KEY_MASK
            if length != len(value):
                tag |= _NUMBERS
            elif len(values) > 1 and _match_identifier(value):
                tag |= _IDENTIFIER
            if column.startswith(system_prefixes):
                tag |= _SYSTEM_FLAG
            candidates[key] = max((length, key, tag), candidates.get(key, (0, 0, 0)))
    if fallback:
        candidates.setdefault(fallback, (0, fallback, _NUMBERS))
    result, system_count = [short_key & KEY_MASK], 0
    for _, key, tag in sorted(candidates.values(), reverse=True):
        if tag & _KIND_MASK == _TEXT:
            result[0] = result[0] + key & KEY_MASK
        if not tag & _SYSTEM_FLAG or (system_count := system_count + 1) <= _LONGEST_VALUE_COUNT:
            result += key, tag
    if len(result) > (stop := 1 + 2 * _CANDIDATE_COUNT):
        # A list of shared examples must not displace all of the row's own texts.
        unlisted_keys = {
            digest & KEY_MASK
            for (_, column, length), digest in values
            if length and not _find_list_index(column)
        }.union(conversation_keys.values())
        pairs = zip(result[stop::2], result[stop + 1 :: 2], strict=True)
        texts = [p for p in pairs if p[0] in unlisted_keys and p[1] & _KIND_MASK == _TEXT]
        result[stop:] = chain.from_iterable(texts[:_LONGEST_VALUE_COUNT])
    return result


@lru_cache(256)
def _compute_column_tag(column: str) -> int:
    tag = xxh3_64_intdigest(column.encode()) << _COLUMN_SHIFT & KEY_MASK
    return tag | _SYSTEM_FLAG if _find_system_column(column) else tag


def compute_value_digests(
    contents: Sequence[bytes], index: int, decode_row: Callable[[int], Any]
) -> list[int]:
    """Return the keys of row `index` up to its content key, and the result of `list_candidates`.

    None depends on the format or on the order of columns, and only the schema key on nulls. The
    only value of a bad row is its bytes.
    """
    try:
        row = decode_row(index)
        keys = _hash_values(_iterate_values([("", row)], ""))
    except (ValueError, TypeError, ArithmeticError, ImportError):
        row, content = None, bytes(contents[index])
        keys = _hash_values([(content, "", _measure_bytes(content))])
    names = sorted(map(str, row)) if isinstance(row, dict) else []
    return [xxh3_64_intdigest(repr(names).encode()) & KEY_MASK, *keys]


def _hash_values(values: Iterable[Value]) -> list[int]:
    row_key = content_key = short_text_key = short_string_key = short_byte_count = 0
    hashed_values: list[tuple[Value, int]] = []
    for item in values:
        value, column, length = item
        row_key += xxh3_64_intdigest(value, xxh3_64_intdigest(column.encode()))
        if not value:
            continue
        content_key += (digest := xxh3_64_intdigest(value))
        hashed_values.append((item, digest))
        if len(hashed_values) == _BATCH_VALUE_COUNT:
            hashed_values.sort(key=lambda pair: (pair[0][2], pair[1] & KEY_MASK))
            del hashed_values[: _BATCH_VALUE_COUNT // 2]
        if not length:
            short_byte_count += len(value)
            if column.endswith("'"):  # The column of a number ends with its type.
                short_string_key += digest
                if b" " in value or not value.isascii():
                    short_text_key += digest
    content_key = content_key & KEY_MASK or EMPTY_CONTENT_KEY
    # Together, short values can identify the row.
    fallback = content_key if short_byte_count >= _MIN_DISTINCTIVE_VALUE_BYTES else 0
    return [
        row_key & KEY_MASK or EMPTY_CONTENT_KEY,
        content_key,
        *list_candidates(hashed_values, short_text_key or short_string_key, fallback),
    ]


def _measure_bytes(value: bytes) -> int:
    return len(value) if len(value) >= _MIN_DISTINCTIVE_VALUE_BYTES else 0


def _encode_numbers(item: Any, column: str) -> Value:
    """Each irregular number counts as one byte, so that a text precedes its tokens."""
    if (item.size if isinstance(item, np.ndarray) else len(item)) > _BATCH_NUMBER_COUNT:
        flat, shape = (item.ravel(), item.shape) if hasattr(item, "shape") else (item, (len(item),))
        data, length = bytearray(), 0
        for start in range(0, len(flat), _BATCH_NUMBER_COUNT):
            part = _encode_numbers(flat[start : start + _BATCH_NUMBER_COUNT], column)
            data += xxh3_64_digest(part[0])
            column, length = str(xxh3_64_intdigest(part[1].encode())), length + part[2]
        return bytes(data), f"{column}:{shape}", length
    numbers, change_count = np.asarray(item, "<f8"), 0
    is_rounded = np.abs(numbers).max(initial=0) >= 2**53
    exact_numbers = np.asarray(item, object).tolist() if is_rounded else ""
    if numbers.size >= _MIN_DISTINCTIVE_STEP_CHANGE_COUNT:
        with np.errstate(all="ignore"):
            steps = (flat := numbers.ravel())[1:] - flat[:-1]
        change_count = int(np.count_nonzero(steps[1:] != steps[:-1]))
    length = change_count if change_count >= _MIN_DISTINCTIVE_STEP_CHANGE_COUNT else 0
    return numbers.tobytes(), f"{column}:{numbers.shape}{exact_numbers}", length


def _iterate_values(items: Iterable[tuple[Any, Any]], prefix: str) -> Iterator[Value]:
    """Yield each string, number and list of numbers. Raises `TypeError` for other values."""
    for name, item in items:
        column = f"{prefix}/{name!r}"
        if isinstance(item, str):
            data = item.encode(errors="surrogatepass")
            yield data, column, _measure_bytes(data)
        elif isinstance(item, dict):
            yield from _iterate_values(item.items(), column)
        elif isinstance(item, bytes):
            yield item, column, _measure_bytes(item)
        elif isinstance(item, np.ndarray) or (
            isinstance(item, list) and {int, float}.issuperset(map(type, item))
        ):
            yield _encode_numbers(item, column)
        elif isinstance(item, list | tuple):
            yield from _iterate_values(enumerate(item), column)
        elif isinstance(item, Number | date | time | timedelta):
            # pandas turns integers with nulls to floats.
            data = str(item).removesuffix(".0").encode()
            yield data, f"{column}:scalar", _measure_bytes(data)
        elif item is not None:
            raise TypeError(f"a value of type {type(item).__name__} has no digest")
