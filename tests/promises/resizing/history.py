"""The record of an elastic job."""

from collections import defaultdict
from copy import copy

import msgspec

from tests.promises import records as static_records
from tests.promises.resizing import records


class History:
    def __init__(self, directory):
        decoder, (path,) = msgspec.json.Decoder(records.AnyRecord), directory.glob("trainer.*")
        self.log = decoder.decode_lines(path.read_bytes().rpartition(b"\n")[0])
        reference_logs = static_records.read_logs(directory / "reference")
        self.reference = static_records.select_records(reference_logs, static_records.Received)
        saves = static_records.select_records(reference_logs, static_records.SaveFinished)
        self.reference_checkpoints = [save.checkpoint for save in saves]
        self.groups = {group.group_id: group for group in self.select(records.GroupFormed)}
        self.workers = {entry.worker: entry for entry in self.select(records.WorkerStarted)}
        self.start, self.multiple_of = self.workers[0].start, self.workers[0].multiple_of
        self.job, self.faults = self.start.job, self.select(records.FaultInjected)
        self.forked_id = None  # The checkpoint that the location has inherited.
        self.served_row_count = sum(path.stat().st_size for path in directory.glob("served-rows"))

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

    def list_checkpoints(self):
        replies = (reply.checkpoint for reply in self.select(records.Reply))
        audited = (c for audit in self.select(static_records.Audited) for c in audit.checkpoints)
        return {c.checkpoint_id: c for c in (*replies, *audited) if c}

    def get_parent_key(self, key):
        """Return the model that took step `key[1]` of the group `key[0]`."""
        return (key[0], key[1] - 1) if key[1] > 1 else self.groups[key[0]].model

    def list_kept_keys(self):
        """Return the steps of the final model, from the first."""
        keys = [finish.model for finish in self.select(records.JobFinished)][-1:]
        while keys and (key := self.get_parent_key(keys[-1])):
            keys.append(key)
        return keys[::-1]

    def split_by_location(self):
        """Return a history for the first checkpoint location, and one for each fork."""
        location, call_workers = self.workers[0].checkpoint_location, {}
        parts = {location: copy(self)}
        parts[location].log = []
        for record in self.log:
            if isinstance(record, records.JobForked):
                parts[location := record.checkpoint_location] = part = copy(self)
                part.log, part.forked_id = [], record.checkpoint_id
            is_group = isinstance(record, records.GroupFormed)
            worker = record.workers[0] if is_group else getattr(record, "worker", None)
            if hasattr(record, "call_id"):
                worker = call_workers.setdefault(record.call_id, worker)
            owner = location if worker is None else self.workers[worker].checkpoint_location
            parts[owner].log.append(record)
        for part in parts.values():
            part.groups = {group.group_id: group for group in part.select(records.GroupFormed)}
        return list(parts.values())
