"""Chooses the values by which a row is found. Changing a result requires a new index version.

A row's longest distinctive value *identifies* it, unless that is a *prompt*: a system prompt, or a
value of a column in which most rows share theirs with rows that have other texts. The *own key*, of
another text, then does.
The *value keys* are those of its longest values and strings, in which other rows are looked up.
See journal/shared-prompts.md.
"""

import re
from collections.abc import Sequence
from functools import lru_cache
from itertools import chain

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from exactstream.formats.base import IntArray

KEY_MASK = (1 << 63) - 1
MAX_DUPLICATE_COUNT = 16  # What more rows share, such as a license, identifies none of them.
_CANDIDATE_COUNT = 32
_LONGEST_VALUE_COUNT = 3
VALUE_KEY_COUNT = 2 * _LONGEST_VALUE_COUNT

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


def select_value_keys(candidates: IntArray, row_keys: IntArray, content_keys: IntArray) -> IntArray:
    """Return each row's own key and value keys, from the padded results of `list_candidates`."""
    values, tags = candidates[:, ::2].copy(), candidates[:, 1::2]
    text_sums = (values * (tags & _KIND_MASK == _TEXT)).sum(axis=1)
    rows = (is_present := values != 0).nonzero()[0]
    is_boilerplate, is_frequent, is_shared = _classify_values(
        values[is_present], tags[is_present] >> _COLUMN_SHIFT, row_keys[rows], text_sums[rows]
    )
    is_prompt = tags & _SYSTEM_FLAG != 0
    is_prompt[is_present] |= is_frequent | is_shared
    frequent_values = values[is_present][is_frequent]
    values[is_present] *= ~is_boilerplate
    order = (values == 0).argsort(axis=1, kind="stable")
    values = np.take_along_axis(values, order, axis=1)
    kinds = np.take_along_axis(tags & _KIND_MASK, order, axis=1)
    is_prompt = np.take_along_axis(is_prompt, order, axis=1)
    # The key of a row's short values counts only without a distinctive one.
    values[:, 1:][values[:, 1:] == content_keys[:, None]] = 0

    is_preferred = (values != 0) & is_prompt[:, :1] & ~is_prompt
    # A copy gets new IDs and tokens, so those replace only a value that too many rows have.
    can_replace = (kinds == _TEXT) | np.isin(values[:, :1], frequent_values)
    has_prompt = np.isin(values[:, :1], values[(is_preferred & can_replace).any(axis=1), 0])
    order = np.lexsort([kinds != _TEXT, ~is_preferred])[:, :1]
    own_keys = np.take_along_axis(values * is_preferred, order, axis=1)
    # The rows that have only a prompt and short values match each other, but no row with a text.
    own_keys = np.where(own_keys, own_keys, ~values[:, :1] & KEY_MASK) * has_prompt

    # Prompts and a tokenizer's columns can be longer than all values that identify a copy.
    is_longest, is_list = np.arange(values.shape[1]) < _LONGEST_VALUE_COUNT, kinds == _NUMBERS
    is_first_string = ~is_list & ((~is_list).cumsum(axis=1) == 1)
    values *= is_longest | is_first_string | (kinds == _TEXT) | (values == own_keys)
    is_further_list = is_list & (is_list.cumsum(axis=1) > 1)
    # A prompt's pair key has the second own text if there is one, which finds another answer.
    is_own_text = is_preferred & (kinds == _TEXT)
    is_second = is_own_text & (is_own_text.cumsum(axis=1) == 2)
    is_paired = np.where(is_second.any(axis=1, keepdims=True), is_second, values == own_keys)
    is_paired[:, 0] = True
    order = np.lexsort([is_prompt & ~is_longest, is_further_list, ~is_paired, values == 0])
    keys = np.take_along_axis(values, order[:, :VALUE_KEY_COUNT], axis=1)
    padding = np.zeros((len(keys), VALUE_KEY_COUNT - keys.shape[1]), np.int64)
    return np.hstack([own_keys, keys, padding])


def _classify_values(
    values: IntArray, columns: IntArray, row_keys: IntArray, text_sums: IntArray
) -> tuple[NDArray[np.bool_], ...]:
    """Return whether each value is boilerplate, is frequent, and is in a column of prompts."""
    values, columns = (np.unique(array, return_inverse=True)[1] for array in (values, columns))

    def count_in_column(mask: NDArray[np.bool_]) -> IntArray:
        return np.bincount(columns[mask], minlength=len(columns))[columns]

    def count_distinct(keys: IntArray) -> IntArray:
        return np.bincount(values[_mark_distinct_pairs(values, keys)])[values]

    text_counts = count_distinct(text_sums)
    # Rows with the same texts are duplicates, unless the column holds little else.
    is_frequent = count_distinct(row_keys) > MAX_DUPLICATE_COUNT
    is_boilerplate = is_frequent & (count_in_column(is_frequent) > count_in_column(~is_frequent))
    is_shared = count_in_column(text_counts > 1) > count_in_column(text_counts == 1)
    return is_boilerplate | (text_counts > MAX_DUPLICATE_COUNT), is_frequent, is_shared


def _mark_distinct_pairs(numbers: IntArray, keys: IntArray) -> NDArray[np.bool_]:
    """Return a mask with one occurrence of each pair."""
    order, mask = np.lexsort([keys, numbers]), np.ones(len(keys), bool)
    mask[order[1:]] = (np.diff(numbers[order]) != 0) | (np.diff(keys[order]) != 0)
    return mask
