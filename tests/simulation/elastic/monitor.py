"""Holds the checkpoint location, and checks each change to it and each result of a member.

The promise numbers are those of docs/guarantees.md.
"""

import json
from collections import Counter
from types import SimpleNamespace
from typing import NamedTuple

import numpy as np

from exactstream.checkpoint.bad_rows import iterate_segments
from exactstream.checkpoint.encoding import read_object
from exactstream.checkpoint.history import CheckpointHistory
from exactstream.checkpoint.log import read_record, read_records
from exactstream.checkpoint.manifest import read_manifest
from exactstream.checkpoint.records import CommitRecord, ExpiryRecord, RollbackRecord, StartRecord
from exactstream.errors import CheckpointOutcomeUnknownError
from exactstream.exchange.messages import MICROBATCH, OWNER
from exactstream.order.steps import SOURCE_EPOCH, SOURCE_INDEX, SPLIT_ID
from exactstream.step_log.segments import Segment
from exactstream.storage import ObjectInfo
from tests.simulation.elastic.expected_order import ExpectedOrder, Model
from tests.simulation.expected_run import ExpectedState
from tests.simulation.monitor import check_condition, check_equal, check_manifest
from tests.simulation.workload import set_exclusion_levels
from tests.support.memory_job import list_items
from tests.support.sequential_model import divide_step


class AmbiguousSkip(BaseException):
    """Groups have had other items in a skipped step. The oracle ends the schedule there."""


class SavedCheckpoint(NamedTuple):
    model: Model
    skipped_rows: dict  # By step, as `ExpectedRun.list_rows` returns them.


def _list_tokens(items):
    return sorted((*item[:3], *token) for item in items for token in item.tokens)


class Monitor:
    name = location = "simulated://checkpoints"
    has_high_latency = False

    def __init__(self, simulation):
        self.objects, self.expired_ids = {}, set()
        self.checkpoints = {None: SavedCheckpoint(Model(None, 0, 0), {})}
        self.latest_ids = [None]  # The latest checkpoint after each record.
        self.max_delivered_step = -1
        self._simulation = simulation
        self._starts = {}  # By run number, the launch and the latest checkpoint.
        self._run_number = 0  # Of the group that may commit.
        self._started_launches, self._rollback_number = [], 0
        self._exclusion_levels = {}
        self._logged_items = Counter()  # By lineage ID, the items in durable segments.
        self._assignments = {}

    def read_object(self, name):
        if name not in self.objects:
            raise FileNotFoundError(name)
        return self.objects[name]

    def read_range(self, name, start, stop):
        return self.read_object(name)[start:stop]

    def get_object_size(self, name):
        return len(self.read_object(name))

    def list_objects(self, prefix):
        names = sorted(name for name in self.objects if name.startswith(f"{prefix}/"))
        return [ObjectInfo(name, len(self.objects[name])) for name in names]

    def store_object(self, name, data, creator=None):
        """`creator` is the process of a conditional create, and None for a plain write."""
        directory, *parts = name.split("/")
        is_segment = directory == "step-log" and parts[-1].isdigit()
        is_immutable = is_segment or directory in ("log", "manifests", "bad-rows")
        check_condition(creator or not is_immutable, f"promise 9: {name} could be overwritten")
        self.objects[name] = data
        if directory == "log":
            check_equal(int(parts[0]), len(self.latest_ids), "the number of a new log record")
            self._apply_record(read_record(self, int(parts[0])), creator)
        elif is_segment:
            stop_item = read_object(self, name, Segment).stop_item
            self._simulation.record_event(creator, f"STORED {name} up to item {stop_item}")
            self._logged_items[parts[0]] = max(self._logged_items[parts[0]], stop_item)
            self._simulation.statistics["segments"] += 1
        elif directory == "fence-requests":
            for launch in self._started_launches:
                launch.is_superseded |= parts[0].endswith(f".launch{launch.number}")

    def delete_object(self, name):
        directory, _, checkpoint_id = name.partition("/")
        is_needed = directory == "manifests" and checkpoint_id in self.list_retained_ids()
        is_needed |= directory in ("log", "bad-rows")
        check_condition(not is_needed, f"promise 1: {name} was deleted without an expiry record")
        self._simulation.record_event(self, f"DELETED {name}")
        self.objects.pop(name, None)

    def list_retained_ids(self):
        return [key for key in self.checkpoints if key and key not in self.expired_ids]

    def get_latest_model(self):
        return self.checkpoints[self.latest_ids[-1]].model._replace(parent=None)

    def has_takeover_since(self, launch):
        has_newer_launch = any(other.number > launch.number for other in self._started_launches)
        return has_newer_launch or self._rollback_number >= launch.first_latest_index

    def has_complete_log(self, launch):
        item_count = self._logged_items.get(launch.lineage_id)
        return bool(launch.order and item_count) and item_count == len(launch.order.items)

    def may_refuse_start(self, group):
        """A new trainer's model is older than the latest checkpoint, or from another lineage."""
        model = group.models[0]
        latest = [self.checkpoints[k].model for k in self.latest_ids[group.first_latest_index :]]
        if model.order is not group.launch.order and group.launch.settings.job.is_elastic:
            return any(saved[:3] != model[:3] for saved in latest)
        return not group.has_survivor and any(saved.step > model.step for saved in latest)

    def may_lack_position(self, group):
        """The step log reaches back to the oldest retained checkpoint."""
        retained = [self.checkpoints[key].model.step for key in self.list_retained_ids()]
        order, step = group.launch.order, group.models[0].step
        return bool(self.expired_ids and step < min(retained)) or (
            order and step < order.first_step
        )

    def check_start(self, member, start):
        group, launch = member.group, member.group.launch
        check_condition(not group.deviating_field, "members that disagree have started a group")
        check_condition(start.run_number in self._starts, "promise 9: no start record exists")
        if group.run_number:
            return
        group.run_number, model = start.run_number, group.models[0]
        launch.lineage_id = start.position.lineage_id
        recorded_launch, saved = self._starts[start.run_number]
        check_condition(recorded_launch is launch, "promise 9: a start record of another launch")
        self._simulation.statistics["groups: started"] += 1
        if not any(m.worker.is_survivor for m in group.members) and not group.has_survivor:
            is_recent = model.step >= saved.model.step
            check_condition(is_recent, "a group without a survivor started below the checkpoint")
        if model.order is not launch.order:
            check_condition(model.step >= launch.order.first_step, "a start before the lineage")
            is_first = model.step == launch.order.first_step
            check_condition(is_first or not launch.order.job.is_elastic, "an unknown position")
            group.models[:] = [
                launch.order.find_model(model.step)._replace(position=model.position)
            ]
            group.steps.clear()  # A rollback may have cut them from the previous order.

    def check_step(self, member, index, plan, received, source_names):
        """Check a member's step `index`, counted from its group's start."""
        group, world_size = member.group, member.group.world_size
        expected, following = group.get_step(index), group.models[index + 1]
        check_condition(expected, f"promise 11: step {plan.step} follows the job's end")
        is_durable = plan.next_item_number <= self._logged_items[member.position.lineage_id]
        check_condition(is_durable, f"step {plan.step} was delivered before its segment is durable")
        check_equal(
            (plan.step, plan.epoch, plan.global_item_count, plan.is_last_in_epoch, plan.next_step),
            (*expected[:2], len(expected.items), expected.is_last_in_epoch, following.step),
            "promises 7 and 11: (step, epoch, global_item_count, is_last_in_epoch, next step)",
        )
        step = SimpleNamespace(
            source_names=[source_names[i] for i in received.ids[SOURCE_INDEX]],
            source_epochs=received.ids[SOURCE_EPOCH].tolist(),
            split_ids=received.ids[SPLIT_ID].tolist(),
            items=received.values,
        )
        items, context = list_items(step), f"step {plan.step}, rank {member.rank} of {world_size}"
        if self._simulation.balance:
            self._check_balanced_batch(member, index, items, context)
        else:
            owners = [item.split_id % world_size for item in expected.items]
            batches = divide_step(expected.items, owners, world_size)
            check_equal(items, batches[member.rank], f"promises 2, 6, 10 and 11: {context}")
            check_equal(plan.summary.max_rank_item_count, max(map(len, batches)), context)
        dropped = (i for i in expected.dropped_items if i.split_id % world_size == member.rank)
        dropped_ids = {position for item in dropped for position, _ in item.tokens}
        check_equal(set(plan.dropped_row_ids), dropped_ids, "promise 7: the dropped rows")
        servers = {server.worker for server in group.launch.servers}
        owner_ids = np.frombuffer(plan.items, np.int64)[OWNER :: MICROBATCH + 1].tolist()
        self._simulation.statistics["batches from split servers"] += bool(servers & {*owner_ids})
        self.max_delivered_step = max(self.max_delivered_step, plan.step)
        self._simulation.statistics["steps checked"] += 1

    def check_outcome(self, member, key, result):
        group, error = member.group, isinstance(result, Exception) and result
        self._simulation.record_event(member.worker, f"OUTCOME {key}: {error or 'saved'!r}")
        self._simulation.statistics[f"checkpoint outcomes: {type(result).__name__}"] += 1
        if not error:
            check_equal(result, group.entries.get(key), "promise 1: a saved checkpoint")
            return
        is_explained = not group.launch.is_undisturbed(group) or "injected" in str(result)
        is_explained |= "did not report within" in str(result) and group.has_late_save(key)
        check_condition(is_explained, f"no fault explains {member.worker.name}'s {result!r}")
        if not isinstance(result, CheckpointOutcomeUnknownError):
            message = f"promise 5: a committed checkpoint was reported as {result!r}"
            check_condition(key not in group.entries, message)
            group.refused_keys.add(key)

    def check_location(self):
        history = CheckpointHistory(read_records(self))
        retained_ids = [entry.checkpoint_id for entry in history.list_retained()]
        check_equal(retained_ids, self.list_retained_ids(), "promise 1: the listed checkpoints")
        for entry in history.list_retained():
            read_manifest(self, entry)

    def _check_balanced_batch(self, member, index, items, context):
        group, expected = member.group, member.group.steps[index]
        key = (tuple(expected.items), group.world_size, member.rank)
        check_equal(items, self._assignments.setdefault(key, items), f"promise 10: {context}")
        (batches := group.batches[index])[member.rank] = items
        tokens = _list_tokens(item for batch in batches.values() for item in batch)
        expected_tokens = _list_tokens(expected.items)
        if len(batches) < group.world_size:
            expected_tokens = sorted(set(expected_tokens) & set(tokens))
        check_equal(tokens, expected_tokens, f"promises 2, 6 and 11: {context}")

    def _fence_launches(self):
        self._run_number = 0
        self._simulation.disturb(0)
        for launch in self._started_launches:
            launch.is_superseded = launch.is_fenced = True

    def _apply_record(self, record, creator):
        self._simulation.record_event(creator, f"STORED {type(record).__name__} {record.number}")
        self._simulation.statistics[f"log records: {type(record).__name__}"] += 1
        latest_id = self.latest_ids[-1]
        if isinstance(record, StartRecord):
            self._apply_start(record, creator.launch)
        elif isinstance(record, CommitRecord):
            for entry in record.list_entries():
                latest_id = self._apply_commit(entry)
            self._simulation.statistics["commits of several checkpoints"] += bool(record.earlier)
        elif isinstance(record, ExpiryRecord):
            is_current = self._run_number and self._starts[self._run_number][0] is creator.launch
            check_condition(is_current, "promise 9: a superseded launch expired a checkpoint")
            self.expired_ids.update(record.expired_ids)
        else:
            if isinstance(record, RollbackRecord):
                latest_id, self._rollback_number = self._apply_rollback(creator), record.number
            if getattr(creator, "checkpoint_id", None) or not creator.launch.order:
                self._fence_launches()
            self._run_number = 0
        entry = record.latest
        check_equal(entry and entry.checkpoint_id, latest_id, "promise 9: the latest checkpoint")
        check_condition(latest_id not in self.expired_ids, "promise 1: the latest has expired")
        self.latest_ids.append(latest_id)

    def _apply_start(self, record, launch):
        check_condition(not launch.is_fenced, "promise 9: a superseded launch started a group")
        saved = self.checkpoints[self.latest_ids[-1]]
        if launch not in self._started_launches:
            self._fence_launches()
            self._started_launches.append(launch)
            launch.order = self._select_order(launch, saved)
            launch.skipped_steps = saved.skipped_rows.keys()
        self._run_number, self._starts[record.number] = record.number, (launch, saved)

    def _select_order(self, launch, saved):
        """A launch with equal settings must continue the order of an uninterrupted run."""
        for source in launch.settings.job.sources:
            level = self._exclusion_levels.get(source.name, "")
            self._exclusion_levels[source.name] = max(level, source.exclusion_key)
        job, withheld_steps = set_exclusion_levels(launch.settings.job, self._exclusion_levels), {}
        if saved.skipped_rows:  # The launch may choose which of them to omit, as a static run may.
            state = launch.create_group_log(self).read_launch().state
            withheld_steps = {k: 0 for s in state.omitted_steps for k in range(s.start, s.stop)}
            for skip in state.phase.deferred_skips:
                withheld_steps |= dict.fromkeys(range(skip.start, skip.stop), skip.withheld_step)
        if not (order := saved.model.order):
            return ExpectedOrder(ExpectedState(self._simulation.workload.model), job, {}, {})
        if (order.job, order.withheld_steps.keys()) == (job, withheld_steps.keys()):
            return order
        self._simulation.statistics["launches: with another order"] += 1
        start = order.compute_state(saved.model)
        return ExpectedOrder(start, job, saved.skipped_rows, withheld_steps)

    def _apply_rollback(self, rollback):
        model, skipped_rows = self.checkpoints[rollback.checkpoint_id]
        rows = {step: self._list_skipped_rows(model, step) for step in rollback.skip_steps or ()}
        self.checkpoints[rollback.checkpoint_id] = SavedCheckpoint(model, rows | skipped_rows)
        self._simulation.statistics["skipped steps"] += len(rows)
        return rollback.checkpoint_id

    def _list_skipped_rows(self, model, step):
        """With `ElasticBatchSize`, they are those of the last group whose model has `step`."""
        cuts, order, has_ended = set(), model.order, False
        started = sorted(
            (g for g in self._simulation.groups if g.run_number), key=lambda g: -g.run_number
        )
        for group in started if order.job.is_elastic else ():
            if group.models[0].order is not order:
                continue
            if (index := step - group.models[0].step) >= 0 and not group.get_step(index):
                has_ended = True
                continue
            if has_ended:  # A later group's model has the rows of `step` in earlier steps.
                cuts.add((-1, 0))
            following = group.models[max(0, index + 1)]
            while following.parent and following.parent.step > step:
                following = following.parent
            if not (ancestor := following.parent):  # The trainer has loaded this model.
                continue
            cuts.add((ancestor.item_count, following.batch_size))
            while ancestor.parent and ancestor.step > model.step:
                ancestor = ancestor.parent
            if ancestor[:3] != model[:3]:
                cuts.add((-1, 0))  # The target is on another branch.
            if all(member.finished_count > index for member in group.members):
                break
        else:
            cuts.add((-1, 0))
        has_other_order = any(
            launch.order not in (None, order) for launch in self._simulation.launches
        )
        if has_other_order or (
            order.job.is_elastic and (len(cuts) > 1 or min(cuts)[0] < model.item_count)
        ):
            self._simulation.statistics["schedules that end at an ambiguous skip"] += 1
            raise AmbiguousSkip
        if not order.job.is_elastic:
            return order.run.list_rows(step)
        ((start, count),) = cuts
        self._simulation.statistics["skipped steps: with ElasticBatchSize"] += 1
        return order.run.list_item_rows(order.items[start : start + count])

    def _check_later_groups(self, group, model):
        """A later group may commit a checkpoint only if it and all between continue that model."""
        self._simulation.statistics["checkpoints that a later group committed"] += 1
        for number in (number for number in self._starts if number > group.run_number):
            is_same_launch = self._starts[number][0] is group.launch
            check_condition(is_same_launch, "promise 9: another launch committed a checkpoint")
            is_passed = read_record(self, number).group.step >= model.step
            check_condition(is_passed, "promise 9: a checkpoint was committed after a rewind")
        for later in self._simulation.groups if model.order.job.is_elastic else ():
            ancestor = later.models[0]
            while ancestor.parent and ancestor.step > model.step:
                ancestor = ancestor.parent
            if later.run_number > group.run_number and ancestor.step == model.step:
                check_equal(ancestor.item_count, model.item_count, "promise 9: a continued model")

    def _apply_commit(self, entry):
        group_number, count, model_index = json.loads(entry.metadata_json)
        group, key = self._simulation.groups[group_number], (entry.step, count)
        check_equal(entry.run_number, self._run_number, "promise 9: the group that commits")
        saver = (entry.saving_run_number, entry.world_size)
        check_equal(
            saver, (group.run_number, group.world_size), "a checkpoint's run and world_size"
        )
        if group.run_number != self._run_number:
            self._check_later_groups(group, group.models[model_index])
        check_equal(len(group.reporters[key]), len(group.members), "promise 5: the reports")
        check_condition(key not in group.refused_keys, "promise 5: a refused checkpoint was stored")
        is_ordered = all(earlier_key < key for earlier_key in group.entries)
        check_condition(is_ordered, "promise 1: a checkpoint was committed twice or out of order")
        check_condition(entry.checkpoint_id not in self.checkpoints, "a checkpoint_id is reused")
        model, skipped_rows = group.models[model_index], self._starts[group.run_number][1][1]
        state = model.order.compute_state(model)
        check_equal((entry.step, entry.epoch), state[1:], "promise 2: a checkpoint's (step, epoch)")
        check_manifest(read_manifest(self, entry).state, state.model)
        lineage = CheckpointHistory(read_records(self)).list_lineage(entry)
        listed = [(r.source, r.epoch, r.row_id) for r in iterate_segments(self, lineage)]
        check_equal(sorted(listed), state.list_bad_rows(), "promises 3 and 8: the listed bad rows")
        check_equal(entry.bad_row_count, len(listed), "promise 3: bad_row_count")
        skipped_steps = {k for bounds in entry.skipped_steps for k in range(*bounds)}
        check_equal(skipped_steps, set(skipped_rows), "skipped_steps")
        self.checkpoints[entry.checkpoint_id] = SavedCheckpoint(model, skipped_rows)
        group.entries[key] = entry
        return entry.checkpoint_id
