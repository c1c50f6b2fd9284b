"""The faults of an elastic job's processes, network and store."""

import random
import re
import signal
import threading
import time
from collections import Counter
from contextlib import closing, suppress

import psutil
from msgspec.structs import replace

import exactstream
from exactstream.checkpoint.weight_requests import WEIGHT_DIRECTORY, read_recorded_changes
from exactstream.errors import ConfigurationError, CoordinationError
from exactstream.storage import open_store
from tests.faults.nodes import run_script, signal_process_tree
from tests.promises import client
from tests.promises import records as static_records
from tests.promises.campaign import PROXY_FAILURES
from tests.promises.resizing import records
from tests.promises.resizing.trainer import SplitServer

FAULT_NAMES = (
    *("kill_worker", "kill_coordinator_host", "kill_coordinators", "kill_most_workers"),
    *("kill_all_workers", "kill_child_process", "pause_worker", "pause_child_process"),
    *("return_with_old_model", "cut_connections", "depart_with_notice", "close_worker"),
    *("abort_step", "rewind_model", "disagree", "fail_host_briefly"),
    *("roll_back_job", "start_newer_launch", "start_without_model"),
    *("pause_store", "kill_store", "fail_store_requests"),
)
NETWORK_FAULT_NAMES = ("lose_power", "cut_off_node", "isolate_node_from_peers")
SERVER_FAULT_NAMES = ("kill_server", "pause_server", "stop_server", "cut_server_connections")


class Faults:
    """Each method with a fault's name injects it, and returns once it has ended."""

    fault_names = FAULT_NAMES

    def __init__(self, trainer, store, worker_count, seed):
        self.trainer, self.store, self.worker_count = trainer, store, worker_count
        self.generator, self.counts = random.Random(seed), Counter()
        self.changes_weights = trainer.arguments.start.job.has_live_weights
        self._weight_threads = []
        self._min_step = 0  # Of a rewind.

    def inject_faults(self, names, seconds):
        """Inject `names`, each after some steps, and then random ones, often during a recovery."""
        trainer, generator, random_names = self.trainer, self.generator, []
        deadline, names = time.monotonic() + seconds, list(names)
        has_servers = (job := trainer.arguments.start.job).has_split_servers
        all_names = self.fault_names + NETWORK_FAULT_NAMES * 2 * bool(trainer.nodes)
        all_names += SERVER_FAULT_NAMES * 2 * has_servers
        # With live weights, it can give abandoned steps other rows than the reference has.
        all_names += (
            ("run_static_launch",)
            * 2
            * (job.has_changes or (has_servers and not job.has_live_weights))
        )
        try:
            while not trainer.is_finished and (names or time.monotonic() < deadline):
                trainer.add_workers(2 * has_servers - len(trainer.list_servers()), SplitServer)
                if names or generator.random() < 0.6:
                    self._wait_for_steps(generator.randint(6, 25))
                time.sleep(generator.choice([0, 0.01, 0.1, 0.4]) * generator.random())
                random_names = random_names or generator.sample(all_names, len(all_names))
                name = (names or random_names).pop(0)
                if self._list_targets() and not trainer.is_finished:
                    if self.changes_weights and generator.random() < 0.6:
                        self._start_weight_change()
                    record = records.FaultInjected(name, 1e18, [])
                    self._victims = record.workers
                    trainer.add_record(record)
                    with suppress(psutil.NoSuchProcess):
                        getattr(self, name)(generator.choice(self._list_targets()))
                    trainer.add_record(replace(record, end_time=time.time()))
                    self.counts[name] += 1
                count = generator.randint(2, self.worker_count) - len(trainer.list_workers())
                trainer.add_workers(count * (not trainer.is_finished))
        finally:
            trainer.step_seconds = 0

    def wait_for_weight_changes(self):
        for thread in self._weight_threads:
            thread.join()

    def audit_location(self):
        """Record what the checkpoint location holds, and return its weight changes."""
        self.wait_for_weight_changes()
        trainer, location = self.trainer, self.trainer.arguments.checkpoint_location
        trainer.add_record(client.audit_location(location, trainer.directory / "audit"))
        trainer.add_record(records.WeightsAudited(changes := self._read_weight_changes()))
        return changes

    def kill_server(self, _):
        self._kill_workers(self._select_servers())

    def pause_server(self, _):
        for signal_number in (signal.SIGSTOP, signal.SIGCONT):
            for server in self.trainer.list_servers()[:1]:
                signal_process_tree(server.process, signal_number)
            time.sleep(self._draw_seconds() * (signal_number == signal.SIGSTOP))

    def stop_server(self, _):
        """It must return while the job goes on."""
        for server in (servers := self._select_servers()):
            server.process.send_signal(signal.SIGHUP)
        self.trainer.wait_until(lambda: not any(s.is_alive for s in servers), "stopped servers")

    def cut_server_connections(self, _):
        for server in self._select_servers():
            server.process.send_signal(signal.SIGUSR1)

    def kill_worker(self, worker):
        self._kill_workers([worker])

    def kill_coordinator_host(self, _):
        self._kill_workers([w for w in self._list_targets() if self._find_children(w, "coord")][:1])

    def kill_coordinators(self, _):
        self._kill_workers([w for w in self._list_targets() if self._find_children(w, "coord")])

    def kill_most_workers(self, survivor):
        self._kill_workers([w for w in self.trainer.list_workers() if w is not survivor])

    def kill_all_workers(self, _):
        self._kill_workers(self.trainer.list_workers())

    def kill_child_process(self, _):
        """A worker may raise once its pipeline process is lost, but not for its coordinator."""
        name = self.generator.choice(["coord", "coord", "pipeline.server"])
        pairs = [(w, child) for w in self._list_targets() for child in self._find_children(w, name)]
        for worker, child in self.generator.sample(pairs, len(pairs[:1])):
            self._victims += [worker.number] * (name != "coord")
            child.kill()

    def pause_child_process(self, _):
        name = self.generator.choice(["coord", "coord", "pipeline.server"])
        children = [child for w in self._list_targets() for child in self._find_children(w, name)]
        for child in self.generator.sample(children, len(children[:1])):
            child.suspend()
            time.sleep(self._draw_seconds())
            child.resume()

    def pause_worker(self, worker):
        seconds = self._draw_seconds()
        signal_process_tree(worker.process, signal.SIGSTOP)
        self._wait_in_silence([worker], seconds)
        signal_process_tree(worker.process, signal.SIGCONT)

    def return_with_old_model(self, _):
        """Expelled workers form their own group beside the job's, and take steps."""
        trainer = self.trainer
        members = trainer.select_members(self._list_targets())[
            : trainer.arguments.start.replica_count
        ]
        for worker in members:
            worker.silent_until = time.time() + 1e6
            signal_process_tree(worker.process, signal.SIGSTOP)
        time.sleep(self._draw_seconds())
        for worker in members:
            signal_process_tree(worker.process, signal.SIGCONT)
        self._train_rival_group(members, 2)

    def cut_connections(self, _):
        for worker in self._list_targets()[:: self.generator.choice([1, 2, 3])]:
            worker.process.send_signal(signal.SIGUSR1)

    def depart_with_notice(self, worker):
        worker.process.send_signal(signal.SIGHUP)
        time.sleep(self.generator.choice([0.1, 1, 3]))
        self.generator.choice([self.kill_worker, self.close_worker])(worker)

    def close_worker(self, worker):
        self._close_workers([worker])

    def abort_step(self, _):
        self.trainer.needs_change = True

    def rewind_model(self, worker):
        model = worker.model
        for _ in range(self.generator.choice([1, 3, 12, 100]) if model else 0):
            is_retained = (
                not worker.start.job.retained_checkpoint_count or worker.model.step - model.step < 3
            )
            has_parent = model.parent and model.parent.step >= self._min_step
            model = model.parent if is_retained and has_parent else model
        self.trainer.next_model, self.trainer.needs_change = model, True

    def disagree(self, _):
        self.trainer.next_deviation = self.generator.choice(["step", "world_size"])
        self.trainer.needs_change = True

    def fail_host_briefly(self, worker):
        path = client.list_fault_paths(worker.start, self.trainer.directory, "host-fault")[0]
        path.symlink_to(self.generator.choice(list(client.HOST_ERRORS)))
        self.abort_step(worker)
        time.sleep(0.4)
        path.unlink()

    def roll_back_job(self, _):
        trainer, location = self.trainer, self.trainer.arguments.checkpoint_location
        job = trainer.arguments.start.job
        if job.retained_checkpoint_count or not (saved := exactstream.list_checkpoints(location)):
            return
        self.wait_for_weight_changes()
        self.changes_weights = False  # A later change could give abandoned steps other rows.
        target = saved[-2:][0]
        keeps_steps = not (job.batch_size_target or target.skipped_steps)
        can_skip = keeps_steps and saved[-1].step > target.step + 3
        steps = range(target.step + 1, target.step + 3) if can_skip else None
        self._roll_back_to(target, steps)

    def start_newer_launch(self, _):
        self._replace_launch(self.trainer.list_workers(), [])

    def run_static_launch(self, _):
        """It is killed after some steps, and may have answered a weight change."""
        trainer = self.trainer
        trainer.is_paused = True
        self._kill_workers(trainer.list_workers() + trainer.list_servers())
        self._switch_launch()
        if self.changes_weights:
            trainer.add_record(records.RowsChanged([]))
            self._start_weight_change()
        trainer.run_static_launch(self.generator.randint(1, 3), self.generator.randint(3, 60))
        self._kill_workers(trainer.list_workers())
        self._switch_launch()
        if self.changes_weights:
            trainer.add_record(records.RowsChanged([]))
        trainer.is_paused = False

    def start_without_model(self, _):
        """After a total loss, the trainer wrongly starts at step 0."""
        self.kill_all_workers(None)
        self.trainer.next_model = self.trainer.models[None]

    def pause_store(self, _):
        self.store.send_signal(signal.SIGSTOP)
        time.sleep(self._draw_seconds())
        self.store.send_signal(signal.SIGCONT)

    def kill_store(self, _):
        self.store.restart_server()

    def fail_store_requests(self, worker):
        for failure in self.generator.sample(PROXY_FAILURES, len(PROXY_FAILURES)):
            fraction = self.generator.choice([0.3, 1])
            self.store.proxy.set_faults(failure=failure, failure_fraction=fraction)
            self.abort_step(worker)
            time.sleep(0.4)
        self.store.proxy.set_faults()

    def lose_power(self, worker):
        run_script(f"ip link set {worker.node.name} nomaster")
        workers = self.trainer.list_workers() + self.trainer.list_servers()
        self._kill_workers([w for w in workers if w.node is worker.node])
        self._restore_node(worker.node, self._draw_seconds())

    def cut_off_node(self, worker):
        run_script(f"ip link set {worker.node.name} nomaster")
        self._restore_node(worker.node, self._draw_seconds())

    def isolate_node_from_peers(self, worker):
        """Its packets to the other nodes are lost. It still reaches the store, and trains alone."""
        node, seconds = worker.node, self._draw_seconds()
        others = [other.address for other in self.trainer.nodes if other is not node]
        prefix = f"ip -n {node.name} neighbor"
        run_script(
            ";".join(f"{prefix} replace {a} lladdr 02:00:00:00:00:ff dev eth0" for a in others)
        )
        members = [other for other in self._list_targets() if other.node is node]
        self._wait_in_silence(members, seconds)
        if self.generator.random() < 0.7:
            self._train_rival_group(self.trainer.select_members(members), 3)
        run_script(";".join(f"{prefix} delete {address} dev eth0" for address in others))

    def _start_weight_change(self):
        """Return before, during or after the coordinator's answer. No two requests are equal."""
        trainer, generator = self.trainer, self.generator
        names = generator.sample(list(trainer.arguments.start.weights), generator.randint(1, 2))
        weights = {name: generator.uniform(0.5, 4) for name in names}
        last_step = max(model.step for model in list(trainer.models.values()))
        step = generator.choice([None, None, last_step + generator.randint(1, 150)])

        def set_weights():
            try:
                location = trainer.arguments.checkpoint_location
                result = [exactstream.set_weights(location, weights, step=step, timeout_seconds=30)]
            except (ConfigurationError, CoordinationError) as error:
                result = [None, type(error).__name__]
            trainer.add_record(records.WeightsChanged(weights, *result))

        self._weight_threads.append(thread := threading.Thread(target=set_weights))
        thread.start()
        time.sleep(generator.uniform(0, 1.3))

    def _read_weight_changes(self):
        with closing(open_store(self.trainer.arguments.checkpoint_location)) as store:
            names = [entry.name for entry in store.list_objects(WEIGHT_DIRECTORY)]
            # A fork continues the numbers of its original.
            first_number = min((int(re.search(r"\d+", name)[0]) for name in names), default=1)
            return [(c.step, c.weights) for c in read_recorded_changes(store, first_number - 1)]

    def _select_servers(self):
        servers = [server for server in self.trainer.list_servers() if server.is_open]
        return servers[self.generator.choice([0, 0, -1]) :][: self.generator.choice([1, 2])]

    def _restore_node(self, node, seconds):
        nodes = self.trainer.nodes
        nodes.remove(node)
        self._wait_in_silence([w for w in self.trainer.list_workers() if w.node is node], seconds)
        run_script(f"ip link set {node.name} master switch")
        nodes.append(node)

    def _roll_back_to(self, target, steps):
        trainer, location = self.trainer, self.trainer.arguments.checkpoint_location
        old_workers, start_time = trainer.list_workers(), time.time()
        self._victims += [worker.number for worker in old_workers + trainer.list_servers()]
        exactstream.roll_back_to_checkpoint(location, target.checkpoint_id, skip_steps=steps)
        trainer.add_record(
            static_records.RolledBack(start_time, target.checkpoint_id, list(steps or ()))
        )
        survivors = trainer.select_members([w for w in old_workers if w.is_usable and w.model])
        self._replace_launch(old_workers, survivors)

    def _switch_launch(self, checkpoint_location=None, **exclusions):
        trainer, arguments = self.trainer, self.trainer.arguments
        name = f"launch-{len(trainer.workers)}"
        trainer.environment = trainer.environment | {"EXACTSTREAM_RUN_ID": name}
        trainer.arguments = replace(
            arguments,
            start=replace(arguments.start, launch_name=name, **exclusions),
            checkpoint_location=checkpoint_location or arguments.checkpoint_location,
        )
        trainer.supersedes = trainer.needs_change = True
        trainer.next_model = None

    def _replace_launch(self, old_workers, rivals, **exclusions):
        """`rivals` try to start a group at once, and the other old workers after the new launch."""
        trainer, old_servers = self.trainer, self.trainer.list_servers()
        self._victims += {worker.number for worker in old_workers + old_servers} - {*self._victims}
        self._switch_launch(**exclusions)
        self._train_rival_group(rivals, 1)
        self._wait_for_steps(8)
        survivors = [w for w in old_workers if w.is_usable and w.model]
        self._train_rival_group(trainer.select_members(survivors), 2)
        self._close_workers(old_workers)
        self._kill_workers(old_servers)

    def _train_rival_group(self, members, seconds):
        trainer = self.trainer
        for worker in members:
            worker.silent_until = max(worker.silent_until, time.time() + 1e6)
        is_ready = lambda w: not w.is_alive or (w.is_idle and not w.is_reserved)  # noqa: E731
        trainer.wait_until(lambda: all(map(is_ready, members)), "the expelled workers' calls")
        members = [worker for worker in members if worker.silent_until < float("inf")]
        for worker in members:
            worker.is_reserved, worker.silent_until = True, 0
        deadline = time.monotonic() + seconds
        if (
            members
            and len(trainer.select_members(members)) == len(members)
            and all(w.model for w in members)
        ):
            trainer.train_group(members, members[0].model, lambda _: time.monotonic() > deadline)
        for worker in members:
            worker.is_reserved = False

    def _wait_in_silence(self, workers, seconds):
        """Some trainers expel a silent worker, and others wait for their loaders' timeouts."""
        detection_seconds = min(seconds, self.generator.choice([0.05, 0.5, seconds]))
        time.sleep(detection_seconds)
        for worker in workers:
            worker.silent_until = max(
                worker.silent_until, time.time() + seconds - detection_seconds
            )
        time.sleep(seconds - detection_seconds)

    def _wait_for_steps(self, count):
        trainer, count = self.trainer, self.trainer.step_count + count
        trainer.wait_until(lambda: trainer.step_count >= count or trainer.is_finished, "steps")

    def _kill_workers(self, workers):
        self._victims += [worker.number for worker in workers]
        for worker in workers:
            worker.kill()

    def _close_workers(self, workers):
        for worker in workers:
            if worker.is_alive and worker.silent_until < float("inf"):
                worker.silent_until = float("inf")
                worker.start_call("close")

    def _list_targets(self):
        return [worker for worker in self.trainer.list_workers() if worker.is_usable]

    def _draw_seconds(self):
        return self.trainer.timeout_seconds * self.generator.choice([0.1, 0.5, 1.5, 2.5])

    def _find_children(self, worker, command_substring):
        children = []
        with suppress(psutil.Error):
            for child in psutil.Process(worker.process.pid).children():
                children += [child] * (command_substring in " ".join(child.cmdline()))
        return children
