"""Stores the requests to change a job's weights, and the runs' answers to them."""

import math
import re
import time
from collections.abc import Callable, Mapping
from contextlib import closing
from itertools import count
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from exactstream.checkpoint.encoding import encode_object, read_object
from exactstream.checkpoint.log import iterate_takeovers, read_last_record
from exactstream.checkpoint.manifest import read_manifest
from exactstream.checkpoint.names import WEIGHT_DIRECTORY
from exactstream.checkpoint.records import StartRecord
from exactstream.errors import ConfigurationError, CoordinationError
from exactstream.order.live_weights import WeightChange, check_source_names
from exactstream.storage import Location, StorageOptions, Store, open_store
from exactstream.threads import map_requests
from exactstream.validation import check_integer, check_number

POLL_SECONDS = 1.0  # How often a mixture's coordinator looks for the next request.
_NAME = re.compile(rf"{WEIGHT_DIRECTORY}/([0-9]{{12}})/(request|[0-9]{{12}})")


class WeightAnswer(Struct, frozen=True):
    """A run has applied a request at `step`, or has refused it."""

    run_number: int
    step: int = 0
    argument_keys: dict[str, str] = {}
    refusal: str | None = None


class WeightRequest(NamedTuple):
    """With an `answer` that is no refusal, `change` has its step and its `argument_keys`."""

    change: WeightChange
    answer: WeightAnswer | None

    @property
    def is_refused(self) -> bool:
        return bool(self.answer and self.answer.refusal)


def _get_directory(number: int) -> str:
    return f"{WEIGHT_DIRECTORY}/{number:012d}"


def _list_last_answers(store: Store, directory: str) -> dict[int, str | None]:
    """Return the name of each request's answer. That of a superseded run yields to a newer one."""
    names: dict[int, str | None] = {}
    for match in filter(None, (_NAME.fullmatch(o.name) for o in store.list_objects(directory))):
        names[int(match[1])] = names.get(int(match[1])) if match[2] == "request" else match[0]
    return names


def _read_request(store: Store, number: int, answer_name: str | None) -> WeightRequest:
    change = read_object(store, f"{_get_directory(number)}/request", WeightChange)
    answer = read_object(store, answer_name, WeightAnswer) if answer_name else None
    if answer and not answer.refusal:
        change = replace(change, step=answer.step, argument_keys=answer.argument_keys)
    return WeightRequest(change, answer)


def read_weight_requests(store: Store, first_number: int) -> list[WeightRequest]:
    names = _list_last_answers(store, WEIGHT_DIRECTORY)
    return map_requests(
        lambda number: _read_request(store, number, names[number]),
        [number for number in names if number >= first_number],
        is_concurrent=store.has_high_latency,
    )


def read_recorded_changes(
    store: Store, first_number: int, run_number: float = math.inf
) -> list[WeightChange]:
    """Return those that the runs up to `run_number` have applied."""
    return [
        change
        for change, answer in read_weight_requests(store, first_number)
        if answer and not answer.refusal and answer.run_number <= run_number
    ]


def find_weight_request(store: Store, number: int) -> WeightRequest | None:
    """An absent one costs a single read."""
    try:
        request = _read_request(store, number, None)
    except FileNotFoundError:
        return None
    name = _list_last_answers(store, _get_directory(number)).get(number)
    return _read_request(store, number, name) if name else request


def write_weight_answer(store: Store, number: int, answer: WeightAnswer) -> None:
    store.write_object(f"{_get_directory(number)}/{answer.run_number:012d}", encode_object(answer))


def write_weight_request(store: Store, weights: Mapping[str, float], step: int | None) -> int:
    """Return its number. Raise `ConfigurationError` unless the job's last run has those sources."""
    if not (isinstance(weights, Mapping) and weights):
        raise ConfigurationError(f"weights must map source names to numbers, got {weights!r:.100}")
    checked = {n: float(check_number(f"weights[{n!r}]", w, 0)) for n, w in weights.items()}
    step = None if step is None else check_integer("step", step, 1, 2**62)
    if (last := read_last_record(store)) is None:
        raise ConfigurationError(
            f"{store.location} has no commit log: no run has used it as checkpoint_location"
        )
    starts = (r for r in iterate_takeovers(store, last, 0) if isinstance(r, StartRecord))
    if (start := next(starts, None)) and start.settings:
        check_source_names(start.settings, checked)
    last_number = max(_list_last_answers(store, WEIGHT_DIRECTORY), default=0)
    if not last_number and last.latest:  # A fork continues the numbers of its original.
        last_number = read_manifest(store, last.latest).state.phase.live_weights.number
    changes = (WeightChange(number, checked, step) for number in count(last_number + 1))
    return next(
        change.number
        for change in changes
        if store.create_object(f"{_get_directory(change.number)}/request", encode_object(change))
    )


def wait_for_step(store: Store, number: int, is_over: Callable[[], bool]) -> int:
    """Return the step of a request. Raise if a run has refused it, or once the wait `is_over`."""
    while not ((request := find_weight_request(store, number)) and (answer := request.answer)):
        time.sleep(POLL_SECONDS / 4)
        if is_over():
            raise CoordinationError(
                f"no run has applied weight change {number} yet. It stays in {store.location}, "
                "and applies once a run plans a step that no earlier run has logged"
            )
    if answer.refusal:
        raise ConfigurationError(f"weight change {number} was refused: {answer.refusal}")
    return answer.step


def set_weights(
    checkpoint_location: Location,
    weights: Mapping[str, float],
    *,
    step: int | None = None,
    timeout_seconds: float = 60.0,
    storage_options: StorageOptions | None = None,
) -> int:
    """Change the weights of a running mixture, and return the first step that has them.

    The arguments are those of `Loader.set_weights`.

    Raises:
        ConfigurationError: An argument is invalid, or the job has already planned `step`.
        CoordinationError: No run has answered within `timeout_seconds`. The request stays valid.
    """
    deadline = time.monotonic() + check_number("timeout_seconds", timeout_seconds, 0)
    with closing(open_store(checkpoint_location, storage_options)) as store:
        number = write_weight_request(store, weights, step)
        return wait_for_step(store, number, lambda: time.monotonic() >= deadline)
