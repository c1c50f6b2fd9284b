"""Runs a loader's `collate`. See journal/collate-contract.md.

A factory or a built-in collator shares no object with the trainer, so it runs in the background.
Any other callable runs inside `next()`. Each result of a user's code is copied at once, because
the next call may reuse its buffers.
"""

import inspect
import logging
import threading
import traceback
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from itertools import pairwise
from typing import Any, NamedTuple

from exactstream.batch import BatchFormat, CollateWrapper, MicrobatchCollator, collate_rows
from exactstream.errors import TransformError, describe_error, redact_secrets
from exactstream.order.steps import Step
from exactstream.packed_collator import PackedCollator
from exactstream.pipeline.collated_copy import copy_collated
from exactstream.transform.factory import TransformFactory
from exactstream.transform.native_attributes import copy_with_native_attributes

_Collate = Callable[[list[Any]], Any]

logger = logging.getLogger(__name__)


class FailedCollation(NamedTuple):
    """Replaces a step's result. The error is raised at delivery, since the step may be skipped."""

    error: TransformError


class _CopyError(Exception):
    """`copy_collated` raised the cause of this exception."""


class Collator:
    """A loader's `collate`.

    Attributes:
        runs_in_background: If False, only the consumer may call `collate_step`, inside `next()`.
    """

    def __init__(self, collate: _Collate, batch_format: BatchFormat) -> None:
        self._collate, self.runs_in_background = _prepare_collate(collate)
        self._format = batch_format
        self._lock = threading.Lock()  # The thread of a replaced pipeline can still be in a call.

    def collate_step(self, step: Step) -> Any:
        """Return `Batch.collated`, which no later call can modify, or a `FailedCollation`."""
        try:
            if not self.runs_in_background:
                return collate_rows(self._collate, step, self._format)
            with self._lock:
                return collate_rows(self._collate, step, self._format)
        except Exception as error:
            if _is_from_signal_handler(error):
                raise
            return FailedCollation(_create_error(error, step))


def _prepare_collate(collate: _Collate) -> tuple[_Collate, bool]:
    """Return a form of `collate` with private results, and whether it runs in the background."""
    if type(collate) is PackedCollator:
        return collate, True
    if type(collate) is MicrobatchCollator or isinstance(collate, CollateWrapper):
        inner, runs_in_background = _prepare_collate(collate.collate)
        return replace(collate, collate=inner), runs_in_background
    if isinstance(collate, TransformFactory):
        try:  # An argument, such as a tokenizer, may be in use by the trainer.
            return partial(_collate_and_copy, copy_with_native_attributes(collate)), True
        except Exception as error:
            logger.warning(
                "collate=%r runs inside next(), because its arguments cannot be copied: %s. To run "
                "it in the background, create such objects inside the factory's function",
                collate,
                describe_error(error),
            )
    return partial(_collate_and_copy, collate), False


def _collate_and_copy(collate: _Collate, rows: list[Any]) -> Any:
    result = collate(rows)
    try:
        return copy_collated(result)
    except Exception as error:
        if _is_from_signal_handler(error):
            raise
        raise _CopyError from error


def _create_error(error: Exception, step: Step) -> TransformError:
    position = f"at step {step.step}, with row IDs {step.row_ids[:64]}"
    if isinstance(error, _CopyError):
        cause = error.__cause__
        result = TransformError(
            f"the result of collate cannot be copied {position}: {redact_secrets(repr(cause))}. "
            "Return tensors, arrays or picklable objects, such as a list instead of a generator, "
            "and create other objects in the training loop"
        )
    else:
        cause = error
        result = TransformError(f"collate raised {redact_secrets(repr(error))} {position}")
    result.__cause__ = cause
    return result


def _is_from_signal_handler(error: Exception) -> bool:
    """Return whether a function in the traceback got its caller's frame, as a handler does."""
    frames = (frame for frame, _ in traceback.walk_tb(error.__traceback__))
    for caller, frame in pairwise(frames):
        names, varargs_name, _, values = inspect.getargvalues(frame)
        varargs = values.get(varargs_name or "")
        arguments = [*map(values.get, names), *(varargs if type(varargs) is tuple else ())]
        if any(argument is caller for argument in arguments):
            return True
    return False
