"""A coordinator and a commit log that report what the transport does with them."""

import os
import resource
from functools import partial

from exactstream.coordination.messages import Liveness
from exactstream.elastic.messages import JoinCancel, LeaveRequest, Ping, Pong
from exactstream.elastic.transport.coordinator_child import serve_coordinator

CRASH, BROADCAST, DESCRIBE, START = range(-4, 0)  # Values of `Ping.item_number`.


class RecordingLog:
    def __init__(self, store):
        self.store = store
        self.get_worker_process_id = partial(os.getpid)
        self.reader_process_id = None

    def read_launch(self):
        self.reader_process_id = os.getpid()
        return "point"

    def start_group(self, world_size, step, has_survivor, last_run_number):
        self.store.write_object("started", b"")
        return f"{self.reader_process_id} {self.get_worker_process_id()} {os.getpid()}"


class EchoCoordinator:
    def __init__(self, address, settings, timeouts, group_log, submit_task, submit_log_task):
        self._links = []
        self._group_log, self._submit_task = group_log, submit_task
        submit_task(group_log.read_launch, lambda future: future.result())

    def add_link(self, link, now):
        self._links.append(link)

    def remove_link(self, link, now):
        self._links.remove(link)

    def receive_message(self, link, message, now):
        if isinstance(message, LeaveRequest):
            link.send_message(Pong("closed"))
            link.close()
            self._links.remove(link)
        elif isinstance(message, JoinCancel):
            link.send_message(Pong("x" * message.join_number))
        elif message == Ping(CRASH):
            raise ValueError("injected")
        elif message == Ping(BROADCAST):
            reply = Pong(f"{len(self._links)} links")
            for other in self._links:
                other.send_message(reply)
        elif message == Ping(DESCRIBE):
            limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
            link.send_message(Pong(f"{os.getpid()} {limit}"))
        elif message == Ping(START):
            self._submit_task(
                lambda: self._group_log.start_group(1, 0, False, 0),
                lambda future: link.send_message(Pong(str(future.exception() or future.result()))),
            )
        else:
            link.send_message(Pong(str(message.item_number)))

    def advance(self, now):
        return False

    def get_liveness(self, now):
        return Liveness.LIVE

    def create_status(self, now):
        return None


def run_echo_coordinator(link):
    serve_coordinator(link, EchoCoordinator)
