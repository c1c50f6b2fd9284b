"""Checks of runs with `BalanceOptions`. Each yields `(violation name, description)` pairs."""

from itertools import accumulate, pairwise

from tests.promises import corpus
from tests.promises.assignment_checks import sort_items
from tests.promises.fragments import split_item

COST_TOLERANCE = 1e-6


def count_tokens(item):
    is_row = isinstance(item.value, str)
    return corpus.get_row_cost(item.value) if is_row else len(item.value.token_ids)


def compute_cost(item, balance):
    """Follow the table of costs in docs/balancing.md."""
    if isinstance(value := item.value, str):
        lengths = [corpus.get_row_cost(value) if balance.has_row_cost else 1]
    elif balance.has_row_cost:
        return corpus.get_row_cost(value)
    else:
        lengths = [stop - start for start, stop in pairwise(value.document_boundaries)]
        lengths.append(value.padding_token_count)
    return sum(length + balance.attention_cost * length * length for length in lengths)


def list_targets(items, shift_labels):
    """Return the labels other than -100 that a `PackedCollator` must give `items`."""
    targets = []
    for fragment in (fragment.value for item in items for fragment in split_item(item)):
        targets += fragment.token_ids[1:]
        if shift_labels and fragment.next_token_id is not None:
            targets.append(fragment.next_token_id)
    return targets


def check_microbatch(microbatch, items, start):
    max_token_count = start.balance.max_microbatch_tokens
    if microbatch.row_ids != [item.row_id for item in items]:
        yield "microbatch_rows", f"row IDs {microbatch.row_ids}"
    token_count = max(sum(map(count_tokens, items)), microbatch.collated_token_count)
    if max_token_count and token_count > max_token_count:
        yield "microbatch_size", f"{token_count} tokens exceed {max_token_count}"
    costs = [compute_cost(item, start.balance) for item in items]
    if costs and costs[0] < max(costs) - COST_TOLERANCE:
        yield "batch_order", f"the costliest item is not first: {costs}"
    if start.job.is_packed:
        expected = list_targets(items, start.shift_labels)
        payload = [pair for item in items for payload in item.value.payloads for pair in payload]
        if microbatch.collated_payload != payload:
            yield "payload", f"expected {payload}, got {microbatch.collated_payload}"
    else:
        expected = [item.value for item in items] or None
    if microbatch.collated != expected:
        yield "collated", f"expected {expected}, got {microbatch.collated}"


def check_batch(batch, start):
    offsets = [0, *accumulate(len(microbatch.row_ids) for microbatch in batch.microbatches)]
    last_flags = [microbatch.is_last for microbatch in batch.microbatches]
    if offsets[-1] != len(batch.items) or last_flags != [False] * (len(last_flags) - 1) + [True]:
        yield "microbatch_rows", f"offsets {offsets} and is_last {last_flags}"
    if len(last_flags) > 1 and not start.balance.max_microbatch_tokens:
        yield "microbatch_count", f"{len(last_flags)} microbatches without a limit"
    for microbatch, bounds in zip(batch.microbatches, pairwise(offsets), strict=True):
        yield from check_microbatch(microbatch, batch.items[slice(*bounds)], start)


def check_complete_step(batches, start):
    items = sort_items(batches)
    if start.job.is_packed:
        expected = len(list_targets(items, start.shift_labels))
        if (counts := {batch.global_target_count for batch in batches}) != {expected}:
            yield "target_count", f"expected {expected}, got {counts}"
    if items and not start.balance.max_microbatch_tokens:  # Any greedy assignment has this bound.
        costs = [[compute_cost(item, start.balance) for item in b.items] for b in batches]
        totals, max_item_cost = list(map(sum, costs)), max(map(max, filter(None, costs)))
        if max(totals) > sum(totals) / len(totals) + max_item_cost + COST_TOLERANCE:
            yield "cost_balance", f"ranks cost {totals}, and an item at most {max_item_cost}"


def check_balanced_runs(history):
    for run in (run for run in history.runs if run.start.balance):
        for step, batches in run.batches.items():
            violations = [v for batch in batches.values() for v in check_batch(batch, run.start)]
            if len(counts := {len(batch.microbatches) for batch in batches.values()}) > 1:
                violations.append(("microbatch_count", f"ranks have {counts}"))
            if step in run.complete_steps:
                violations += check_complete_step(run.complete_steps[step], run.start)
            yield from ((name, f"{run}, step {step}: {text}") for name, text in violations)
