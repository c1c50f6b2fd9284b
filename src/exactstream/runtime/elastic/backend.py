"""A loader whose rank and world size follow the groups that it joins."""

import copy
import logging
import numbers
from collections import Counter
from collections.abc import Mapping
from concurrent.futures import Future
from contextlib import closing
from dataclasses import replace
from typing import Any

import msgspec

from exactstream.batch import Batch, find_boundary
from exactstream.checkpoint.records import Checkpoint, encode_metadata
from exactstream.checkpoint.run_log import NO_CHECKPOINT
from exactstream.checkpoint.skips.past_runs import find_unskipped_step
from exactstream.elastic.member.group import JoinRequest
from exactstream.elastic.messages import GroupStart, ModelPosition, ReplayRequiredError
from exactstream.errors import CheckpointError, ConfigurationError, GroupError
from exactstream.metrics import LoaderMetrics
from exactstream.runtime import configuration, iteration_checks
from exactstream.runtime.backend import LoaderBackend
from exactstream.runtime.balance import warn_about_idle_ranks
from exactstream.runtime.elastic.delivery import GroupDelivery
from exactstream.runtime.elastic.run import ElasticRun
from exactstream.runtime.launch.shared_roots import read_shared_record
from exactstream.runtime.resources import LoaderResources
from exactstream.runtime.state_dict import StateDictTracker, create_state_dict, get_checkpoint_id
from exactstream.runtime.static.run import Run
from exactstream.threads import wait_for_result
from exactstream.validation import check_integer, check_number, check_rank

_MAX_GROUP_ID_LENGTH = 1024
_MAX_STEP = 2**62

logger = logging.getLogger(__name__)


def _convert_group_id(group_id: object) -> str:
    if isinstance(group_id, str | numbers.Integral) and not isinstance(group_id, bool):
        text = str(group_id).encode(errors="backslashreplace").decode()
        if 0 < len(text) <= _MAX_GROUP_ID_LENGTH:
            return text
    raise ConfigurationError(
        f"group_id must be an integer or a string of 1 to {_MAX_GROUP_ID_LENGTH} characters, "
        f"got {group_id!r:.100}"
    )


def _convert_position(position: object) -> ModelPosition | None:
    try:
        result: ModelPosition | None = msgspec.convert(position, ModelPosition | None)
    except msgspec.ValidationError as error:
        raise ConfigurationError(
            f"position must be a value of Batch.next_position, got {position!r:.200}"
        ) from error
    if result:
        check_integer("the item_number of position", result.item_number, 0, _MAX_STEP)
        check_integer("the run_number of position", result.run_number, 0, _MAX_STEP)
    return result


class ElasticBackend(LoaderBackend):
    run: ElasticRun

    def __init__(self, resources: LoaderResources, replica_index: int, replica_count: int) -> None:
        super().__init__(resources)
        self._replica_index, self._replica_count = replica_index, replica_count
        self._state = StateDictTracker(resources)
        self._filtered_row_count, self._token_counts = 0, Counter[str]()
        self._resumed_checkpoints: list[Checkpoint | None] = []  # Has one entry once it is read.
        self._started_group: GroupDelivery | None = None  # The last one.
        self._job = resources.pipeline.job  # With the batch sizes of that group.
        try:
            self.run = ElasticRun(resources, replica_count)
        except BaseException:
            resources.close()
            raise

    def join_group(
        self,
        group_id: object,
        rank: int,
        world_size: int,
        step: int,
        position: object,
        timeout_seconds: float,
    ) -> JoinRequest:
        """Return the checked arguments."""
        world_size = check_integer("world_size", world_size, 1, configuration.MAX_WORLD_SIZE)
        step = check_integer("step", step, 0, _MAX_STEP)
        if (start := _convert_position(position)) and start.step != step:
            checkpoint = self.find_resumed_checkpoint()  # A position can follow skipped steps.
            ranges = [(r.start, r.stop) for r in checkpoint.skipped_steps] if checkpoint else []
            if not step < start.step <= find_unskipped_step(ranges, step):
                raise ConfigurationError(
                    f"step mismatch: position has {start.step}, step is {step}"
                )
            step = start.step
        request = JoinRequest(
            _convert_group_id(group_id),
            check_rank(rank, world_size),
            world_size,
            self._replica_index,
            step,
            start,
            check_number("timeout_seconds", timeout_seconds, 0.001, 1e9),
        )
        job = configuration.choose_batch_sizes(self.resources.pipeline.job, world_size)
        self.run.lifecycle.check_running()
        previous, group = self._started_group, self._join_after_replay(request)
        self._started_group, self._job = group, job
        self.last_batch_boundary, self.is_exhausted = None, False
        if request.rank == request.replica_index == 0:
            logger.info("Run %d starts at step %d", self.get_run_number(), step)
            if not previous or previous.membership.request.world_size != world_size:
                warn_about_idle_ranks(world_size, job.get_batch_size(step), self.resources.balance)
        return request

    def check_server_weight(self, weight: float | None) -> float:
        """Return the weight with which this loader serves splits."""
        self.run.lifecycle.check_running()
        if self.run.group:
            raise ConfigurationError("serve_splits needs a loader that has not called join_group")
        if weight is None:
            return self.resources.launcher.estimate_max_pool_size()
        return check_number("weight", weight, 0.001, 1e6)

    def wait_until_started(self) -> None:
        """Only `join_group` waits for other workers."""

    def find_resumed_checkpoint(self) -> Checkpoint | None:
        if not self._resumed_checkpoints:
            assert self.resources.checkpoint_store
            store, options = self.resources.checkpoint_store, self.resources.options.storage
            record = read_shared_record(store, options)
            latest = record.latest if record else None
            self._resumed_checkpoints = [latest.to_checkpoint() if latest else None]
        return self._resumed_checkpoints[0]

    def get_batch_size(self) -> int:
        if not (self._job.batch_size_changes or self._job.is_elastic):
            return self._job.global_batch_size
        return self._job.get_batch_size(self._get_started_group()[0].boundary.step)

    def get_split_count(self) -> int:
        return self._get_started_group()[1].split_count

    def get_run_number(self) -> int:
        return self._get_started_group()[1].run_number

    def get_dropped_row_ids(self) -> dict[int, list[int]]:
        return self.run.counters.dropped_row_ids

    def take_batch(self) -> Batch:
        run, counters = self.run, self.run.counters
        if not (group := run.group):
            run.lifecycle.check_running()
            raise GroupError("an elastic loader delivers batches only after join_group")
        if not counters.has_iterated:
            iteration_checks.check_caller()
        run.saver.check_failures()
        entry = None
        counters.start_wait()
        try:
            entry = group.wait_for_step()
        finally:
            counters.end_wait(has_step=entry is not None)
        request, start = group.membership.request, group.start
        assert start
        if start.state and request.rank == request.replica_index == 0:  # As a launch begins.
            run.check_originals(start.state, has_ended=entry is None)
        if entry is None:
            self.is_exhausted = True
            raise StopIteration
        step, boundary = entry.step, entry.step.boundary
        lineage_id = start.position.lineage_id
        position = ModelPosition(lineage_id, boundary.step, boundary.slot, start.run_number)
        arguments = (self.resources.batch_format, self.batch_owner, start)
        batch = Batch(step, entry.collated, *arguments, lambda _: msgspec.structs.asdict(position))
        group.report_consumption(position.to_position())
        counters.count_consumed_step(step)
        self._filtered_row_count += entry.filtered_row_count
        if entry.token_counts:  # Other threads may be reading the previous object.
            self._token_counts = self._token_counts + entry.token_counts
        counters.count_delivered_step(step, request.world_size)
        self.last_batch_boundary = group.boundary = boundary
        group.taken_count += 1
        return batch

    def save_checkpoint(
        self, metadata: Any, after_batch: Batch | None, commit_after: Future[Any] | None
    ) -> Future[Checkpoint]:
        self.run.lifecycle.check_running()
        self.run.saver.check_failures()
        group, start = self._get_started_group()
        is_own = after_batch is not None and find_boundary(after_batch, self.batch_owner)
        if after_batch and is_own and after_batch._boundary_reference is not start:
            future: Future[Checkpoint] = Future()
            future.set_exception(
                CheckpointError(
                    f"the checkpoint was refused: {after_batch!r} belongs to an earlier group"
                )
            )
            return future
        boundary = self._choose_boundary(after_batch, group.boundary)
        request = group.membership.request
        metadata_json = encode_metadata(None if request.rank or request.replica_index else metadata)
        return self.run.saver.save_checkpoint(group, boundary, None, metadata_json, commit_after)

    def create_state(self, after_batch: Batch | None) -> dict[str, Any]:
        if after_batch is None and not self._started_group:
            return create_state_dict(self.find_resumed_checkpoint())
        future = self.save_checkpoint(self._state.metadata, after_batch, None)
        return create_state_dict(wait_for_result(future))

    def mark_state_saved(self, state: Mapping[str, Any]) -> None:
        self._state.mark_saved(state)

    def load_state(self, state: Mapping[str, Any] | None) -> None:
        """Only a launch needs the state. In a live one, `join_group` selects the step."""
        self.run.lifecycle.check_running()
        if self.run.group:
            raise ConfigurationError(
                "load_state_dict must be called before the first join_group. To go to another "
                "step later, pass that step to join_group"
            )
        checkpoint_id = NO_CHECKPOINT if state is None else get_checkpoint_id(state)
        latest = create_state_dict(self.find_resumed_checkpoint())
        if checkpoint_id != latest["checkpoint_id"]:
            self.run.requested_checkpoint_id = checkpoint_id
            entry = self.run.create_group_log().read_launch().entry
            self._resumed_checkpoints = [entry.to_checkpoint() if entry else None]

    def request_stop(self) -> None:
        self.run.request_stop()

    def should_stop(self, step: int) -> bool:
        self.run.lifecycle.check_running()
        return self._get_started_group()[0].stop_participant.should_stop(step)

    def get_metrics(self) -> LoaderMetrics:
        run, group = self.run, self._started_group
        entries = group.entries.copy() if group else {}
        queued = [entry for index, entry in entries.items() if group and index >= group.taken_count]
        metrics = replace(
            run.collect_metrics(self.run.counters),
            step=group.boundary.step if group else 0,
            filtered_row_count=self._filtered_row_count,
            token_counts=dict(self._token_counts),
            stall=run.get_stall(),
            queued_batch_count=len(queued),
            prefetched_row_count=sum(len(entry.step.rows) for entry in queued),
            prefetched_byte_count=sum(entry.byte_count for entry in queued),
            received_byte_count=run.fetcher.received_byte_count,
            relayed_byte_count=run.fetcher.relayed_byte_count,
        )
        return run.owners.add_metrics(metrics)

    def _join_after_replay(self, request: JoinRequest) -> GroupDelivery:
        while True:
            try:
                return self.run.join_group(request)
            except ReplayRequiredError:
                if request.rank == request.replica_index == 0:
                    self._replay_skips()

    def _replay_skips(self) -> None:
        """Lend the transform to a read-only static run. No group has started with this worker."""
        previous, resources = self.run, copy.copy(self.resources)
        resources.saves_checkpoints = False
        resources.pipeline = replace(resources.pipeline, first_item_number=None)
        resources.collator = resources.balance = resources.balance_settings = None
        try:
            previous.close()
            with closing(Run(resources, previous.requested_checkpoint_id, None)) as run:
                run.store_skipped_rows()
        finally:
            if not self.is_closed:
                self.run = ElasticRun(self.resources, self._replica_count)
                self.run.requested_checkpoint_id = previous.requested_checkpoint_id
                if previous.is_stop_requested:
                    self.run.request_stop()

    def _get_started_group(self) -> tuple[GroupDelivery, GroupStart]:
        if not ((group := self._started_group) and group.start):
            raise GroupError("this elastic loader has not joined a group yet; call join_group")
        return group, group.start
