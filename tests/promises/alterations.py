"""Changes to a correct history, each of which the checker must report by name."""

import copy

from msgspec.structs import replace

from tests.promises import corpus, records
from tests.promises.history import History

ALTERATIONS = []
BALANCED = {"job_name": "elastic-packed-mixed"}  # Its last run has fragments in microbatches.


def register_alteration(*violation_names, job_name="plain"):
    def register_function(function):
        ALTERATIONS.append((function, set(violation_names), job_name))
        return function

    return register_function


class Sample:
    """References into the records of the last run, which had no faults."""

    def __init__(self, logs, reference_logs):
        self.logs, self.history = logs, History(logs, reference_logs)
        self.run = self.history.last_run
        self.worker = self.run.workers[0]
        self.batch, self.next_batch = self.worker.batches[1:3]
        self.item = self.batch.items[0]
        self.save = self.worker.saves[1]
        self.audit = self.history.audits[-1]
        self.reader = next(run for run in self.history.runs if run.start.read_only)


@register_alteration("gap", "step_size", "batch_fields")
@register_alteration("gap", "step_size", "batch_fields", job_name="packed-mixed")
def remove_row(sample):
    sample.batch.items.pop()


@register_alteration("duplicate")
@register_alteration("duplicate", job_name="packed-mixed")
def repeat_row(sample):
    sample.next_batch.items[0] = sample.item


@register_alteration("gap")
def remove_last_step(sample):
    for worker in sample.run.workers:
        worker.log.remove(worker.batches[-1])


@register_alteration("step_equality", "split_sequence")
def swap_rows_between_steps(sample):
    sample.batch.items, sample.next_batch.items = sample.next_batch.items, sample.batch.items


@register_alteration("bad_row_delivered")
def deliver_bad_row(sample):
    sample.item.row_id = sample.audit.bad_rows[0].row_id


@register_alteration("content")
@register_alteration("content", job_name="packed-mixed")
def change_content(sample):
    if sample.history.job.is_packed:
        sample.item.value.token_ids[3] += 1
    else:
        sample.item.value += "0"


@register_alteration("slot", "round_order")
def change_split(sample):
    sample.item.split_id += 1


@register_alteration("slot")
def repeat_slot_of_earlier_step(sample):
    sample.next_batch.items[0].slot = sample.item.slot


@register_alteration("batch_order")
def reverse_batch(sample):
    sample.batch.items.reverse()


@register_alteration("needless_move", "assignment")
def swap_batches_of_ranks(sample):
    add_replay(sample)
    other_batch = sample.run.workers[1].batches[1]
    sample.batch.items, other_batch.items = other_batch.items, sample.batch.items


@register_alteration("needless_move", "assignment")
def give_other_batch_in_partial_step(sample):
    replay_log = add_replay(sample)
    batch = records.select_records([replay_log], records.Received)[1]
    batch.items = sample.run.workers[1].batches[1].items


@register_alteration("equal_batches", "assignment")
def remove_row_of_partial_step(sample):
    records.select_records([add_replay(sample)], records.Received)[1].items.pop()


@register_alteration("step_equality")
def give_later_row_in_partial_step(sample):
    batch = records.select_records([add_replay(sample)], records.Received)[1]
    batch.items[-1] = sample.next_batch.items[-1]


@register_alteration()
def add_step_that_no_run_completed(sample):
    """Rank 0 alone receives three steps, with settings that no other run had. This is correct."""
    log = add_replay(sample)
    log[0].global_batch_size += 1
    batches = records.select_records([log], records.Received)
    del log[log.index(batches[2]) + 1 :]
    return batches[:3]


@register_alteration("partial_step")
def give_later_round_in_step_that_no_run_completed(sample):
    add_step_that_no_run_completed(sample)[-1].items[-1] = sample.worker.batches[3].items[-1]


@register_alteration("partial_step")
def give_earlier_round_in_step_that_no_run_completed(sample):
    _, previous_batch, batch = add_step_that_no_run_completed(sample)
    batch.items[0], previous_batch.items[-1] = previous_batch.items[-1], batch.items[0]


def add_replay(sample):
    """Add a read-only copy of the last run, in which only rank 0 received batches."""
    log = copy.deepcopy(sample.worker.log)
    log[0].launch_name, log[0].read_only = "replay", True
    sample.logs.append(log)
    return log


@register_alteration("drop_last")
def report_row_as_dropped(sample):
    sample.batch.dropped_row_ids.append(sample.batch.items.pop().row_id)


@register_alteration("padding", job_name="packed-mixed")
def pad_early_sequence(sample):
    sample.item.value.padding_token_count = 1
    sample.item.value.token_ids[-1] = corpus.PADDING_TOKEN_ID


@register_alteration("mixture_share", job_name="packed-mixed")
def change_weight(sample):
    sample.worker.start.weights["math"] *= 4


@register_alteration("paused_source", job_name="packed-mixed")
def pause_source(sample):
    sample.worker.start.weights["math"] = 0


@register_alteration("replica")
def reorder_batch_of_replica(sample):
    sample.reader.workers[0].batches[0].items.reverse()


@register_alteration("batch_count")
def remove_last_batch_of_rank(sample):
    sample.worker.log.remove(sample.worker.batches[-1])


@register_alteration("step_numbers")
def deliver_skipped_step(sample):
    sample.history.rollbacks[0].skipped_steps.append(sample.batch.step)


@register_alteration("partial_checkpoint")
def remove_report(sample):
    worker = sample.run.workers[-1]
    worker.log.remove(worker.reports[sample.save.step])


@register_alteration("checkpoint_fields")
def change_metadata(sample):
    sample.worker.reports[sample.save.step].metadata = "other"


@register_alteration("outcome")
def refuse_committed_checkpoint(sample):
    sample.save.checkpoint, sample.save.error_type = None, "CheckpointError"


@register_alteration("resume")
def commit_in_superseded_run(sample):
    previous_run = list(sample.history.writing_runs.values())[-2]
    checkpoint = copy.copy(sample.save.checkpoint)
    checkpoint.checkpoint_id, checkpoint.run_number = "late", previous_run.number
    previous_run.workers[0].log.append(records.SaveFinished(checkpoint.step, checkpoint))


@register_alteration("resume")
def ignore_rollback(sample):
    sample.history.rollbacks[0].checkpoint_id = "other"


@register_alteration("run_order")
def start_first_run_last(sample):
    next(iter(sample.history.writing_runs.values())).start.time = sample.audit.time


@register_alteration("duplicate_rank")
def join_rank_twice(sample):
    sample.logs.append(sample.worker.log)


@register_alteration("stale_read")
def start_reader_after_last_checkpoint(sample):
    sample.reader.start.time = sample.audit.time


@register_alteration("listing")
def remove_listed_checkpoint(sample):
    del sample.audit.checkpoints[-2]


@register_alteration("bad_row_list")
def remove_listed_bad_row(sample):
    sample.audit.bad_rows.pop()


@register_alteration("bad_row_entry")
def change_bad_row_index(sample):
    sample.audit.bad_rows[0].row_index += 1


@register_alteration("bad_row_count")
def count_prefetched_bad_row(sample):
    sample.save.checkpoint.bad_row_count += 1


@register_alteration("unexpected_error")
def supersede_last_run(sample):
    sample.worker.close.error_type = "RunSupersededError"


@register_alteration("unexpected_error")
def supersede_live_run_by_default(sample):
    sample.worker.start.expects_faults = True
    sample.worker.close.error_type = "RunSupersededError"
    sample.logs.append([records.SurvivalExpected(sample.worker.start.launch_name)])


@register_alteration("exit_time")
def exit_late(sample):
    sample.logs.append([records.Exited(sample.worker.start.launch_name, 61, 60)])


@register_alteration("equal_batches")
def move_row_to_other_rank(sample):
    sample.run.workers[1].batches[1].items.append(sample.batch.items.pop())


@register_alteration("incomplete")
def remove_close(sample):
    sample.worker.log.remove(sample.worker.close)


@register_alteration("gap", "step_equality", "batch_fields", "target_count", **BALANCED)
def remove_fragment(sample):
    del sample.batch.items[0]


@register_alteration("duplicate", "slot", "step_equality", **BALANCED)
def give_fragment_to_two_ranks(sample):
    sample.run.workers[1].batches[1].items.append(sample.item)


@register_alteration("next_token", **BALANCED)
@register_alteration("next_token", job_name="packed-mixed")
def change_next_token(sample):
    sample.item.value.next_token_id = corpus.PADDING_TOKEN_ID


@register_alteration("fragment", **BALANCED)
def pad_fragment(sample):
    sample.item.value.padding_token_count = 1
    sample.item.value.token_ids.append(corpus.PADDING_TOKEN_ID)


@register_alteration("batch_fields", **BALANCED)
def count_fragments_as_slots(sample):
    sample.batch.global_slot_count = sample.batch.global_row_count


@register_alteration("target_count", **BALANCED)
def change_target_count(sample):
    sample.batch.global_target_count += 1


@register_alteration("collated", **BALANCED)
def remove_label(sample):
    sample.batch.microbatches[0].collated.pop()


@register_alteration("microbatch_size", **BALANCED)
def pad_microbatch_past_its_limit(sample):
    sample.batch.microbatches[
        0
    ].collated_token_count += sample.run.start.balance.max_microbatch_tokens


@register_alteration("microbatch_size", "microbatch_count", "assignment", **BALANCED)
def join_microbatches(sample):
    add_replay(sample)
    first, second, *others = sample.batch.microbatches
    second.row_ids[:0] = first.row_ids
    sample.batch.microbatches = [second, *others]


@register_alteration("microbatch_rows", **BALANCED)
def synchronize_after_first_microbatch(sample):
    sample.batch.microbatches[0].is_last = True


@register_alteration("microbatch_rows", "batch_order", **BALANCED)
def sort_fragments_by_ascending_cost(sample):
    for batch in sample.worker.batches:
        batch.items.sort(key=lambda item: len(item.value.token_ids))


@register_alteration("cost_balance", **BALANCED)
def give_step_to_one_rank(sample):
    sample.run.start.balance = replace(sample.run.start.balance, max_microbatch_tokens=None)
    for worker in sample.run.workers[1:]:
        sample.batch.items += worker.batches[1].items
        worker.batches[1].items = []


@register_alteration("equal_batches", **BALANCED)
def require_equal_counts(sample):
    sample.run.start.balance = replace(sample.run.start.balance, unit=None)


@register_alteration("elastic_sequence", **BALANCED)
def change_sequence_at_target_size(sample):
    sample.history.sequence_run.batches[3][0].items[0].row_id += 1
