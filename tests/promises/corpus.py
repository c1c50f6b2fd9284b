"""A generated corpus. Expected rows come from the generator, never from reading the files."""

import gzip
import json
import random
import zlib
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import zstandard

FILE_COUNTS = {"web": 20, "code": 10, "math": 5, "tiny": 1}
EXTENSIONS = ("jsonl", "jsonl.gz", "jsonl.zst", "parquet", "arrow")
UNDECODABLE_LINES = (b'{"text": "unterminated', b"[1, 2]", b'{"text": "\xff"}')
MAX_TOKEN_COUNT = 1000
MAX_ROW_COUNT = 100_000
MAX_ROW_COST = 50
SEQUENCE_LENGTH, SEPARATOR_TOKEN_ID, PADDING_TOKEN_ID = 16, 1, 2


@dataclass(frozen=True)
class ExpectedRow:
    path: str
    row_index: int
    text: str
    first_token_id: int
    token_count: int
    failure_stage: str | None

    def get_fields(self):
        return {
            "text": self.text,
            "first_token_id": self.first_token_id,
            "token_count": self.token_count,
            "is_rejected": self.failure_stage == "transform",
        }

    def get_token_ids(self):
        return [*tokenize_row(self.get_fields()), SEPARATOR_TOKEN_ID]


def digest_row(row):
    return f"{row['first_token_id']}:{zlib.crc32(row['text'].encode())}"


def get_row_cost(value):
    """Return a long-tailed `row_cost` of a digest, a sequence or a fragment. It can be 0."""
    checksum = zlib.crc32(str(value if isinstance(value, str) else value.row_ids[0]).encode())
    return checksum % (8 if checksum % 11 else MAX_ROW_COST + 1)


def find_source(row):
    return list(FILE_COUNTS)[row["first_token_id"] // MAX_TOKEN_COUNT // MAX_ROW_COUNT]


def tokenize_row(row):
    """Return token IDs that occur in no other row."""
    return list(range(row["first_token_id"], row["first_token_id"] + row["token_count"]))


def create_payload(row):
    """Return up to three pairs of numbers that occur in no other row."""
    first_id = row["first_token_id"]
    return [[first_id, index] for index in range(first_id // MAX_TOKEN_COUNT % 4)]


@cache
def generate_rows(source):
    """Return the rows of `source` in row ID order: long-tailed sizes, clustered bad rows."""
    generator = random.Random(source)
    first_number = 1 + MAX_ROW_COUNT * list(FILE_COUNTS).index(source)
    rows = []
    for file_index in range(FILE_COUNTS[source]):
        path = f"part {file_index // 8}/é-{file_index:02}.{EXTENSIONS[file_index % 5]}"
        bad_fraction = 1 if file_index == 13 else generator.choice([0, 0, 0.05, 0.2])
        row_count = min(int(70 * generator.paretovariate(1.5)), 500)
        for row_index in range(row_count):
            # An undecodable first or last line can make the whole file damaged.
            can_be_undecodable = "jsonl" in path and 0 < row_index < row_count - 1
            stage = generator.choice(["decode", "transform"]) if can_be_undecodable else "transform"
            text_size = min(int(100 * generator.paretovariate(1.2)), 50_000)
            rows.append(
                ExpectedRow(
                    path,
                    row_index,
                    "ü\n\u2028" + generator.randbytes(text_size).hex(),
                    (first_number + len(rows)) * MAX_TOKEN_COUNT,
                    min(int(6 * generator.paretovariate(1.3)) - 6, MAX_TOKEN_COUNT),
                    stage if generator.random() < bad_fraction else None,
                )
            )
    return rows


@cache
def get_good_row_ids(source):
    return {row_id for row_id, row in enumerate(generate_rows(source)) if not row.failure_stage}


def write_source(source, output_directory: Path):
    rows = generate_rows(source)
    for relative_path in {row.path for row in rows}:
        path = output_directory / relative_path
        path.parent.mkdir(parents=True, exist_ok=True)
        write_file = write_json_lines if "jsonl" in relative_path else write_table
        write_file(path, [row for row in rows if row.path == relative_path])


def write_json_lines(path, rows):
    data = b"\r\n".join(
        UNDECODABLE_LINES[row.row_index % 3]
        if row.failure_stage == "decode"
        else json.dumps(row.get_fields(), ensure_ascii=False).encode()
        for row in rows
    )
    compress = {".gz": gzip.compress, ".zst": zstandard.compress}.get(path.suffix, bytes)
    middle = len(data) // 2
    path.write_bytes(compress(data[:middle]) + compress(data[middle:]))


def write_table(path, rows):
    import pyarrow.feather
    import pyarrow.parquet

    table = pyarrow.Table.from_pylist([row.get_fields() for row in rows])
    if path.suffix == ".parquet":
        pyarrow.parquet.write_table(table, path, row_group_size=50)
    else:
        pyarrow.feather.write_feather(table, path, chunksize=50)
