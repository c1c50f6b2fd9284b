"""Chooses the values by which a row is found. Changing a result requires a new index version.

A row's longest distinctive value *identifies* it, unless that is a *prompt*: a system prompt, or a
value of a column in which most rows share theirs with rows that have other texts. The *own key*, of
another text, then does.
The *value keys* are those of its longest values and strings, in which other rows are looked up.
See journal/shared-prompts.md.

A *distinctive* value has at least 20 bytes, or is an irregular list of numbers, and at most
`MAX_DUPLICATE_COUNT` rows of its file have it beside different texts. A *text* is a string, bytes
or a list of messages, except a timestamp, a path, a URL or an ID. A *system prompt* is a `system`
or `developer` message, or a column with a name such as `system_prompt` or `tools`.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from exactstream.formats.base import IntArray

KEY_MASK = (1 << 63) - 1
MAX_DUPLICATE_COUNT = 16  # What more rows share, such as a license, identifies none of them.
_CANDIDATE_COUNT = 32
_LONGEST_VALUE_COUNT = 3
VALUE_KEY_COUNT = 2 * _LONGEST_VALUE_COUNT

# A tag is the hash of a column, above `SYSTEM_FLAG` and the kind of the value.
TEXT, IDENTIFIER, NUMBERS = range(3)
KIND_MASK, SYSTEM_FLAG, COLUMN_SHIFT = 3, 4, 3


class Candidates(NamedTuple):
    """Values that can be distinctive, with an array element for each.

    Attributes:
        is_unlisted: Whether the value is a whole conversation, or lies outside all lists.
    """

    rows: IntArray
    lengths: IntArray
    keys: IntArray
    tags: IntArray
    is_unlisted: NDArray[np.bool_]

    def select_values(self, selection: NDArray[Any]) -> "Candidates":
        return Candidates._make(column[selection] for column in self)


def find_run_starts(*columns: NDArray[Any]) -> IntArray:
    """Return the indices at which any of `columns` differs from its previous element."""
    is_start = np.zeros(len(columns[0]), bool)
    is_start[:1] = True
    for column in columns:
        is_start[1:] |= column[1:] != column[:-1]
    return np.flatnonzero(is_start)


def _count_in_row(rows: IntArray, mask: NDArray[np.bool_]) -> IntArray:
    """Return how many elements of `mask` precede each one in its row. `rows` ascend."""
    counts, starts = mask.cumsum() - mask, find_run_starts(rows)
    result: IntArray = counts - counts[starts].repeat(np.diff(starts, append=len(rows)))
    return result


def tabulate_candidates(candidates: Candidates, short_keys: IntArray) -> IntArray:
    """Return each row's text key, and the key and tag of each of its longest values, or zeros.

    The *text key* is the sum of the row's entry of `short_keys` and the keys of its texts.
    """
    if (np.diff(candidates.rows) <= 0).any():
        rows, lengths, keys, tags, _ = candidates
        candidates = candidates.select_values(np.lexsort([~tags, -lengths, keys, rows]))
        starts = find_run_starts(candidates.rows, candidates.keys)
        is_unlisted = np.logical_or.reduceat(candidates.is_unlisted, starts)
        candidates = candidates.select_values(starts)._replace(is_unlisted=is_unlisted)
        order = (candidates.lengths - (candidates.rows << 40)).argsort(kind="stable")
        candidates = candidates.select_values(order[::-1])
    text_keys, is_text = short_keys.copy(), candidates.tags & KIND_MASK == TEXT
    np.add.at(text_keys, candidates.rows, candidates.keys * is_text)
    if (is_system := candidates.tags & SYSTEM_FLAG != 0).any():
        is_kept = ~is_system | (_count_in_row(candidates.rows, is_system) < _LONGEST_VALUE_COUNT)
        candidates, is_text = candidates.select_values(is_kept), is_text[is_kept]
    ranks = _count_in_row(candidates.rows, np.ones(len(is_text), bool))
    if (is_surplus := ranks >= _CANDIDATE_COUNT).any():
        # A list of shared examples must not displace all of the row's own texts.
        is_extra = is_surplus & is_text & candidates.is_unlisted
        extra_ranks = _count_in_row(candidates.rows, is_extra)
        is_kept = ~is_surplus | is_extra & (extra_ranks < _LONGEST_VALUE_COUNT)
        ranks = np.where(is_surplus, _CANDIDATE_COUNT + extra_ranks, ranks)[is_kept]
        candidates = candidates.select_values(is_kept)
    table = np.zeros((len(text_keys), 3 + 2 * ranks.max(initial=0)), np.int64)
    table[:, 0] = text_keys & KEY_MASK
    table[candidates.rows, 1 + 2 * ranks] = candidates.keys
    table[candidates.rows, 2 + 2 * ranks] = candidates.tags
    return table


def select_value_keys(candidates: IntArray, row_keys: IntArray, content_keys: IntArray) -> IntArray:
    """Return each row's own key and value keys, from the keys and tags of its candidates."""
    values, tags = candidates[:, ::2].copy(), candidates[:, 1::2]
    text_sums = (values * (tags & KIND_MASK == TEXT)).sum(axis=1)
    rows = (is_present := values != 0).nonzero()[0]
    is_boilerplate, is_frequent, is_shared = _classify_values(
        values[is_present], tags[is_present] >> COLUMN_SHIFT, row_keys[rows], text_sums[rows]
    )
    is_prompt = tags & SYSTEM_FLAG != 0
    is_prompt[is_present] |= is_frequent | is_shared
    frequent_values = values[is_present][is_frequent]
    values[is_present] *= ~is_boilerplate
    order = (values == 0).argsort(axis=1, kind="stable")
    values = np.take_along_axis(values, order, axis=1)
    kinds = np.take_along_axis(tags & KIND_MASK, order, axis=1)
    is_prompt = np.take_along_axis(is_prompt, order, axis=1)
    # The key of a row's short values counts only without a distinctive one.
    values[:, 1:][values[:, 1:] == content_keys[:, None]] = 0

    is_preferred = (values != 0) & is_prompt[:, :1] & ~is_prompt
    # A copy gets new IDs and tokens, so those replace only a value that too many rows have.
    can_replace = (kinds == TEXT) | np.isin(values[:, :1], frequent_values)
    has_prompt = np.isin(values[:, :1], values[(is_preferred & can_replace).any(axis=1), 0])
    order = np.lexsort([kinds != TEXT, ~is_preferred])[:, :1]
    own_keys = np.take_along_axis(values * is_preferred, order, axis=1)
    # The rows that have only a prompt and short values match each other, but no row with a text.
    own_keys = np.where(own_keys, own_keys, ~values[:, :1] & KEY_MASK) * has_prompt

    # Prompts and a tokenizer's columns can be longer than all values that identify a copy.
    is_longest, is_list = np.arange(values.shape[1]) < _LONGEST_VALUE_COUNT, kinds == NUMBERS
    is_first_string = ~is_list & ((~is_list).cumsum(axis=1) == 1)
    values *= is_longest | is_first_string | (kinds == TEXT) | (values == own_keys)
    is_further_list = is_list & (is_list.cumsum(axis=1) > 1)
    # A prompt's pair key has the second own text if there is one, which finds another answer.
    is_own_text = is_preferred & (kinds == TEXT)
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
    sorted_values = np.sort(values)
    if (sorted_values[1:] != sorted_values[:-1]).all():
        return (np.zeros(len(values), bool),) * 3
    values, columns = (np.unique(array, return_inverse=True)[1] for array in (values, columns))
    is_repeated = np.bincount(values)[values] > 1

    def count_in_column(mask: NDArray[np.bool_]) -> IntArray:
        return np.bincount(columns[mask], minlength=len(columns))[columns]

    def count_distinct(keys: IntArray) -> IntArray:
        mask = ~is_repeated
        mask[is_repeated] = _mark_distinct_pairs(values[is_repeated], keys[is_repeated])
        return np.bincount(values[mask])[values]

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
