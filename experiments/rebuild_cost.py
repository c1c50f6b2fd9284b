"""Measures a first build, a rebuild with 1% more files and the takedown of a row, by release.

python -m experiments.rebuild_cost ROW_COUNT FILE_COUNT TEXT_BYTES SOURCE_DIRECTORY...

Each `SOURCE_DIRECTORY` is the `src` of a checkout. They run alternately, three times each. A result
has the wall seconds, the CPU seconds, the peak MiB and the MB of the index.
"""

import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BUILD = "build_index('data', 'index', always_copy=True, process_count=1)"
TAKEDOWN = "remove_copies('index', row_ids=[7])"


def write_files(numbers: range, row_count: int, text_bytes: int) -> list[Path]:
    paths = [Path(f"data/{number:06}.jsonl") for number in numbers]
    for number, path in zip(numbers, paths, strict=True):
        generator = random.Random(number)
        rows = (
            {"id": number * row_count + i, "text": generator.randbytes(text_bytes // 2).hex()}
            for i in range(row_count)
        )
        path.write_text("".join(f"{json.dumps(row)}\n" for row in rows))
    return paths


def measure_call(source_directory: str, call: str) -> list[float]:
    command = [sys.executable, "-c", f"import exactstream; exactstream.{call}"]
    start_time = time.monotonic()
    process = subprocess.Popen(command, env=os.environ | {"PYTHONPATH": source_directory})
    _, status, usage = os.wait4(process.pid, 0)
    seconds = time.monotonic() - start_time
    if status:
        raise RuntimeError(f"{call} of {source_directory} ended with status {status}")
    size = sum(path.stat().st_size for path in Path("index").rglob("*") if path.is_file())
    values = (seconds, usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1024, size / 1e6)
    return [round(value, 1) for value in values]


def main() -> None:
    row_count, file_count, text_bytes = map(int, sys.argv[1:4])
    source_directories = [str(Path(argument).resolve()) for argument in sys.argv[4:]]
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        Path("data").mkdir()
        sizes = (row_count // file_count, text_bytes)
        write_files(range(file_count), *sizes)
        for source in source_directories * 3:
            results = {"build": measure_call(source, BUILD)}
            added_paths = write_files(range(file_count, file_count * 101 // 100), *sizes)
            results["rebuild"] = measure_call(source, BUILD)
            results["takedown"] = measure_call(source, TAKEDOWN)
            print(source, json.dumps(results), flush=True)
            shutil.rmtree("index")
            for path in added_paths:
                path.unlink()


if __name__ == "__main__":
    main()
