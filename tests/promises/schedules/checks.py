"""Checks a finished branch. Each check yields `(violation name, description)`."""

from collections import Counter, defaultdict
from itertools import pairwise

from msgspec.structs import replace

from tests.promises import corpus
from tests.promises.assignment_checks import check_slots
from tests.promises.row_checks import list_token_ranges
from tests.promises.schedules.launch import VERSIONS, is_target, tokenize_row

IGNORED_LABEL = -100


def get_tokens(row, arguments):
    """An unpacked row is one token, its digest."""
    if not arguments.sequence_length:
        return (corpus.digest_row(row.get_fields()),)
    return (*tokenize_row(arguments.version, row.get_fields()), corpus.SEPARATOR_TOKEN_ID)


def collect_offsets(job, steps):
    """Return the offsets in `steps` by `(source, epoch, row ID)`, then by that row's tokens."""
    offsets = defaultdict(lambda: defaultdict(list))
    for step in steps:
        for item in step.items:
            for row_id, start, stop in list_token_ranges(item):
                tokens = get_tokens(job.rows[item.source][row_id], step.arguments)
                offsets[item.source, item.epoch, row_id][tokens] += range(start, stop)
    return offsets


def get_label(tokens, offset):
    """A separator has the mask of the token before it."""
    has_label = offset < len(tokens) and is_target(tokens[min(offset, len(tokens) - 2)])
    return tokens[offset] if has_label else IGNORED_LABEL


def check_item(job, step, item, labels, skipped_offsets):
    token_ids, expected_labels = [], []
    for row_id, start, stop in list_token_ranges(item):
        row, versions = (
            job.rows[item.source][row_id],
            skipped_offsets[item.source, item.epoch, row_id],
        )
        tokens = get_tokens(row, step.arguments)
        if row.failure_stage:
            yield "bad_row_delivered", f"row {row_id}"
        if versions.keys() - {tokens} or set(versions.get(tokens, ())) & set(range(start, stop)):
            yield "skipped_row_delivered", f"row {row_id}, skipped at {[*versions.values()]}"
        token_ids += tokens[start:stop]
        expected_labels += [get_label(tokens, offset + 1) for offset in range(start, stop)]
        next_token_ids = [tokens[stop] if stop < len(tokens) else None]
        if stop in versions.get(tokens, ()):  # A skipped token need not be a target.
            next_token_ids.append(None)
            if labels[len(token_ids) - 1] == IGNORED_LABEL:
                expected_labels[-1] = IGNORED_LABEL
    if not (length := step.arguments.sequence_length):
        if [item.value] != token_ids:
            yield "content", f"expected {token_ids}"
        return
    padding_count = length - len(token_ids)
    if item.value.token_ids != token_ids + [corpus.PADDING_TOKEN_ID] * padding_count:
        yield "content", f"expected {token_ids}"
    if item.row_id != item.value.row_ids[0]:
        yield "content", f"expected the row ID {item.value.row_ids[0]}"
    if item.value.next_token_id not in next_token_ids:
        yield "next_token", f"expected one of {next_token_ids}"
    if labels != expected_labels + [IGNORED_LABEL] * padding_count:
        yield "labels", f"expected {expected_labels}, got {labels}"


def check_steps(job, branch, first_number):
    numbers = set(range(branch.next_number)) - branch.skips.keys()
    if difference := numbers ^ branch.steps.keys():
        yield "step_numbers", f"{sorted(difference)}"
    skipped_offsets = collect_offsets(job, branch.skips.values())
    steps = {number: step for number, step in branch.steps.items() if number >= first_number}
    is_mixture = len(job.rows) > 1
    last_numbers = {is_mixture or step.items[0].epoch: number for number, step in steps.items()}
    for number, step in steps.items():
        if step.is_last_in_epoch != (number in last_numbers.values()):
            yield "batch_fields", f"step {number} has is_last_in_epoch={step.is_last_in_epoch}"
        size = step.arguments.get_settings(number)[0]
        can_be_short = step.is_last_in_epoch and not job.loader_keywords["drop_last"]
        if not (1 if can_be_short else size) <= len(step.items) <= size:
            yield "step_size", f"step {number}: expected {size}, got {len(step.items)}"
        for item, labels in zip(step.items, step.labels, strict=False):
            for name, description in check_item(job, step, item, labels, skipped_offsets):
                yield name, f"step {number}: {description}, in {item}"


def check_rows(job, branch, bad_rows):
    """Every row is complete in one version of its tokens, or its loss was reported."""
    delivered, skipped = (collect_offsets(job, steps.values()) for steps in branch[:2])
    for key, versions in delivered.items():
        if len(versions) > 1 or any(len(set(o)) < len(o) for o in versions.values()):
            yield "duplicate", f"{key} at {[*versions.values()]}"
    dropped = Counter(branch.dropped_rows)
    if repeated := [key for key, count in dropped.items() if count > 1]:
        yield "drop_last", f"{repeated} were reported again"
    stages = defaultdict(list)
    for entry in bad_rows:
        stages[entry.source, entry.epoch, entry.row_id].append(entry.stage)
    ending_names = [name for name, source in job.source_keywords.items() if source["ends_job"]]
    for key, row in job.iterate_rows():
        versions = delivered[key].keys() | skipped[key].keys()
        is_complete = any(len({*delivered[key][v], *skipped[key][v]}) == len(v) for v in versions)
        is_required = key[0] in (ending_names or job.rows)
        can_change = len({get_tokens(row, job.arguments._replace(version=v)) for v in VERSIONS}) > 1
        context = (
            f"{key}: delivered {[*delivered[key].values()]}, skipped {[*skipped[key].values()]}"
        )
        if row.failure_stage:
            allowed_stages = [[row.failure_stage]] + [[]] * (not is_required)
        else:
            allowed_stages = [[]] + [["dropped"]] * (bool(versions) and can_change > is_complete)
            if is_required and not (is_complete or stages[key] or key[1:] in dropped):
                yield "gap", context
        if stages[key] not in allowed_stages:
            yield "bad_row_list", f"{context}, listed as {stages[key]}"
        if key[1:] in dropped and any(len(o) == len(v) for v, o in delivered[key].items()):
            yield "drop_last", f"{key} was reported as dropped, and delivered"


def has_early_weights(step, number):
    weights = dict(zip(step.arguments.schedules, step.arguments.get_settings(number), strict=False))
    return any(weights.get(item.source) == 0 for item in step.items)


def list_items(step, ignores_slots):
    """A new schedule entry shifts the later slot numbers."""
    return step and [replace(item, slot=0) if ignores_slots else item for item in step.items]


def check_slot_order(job, branch):
    items = [item for _, step in sorted(branch.steps.items()) for item in step.items]
    yield from check_slots(items, job.loader_keywords["split_count"])
    for item, next_item in pairwise(items):
        if next_item.slot <= item.slot:
            yield "slot", f"slot {next_item.slot} follows slot {item.slot}"


def check_step_equality(job, old, new, first_number):
    """Up to the first step with other settings, a launch repeats the previous launch."""
    # A skip that the previous launch had cancelled moves rows only from its other settings on.
    restored = [
        s[:2] for n, s in new.skips.items() if s not in (old.steps.get(n), old.skips.get(n))
    ]
    for number in range(first_number, max(old.next_number, new.next_number)):
        old_step, new_step = old.steps.get(number), new.steps.get(number)
        next_step = next((step for n, step in old.steps.items() if n >= number), None)
        runs = [(next_step or old.steps[max(old.steps)])[:2], *restored]
        if not next_step:  # Any run since the last step may have ended the job.
            runs += [run[1:] for run in old.runs if run[0] >= old.next_number]
        for arguments, skips in runs:
            if arguments.omit_entries_after(number) != job.arguments.omit_entries_after(number):
                return
            if skips.keys() - new.skips.keys():
                return
        steps = filter(None, [old_step, new_step, old.skips.get(number)])
        has_changed = any(arguments != job.arguments for _, arguments, _ in old.runs)
        has_changed |= any(arguments != job.arguments for arguments, _ in restored)
        if has_changed and any(has_early_weights(step, number) for step in steps):
            return
        if number not in new.skips:
            job.counts.update(compared_steps=1, steps_after_undone_cancels=bool(restored))
            if list_items(old_step, has_changed) != list_items(new_step, has_changed):
                yield "step_equality", f"step {number}"
