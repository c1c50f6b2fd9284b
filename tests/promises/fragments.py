"""Converts between the two forms of a step's items: packed sequences, and their fragments."""

from itertools import accumulate, groupby, pairwise

from msgspec.structs import replace

from tests.promises import corpus
from tests.promises.records import TokenSequence


def split_item(item):
    """Return the fragments of a sequence. A row or a fragment is its own only one."""
    if isinstance(sequence := item.value, str):
        return [item]
    fragments = []
    for index, (start, stop) in enumerate(pairwise(sequence.document_boundaries)):
        row_id, offset = sequence.row_ids[index], sequence.token_offsets[index]
        next_id = sequence.next_token_id if index == len(sequence.row_ids) - 1 else None
        token_ids = sequence.token_ids[start:stop]
        value = TokenSequence(token_ids, [row_id], [0, stop - start], [offset], 0, next_id)
        value.payloads = sequence.payloads[index : index + 1]
        index += item.fragment_index
        fragments.append(replace(item, row_id=row_id, value=value, fragment_index=index))
    return fragments


def join_fragments(fragments):
    """Return the padded sequences of `fragments`, which are in the job's order."""
    items = []
    for _, group in groupby(fragments, lambda fragment: fragment.slot):
        first, *others = group
        parts = [fragment.value for fragment in (first, *others)]
        token_ids = [token_id for part in parts for token_id in part.token_ids]
        padding_count = corpus.SEQUENCE_LENGTH - len(token_ids)
        value = TokenSequence(
            token_ids + [corpus.PADDING_TOKEN_ID] * padding_count,
            [row_id for part in parts for row_id in part.row_ids],
            [0, *accumulate(len(part.token_ids) for part in parts)],
            [offset for part in parts for offset in part.token_offsets],
            padding_count,
            parts[-1].next_token_id,
            [payload for part in parts for payload in part.payloads],
        )
        items.append(replace(first, value=value))
    return items
