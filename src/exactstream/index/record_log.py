"""A value in a store that concurrent, killed and late writers cannot set back.

Each change is a conditionally created, numbered record with the whole value. `latest` is a copy of
a recent record, from which a reader finds the last one without a listing.
"""

import secrets
from collections.abc import Callable
from contextlib import suppress
from typing import Generic, TypeVar

import msgspec

from exactstream.errors import DataError
from exactstream.index.layout import LOG_VERSION, decode_object, encode_object
from exactstream.storage import Store

State = TypeVar("State", bound=msgspec.Struct)


class _Record(msgspec.Struct):
    number: int
    writer_id: str  # Tells competing writers with equal states which of them succeeded.
    state: msgspec.Raw


class RecordLog(Generic[State]):
    """The log under `directory`. The constructor reads it.

    Attributes:
        number: Of the last record that this object has read or written, or 0.
        state: The value of that record, or `initial_state`.
    """

    def __init__(self, store: Store, directory: str, initial_state: State) -> None:
        self.store, self.number, self.state = store, 0, initial_state
        self._directory, self._is_listed = directory, False
        with suppress(FileNotFoundError, DataError):  # The records themselves are read instead.
            self.number, self.state = self._read_record(f"{directory}/latest")
        self.read_state()

    def read_state(self) -> State:
        """Read the records that were appended since the last call, and return the new `state`."""
        while (state := self.find_state(self.number + 1)) is not None:
            self.number, self.state = self.number + 1, state
        return self.state

    def read_listed_state(self) -> State:
        """Like `read_state`, but also find the records that a partial copy has behind a gap."""
        names = (i.name.rpartition("/")[2] for i in self.store.list_objects(self._directory))
        last_number = max((int(name) for name in names if name.isdecimal()), default=0)
        self._is_listed = True
        if last_number > self.number:
            self.read_state()
        if last_number > self.number:
            name = self._get_name(last_number)
            self.number, self.state = self._read_record(name)
            self.store.write_object(f"{self._directory}/latest", self.store.read_object(name))
            self.read_state()
        return self.state

    def find_state(self, number: int) -> State | None:
        """Return the value of record `number`, or None if that record does not exist."""
        try:
            return self._read_record(self._get_name(number))[1]
        except FileNotFoundError:
            return None

    def append_state(self, state: State) -> bool:
        """Append directly after record `number`. If another record follows, read it instead."""
        if not self._is_listed:
            number = self.number
            self.read_listed_state()
            if self.number > number:
                return False
        encoded_state = msgspec.Raw(msgspec.msgpack.encode(state))
        record = _Record(self.number + 1, secrets.token_hex(16), encoded_state)
        data = encode_object(record, version=LOG_VERSION)
        if not self.store.create_object(self._get_name(record.number), data):
            self.read_state()
            return False
        self.number, self.state = record.number, state
        self.store.write_object(f"{self._directory}/latest", data)
        return True

    def update_state(self, change_state: Callable[[State], State]) -> None:
        """Append `change_state(state)` after the last record, unless that changes nothing."""
        while (state := change_state(self.read_state())) != self.state:
            if self.append_state(state):
                return

    def _get_name(self, number: int) -> str:
        return f"{self._directory}/{number:012d}"

    def _read_record(self, name: str) -> tuple[int, State]:
        try:
            record = decode_object(self.store.read_object(name), _Record, name)
        except DataError as error:
            raise DataError(
                f"the log record {self.store.location}/{name} is damaged or of a newer version. "
                f"Restore it, or delete {self._directory}/ to continue from the other objects"
            ) from error
        return record.number, msgspec.msgpack.decode(record.state, type=type(self.state))
