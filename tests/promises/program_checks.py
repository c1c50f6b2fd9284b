"""Checks a `Recording`. Each function yields `(violation name, description)` pairs."""

import math
from collections import Counter, defaultdict
from itertools import combinations

from tests.promises import corpus
from tests.promises.assignment_checks import AssignmentChecker, check_slots, sort_items
from tests.promises.row_checks import get_next_token_id, has_expected_content, list_token_ranges


def get_scheduled_value(value, step_number):
    if isinstance(value, dict):
        return value[max(key for key in value if key <= step_number)]
    return value


def get_split_count(first_arguments):
    size = first_arguments.global_batch_size
    largest = max(size.values()) if isinstance(size, dict) else size
    return first_arguments.keywords["split_count"] or largest * math.ceil(64 / largest)


def list_items(step):
    return sort_items(step.batches)


def check_step(step, number, split_count):
    arguments, sizes = step.arguments, [len(batch.items) for batch in step.batches]
    size = get_scheduled_value(arguments.global_batch_size, number)
    if {(batch.step, batch.global_row_count) for batch in step.batches} != {(number, sum(sizes))}:
        yield "batch_fields", f"step {number}"
    if not (1 if step.batches[0].is_last_in_epoch else size) <= sum(sizes) <= size:
        yield "step_size", f"step {number}: expected {size}, got {sizes}"
    yield from check_slots(list_items(step), split_count)
    for item in list_items(step):
        if not has_expected_content(item, arguments.sequence_length):
            yield "content", f"step {number}: {item}"
        rows = corpus.generate_rows(item.source)
        if arguments.sequence_length:
            is_truncated = arguments.is_overlong(rows[item.value.row_ids[-1]], "truncate")
            if item.value.next_token_id != (
                None if is_truncated else get_next_token_id(item, rows)
            ):
                yield "next_token", f"step {number}: {item}"
        if any((item.source, entry[0]) in arguments.excluded for entry in list_token_ranges(item)):
            yield "excluded_row_delivered", f"step {number}: {item}"


def check_whole_rows(step, number):
    for item in list_items(step):
        for row_id, start, stop in list_token_ranges(item):
            length = corpus.generate_rows(item.source)[row_id].token_count + 1
            if start == 0 and stop < length <= step.arguments.sequence_length:
                yield "split_document", f"step {number}: row {row_id} in {item}"


def list_deliverable_rows(recording, arguments, name):
    rows, source = corpus.generate_rows(name), arguments.sources[name]
    row_ids = recording.subset_row_ids[name] & corpus.get_good_row_ids(name)
    return {
        row_id
        for row_id in row_ids
        if source.keeps_row(rows[row_id]) and not arguments.is_overlong(rows[row_id], "reject")
    }


def check_finished_epoch(recording, arguments, key, offsets):
    """Only an excluded row may be missing or incomplete. A partial epoch has its share of rows."""
    name, epoch = key
    rows, fraction = corpus.generate_rows(name), arguments.sources[name].epoch_count - epoch
    deliverable = list_deliverable_rows(recording, arguments, name)
    required = {row_id for row_id in deliverable if (name, row_id) not in arguments.excluded}
    if fraction < 1:
        max_count = len(recording.subset_row_ids[name])
        max_count += sum(row.failure_stage == "decode" for row in rows)
        if len(required - offsets.keys()) > math.ceil((1 - fraction) * max_count):
            yield "gap", f"the partial epoch {key} has only {len(offsets)} rows"
        if len(offsets) > math.ceil(fraction * max_count):
            yield "duplicate", f"the partial epoch {key} has {len(offsets)} rows"
        required &= offsets.keys()
    for row_id in required:
        length = rows[row_id].token_count + 1 if arguments.sequence_length else 1
        if offsets.get(row_id) != length:
            yield "gap", f"row {row_id} of {key} ends at {offsets.get(row_id)} of {length}"


def check_paused_sources(recording, lineage, number, offsets):
    """A later weight applies early only once all sources with an earlier weight have ended."""
    arguments = lineage[number].arguments
    first_steps = {
        name: find_next_active_step(source.weight, number)
        for name, source in arguments.sources.items()
    }
    for name in {item.source for item in list_items(lineage[number])}:
        if first_steps[name] == math.inf:
            yield "paused_source", f"step {number}: {name} has no later weight"
        for active_name in (
            other for other in first_steps if first_steps[other] < first_steps[name]
        ):
            key = (active_name, math.ceil(arguments.sources[active_name].epoch_count) - 1)
            later_items = (item for step in lineage[number + 1 :] for item in list_items(step))
            continues = any(item.source == active_name for item in later_items)
            missing = check_finished_epoch(recording, arguments, key, offsets.get(key, {}))
            if continues or any(missing):
                yield "paused_source", f"step {number}: {name} preceded the end of {key}"


def find_next_active_step(weight, number):
    if get_scheduled_value(weight, number):
        return number
    return min(
        (step for step, value in weight.items() if step > number and value), default=math.inf
    )


def check_lineage(recording, lineage):
    offsets, padded_counts = defaultdict(dict), Counter()
    for number, step in enumerate(lineage):
        yield from check_step(step, number, get_split_count(lineage[0].arguments))
        if step.arguments.sequence_length and not step.arguments.split_documents:
            yield from check_whole_rows(step, number)
        entries = [((item.source, item.epoch), item) for item in list_items(step)]
        ranges = sorted((key, *entry) for key, item in entries for entry in list_token_ranges(item))
        for key, row_id, start, stop in ranges:
            if start != (offset := offsets[key].get(row_id, 0)):
                name = "gap" if start > offset else "duplicate"
                yield name, f"step {number}: row {row_id} of {key} at {start}, expected {offset}"
            row = corpus.generate_rows(key[0])[row_id]
            is_truncated = step.arguments.is_overlong(row, "truncate")
            is_complete = is_truncated and (start, stop) == (0, step.arguments.sequence_length)
            offsets[key][row_id] = row.token_count + 1 if is_complete else stop
        yield from check_paused_sources(recording, lineage, number, offsets)
        if step.arguments.sequence_length and step.arguments.split_documents:
            padded_counts.update(key for key, item in entries if item.value.padding_token_count)
    arguments = lineage[-1].arguments
    if max(padded_counts.values(), default=0) > 1:
        yield "padding", f"padded sequences: {padded_counts}"
    for (name, epoch), delivered in offsets.items():
        if epoch >= arguments.sources[name].epoch_count:
            yield "duplicate", f"epoch {epoch} of {name} exceeds epoch_count"
        if extra := delivered.keys() - list_deliverable_rows(recording, arguments, name):
            yield "unselected_row_delivered", f"epoch {epoch} of {name}: {sorted(extra)[:5]}"
    for name, source in arguments.sources.items():
        finished_count = max((epoch for key, epoch in offsets if key == name), default=0)
        if lineage is recording.lineages[-1]:  # Every schedule ends with a positive weight.
            finished_count = math.ceil(source.epoch_count)
            yield from check_unlisted_rows(recording, arguments, name)
        for key in ((name, epoch) for epoch in range(finished_count)):
            yield from check_finished_epoch(recording, arguments, key, offsets[key])


def check_unlisted_rows(recording, arguments, name):
    source, listed = arguments.sources[name], set(recording.bad_rows)
    for row_id in recording.subset_row_ids[name] - list_deliverable_rows(
        recording, arguments, name
    ):
        is_kept = source.keeps_row(corpus.generate_rows(name)[row_id])
        expected = {(name, epoch, row_id) for epoch in range(int(source.epoch_count))}
        if is_kept and (name, row_id) not in arguments.excluded and expected - listed:
            yield "bad_row_list", f"{sorted(expected - listed)} are not listed"


def check_listed_rows(recording):
    arguments = recording.lineages[-1][-1].arguments
    for (name, epoch, row_id), count in Counter(recording.bad_rows).items():
        row = corpus.generate_rows(name)[row_id]
        is_reached = row.failure_stage == "decode" or arguments.sources[name].keeps_row(row)
        is_bad = row.failure_stage or arguments.is_overlong(row, "reject")
        if count > 1 or not (is_bad and is_reached):
            yield "bad_row_list", f"row {row_id} of {name, epoch} is listed {count} times"


def check_step_equality(first_lineage, second_lineage):
    for number, (first, second) in enumerate(zip(first_lineage, second_lineage, strict=False)):
        if first.arguments != second.arguments:
            return
        if first is not second and list_items(first) != list_items(second):
            yield "step_equality", f"step {number}"


def check_subset_sizes(recording):
    """Each file may round its share by one row. An undecodable row may be in any subset."""
    for name, source in recording.lineages[0][0].arguments.sources.items():
        rows, (start, stop) = corpus.generate_rows(name), source.subset
        missing_count = (stop - start) * len(rows) - len(recording.subset_row_ids[name])
        undecodable_count = sum(row.failure_stage == "decode" for row in rows)
        if max(-missing_count, missing_count - undecodable_count) > corpus.FILE_COUNTS[name]:
            yield "subset_size", f"subset={source.subset} of {name} lacks {missing_count:.0f} rows"


def check_assignments(recording):
    checker = AssignmentChecker()
    steps = {id(step): step for lineage in recording.lineages for step in lineage}
    for step in steps.values():
        for name, text in checker.check_step(dict(enumerate(step.batches)), len(step.batches)):
            yield name, f"step {step.batches[0].step}: {text}"


def check_recording(recording):
    yield from check_assignments(recording)
    yield from check_subset_sizes(recording)
    for lineage in filter(None, recording.lineages):
        yield from check_lineage(recording, lineage)
    for pair in combinations(recording.lineages, 2):
        yield from check_step_equality(*pair)
    yield from check_listed_rows(recording)
