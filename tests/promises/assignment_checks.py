"""Checks of which rank gets which item. Each yields `(violation name, description)` pairs."""

import msgspec

from tests.promises.fragments import join_fragments


def get_item_key(item):
    return item.slot, item.fragment_index


def sort_items(batches):
    """Return the items of all `batches` in the job's order."""
    return sorted((item for batch in batches for item in batch.items), key=get_item_key)


def list_whole_items(batches):
    """Return the rows or sequences of a complete step, in the job's order."""
    items = sort_items(batches)
    return join_fragments(items) if any(batch.has_fragments for batch in batches) else items


def check_slots(items, split_count):
    """A slot is one split's turn in a round, and holds one item."""
    if len(set(map(get_item_key, items))) < len(items):
        yield "slot", f"repeated slots in {list(map(get_item_key, items))}"
    for item in items:
        if item.slot % split_count != item.split_id:
            yield "slot", f"slot {item.slot} is not a turn of split {item.split_id}"


def check_default_batch(batch, rank, world_size, step_items):
    """Rank `s % world_size` keeps all items of its splits s that fit into its batch."""
    if batch.items != sort_items([batch]):
        yield "batch_order", f"rank {rank} has slots {[item.slot for item in batch.items]}"
    owned = [[i for i in step_items if i.split_id % world_size == r] for r in range(world_size)]
    is_even = max(map(len, owned)) - min(map(len, owned)) <= 1
    kept_count = sum(item in owned[rank] for item in batch.items)
    gives_needlessly = kept_count < min(len(owned[rank]), len(batch.items))
    if gives_needlessly or (is_even and batch.items != owned[rank]):
        yield "needless_move", f"rank {rank} has splits {[i.split_id for i in batch.items]}"


class AssignmentChecker:
    """Remembers each rank's batch by the arguments of which it must be a function."""

    def __init__(self):
        self.first_batches = {}
        self.comparison_count = 0

    def check_step(self, batches_by_rank, world_size, step_items=None, balance=None):
        """`step_items` is needed if `batches_by_rank` lacks a rank."""
        if step_items is None:
            step_items = sort_items(batches_by_rank.values())
        min_count, max_count = len(step_items) // world_size, -(-len(step_items) // world_size)
        step_key = msgspec.msgpack.encode(step_items)
        for rank, batch in batches_by_rank.items():
            if not (balance and balance.unit) and not min_count <= len(batch.items) <= max_count:
                yield "equal_batches", f"rank {rank} has {len(batch.items)} of {len(step_items)}"
            if not balance:
                yield from check_default_batch(batch, rank, world_size, step_items)
            yield from self.compare_batch((step_key, balance), world_size, rank, batch)

    def compare_batch(self, step_key, world_size, rank, batch):
        key, item_keys = (step_key, world_size, rank), list(map(get_item_key, batch.items))
        item_keys.append([len(microbatch.row_ids) for microbatch in batch.microbatches])
        self.comparison_count += key in self.first_batches
        if item_keys != (expected := self.first_batches.setdefault(key, item_keys)):
            yield "assignment", f"rank {rank} of {world_size}: expected {expected}, got {item_keys}"
