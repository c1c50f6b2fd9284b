"""Keeps an elastic loader in step with the quorum of a torchft `Manager`."""

import json
import secrets
from collections.abc import Mapping
from typing import Any, Self

import numpy as np
import torch
from torch import distributed

from exactstream.batch import Batch
from exactstream.errors import ConfigurationError, GroupError
from exactstream.loader import Loader
from exactstream.validation import check_integer, check_number, check_rank

_POSITION_BYTES = 256


class QuorumBatches:
    """Starts the quorum of each step, and yields this process's batch of it.

    The loop must not call `start_quorum`, or the `zero_grad` of torchft's `Optimizer`, which calls
    it. It must call `should_commit` once for each value. The value is None while this replica group
    heals or is a spare; its gradients then count as zero, but it takes part in their all-reduce.
    Steps that fail before all processes have their batches are aborted here, and are not yielded.

    `batch.step` can differ from `manager.current_step()`, as after skipped steps. A replica group
    raises `RuntimeError` if a heal has reached only some of its processes, and must then restart.

    Args:
        loader: With `elastic=True`.
        manager: It heals this object's state together with the model.
        rank, world_size: The data-parallel position in the replica group. By default, that in the
            default process group, which must be the replica group.
        timeout_seconds: As in `Loader.join_group`. Keep it below the manager's `timeout`.
        device: Of the tensors for the manager's process group. By default, the current accelerator.

    Attributes:
        gradient_scale: The number of gradients that this step averages. Multiply the summed loss
            by it, and divide by `global_row_count` or `global_target_count`.
    """

    def __init__(
        self,
        loader: Loader,
        manager: Any,
        *,
        rank: int | None = None,
        world_size: int | None = None,
        timeout_seconds: float = 30.0,
        device: torch.device | str | None = None,
    ) -> None:
        is_distributed = distributed.is_initialized()
        self._process_index = distributed.get_rank() if is_distributed else 0
        self._process_count = distributed.get_world_size() if is_distributed else 1
        self._world_size = check_integer("world_size", world_size or self._process_count, 1)
        self._rank = check_rank(self._process_index if rank is None else rank, self._world_size)
        if self._world_size * loader.replica_count != self._process_count:
            raise ConfigurationError(
                f"the default process group has {self._process_count} processes, but world_size is "
                f"{self._world_size} and the loader's replica_count is {loader.replica_count}"
            )
        self.gradient_scale = 0
        self._loader, self._manager = loader, manager
        self._timeout_seconds = check_number("timeout_seconds", timeout_seconds, 0.001, 1e9)
        self._device = device or torch.accelerator.current_accelerator(check_available=True)
        self._position: dict[str, Any] | None = None
        self._pending: tuple[int, Any] | None = None  # The manager's step and position at a commit.
        self._expected_membership: object = None  # With it, the loader's group can continue.
        self._quorum: object = None
        manager.register_state_dict_fn("exactstream", self.load_state_dict, self.state_dict)

    def state_dict(self) -> dict[str, Any]:
        """Return the position after the last committed step. Save it with the model."""
        is_committed = self._pending and self._pending[0] == self._manager.current_step()
        return {"position": self._pending[1] if self._pending and is_committed else self._position}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        self._position, self._expected_membership = state["position"], None

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Batch | None:
        manager = self._manager
        if self._pending and self._quorum is not self._get_quorum():
            raise ConfigurationError(
                "start_quorum was called between a batch and its commit, so the step may have lost "
                "rows. QuorumBatches starts each quorum; call zero_grad on the wrapped optimizer"
            )
        while True:
            if not (self._pending and self._pending[0] == manager.current_step()):
                self._check_local_steps()
            self._position, self._pending = self.state_dict()["position"], None
            manager.start_quorum()
            self._quorum = self._get_quorum()
            try:
                return self._take_batch()
            except _InitialSyncError:
                manager.should_commit()
            except (GroupError, StopIteration) as error:
                self._expected_membership = None
                manager.report_error(error)
                manager.should_commit()  # This also completes a heal.
                if isinstance(error, StopIteration):
                    raise
                if isinstance(error, _DivergenceError):  # The next quorum then heals this group.
                    manager.load_state_dict(manager.state_dict() | {"step": error.step - 1})

    def _get_quorum(self) -> object:
        return getattr(self._manager, "_quorum_future", None)

    def _take_batch(self) -> Batch | None:
        """Two all-reduces reach every process of the quorum, including those without a batch."""
        manager, batch, error = self._manager, None, None
        index, count = manager.participating_rank(), manager.num_participants()
        is_participating, step = manager.is_participating(), manager.current_step()
        has_changed = (index, count, step) != self._expected_membership
        (change_count, group_id, process_count), position = self._sum_over_job(
            [has_changed, secrets.randbits(40), 1], self._position if index == 0 else None
        )
        if process_count < count * self._process_count:
            raise _InitialSyncError
        has_ended = False
        try:
            if is_participating and change_count:
                self._join_group(group_id, index, count)
            batch = next(self._loader) if is_participating else None
        except StopIteration:
            has_ended = True
        except GroupError as group_error:
            error = group_error
        if is_participating and position and position != self._position:
            error = _DivergenceError(step)
        try:
            (failure_count, end_count), next_position = self._sum_over_job(
                [error is not None, has_ended],
                batch.next_position if batch is not None and index == 0 else None,
            )
        except GroupError as group_error:
            raise error or group_error from None
        if failure_count or not (next_position or end_count):
            raise error or GroupError(f"{failure_count} other processes have no batch")
        if end_count:
            raise StopIteration
        self._pending = (step + 1, next_position)
        self._expected_membership = (index, count, step + 1)
        self.gradient_scale = count * self._world_size
        return batch

    def _join_group(self, group_id: int, index: int, count: int) -> None:
        self._loader.join_group(
            group_id=group_id,
            rank=index * self._world_size + self._rank,
            world_size=count * self._world_size,
            step=self._position["step"] if self._position else 0,
            position=self._position,
            timeout_seconds=self._timeout_seconds,
        )

    def _sum_over_job(self, values: list[int], position: Any) -> tuple[list[int], Any]:
        """Return the sums over all participants, and the `position` that one replica group passes.

        Raises:
            GroupError: The manager of any process of this replica group has an error.
        """
        data = json.dumps(position).encode() if position and not self._process_index else b""
        words = np.frombuffer(data.ljust(_POSITION_BYTES, b"\0"), np.int64).tolist()
        tensor = torch.tensor([*values, *words, 0], dtype=torch.int64, device=self._device)
        self._manager.allreduce(tensor, reduce_op=distributed.ReduceOp.SUM).wait()
        if self._manager.errored():  # The failed operation may still write to its tensor.
            tensor = torch.ones_like(tensor)
        if self._process_count > 1:
            distributed.all_reduce(tensor)
        *sums, error_count = tensor.tolist()
        if error_count:
            raise GroupError(
                f"the quorum has failed: {self._manager.errored() or 'on another rank'}"
            )
        data = np.array(sums[len(values) :], np.int64).tobytes().rstrip(b"\0")
        return sums[: len(values)], json.loads(data or b"null")

    def _check_local_steps(self) -> None:
        """A failed heal can advance only some processes, which must not become a source of one."""
        if self._process_count > 1:
            steps = [0] * self._process_count
            distributed.all_gather_object(steps, self._manager.current_step())
            if min(steps) < max(steps):
                raise RuntimeError(
                    f"a heal has left this replica group at steps {steps}; restart it"
                )


class _InitialSyncError(Exception):
    """With `init_sync` and an asynchronous quorum, torchft drops most gradients of its step 0.

    That step is therefore committed without a batch, and without a step of the optimizer.
    """


class _DivergenceError(GroupError):
    """Two quorums have committed the same step, with different batch sizes."""

    def __init__(self, step: int) -> None:
        super().__init__(
            f"at step {step}, this model has other rows than that of the first replica"
        )
        self.step = step
