"""Microseconds per row to pass decoded JSON rows to another process, by encoding and chunk size.

The loader decodes a whole task, and pickles each step later. A chunk of one step stands for a
design that decodes, transforms and encodes rows while they are in the CPU cache.

    python -m experiments.result_transfer FILE.jsonl STEP_ROWS TASK_ROWS
"""

import marshal
import pickle
import sys
import time
from functools import partial
from itertools import islice
from pathlib import Path

import jiter
import msgspec

_TASK_COUNT = 6
_REPEAT_COUNT = 5


def encode_with_utf16(rows: list[dict]) -> bytes:
    """Spare long non-ASCII texts the conversion to UTF-8."""
    indices = [i for i, row in enumerate(rows) if not row["text"].isascii()]
    for index in indices:
        rows[index] = rows[index] | {"text": rows[index]["text"].encode("utf-16")}
    return pickle.dumps((rows, indices), 5)


def decode_with_utf16(data: bytes) -> list[dict]:
    rows, indices = pickle.loads(data)
    for index in indices:
        rows[index]["text"] = rows[index]["text"].decode("utf-16")
    return rows


ENCODINGS = {
    "no transfer": (len, int),
    "pickle": (partial(pickle.dumps, protocol=5), pickle.loads),
    "pickle with UTF-16": (encode_with_utf16, decode_with_utf16),
    "marshal": (marshal.dumps, marshal.loads),
    "MessagePack": (msgspec.msgpack.encode, msgspec.msgpack.decode),
}


def measure_transfer(lines: list[bytes], name: str, step_size: int, chunk_size: int) -> float:
    encode, decode = ENCODINGS[name]
    start_time = time.process_time()
    for start in range(0, len(lines), chunk_size):
        rows = list(map(jiter.from_json, lines[start : start + chunk_size]))
        while rows:
            decode(encode(rows[:step_size]))
            del rows[:step_size]
    return 1e6 * (time.process_time() - start_time) / len(lines)


def main() -> None:
    step_size, task_size = map(int, sys.argv[2:])
    with Path(sys.argv[1]).open("rb") as file:
        lines = list(islice(file, _TASK_COUNT * task_size))
    results = {(name, size): [] for name in ENCODINGS for size in (task_size, step_size)}
    for _ in range(_REPEAT_COUNT):
        for (name, size), values in results.items():
            values.append(measure_transfer(lines, name, step_size, size))
    for (name, size), values in results.items():
        print(f"{name}, chunks of {size}:", *(f"{value:.2f}" for value in sorted(values)))


if __name__ == "__main__":
    main()
