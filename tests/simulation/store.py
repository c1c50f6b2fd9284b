"""A `Store` whose operations take virtual time, so that other events interleave with them."""

import re
import sys
import traceback

from exactstream.errors import StorageError
from exactstream.storage import ObjectInfo

_RECORD_TYPE = re.compile(rb'"type":"(\w+)"')


def _is_later_request(operation, name):
    """Return whether the product gained this request after regression tests had pinned seeds."""
    return name.startswith("fence-requests/") or (
        operation == "list" and _has_caller("check_segment_names")
    )


def _has_caller(function_name):
    return any(
        frame.f_code.co_name == function_name for frame, _ in traceback.walk_stack(sys._getframe())
    )


class SimulatedStore:
    """One process's client of the checkpoint location."""

    location = "simulated://checkpoints"
    has_high_latency = False

    def __init__(self, simulation, process):
        self._simulation = simulation
        self._process = process
        self._monitor = simulation.monitor
        self.missing_names = set()  # The objects that did not exist at their latest read.
        self._absent_names = set()  # Those that a read did not find since the last lost append.
        self.read_results = {}  # By name, the data of the latest successful read.

    @property
    def late_names(self):
        """The objects that appeared between two reads for one attempt to append a record."""
        return self._absent_names - self.missing_names

    def read_object(self, name):
        self.missing_names.add(name)
        try:
            data = self._perform_operation("read", name, lambda _: self._monitor.read_object(name))
        except FileNotFoundError:
            self._absent_names.add(name)
            raise
        self.missing_names.discard(name)
        self.read_results[name] = data
        return data

    def read_range(self, name, start, stop):
        return self.read_object(name)[start:stop]

    def get_object_size(self, name):
        return len(self.read_object(name))

    def list_objects(self, prefix):
        def list_names(fault):
            names = sorted(name for name in self._monitor.objects if name.startswith(f"{prefix}/"))
            if fault == "stale_listing":
                names = [name for name in names if self._simulation.random.random() < 0.5]
            return [ObjectInfo(name, len(self._monitor.objects[name])) for name in names]

        return self._perform_operation("list", prefix, list_names)

    def write_object(self, name, data):
        self._perform_operation("write", name, lambda _: self._monitor.store_object(name, data))

    def create_object(self, name, data):
        def create_if_absent(_):
            if name not in self._monitor.objects:
                self._monitor.store_object(name, data, self._process)
            return self._monitor.objects[name] == data

        kind = f"{_RECORD_TYPE.search(data)[1].decode()} record" if name[:4] == "log/" else name
        if not (is_created := self._perform_operation("write", kind, create_if_absent)):
            self._absent_names.clear()
        return is_created

    def delete_objects(self, names):
        for name in names:
            self._perform_operation(
                "delete", name, lambda _, name=name: self._monitor.delete_object(name)
            )

    def _perform_operation(self, operation, name, apply_operation):
        """Suspend the calling task until the response. A request can outlive its process."""
        simulation, process = self._simulation, self._process
        if not simulation.delays_later_requests and _is_later_request(operation, name):
            return apply_operation(None)  # Without a random draw, these seeds keep their schedules.
        state = f"storage: {operation} {name.partition('/')[0]}"
        fault = simulation.faults.enter_state(state, process, operation)
        outcome = None

        def serve_request():
            nonlocal outcome
            if process.is_alive or simulation.random.random() < 0.5:
                try:
                    outcome = apply_operation(fault)
                except FileNotFoundError as error:
                    outcome = error

        request_seconds = simulation.draw_latency()
        if fault == "slow_request":
            request_seconds += simulation.random.uniform(0.5, 8)
        response_seconds = request_seconds + simulation.draw_latency()
        if fault == "late_write":
            request_seconds += simulation.draw_duration()
        if fault != "storage_error":
            simulation.scheduler.call_later(request_seconds, serve_request)
        if fault != "storage_hang":
            process.resume_task(response_seconds)
        process.suspend_task()
        if fault in ("storage_error", "lost_response", "late_write"):
            raise StorageError(f"injected {fault}")
        if fault == "memory_error":
            raise MemoryError(f"injected {fault}")
        if isinstance(outcome, FileNotFoundError):
            raise outcome
        return outcome
