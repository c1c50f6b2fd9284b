"""Compares the kept steps of a job with skips, forks and takedowns with the corpus."""

from collections import Counter, defaultdict
from itertools import groupby

from tests.promises import corpus
from tests.promises.resizing import records
from tests.promises.row_checks import get_row_length, list_token_ranges

MAX_SHARE_ERROR = 20  # The manual's bound for three sources, at each end of an interval.


def list_excluded_row_ids(start):
    rows = enumerate(corpus.generate_rows("web"))
    return {i for i, row in rows if row.path in start.excluded_paths} | {*start.excluded_row_ids}


def check_changed_rows(history, oracle):
    """The kept and the skipped steps have each token once. Only excluded rows may lack any."""
    skipped = [
        key for record in history.select(records.RowsChanged) for key in record.skipped_models
    ]
    ranges, excluded = defaultdict(list), {}
    for entry in history.workers.values():
        excluded[entry.start.launch_name] = last_excluded = list_excluded_row_ids(entry.start)
    for key, members in history.collect_batches().items():
        items = [i for batch in members.values() if batch for i in batch.items if i.source == "web"]
        row_ids = {row_id for item in items for row_id, _, _ in list_token_ranges(item)}
        if row_ids := row_ids & excluded[history.groups[key[0]].launch_name]:
            yield "excluded_row_delivered", f"step {key[1]} of group {key[0]} has {row_ids}"
    for key in history.list_kept_keys() + skipped:
        for item in oracle.get_cut(key).items or ():
            for row_id, start, stop in list_token_ranges(item):
                ranges[item.source, item.epoch, row_id] += range(start, stop)
    for source, epoch_count in history.job.epoch_counts.items():
        for row_id in corpus.get_good_row_ids(source):
            length = get_row_length(history.job, source, row_id)
            for epoch in range(epoch_count):
                offsets = ranges.pop(key := (source, epoch, row_id), [])
                if len(set(offsets)) < len(offsets):
                    yield "duplicate", f"{key} has the offsets {offsets}"
                elif sorted(offsets) != list(range(length)) and not (
                    source == "web" and row_id in last_excluded
                ):
                    yield "gap", f"{key} has only the offsets {offsets} of {length}"
    if ranges:
        yield "duplicate", f"bad rows or further epochs: {list(ranges)[:5]}"


def check_shares(history, oracle):
    """Each weight change applies from its step on, until the first source has ended."""
    changes = [c for audit in history.select(records.WeightsAudited) for c in audit.changes]
    changes.sort(key=lambda change: change[0])
    cuts, target = map(oracle.get_cut, history.list_kept_keys()), history.job.batch_size_target
    entries = [(cut.step, item.source) for cut in cuts for item in cut.items or ()]
    if target:
        entries = [(index // target, source) for index, (_, source) in enumerate(entries)]
    entries = entries[: min({source: index for index, (_, source) in enumerate(entries)}.values())]
    for count, interval in groupby(entries, lambda e: sum(step <= e[0] for step, _ in changes)):
        weights = history.start.weights | {k: v for _, w in changes[:count] for k, v in w.items()}
        counts = Counter(source for _, source in interval)
        scale = counts.total() / sum(weights.values())
        if any(abs(counts[name] - scale * w) >= MAX_SHARE_ERROR for name, w in weights.items()):
            yield "mixture_share", f"after {changes[:count][-1:]}: {counts} at weights {weights}"
