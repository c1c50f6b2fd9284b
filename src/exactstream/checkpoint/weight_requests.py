"""Stores the requests to change a job's weights, and the runs' answers to them."""

import math
import re
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import closing, suppress
from itertools import count, takewhile
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from exactstream.checkpoint.encoding import encode_object, read_object
from exactstream.checkpoint.log import iterate_takeovers, read_record, require_last_record
from exactstream.checkpoint.manifest import read_manifest
from exactstream.checkpoint.names import WEIGHT_DIRECTORY
from exactstream.checkpoint.records import StartRecord
from exactstream.errors import ConfigurationError, CoordinationError
from exactstream.order.live_weights import WeightChange, check_source_names
from exactstream.storage import Location, StorageOptions, Store, open_store
from exactstream.validation import check_integer, check_number

POLL_SECONDS = 1.0  # How often a mixture's coordinator looks for the next request.
_NAME = re.compile(rf"{WEIGHT_DIRECTORY}/([0-9]{{12}})-request")


class WeightAnswer(Struct, frozen=True):
    """A run has applied a request at `step`, or has refused it."""

    run_number: int
    step: int = 0
    argument_keys: dict[str, str] = {}
    refusal: str | None = None
    lineage_id: str = ""  # Other step logs may have passed `step` without the change.


class WeightRequest(NamedTuple):
    """With an `answer`, `change` has its step and its `argument_keys`, or else no weights."""

    change: WeightChange
    answer: WeightAnswer | None


def _get_name(number: int, kind: str) -> str:
    return f"{WEIGHT_DIRECTORY}/{number:012d}-{kind}"


def _find_answer(store: Store, number: int) -> WeightAnswer | None:
    try:
        return read_object(store, _get_name(number, "answer"), WeightAnswer)
    except FileNotFoundError:
        return None


def find_weight_request(store: Store, number: int) -> WeightRequest | None:
    try:
        change = read_object(store, _get_name(number, "request"), WeightChange)
    except FileNotFoundError:
        return None
    if answer := _find_answer(store, number):
        weights = {} if answer.refusal else change.weights
        change = WeightChange(number, weights, answer.step, answer.argument_keys)
    return WeightRequest(change, answer)


def read_weight_requests(store: Store, last_number: int) -> list[WeightRequest]:
    """Return the requests after `last_number`, preceded by that one."""
    last = find_weight_request(store, last_number) if last_number else None
    later = (find_weight_request(store, number) for number in count(last_number + 1))
    return list(filter(None, [last, *takewhile(bool, later)]))


def read_recorded_changes(store: Store, last_number: int) -> list[WeightChange]:
    return select_recorded_changes(read_weight_requests(store, last_number), last_number, math.inf)


def select_recorded_changes(
    requests: list[WeightRequest], last_number: int, run_number: float
) -> list[WeightChange]:
    """Return those after `last_number` that the runs up to `run_number` have applied."""
    return [
        change
        for change, answer in requests
        if answer and not answer.refusal and answer.run_number <= run_number
        if change.number > last_number
    ]


def may_have_late_change(store: Store, changes: list[WeightChange], run_number: int) -> bool:
    """Return whether a run up to `run_number` may have applied a change after its recorded step.

    Such a run starts beyond the answering run's first step, where a run without the change ended.
    """
    answers = filter(None, (_find_answer(store, change.number) for change in changes))
    if not (numbers := {answer.run_number for answer in answers} - {0}):
        return False
    origins = {}  # By run, its first step and the run that has delivered the step before.
    for start in iterate_takeovers(store, read_record(store, run_number), min(numbers) - 1):
        if isinstance(start, StartRecord):
            origin = start.position or start.resumed
            origins[start.number] = (origin.step, origin.run_number) if origin else (0, 0)
    return any(
        delivering_number < number < later_number and step > origins[number][0]
        for number in numbers & origins.keys()
        for later_number, (step, delivering_number) in origins.items()
    )


def copy_weight_requests(source: Store, target: Store, last_number: int) -> None:
    """Give a fork the changes of its checkpoint. Their answers precede all of its runs."""
    for number in range(1, last_number + 1):
        with suppress(FileNotFoundError):
            name = _get_name(number, "request")
            target.write_object(name, source.read_object(name))
        if answer := _find_answer(source, number):
            data = encode_object(replace(answer, run_number=0))
            target.write_object(_get_name(number, "answer"), data)


def write_weight_answer(store: Store, number: int, answer: WeightAnswer) -> None:
    """The answer of a superseded run yields to that of a newer one."""
    name, data = _get_name(number, "answer"), encode_object(answer)
    stored = None if store.create_object(name, data) else _find_answer(store, number)
    if stored and stored.run_number < answer.run_number:
        store.write_object(name, data)


def delete_weight_answers(store: Store, numbers: Iterable[int]) -> None:
    """The last is deleted first, since no answered request may follow an unanswered one."""
    for number in sorted(numbers, reverse=True):
        store.delete_objects([_get_name(number, "answer")])


def write_weight_request(store: Store, weights: Mapping[str, float], step: int | None) -> int:
    """Return its number. Raise `ConfigurationError` unless the job's last run has those sources."""
    if not (isinstance(weights, Mapping) and weights):
        raise ConfigurationError(f"weights must map source names to numbers, got {weights!r:.100}")
    checked = {n: float(check_number(f"weights[{n!r}]", w, 0)) for n, w in weights.items()}
    step = None if step is None else check_integer("step", step, 1, 2**62)
    last = require_last_record(store)
    starts = (r for r in iterate_takeovers(store, last, 0) if isinstance(r, StartRecord))
    if (start := next(starts, None)) and start.settings:
        check_source_names(start.settings, checked)
    matches = (_NAME.fullmatch(info.name) for info in store.list_objects(WEIGHT_DIRECTORY))
    last_number = max((int(match[1]) for match in matches if match), default=0)
    if not last_number and last.latest:  # An incomplete copy of the location can lack them.
        last_number = read_manifest(store, last.latest).state.phase.live_weights.number
    changes = (WeightChange(number, checked, step) for number in count(last_number + 1))
    return next(
        change.number
        for change in changes
        if store.create_object(_get_name(change.number, "request"), encode_object(change))
    )


def wait_for_step(store: Store, number: int, is_over: Callable[[], bool]) -> int:
    """Return the step of a request. Raise if a run has refused it, or once the wait `is_over`."""
    while not (answer := _find_answer(store, number)):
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
