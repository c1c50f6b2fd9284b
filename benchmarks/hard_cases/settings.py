"""What the launcher passes to a worker."""

from msgspec import Struct

from benchmarks.hard_cases.corpus import Corpus
from benchmarks.reference_job.proxy import STORE_LIMITS, StoreLimits

SEQUENCE_LENGTH = 4096
TOKEN_BYTES = 4


class JobSettings(Struct):
    """`sources` are pairs of a corpus and its weight. All of them repeat."""

    sources: list[tuple[Corpus, float]]
    batch_size: int = 2048
    is_packed: bool = False
    split_count: int | None = None
    is_elastic: bool = False
    version_name: str = ""
    checkpoint_location: str | None = None


class Launch(Struct):
    """One start of all workers, which ends with SIGKILL. The transform's costs are sleeps.

    Attributes:
        checkpoint_interval: With 0, the launch saves nothing, so the next starts at the same step.
        round_trip_seconds: Between any two workers, or a worker and the coordinator.
        rank_overrides: Other values of these fields for some ranks.
        environment: Additional variables of the workers.
        transform_options, prefetch_options: The arguments of those classes.
    """

    step_count: int = 20
    world_size: int = 12
    machine_count: int = 1
    step_seconds: float = 0.5
    checkpoint_interval: int = 10
    row_seconds: float = 0
    megabyte_seconds: float = 0
    round_trip_seconds: float = 0
    store: StoreLimits = STORE_LIMITS["slow"]
    rank_overrides: dict[int, dict] = {}
    environment: dict[str, str] = {}
    transform_options: dict = {}
    prefetch_options: dict = {}
