"""The definition of the job, shared by the corpus writer, the workers and the report."""

from typing import NamedTuple

BUCKET_NAME = "reference"
SEQUENCE_LENGTH = 4096
SEPARATOR_TOKEN_ID = 50_256
CHECKPOINT_INTERVAL = 20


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


class Job(NamedTuple):
    """`scale_divisor` divides the worker counts, the batch size and the corpus."""

    scale_divisor: int
    format_name: str
    index_name: str
    variant: str
    name: str

    @property
    def global_batch_size(self) -> int:
        return 2048 // self.scale_divisor

    @property
    def source_names(self) -> list[str]:
        return list(SOURCES) if self.variant == "packed" else [MAIN_SOURCE_NAME]

    @property
    def checkpoint_location(self) -> str:
        return f"s3://{BUCKET_NAME}/checkpoints/{self.name}"

    def get_row_count(self, source_name: str) -> int:
        """An epoch of the main source has 1,400 steps of rows: 46 GB at full scale."""
        return 1400 * self.global_batch_size // SOURCES[source_name].size_divisor

    def get_data_location(self, source_name: str) -> str:
        return f"s3://{BUCKET_NAME}/data/{self.scale_divisor}/{self.format_name}/{source_name}"

    def get_index_location(self, source_name: str) -> str:
        return self.get_data_location(source_name).replace("/data/", f"/{self.index_name}/")
