"""Checks the record of an elastic job. journal/resizing-check.md lists the promises.

Each check yields `(violation name, description)` pairs.
"""

from collections import Counter, defaultdict
from itertools import accumulate
from types import SimpleNamespace
from typing import NamedTuple

import msgspec

from tests.promises import balance_checks, checker, row_checks
from tests.promises import records as static_records
from tests.promises.assignment_checks import (
    AssignmentChecker,
    check_slots,
    get_item_key,
    sort_items,
)
from tests.promises.fragments import split_item
from tests.promises.resizing import records

FINAL_ERROR_TYPES = ("RolledBackError", "RunSupersededError")
SAVE_ERROR_TYPES = ("CheckpointError", "CheckpointOutcomeUnknownError", "RunSupersededError")
CALL_ERROR_TYPES = {
    "open": (),
    "join": ("GroupError", "Interruption"),
    "next": ("GroupError", "Interruption"),
    "save": SAVE_ERROR_TYPES,
    "close": SAVE_ERROR_TYPES,
}
FAULT_ERROR_TYPES = {  # For the workers that the fault names.
    "roll_back_job": FINAL_ERROR_TYPES,
    "start_newer_launch": ("RunSupersededError",),
    "kill_child_process": ("TransformError",),
}


class Cut(NamedTuple):
    """An expected step, and the count of the reference's items that a model has after it."""

    step: int
    items: list
    stop: int


class History:
    def __init__(self, directory):
        decoder, (path,) = msgspec.json.Decoder(records.AnyRecord), directory.glob("trainer.*")
        self.log = decoder.decode_lines(path.read_bytes().rpartition(b"\n")[0])
        (reference_log,) = static_records.read_logs(directory / "reference")
        self.reference = static_records.select_records([reference_log], static_records.Received)
        saves = static_records.select_records([reference_log], static_records.SaveFinished)
        self.reference_checkpoints = [save.checkpoint for save in saves]
        self.groups = {group.group_id: group for group in self.select(records.GroupFormed)}
        self.workers = {entry.worker: entry for entry in self.select(records.WorkerStarted)}
        self.start, self.multiple_of = self.workers[0].start, self.workers[0].multiple_of
        self.job = self.start.job

    def select(self, record_type):
        return static_records.select_records([self.log], record_type)

    def list_calls(self, name):
        """Return each answered call of that name with its reply."""
        replies = {reply.call_id: reply for reply in self.select(records.Reply)}
        calls = (call for call in self.select(records.Call) if call.name == name)
        return [(call, replies[call.call_id]) for call in calls if call.call_id in replies]

    def collect_batches(self):
        """Return the batches by group ID and step count, and then by member."""
        batches = defaultdict(dict)
        for call, reply in self.list_calls("next"):
            if not reply.error_type:
                member = self.groups[call.group_id].workers.index(call.worker)
                batches[call.group_id, call.step_count][member] = reply.batch
        return batches


class Oracle:
    """Cuts the items of the static reference into each group's steps."""

    def __init__(self, history):
        self._history, self._cuts = history, {None: Cut(-1, [], 0)}
        self.items = [item for batch in history.reference for item in batch.items]
        self.stops = list(accumulate(len(batch.items) for batch in history.reference))
        pairs = zip(self.stops, history.reference, strict=True)
        self.epoch_stops = [stop for stop, batch in pairs if batch.is_last_in_epoch]
        self._skipped_steps = {}  # By launch: those of the checkpoint that it has resumed.
        checkpoints = {
            c.checkpoint_id: c
            for a in history.select(static_records.Audited)
            for c in a.checkpoints
        }
        for entry in history.workers.values():
            launch_name = entry.start.launch_name
            if launch_name not in self._skipped_steps:
                rollbacks = [
                    r for r in history.select(static_records.RolledBack) if r.time < entry.time
                ]
                self._skipped_steps[launch_name] = self._list_skipped_steps(rollbacks, checkpoints)

    def get_cut(self, key):
        """Return step `key[1]` of the group `key[0]`. At the job's end, it has no items."""
        missing = []
        while key not in self._cuts:
            missing.append(key)
            key = (key[0], key[1] - 1) if key[1] > 1 else self._history.groups[key[0]].model
        for next_key in reversed(missing):
            self._cuts[next_key], key = self._cut_step(self._cuts[key], next_key[0]), next_key
        return self._cuts[key]

    def get_skipped_steps(self, group_id):
        return self._skipped_steps[self._history.groups[group_id].launch_name]

    def _list_skipped_steps(self, rollbacks, checkpoints):
        """A rollback keeps the skips that its target has inherited."""
        if not rollbacks:
            return set()
        *earlier, last = rollbacks
        target = checkpoints[last.checkpoint_id]
        earlier = [
            r
            for r in earlier
            if r.time < target.commit_time or r.checkpoint_id == last.checkpoint_id
        ]
        return {*last.skipped_steps, *self._list_skipped_steps(earlier, checkpoints)}

    def _cut_step(self, previous, group_id):
        history, start, step = self._history, previous.stop, previous.step + 1
        if target := history.job.batch_size_target:
            unit = history.groups[group_id].world_size * history.multiple_of
            size = min(range(unit, target + unit + 1, unit), key=lambda n: (abs(n - target), -n))
            stop = min([start + size, *(stop for stop in self.epoch_stops if stop > start)])
            stop = min(stop, len(self.items))
            return Cut(step, self.items[start:stop], stop)
        while step in self.get_skipped_steps(group_id):
            step += 1
        if step >= len(self.stops):
            return Cut(step, [], len(self.items))
        return Cut(step, history.reference[step].items, self.stops[step])


def check_step(history, oracle, assignments, key, batches_by_member):
    group, cut, start = history.groups[key[0]], oracle.get_cut(key), history.start
    batches = {}
    for member, batch in batches_by_member.items():
        if bool(batch) != bool(cut.items):
            yield "end_of_data", f"expected {len(cut.items)} items, got {batch and batch.step}"
        elif (
            batch and batch.items != batches.setdefault(member // start.replica_count, batch).items
        ):
            yield "replica", f"member {member}"
    items = sort_items(batches.values())
    expected = {get_item_key(part): part for item in cut.items for part in split_item(item)}
    actual = {get_item_key(part): part for item in items for part in split_item(item)}
    is_complete = len(batches) == group.world_size
    if any(expected.get(k) != part for k, part in actual.items()) or (
        is_complete and actual != expected
    ):
        yield "step_equality", f"expected {sorted(expected)}, got {sorted(actual)}"
    yield from check_slots(items, history.job.split_count)
    yield from assignments.check_step(batches, group.world_size, cut.items, start.balance)
    for batch in batches.values():
        is_last = cut.stop in oracle.epoch_stops or (
            batch.is_last_in_epoch and cut.step + 1 in oracle.get_skipped_steps(key[0])
        )
        fields = (batch.step, batch.global_slot_count, batch.is_last_in_epoch)
        if fields != (cut.step, len(cut.items), is_last):
            yield "batch_fields", f"expected {cut.step, len(cut.items), is_last}, got {fields}"
        yield from (
            (n, str(item)) for item in batch.items for n in row_checks.check_item(item, batch)
        )
        yield from balance_checks.check_batch(batch, start) if start.balance else ()
    if start.balance and is_complete:
        yield from balance_checks.check_complete_step(list(batches.values()), start)


def check_steps(history, oracle):
    """Promises 6, 7, 10 and 11, for every batch, also of aborted steps and superseded groups."""
    assignments = AssignmentChecker()
    for key, batches in history.collect_batches().items():
        for name, text in check_step(history, oracle, assignments, key, batches):
            yield name, f"step {key[1]} of group {key[0]}: {text}"


def check_final_model(history, oracle):
    """Promise 2, against the corpus: the kept steps have each good row once in each epoch."""
    if not (finishes := history.select(records.JobFinished)):
        yield "incomplete", "no group finished the job"
        return
    batches, keys, key = history.collect_batches(), [], finishes[-1].model
    while key:
        keys.append(key)
        key = (key[0], key[1] - 1) if key[1] > 1 else history.groups[key[0]].model
    tally, step = row_checks.DeliveryTally(history.job), 0
    for key in reversed(keys):
        ranks = [b for m, b in batches[key].items() if b and m % history.start.replica_count == 0]
        for skipped in sorted(
            oracle.get_skipped_steps(key[0]) & set(range(step, oracle.get_cut(key).step))
        ):
            yield from tally.add_step([history.reference[skipped]], 24, True)
        yield from tally.add_step(ranks, 24, False)
        step = oracle.get_cut(key).step + 1
    for source, epoch_count in history.job.epoch_counts.items():
        yield from tally.check_epoch(source, epoch_count - 1)


def list_checkpoints(history):
    replies = (reply.checkpoint for reply in history.select(records.Reply))
    audited = (c for audit in history.select(static_records.Audited) for c in audit.checkpoints)
    return {
        checkpoint.checkpoint_id: checkpoint for checkpoint in (*replies, *audited) if checkpoint
    }


def check_checkpoints(history, oracle):
    """Promises 1, 3, 5 and 9."""
    joins = [(call, reply) for call, reply in history.list_calls("join") if not reply.error_type]
    group_ids = {reply.run_number: call.group_id for call, reply in joins}
    saves, outcomes = defaultdict(list), {call.call_id: r for call, r in history.list_calls("save")}
    for call in (call for call in history.select(records.Call) if call.name == "save"):
        saves[call.group_id, oracle.get_cut((call.group_id, call.step_count)).stop].append(call)
    fixed_counts = {c.step: c.bad_row_count for c in history.reference_checkpoints}
    counts = {oracle.stops[step - 1]: count for step, count in fixed_counts.items()}
    committed = Counter()
    saved_call_ids = {record.call_id for record in history.select(records.ModelSaved)}
    for checkpoint in list_checkpoints(history).values():
        group = history.groups.get(group_ids.get(checkpoint.run_number))
        cut = oracle.get_cut(tuple(checkpoint.metadata["model"]))
        calls = saves[group.group_id, cut.stop] if group else []
        committed[group and group.group_id, cut.stop] += 1
        if not group or {call.worker for call in calls} != set(group.workers):
            yield "partial_checkpoint", f"a member did not save {checkpoint}"
            continue
        if {call.worker for call in calls if call.call_id in saved_call_ids} != set(group.workers):
            yield "unsaved_model", f"a commit_after future of {checkpoint} has not finished"
        if (checkpoint.step, checkpoint.world_size) != (cut.step + 1, group.world_size):
            yield "checkpoint_fields", f"expected step {cut.step + 1} of {group}, got {checkpoint}"
        if checkpoint.bad_row_count != counts.setdefault(cut.stop, checkpoint.bad_row_count):
            yield "bad_row_count", f"expected {counts[cut.stop]}, got {checkpoint}"
        fence_times = [r.time for _, r in joins if r.run_number > checkpoint.run_number]
        fence_times += [
            r.time
            for r in history.select(static_records.RolledBack)
            if r.start_time > max(r2.time for c, r2 in joins if c.group_id == group.group_id)
        ]
        if any(
            time < max(call.time for call in calls[: len(group.workers)]) for time in fence_times
        ):
            yield "fence", f"a superseded group saved {checkpoint}"
    for key, calls in saves.items():
        replies = [outcomes[call.call_id] for call in calls if call.call_id in outcomes]
        is_refused = any(
            reply.error_type in ("CheckpointError", *FINAL_ERROR_TYPES) for reply in replies
        )
        if is_refused and committed[key] * len(history.groups[key[0]].workers) >= len(calls):
            yield "outcome", f"a refused checkpoint of group {key[0]} was committed: {replies}"
    for audit in history.select(static_records.Audited):
        is_complete = len(audit.checkpoints) == len(list_checkpoints(history))
        if not (is_complete or history.job.retained_checkpoint_count):
            yield "listing", "a saved checkpoint is not listed"
        yield from checker.check_bad_rows(SimpleNamespace(job=history.job, audits=[audit]))


def check_resumed_checkpoints(history, oracle):
    """`resumed_checkpoint` is at least as new as each that was saved before the loader existed."""
    saved = [reply for _, reply in history.list_calls("save") if reply.checkpoint]
    rollbacks = history.select(static_records.RolledBack)
    for call, reply in history.list_calls("open"):
        resumed = reply.checkpoint
        is_target = resumed and any(r.checkpoint_id == resumed.checkpoint_id for r in rollbacks)
        order = (resumed.run_number, resumed.step) if resumed else (0, 0)
        newer = [
            r
            for r in saved
            if r.time < call.time and (r.checkpoint.run_number, r.checkpoint.step) > order
        ]
        if newer and not (is_target or reply.error_type):
            yield "resume", f"worker {call.worker} got {resumed} after {newer[-1].checkpoint}"


def check_joins(history, oracle):
    """The rules of a start: agreement, no survivor of an ended launch, no forgotten checkpoint."""
    joins = [(call, reply) for call, reply in history.list_calls("join") if not reply.error_type]
    first_times, worker_times, numbers = {}, {}, defaultdict(set)
    for call, reply in sorted(joins, key=lambda pair: pair[1].time):
        first_times.setdefault(history.groups[call.group_id].launch_name, reply.time)
        worker_times.setdefault(call.worker, call.time)
        numbers[reply.run_number].add(call.group_id)
    if len(numbers) != len(set().union(*numbers.values())) or max(map(len, numbers.values())) > 1:
        yield "run_number", "groups and run numbers do not correspond"
    rollbacks = history.select(static_records.RolledBack)
    saved = [reply for _, reply in history.list_calls("save") if reply.checkpoint]
    for group in (history.groups[group_id] for group_id in {call.group_id for call, _ in joins}):
        if not group.is_valid:
            yield "disagreement", f"{group} started"
        launch_time = first_times[group.launch_name]
        end_times = [*first_times.values(), *(r.time for r in rollbacks)]
        if any(launch_time < time < group.time for time in end_times):
            yield "fence", f"{group} started after a rollback or a newer launch"
        earlier_groups = (g for g in history.groups.values() if g.time < group.time)
        is_new = not any(set(g.workers) & set(group.workers) for g in earlier_groups)
        earlier = [r.checkpoint for r in saved if r.time < group.time]
        if is_new and earlier and not group.model and not rollbacks:
            yield "forgotten_checkpoint", f"{group} started without a survivor"


def list_allowed_errors(history, call, reply):
    """Return the error types with which the manual lets `call` end."""
    allowed, group = list(CALL_ERROR_TYPES[call.name]), history.groups.get(call.group_id)
    for fault in history.select(records.FaultInjected):
        if call.worker in fault.workers and fault.time < reply.time:
            allowed += FAULT_ERROR_TYPES.get(fault.name, ())
    if call.name == "join":
        steps = [c.step for c in list_checkpoints(history).values() if c.commit_time < reply.time]
        joins = (c for c, r in history.list_calls("join") if not r.error_type)
        has_survivor = any(c.worker in group.workers and c.time < group.time for c in joins)
        if not has_survivor and group.step < max(steps, default=0):
            allowed.append("ConfigurationError")
        if (count := history.job.retained_checkpoint_count) and len(steps) > count:
            allowed += ["CheckpointError"] * (
                group.step < max(steps) and "step log" in reply.message
            )
    return allowed


def check_errors(history, oracle):
    """No survivor exits, and a `GroupError` is the only error from which it must recover."""
    for name in CALL_ERROR_TYPES:
        for call, reply in history.list_calls(name):
            if reply.error_type and reply.error_type not in list_allowed_errors(
                history, call, reply
            ):
                yield "unexpected_error", f"{call}: {reply.error_type}: {reply.message}"
    victims = {
        worker for fault in history.select(records.FaultInjected) for worker in fault.workers
    }
    closed = {call.worker for call in history.select(records.Call) if call.name == "close"}
    for record in history.select(records.WorkerExited):
        if record.worker not in victims and (record.exit_code or record.worker not in closed):
            yield "survivor_exit", str(record)


def check_weight_changes(history, oracle):
    """The stored changes, which the reference has in its schedule, equal the clients' results."""
    stored = [
        change for audit in history.select(records.WeightsAudited) for change in audit.changes
    ]
    for result in history.select(records.WeightsChanged):
        steps = [step for step, weights in stored if weights == result.weights]
        if result.error_type != "CoordinationError" and steps != [result.step] * bool(result.step):
            yield "weight_change", f"{result} is stored with the steps {steps}"


CHECKS = (
    check_weight_changes,
    check_steps,
    check_final_model,
    check_checkpoints,
    check_resumed_checkpoints,
    check_joins,
    check_errors,
)


def find_violations(history):
    """Return up to three descriptions for each violation name."""
    violations, oracle = defaultdict(list), Oracle(history)
    for check in CHECKS:
        for name, description in check(history, oracle):
            violations[name] += [description[:600]] * (len(violations[name]) < 3)
    return dict(violations)


def summarize_history(history):
    joins = [(call, reply) for call, reply in history.list_calls("join") if not reply.error_type]
    errors = Counter(
        reply.error_type for reply in history.select(records.Reply) if reply.error_type
    )
    return {
        "worker_count": len(history.workers),
        "group_count": len(history.groups),
        "started_group_count": len({call.group_id for call, _ in joins}),
        "batch_count": sum(map(len, history.collect_batches().values())),
        "checkpoint_count": len(list_checkpoints(history)),
        "weight_change_count": sum(bool(r.step) for r in history.select(records.WeightsChanged)),
        "error_counts": errors,
        "violations": find_violations(history),
    }
