"""The jobs under test, and the records that clients write about them."""

import secrets
import time
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct


class Job(Struct, frozen=True):
    """The settings that stay the same in all launches. Several sources make a mixture."""

    epoch_counts: dict[str, int]
    is_packed: bool = False
    drop_last: bool = False
    retained_checkpoint_count: int | None = None
    uses_state_dict: bool = False
    split_count: int = 24
    is_balanced: bool = False  # Each launch draws its `Balance`.
    batch_size_target: int | None = None  # That of an `ElasticBatchSize`.
    split_documents: bool = True
    has_live_weights: bool = False
    has_payloads: bool = False  # Overlong rows are then truncated.
    has_split_servers: bool = False
    is_built_early: bool = False  # The job overtakes the build of `web`.
    has_changes: bool = False  # Skips, forks and takedowns, which no reference run repeats.

    @property
    def is_mixture(self):
        return len(self.epoch_counts) > 1


def create_job(name, epoch_count):
    """Return a job in which `web` has `epoch_count` epochs of about 180 steps."""
    single = {"web": epoch_count}
    mixture = {"web": epoch_count, "code": epoch_count + 1, "math": epoch_count + 1}
    repeating = {"web": epoch_count, "math": 3 * epoch_count, "tiny": 12 * epoch_count}
    payloads = {"is_packed": True, "split_documents": False, "has_payloads": True}
    served = partial(Job, is_balanced=True, has_split_servers=True)
    changing = partial(served, mixture, has_changes=True)
    return {
        "plain": Job(single),
        "packed-mixed": Job(mixture, is_packed=True),
        "packed-mixed-repeating": Job(repeating, is_packed=True),
        "drop-last-retention": Job(single, drop_last=True, retained_checkpoint_count=3),
        "mixed-state-dict": Job(mixture, uses_state_dict=True),
        "relayed-plain": Job(single, split_count=96),
        "relayed-packed-mixed": Job(mixture, is_packed=True, split_count=72),
        "balanced-plain": Job(single, split_count=5, is_balanced=True),
        "balanced-drop-last": Job(single, drop_last=True, is_balanced=True),
        "balanced-packed": Job(single, is_packed=True, split_count=10, is_balanced=True),
        "balanced-packed-mixed": Job(repeating, is_packed=True, is_balanced=True),
        "balanced-whole-mixed": Job(
            repeating, is_packed=True, is_balanced=True, split_documents=False
        ),
        "balanced-mixed-state-dict": Job(mixture, uses_state_dict=True, is_balanced=True),
        "elastic-plain": Job(single, is_balanced=True, batch_size_target=24),
        "elastic-packed-mixed": Job(
            mixture, is_packed=True, is_balanced=True, batch_size_target=20
        ),
        "live-mixed": Job(mixture, has_live_weights=True),
        "live-whole-mixed": Job(
            repeating, True, is_balanced=True, split_documents=False, has_live_weights=True
        ),
        "live-elastic-packed-mixed": Job(
            mixture, True, is_balanced=True, batch_size_target=20, has_live_weights=True
        ),
        "balanced-payloads": Job(single, is_balanced=True, **payloads),
        "served-early": served(single, batch_size_target=24, is_built_early=True),
        "served-live-early-mixed": served(
            repeating, batch_size_target=20, has_live_weights=True, is_built_early=True, **payloads
        ),
        "changing-live-mixed": changing(is_balanced=False, has_live_weights=True),
        "changing-packed-mixed": changing(is_packed=True, is_built_early=True),
        "changing-elastic-mixed": changing(batch_size_target=20, has_live_weights=True, **payloads),
    }[name]


JOB_NAMES = (
    "plain",
    "packed-mixed",
    "packed-mixed-repeating",
    "drop-last-retention",
    "mixed-state-dict",
)
LIVE_JOB_NAMES = ("live-mixed", "live-whole-mixed", "live-elastic-packed-mixed")
SERVED_JOB_NAMES = (
    *("served-early", "served-live-early-mixed"),
    *("changing-live-mixed", "changing-packed-mixed", "changing-elastic-mixed"),
)
RELAYED_JOB_NAMES = ("relayed-plain", "relayed-packed-mixed")
BALANCED_JOB_NAMES = (
    *("balanced-plain", "balanced-drop-last", "balanced-packed", "balanced-packed-mixed"),
    *("balanced-mixed-state-dict", "elastic-plain", "elastic-packed-mixed"),
    *("balanced-whole-mixed", "balanced-payloads"),
)


class Balance(Struct, frozen=True):
    """The fields of `BalanceOptions`. The `row_cost` is `corpus.get_row_cost`."""

    unit: str | None = None
    attention_cost: float = 0
    has_row_cost: bool = False
    max_microbatch_tokens: int | None = None


class SavedCheckpoint(Struct):
    checkpoint_id: str
    parent_id: str | None
    step: int
    metadata: Any
    run_number: int
    world_size: int
    global_batch_size: int
    bad_row_count: int
    commit_time: float


class ListedBadRow(Struct):
    source: str
    epoch: int
    row_id: int
    path: str
    row_index: int
    stage: str
    error_type: str
    message: str


class TokenSequence(Struct, array_like=True):
    token_ids: list[int]
    row_ids: list[int]
    document_boundaries: list[int]
    token_offsets: list[int]
    padding_token_count: int
    next_token_id: int | None
    payloads: list[list[list[int]]] = []  # By row, if the job has them.


class Item(Struct, array_like=True):
    split_id: int
    source: str
    epoch: int
    row_id: int
    value: str | TokenSequence
    slot: int
    fragment_index: int


class Microbatch(Struct, array_like=True):
    row_ids: list[int]
    is_last: bool
    collated: list | None  # The rows, or with packing the labels other than -100.
    collated_token_count: int
    collated_payload: list[list[int]] = []


class Record(Struct, tag=True, kw_only=True):
    time: float = msgspec.field(default_factory=time.time)


class Started(Record):
    job: Job
    launch_name: str
    rank: int
    world_size: int
    replica_index: int
    replica_count: int
    global_batch_size: int
    weights: dict[str, float]
    read_only: bool
    state: dict | None
    expects_faults: bool
    expects_transform_faults: bool = False
    balance: Balance | None = None
    shift_labels: bool = False
    excluded_paths: list[str] = []  # Both are those of `web`.
    excluded_row_ids: list[int] = []


class Joined(Record):
    run_number: int
    resumed: SavedCheckpoint | None


class Received(Record):
    step: int
    epoch: int
    items: list[Item]
    global_row_count: int
    max_rank_row_count: int
    is_last_in_epoch: bool
    dropped_row_ids: list[int]
    global_slot_count: int
    has_fragments: bool = False
    microbatches: list[Microbatch] = []  # Only with `balance`.
    global_target_count: int | None = None


class ReportAllowed(Record):
    """Written before the worker's cursors at `step` can reach the coordinator."""

    step: int
    metadata: Any


class SaveFinished(Record):
    step: int
    checkpoint: SavedCheckpoint | None = None
    state: dict | None = None
    error_type: str | None = None
    message: str = ""


class Ended(Record):
    """The data ended or, if `stop_step` is set, the worker stopped after that step."""

    stop_step: int | None


class Closed(Record):
    error_type: str | None = None
    message: str = ""
    wait_seconds: float = 0  # For how long the training loop had been waiting for the loader.


class RolledBack(Record):
    start_time: float
    checkpoint_id: str
    skipped_steps: list[int]


class Exited(Record):
    """A launch's last process, children included, ended `seconds` after a fatal fault."""

    launch_name: str
    seconds: float
    max_seconds: float


class SurvivalExpected(Record):
    """No fault up to this time allows a worker of the launch to raise."""

    launch_name: str


class PeerFaultInjected(Record):
    name: str


class Audited(Record):
    start_time: float
    checkpoints: list[SavedCheckpoint]
    bad_rows: list[ListedBadRow]


AnyRecord = (
    Started
    | Joined
    | Received
    | ReportAllowed
    | SaveFinished
    | Ended
    | Closed
    | RolledBack
    | Exited
    | SurvivalExpected
    | PeerFaultInjected
    | Audited
)


class Recorder:
    """Appends each record with one unbuffered write, so that it survives SIGKILL."""

    def __init__(self, record_directory: Path, name):
        record_directory.mkdir(parents=True, exist_ok=True)
        self.file = (record_directory / f"{name}.{secrets.token_hex(6)}.jsonl").open("ab", 0)

    def write_record(self, record):
        self.file.write(msgspec.json.encode(record) + b"\n")


def read_logs(record_directory: Path, name="*"):
    """Return one list of records per process, without any incomplete last line."""
    decoder = msgspec.json.Decoder(AnyRecord)
    paths = sorted(record_directory.glob(f"{name}.*.jsonl"))
    return [decoder.decode_lines(path.read_bytes().rpartition(b"\n")[0]) for path in paths]


def select_records(logs, record_type):
    return [record for log in logs for record in log if isinstance(record, record_type)]
