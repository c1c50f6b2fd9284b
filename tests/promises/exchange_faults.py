"""Random balance options, and faults of the connections between workers."""

import signal
import time

from tests.promises import corpus, records
from tests.promises.peer_proxy import DAMAGE_NAMES
from tests.promises.process_faults import DEFAULTS

MAX_UNMOVED_STEP_COUNT = 100
PROXIED = DEFAULTS | {"peer_proxy": [], "min_process_count": 4}
EXCHANGE_LAUNCH_OPTIONS = dict.fromkeys(
    (
        "damage_peer_traffic",
        "pause_peer_traffic",
        "block_peer_traffic",
        "kill_owner_before_fetch",
        "pause_owner_before_fetch",
        "kill_worker_behind_firewall",
        "request_stop_before_fetch",
    ),
    PROXIED,
) | {"stall_training_loop": DEFAULTS}


def draw_balance(generator, is_packed, needs_moves):
    """With `needs_moves`, the items have different costs."""
    choose = generator.choice
    unit = choose([None, "row", *["fragment"] * 2 * is_packed])
    has_row_cost = generator.random() < (0.2 if is_packed else 0.9 + needs_moves)
    min_limit = corpus.SEQUENCE_LENGTH if is_packed else corpus.MAX_ROW_COST
    max_tokens = choose([None, None, min_limit, min_limit + 7, 3 * min_limit])
    return records.Balance(
        unit,
        choose([0, 0.01, 2][needs_moves:]) if has_row_cost != is_packed else 0,
        has_row_cost,
        max_tokens if is_packed or has_row_cost else None,
    )


class ExchangeFaults:
    """Fault methods of `Campaign`. Each takes a launch that has its `EXCHANGE_LAUNCH_OPTIONS`."""

    def count_peer_faults(self, launch):
        logs = records.read_logs(self.record_directory, launch.name)
        return len(records.select_records(logs, records.PeerFaultInjected))

    def start_peer_fault(self, launch, fault_name, target="all"):
        """Return once the fault has hit a message. Deleting the returned file ends it.

        A launch with fewer items per step than workers can move none.
        """
        max_batch_count = launch.count_batches() + MAX_UNMOVED_STEP_COUNT * len(launch.processes)
        path = self.record_directory / f"{launch.name}-{target}.peer-fault"
        path.symlink_to(fault_name)

        def is_done():
            has_moved_nothing = launch.count_batches() > max_batch_count
            return self.count_peer_faults(launch) or has_moved_nothing or launch.has_exited_worker()

        launch.wait_until(is_done, f"the peer fault {fault_name!r}", poll_seconds=0.1)
        return path

    def damage_peer_traffic(self, launch):
        self.start_peer_fault(launch, self.generator.choice(DAMAGE_NAMES))
        self.record_survival(launch)

    def pause_peer_traffic(self, launch):
        path = self.start_peer_fault(launch, "pause")
        time.sleep(self.generator.choice([1, 9, 11]))  # A request times out after 10 s.
        path.unlink()
        self.record_survival(launch)

    def block_peer_traffic(self, launch):
        self.start_peer_fault(launch, self.generator.choice(["reject", "drop"]))
        self.record_survival(launch)

    def kill_owner_before_fetch(self, launch):
        """The owners have reported items, which their consumers cannot have received."""
        path = self.start_peer_fault(launch, "pause")
        self.generator.choice(launch.processes[:3]).kill()
        path.unlink()
        self.record_exit_time(launch)

    def pause_owner_before_fetch(self, launch):
        path = self.start_peer_fault(launch, "pause")
        owner = self.generator.choice(launch.processes[:3])
        owner.send_signal(signal.SIGSTOP)
        path.unlink()
        time.sleep(self.generator.choice([1, 12]))
        owner.send_signal(signal.SIGCONT)
        self.record_survival(launch)

    def kill_worker_behind_firewall(self, launch):
        """Requests that pass through the coordinator must end too."""
        self.start_peer_fault(launch, "reject")
        launch.wait_for_steps(15)
        self.generator.choice(launch.processes[:3]).kill()
        self.record_exit_time(launch)

    def stall_training_loop(self, launch):
        """The other ranks run ahead, and need items that this one has not prefetched."""
        for _ in range(3):
            self.generator.choice(launch.processes).send_signal(signal.SIGHUP)
            launch.wait_for_steps(12)
        self.record_survival(launch)

    def request_stop_before_fetch(self, launch):
        self.start_peer_fault(launch, "drop", self.generator.choice(["all", "0"]))
        self.request_stop(launch)
        record = records.SurvivalExpected(launch.name)
        records.Recorder(self.record_directory, "survival").write_record(record)
