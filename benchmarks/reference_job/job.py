"""The definition of the job, shared by the corpus writer, the workers and the report."""

from typing import NamedTuple

BUCKET_NAME = "reference"
SEQUENCE_LENGTH = 4096
SEPARATOR_TOKEN_ID = 50_256
CHECKPOINT_INTERVAL = 20
STEP_SECONDS = 0.5
MEAN_ROW_BYTES = 16_000
_MIN_SOURCE_ROW_COUNT = 2750  # A small corpus repeats no source more often than one of 45 GB.


class SourceShape(NamedTuple):
    weight: int
    size_divisor: int  # The main source has this many times its rows.


# The rows variant reads only the main source. In the packed one, the others repeat until it ends.
MAIN_SOURCE_NAME = "web"
SOURCES = {
    MAIN_SOURCE_NAME: SourceShape(60, 1),
    "code": SourceShape(20, 4),
    "papers": SourceShape(10, 16),
    "books": SourceShape(5, 64),
    "math": SourceShape(3, 256),
    "wiki": SourceShape(2, 1024),
}


class Setup(NamedTuple):
    """A loader and its assignment. A microbatch has the tokens of `microbatch_size` sequences."""

    description: str
    loader_name: str = "exactstream"
    is_elastic: bool = False
    is_balanced: bool = True
    unit: str | None = None
    microbatch_size: int | None = None


SETUPS = {
    "default": Setup("the loader's default assignment", is_balanced=False),
    "cost": Setup("whole items by cost"),
    "elastic": Setup("ElasticBatchSize, and whole items by cost", is_elastic=True),
    "fragments": Setup("fragments by cost", unit="fragment"),
    "fragments-1": Setup("in microbatches of one sequence", unit="fragment", microbatch_size=1),
    "fragments-2": Setup("in microbatches of two sequences", unit="fragment", microbatch_size=2),
    "null": Setup("a loader that costs nothing, which shows the harness's own loss", "null"),
    "zephon": Setup("Zephon, with the same steps at any W", "zephon"),
    "zephon-even": Setup("Zephon, with equally many sequences a rank", "zephon", is_elastic=True),
}


class Job(NamedTuple):
    """The arguments of one launch. A launch's events change the fields from `fork_count` on."""

    name: str
    variant: str
    gigabytes: float
    format_name: str
    index_name: str
    global_batch_size: int
    epoch_count: int | None
    setup_name: str = "default"
    step_model: str = "fixed"
    sequence_length: int = SEQUENCE_LENGTH
    tokenizer_name: str = "gpt2"
    overlap_seconds: float = 0
    checkpoint_interval: int = CHECKPOINT_INTERVAL
    fork_count: int = 0
    transform_number: int = 0
    excluded_paths: tuple[str, ...] = ()
    has_exclusion_list: bool = False
    skipped_steps: tuple[int, ...] = ()

    @property
    def setup(self) -> Setup:
        return SETUPS[self.setup_name]

    @property
    def max_microbatch_tokens(self) -> int | None:
        return self.setup.microbatch_size and self.setup.microbatch_size * self.sequence_length

    @property
    def source_names(self) -> list[str]:
        return list(SOURCES) if self.variant == "packed" else [MAIN_SOURCE_NAME]

    @property
    def prefix(self) -> str:
        return f"jobs/{self.name}"

    @property
    def checkpoint_prefix(self) -> str:
        return f"{self.prefix}/checkpoints-{self.fork_count}"

    @property
    def checkpoint_location(self) -> str:
        return get_url(self.checkpoint_prefix)

    @property
    def exclusion_list_location(self) -> str:
        return get_url(f"{self.prefix}/exclusions")

    def get_row_count(self, source_name: str) -> int:
        main_row_count = int(self.gigabytes * 1e9 / MEAN_ROW_BYTES)
        return max(_MIN_SOURCE_ROW_COUNT, main_row_count // SOURCES[source_name].size_divisor)

    def get_data_prefix(self, source_name: str) -> str:
        return f"data/{self.gigabytes:g}/{self.format_name}/{source_name}"

    def get_index_prefix(self, source_name: str) -> str:
        return f"indexes/{self.gigabytes:g}/{self.format_name}/{self.index_name}/{source_name}"

    def get_index_location(self, source_name: str) -> str:
        return get_url(self.get_index_prefix(source_name))


def get_url(prefix: str) -> str:
    return f"s3://{BUCKET_NAME}/{prefix}"
