"""Checks of delivered rows. Each yields `(violation name, description)` pairs."""

import math
from collections import Counter, defaultdict
from itertools import count, pairwise, takewhile, zip_longest
from operator import attrgetter

from tests.promises import corpus
from tests.promises.assignment_checks import (
    AssignmentChecker,
    check_slots,
    get_item_key,
    list_whole_items,
    sort_items,
)
from tests.promises.fragments import split_item
from tests.promises.history import list_applicable_rollbacks


def list_token_ranges(item):
    """Return `(row_id, start, stop)` for each row of an item. An unpacked row has length 1."""
    if isinstance(sequence := item.value, str):
        return [(item.row_id, 0, 1)]
    entries = zip(
        sequence.row_ids,
        sequence.token_offsets,
        pairwise(sequence.document_boundaries),
        strict=True,
    )
    return [(row_id, offset, offset + stop - start) for row_id, offset, (start, stop) in entries]


def get_next_token_id(item, rows):
    """Return the token that follows a sequence in its last row, or None at that row's end."""
    row_id, _, stop = list_token_ranges(item)[-1]
    return [*rows[row_id].get_token_ids()[stop:], None][0]


def has_expected_content(item, sequence_length=corpus.SEQUENCE_LENGTH):
    rows = corpus.generate_rows(item.source)
    if isinstance(item.value, str):
        return item.value == corpus.digest_row(rows[item.row_id].get_fields())
    expected = []
    for row_id, start, stop in list_token_ranges(item):
        expected += rows[row_id].get_token_ids()[start:stop]
    expected += [corpus.PADDING_TOKEN_ID] * item.value.padding_token_count
    is_full = len(expected) == sequence_length
    return is_full and item.value.token_ids == expected and [item.row_id] == item.value.row_ids[:1]


def get_row_length(job, source, row_id):
    """Return the offset at which the job's last range of that row stops."""
    length = corpus.generate_rows(source)[row_id].token_count * job.is_packed + 1
    return min(length, corpus.SEQUENCE_LENGTH) if job.has_payloads else length


def check_item(item, batch, job):
    """Yield violation names."""
    if isinstance(value := item.value, str):
        if not has_expected_content(item):
            yield "content"
        return
    length = len(value.token_ids) if batch.has_fragments else corpus.SEQUENCE_LENGTH
    if not has_expected_content(item, length):
        yield "content"
    rows, (row_id, _, stop) = corpus.generate_rows(item.source), list_token_ranges(item)[-1]
    is_complete = stop == get_row_length(job, item.source, row_id)
    if value.next_token_id != (None if is_complete else get_next_token_id(item, rows)):
        yield "next_token"
    row_ids = value.row_ids if job.has_payloads else ()
    if value.payloads != [corpus.create_payload(rows[row_id].get_fields()) for row_id in row_ids]:
        yield "payload"
    if batch.has_fragments and (len(value.row_ids) > 1 or value.padding_token_count or not length):
        yield "fragment"


def check_items(history):
    for worker in history.workers:
        for batch in worker.batches:
            context = f"{worker.start.launch_name}, rank {worker.start.rank}, step {batch.step}"
            for item in batch.items:
                row_ids = {row_id for row_id, _, _ in list_token_ranges(item)}
                if not row_ids <= corpus.get_good_row_ids(item.source):
                    yield "bad_row_delivered", f"{context}: {item}"
                else:
                    names = check_item(item, batch, history.job)
                    yield from ((name, f"{context}: {item}") for name in names)


get_stated_fields = attrgetter(
    "global_row_count", "max_rank_row_count", "global_slot_count", "epoch", "is_last_in_epoch"
)


def check_step_sizes(history):
    for run in history.runs:
        for step, batches in run.complete_steps.items():
            sizes = [len(batch.items) for batch in batches]
            slot_count, first = len(list_whole_items(batches)), batches[0]
            expected = (sum(sizes), max(sizes), slot_count, first.epoch, first.is_last_in_epoch)
            stated = set(map(get_stated_fields, batches))
            if stated != {expected}:
                yield "batch_fields", f"{run}, step {step}: expected {expected}, got {stated}"
            maximum = run.start.global_batch_size
            minimum = 1 if batches[0].is_last_in_epoch and not history.job.drop_last else maximum
            if not minimum <= slot_count <= maximum:
                yield "step_size", f"{run}, step {step}: {slot_count} rows"


def check_replicas(history):
    for run in history.runs:
        for worker in run.workers:
            for batch in worker.batches:
                other = run.batches[batch.step][worker.start.rank]
                row_ids = [[m.row_ids for m in b.microbatches] for b in (batch, other)]
                if batch.items != other.items or row_ids[0] != row_ids[1]:
                    yield "replica", f"{run}, rank {worker.start.rank}, step {batch.step}"


def check_step_equality(history):
    """Compare the items of each step, including steps that only some ranks received."""
    first_items, first_keys = {}, {}
    for run in (*history.reference_runs, *history.runs):
        for step, batches in run.batches.items():
            step_key = (run.settings_changes, step)
            items = [part for item in sort_items(batches.values()) for part in split_item(item)]
            for item in items:
                if item != first_items.setdefault((step_key, get_item_key(item)), item):
                    yield "step_equality", f"{run}, step {step}: {item}"
            if step in run.complete_steps:
                item_keys = list(map(get_item_key, items))
                if item_keys != first_keys.setdefault(step_key, item_keys):
                    yield "step_equality", f"{run}, step {step}: {item_keys}"
    for step_key, item_key in first_items:
        if step_key in first_keys and item_key not in first_keys[step_key]:
            yield "step_equality", f"step {step_key[1]} has {item_key} in only some runs"


def check_partial_steps(history):
    """Bound the slots of each step by its neighbors, also if no run completed it."""

    def get_step_key(run, step):
        return tuple(change for change in run.settings_changes if change[0] <= step), step

    def get_order_key(run):
        """Without a mixture or dropped rows, the occupied slots depend on no setting."""
        return run.settings_changes if history.job.is_mixture or history.job.drop_last else ()

    runs = (*history.reference_runs, *history.runs)
    step_slots, occupied_slots = defaultdict(set), defaultdict(set)
    for run in runs:
        for step, batches in run.batches.items():
            slots = {item.slot for batch in batches.values() for item in batch.items}
            step_slots[get_step_key(run, step)] |= slots
            occupied_slots[get_order_key(run)] |= slots
    complete_keys = {get_step_key(run, step) for run in runs for step in run.complete_steps}
    for run in history.runs:
        for step in run.batches.keys() - run.complete_steps.keys():
            slots, previous_key = step_slots[get_step_key(run, step)], get_step_key(run, step - 1)
            if not slots:
                continue
            previous_slot = max(step_slots[previous_key], default=-1)
            if min(slots) <= previous_slot:
                yield "partial_step", f"{run}, step {step}: {min(slots)} follows {previous_slot}"
            start = previous_slot + 1 if previous_key in complete_keys else min(slots)
            span = occupied_slots[get_order_key(run)].intersection(range(start, max(slots) + 1))
            slot_count = min(batch.global_slot_count for batch in run.batches[step].values())
            if len(span) > slot_count:
                yield "partial_step", f"{run}, step {step}: {slot_count} slots span {len(span)}"


def check_assignments(history, checker=None):
    """A step that only some ranks received has the items that any comparable run got."""
    checker = checker or AssignmentChecker()
    for run in (*history.reference_runs, *history.runs):
        world_size, balance = run.start.world_size, run.start.balance
        for step, batches in run.batches.items():
            violations = list(check_slots(sort_items(batches.values()), history.job.split_count))
            if complete_batches := history.find_batches(run, step):
                step_items = list_whole_items(complete_batches)
                violations += checker.check_step(batches, world_size, step_items, balance)
            for rank, batch in () if complete_batches else batches.items():
                step_key = (run.settings_changes, step, balance)
                violations += checker.compare_batch(step_key, world_size, rank, batch)
                is_uneven = abs(len(batch.items) - batch.global_row_count / world_size) >= 1
                if is_uneven and not (balance and balance.unit):
                    violations.append(("equal_batches", f"rank {rank} has {len(batch.items)}"))
            yield from ((name, f"{run}, step {step}: {text}") for name, text in violations)


def check_elastic_sequence(history):
    """At any worker counts, the steps of an elastic job together hold the same items."""

    def list_items(last_run):
        steps = (history.find_batches(run, step) for run, step in last_run.iterate_lineage())
        known_steps = takewhile(lambda batches: batches is not None, steps)
        return [item for batches in known_steps for item in list_whole_items(batches)]

    if history.sequence_run:
        expected, items = list_items(history.sequence_run), list_items(history.last_run)
        for index, pair in enumerate(zip_longest(expected, items)):
            if pair[0] != pair[1]:
                yield "elastic_sequence", f"item {index}: expected {pair[0]}, got {pair[1]}"
                return


class DeliveryTally:
    """How much of each row one lineage has delivered, by source and epoch."""

    def __init__(self, job):
        self.job = job
        self.offsets = defaultdict(dict)
        self.finished_row_ids = defaultdict(set)
        self.split_sequences = defaultdict(list)
        self.padded_epochs = set()
        self.last_slot = -1
        self.has_unknown_steps = False  # A skipped step that no comparable run delivered.

    def add_item(self, item):
        key = (item.source, item.epoch)
        split_key = (*key, item.split_id)
        self.split_sequences[split_key].append(item.row_id)
        if item.epoch >= self.job.epoch_counts[item.source]:
            yield "duplicate", f"{key} exceeds epoch_count"
        if not self.job.split_documents:
            rows = corpus.generate_rows(item.source)
            for row_id, _, stop in list_token_ranges(item):
                if stop <= rows[row_id].token_count < corpus.SEQUENCE_LENGTH:
                    yield "split_document", f"row {row_id} of {key}"
        elif self.job.is_packed and item.value.padding_token_count:
            if key in self.padded_epochs:
                yield "padding", f"{key} has a second padded sequence"
            self.padded_epochs.add(key)

    def add_range(self, key, row_id, start, stop):
        offset = self.offsets[key].get(row_id, 0)
        if start < offset:
            yield "duplicate", f"row {row_id} of {key}"
        if start > offset and not self.has_unknown_steps:
            yield "gap", f"tokens {offset} to {start} of row {row_id} of {key}"
        self.offsets[key][row_id] = stop
        if stop == get_row_length(self.job, key[0], row_id):
            self.finished_row_ids[key].add(row_id)

    def check_epoch(self, source, epoch, skipped_row_ids=frozenset()):
        missing = corpus.get_good_row_ids(source) - self.finished_row_ids[source, epoch]
        missing -= skipped_row_ids
        if missing and not self.has_unknown_steps:
            yield "gap", f"epoch {epoch} of {source} lacks {len(missing)} rows: {min(missing)}, ..."

    def add_step(self, batches, global_batch_size, is_skipped):
        items = list_whole_items(batches)
        if items and items[0].slot <= self.last_slot:
            yield "slot", f"slot {items[0].slot} follows slot {self.last_slot}"
        self.last_slot = items[-1].slot if items else self.last_slot
        new_epochs = {(item.source, item.epoch) for item in items} - self.offsets.keys()
        for key in {(item.source, item.epoch) for item in items} & self.padded_epochs:
            yield "padding", f"{key} continued after the step of its padded sequence"
        for item in items:
            yield from self.add_item(item)
        # In a tail, several ranks can deliver parts of one row in the same step.
        for entry in sorted(((i.source, i.epoch), *r) for i in items for r in list_token_ranges(i)):
            yield from self.add_range(*entry)
        dropped_row_ids = [row_id for batch in batches for row_id in batch.dropped_row_ids]
        if len(dropped_row_ids) >= (global_batch_size if self.job.drop_last else 1):
            yield "drop_last", f"{len(dropped_row_ids)} rows were dropped"
        if is_skipped:  # The epoch's last delivered batch can have reported them.
            dropped_row_ids = set(dropped_row_ids) - self.finished_row_ids["web", batches[0].epoch]
        for row_id in dropped_row_ids:
            yield from self.add_range(("web", batches[0].epoch), row_id, 0, 1)
        for source, epoch in new_epochs:
            if epoch:
                yield from self.check_epoch(source, epoch - 1)

    def is_finished(self, source):
        last_epoch = self.job.epoch_counts[source] - 1
        return self.finished_row_ids[source, last_epoch] == corpus.get_good_row_ids(source)


def check_mixture_shares(tally, start, batches):
    weights = {name: weight for name, weight in start.weights.items() if weight}
    counts = Counter(item.source for item in list_whole_items(batches))
    if counts.keys() - weights.keys():
        yield "paused_source", f"counts {dict(counts)}, weights {start.weights}"
    if len(weights) < 2 or tally.has_unknown_steps or any(map(tally.is_finished, weights)):
        return
    is_aligned = start.job.split_count % start.global_batch_size == 0
    factor = 2 if is_aligned and not start.job.batch_size_target else 5
    for name, weight in weights.items():
        error = abs(counts[name] - counts.total() * weight / sum(weights.values()))
        if error >= factor * math.ceil(math.log2(len(weights))):
            yield "mixture_share", f"counts {dict(counts)}, weights {weights}"


def check_round_order(tally, batches):
    """Before an epoch's last round, the row at offset n comes from split `n % split_count`."""
    split_ids = sorted(item.split_id for batch in batches for item in batch.items)
    split_count = tally.job.split_count
    start = len(tally.finished_row_ids["web", batches[0].epoch])
    stop = start + len(split_ids)
    has_full_rounds = stop <= len(corpus.get_good_row_ids("web")) // split_count * split_count
    expected = sorted(offset % split_count for offset in range(start, stop))
    if has_full_rounds and not tally.has_unknown_steps and split_ids != expected:
        yield "round_order", f"offsets {start} to {stop} came from splits {split_ids}"


def iterate_skipped_row_ids(history, run, first_step, epoch):
    """Yield the rows of `epoch` in the consecutive skipped steps from `first_step` on."""
    _, rollbacks = list_applicable_rollbacks(history, run)
    skipped_steps = {step for rollback in rollbacks for step in rollback.skipped_steps}
    skipped_steps -= run.batches.keys()
    for step in takewhile(skipped_steps.__contains__, count(first_step)):
        for batch in history.find_batches(run, step) or ():
            items = (item for item in batch.items if item.epoch == epoch)
            yield from (row_id for item in items for row_id, _, _ in list_token_ranges(item))


def check_lineage(history, last_run, tally):
    for run, step in last_run.iterate_lineage():
        if (batches := history.find_batches(run, step)) is None:
            tally.has_unknown_steps = True
            continue
        has_row_rounds = not (history.job.is_mixture or history.job.is_packed)
        violations = list(check_round_order(tally, batches)) if has_row_rounds else []
        violations += tally.add_step(batches, run.start.global_batch_size, step not in run.batches)
        if batches[0].is_last_in_epoch and not history.job.is_mixture:
            skipped_ids = set(iterate_skipped_row_ids(history, run, step + 1, batches[0].epoch))
            violations += tally.check_epoch("web", batches[0].epoch, skipped_ids)
        violations += check_mixture_shares(tally, run.start, batches)
        yield from ((name, f"{run}, step {step}: {text}") for name, text in violations)
    ends = [worker.end for worker in last_run.workers if worker.end]
    if sum(end.stop_step is None for end in ends) == last_run.process_count:
        for source, weight in last_run.start.weights.items():
            if weight:
                yield from tally.check_epoch(source, history.job.epoch_counts[source] - 1)
    if last_run is history.last_run and tally.has_unknown_steps:
        yield "incomplete", "the last run's lineage has steps that no run recorded"


def check_exactly_once(history):
    longest_sequences = {}
    for run in (*history.reference_runs[-1:], *history.runs):
        tally = DeliveryTally(history.job)
        yield from check_lineage(history, run, tally)
        if history.job.is_mixture or tally.has_unknown_steps:
            continue
        for key, sequence in tally.split_sequences.items():
            shorter, longer = sorted([sequence, longest_sequences.get(key, [])], key=len)
            longest_sequences[key] = longer
            if longer[: len(shorter)] != shorter:
                yield "split_sequence", f"{run}: source, epoch and split {key}"
