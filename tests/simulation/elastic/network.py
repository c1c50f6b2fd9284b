"""Machines, the processes on them, and their connections to each other and to the store."""

from collections import deque
from concurrent.futures import Future

import msgspec
from greenlet import getcurrent, greenlet

from tests.simulation.network import Endpoint
from tests.simulation.scheduler import Process
from tests.simulation.store import SimulatedStore

KEEPALIVE_SECONDS = 20  # After that, a kernel ends a connection whose packets are all lost.


class Machine:
    def __init__(self, name):
        self.name = name
        self.has_power = True
        self.send_blocked_until = self.receive_blocked_until = 0.0
        self.cut_until = {}  # By machine.

    def get_send_time(self, receiver):
        """Return the time before which no packet reaches the machine `receiver`."""
        if receiver is self:
            return 0
        cut_time = self.cut_until.get(receiver, 0)
        return max(self.send_blocked_until, receiver.receive_blocked_until, cut_time)

    def get_connect_time(self, other):
        return max(self.get_send_time(other), other.get_send_time(self))


class MachineProcess(Process):
    """Unlike its base class, it can have several threads for blocking tasks."""

    def __init__(self, launch, machine, name):
        super().__init__(launch.simulation.scheduler, name)
        self.simulation, self.launch, self.machine = launch.simulation, launch, machine
        self.endpoints = []
        self._threads = []

    def start_thread(self):
        """Return a function that runs tasks in order, and then calls their callbacks."""
        tasks = deque()

        def run_tasks():
            while tasks:
                (function, callback), future = tasks[0], Future()
                try:
                    future.set_result(function())
                except Exception as error:
                    future.set_exception(error)
                tasks.popleft()
                self.call_later(0, callback, future)
            self._threads.remove(getcurrent())

        def submit_task(function, callback):
            tasks.append((function, callback))
            if len(tasks) == 1:
                self._threads.append(thread := greenlet(run_tasks, self.simulation.main_thread))
                self.call_later(0, thread.switch)

        return submit_task

    def resume_task(self, seconds):
        self.call_later(seconds, getcurrent().switch)

    def terminate(self):
        super().terminate()
        while self._threads:
            self._threads.pop().throw()

    def crash(self):
        """Without power, the peers notice only after `KEEPALIVE_SECONDS`."""
        random = self.simulation.random
        for link in list(self.endpoints):
            if not self.machine.has_power:
                link.drop_packets()
            elif random.random() < 0.5:  # The reset overtakes the last messages.
                link.peer.process.call_later(self.simulation.draw_latency(), link.peer.reset)
            link.close()
        self.terminate()


class SimulatedLink(Endpoint):
    """Implements `Link`. Each message is encoded, so that no two processes share an object."""

    def __init__(self, process, decoder, handle_message, handle_close):
        def handle_frame(link, frame):
            handle_message(link, decoder.decode(frame))

        super().__init__(process, handle_frame, handle_close)

    def send_message(self, message):
        self.send_frame(msgspec.msgpack.encode(message))

    def drop_packets(self):
        self.is_dropping = True
        for end in (self, self.peer):
            end.process.call_later(KEEPALIVE_SECONDS, end.reset)

    def _transmit(self, function, *arguments):
        sender, receiver = self.process, self.peer.process
        if receiver.is_alive:
            time = max(sender.scheduler.time, sender.machine.get_send_time(receiver.machine))
            self.delivery_time = max(self.delivery_time, time + sender.simulation.draw_latency())
            sender.scheduler.call_at(self.delivery_time, function, *arguments, process=receiver)


class RetryingStore(SimulatedStore):
    """Waits for the end of an outage, as the real stores do."""

    def _perform_operation(self, operation, name, apply_operation):
        simulation = self._simulation
        if (seconds := simulation.store_blocked_until - simulation.scheduler.time) > 0:
            self._process.resume_task(seconds)
            self._process.suspend_task()
        return super()._perform_operation(operation, name, apply_operation)
