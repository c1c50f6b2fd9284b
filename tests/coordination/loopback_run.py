"""A run of real `NetworkThread` objects on loopback, which checkpoints without reading rows."""

import socket
from collections import defaultdict
from concurrent.futures import Future, ThreadPoolExecutor

from exactstream.coordination.messages import CursorReport, Heartbeat, Leave, RunSettings
from exactstream.coordination.transport.network import NetworkThread
from exactstream.coordination.transport.rendezvous import Rendezvous, StoreRendezvous
from exactstream.coordination.worker.session import WorkerListener
from exactstream.options import LoaderOptions
from tests.coordination.commit_log import JOB, create_run_log
from tests.support.loader_jobs import wait_until

SETTINGS = RunSettings(JOB, world_size=3)
TIMEOUT_SECONDS = 60


class LoopbackWorker(WorkerListener):
    def __init__(self, rank, timeouts, rendezvous, run_log):
        self.started, self.finished = Future(), Future()
        self._outcomes = defaultdict(Future)
        options = LoaderOptions(timeouts=timeouts)
        self.network = NetworkThread(SETTINGS, rank, options, self, rendezvous, run_log)
        self.network.start()

    def save_checkpoint(self, cursors=None):
        report = CursorReport((0, len(self._outcomes)), 0, 0, cursors or self._state.cursors, [])
        outcome = self._outcomes[report.key]
        self.network.call_soon(self.network.session.report_cursors, report)
        return outcome

    def start_prefetch(self, state, generation, job):
        self._state = state

    def start_run(self, checkpoint, run_number):
        self.started.set_result(run_number)

    def finish_checkpoint(self, key, result):
        self._outcomes[key].set_result(result)

    def finish_session(self, error):
        self.finished.set_result(error)

    def get_heartbeat(self):
        return Heartbeat()


class LoopbackRun:
    def __init__(self, store, timeouts):
        self.workers = []
        self.rendezvous = StoreRendezvous(store, "run-0")
        self._store = store
        self._timeouts = timeouts

    def start_worker(self):
        """Start the next rank, and wait until the coordinator has published its address."""
        rank = len(self.workers)
        run_log = None if rank else create_run_log(self._store, world_size=SETTINGS.world_size)
        rendezvous = Rendezvous(in_store=self.rendezvous, in_checkpoints=self.rendezvous)
        self.workers.append(LoopbackWorker(rank, self._timeouts, rendezvous, run_log))
        wait_until(self.rendezvous.find_address)

    def start_all_workers(self):
        while len(self.workers) < SETTINGS.world_size:
            self.start_worker()
        for worker in self.workers:
            worker.started.result(TIMEOUT_SECONDS)

    def save_checkpoint(self, first_rank_cursors=None):
        """Return each rank's outcome."""
        futures = [self.workers[0].save_checkpoint(first_rank_cursors)]
        futures += [worker.save_checkpoint() for worker in self.workers[1:]]
        return [future.result(TIMEOUT_SECONDS) for future in futures]

    def open_connection(self):
        port = self.rendezvous.find_address().port
        return socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS)

    def close(self):
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda worker: worker.network.close(Leave(0), None), self.workers))
