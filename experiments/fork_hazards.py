"""What a plain callable gets from a library that the trainer has used, in a fork and in a thread.

See journal/plain-callables.md.
"""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

from exactstream import Loader, LoaderOptions, TransformOptions, build_index
from exactstream.errors import TransformError

EXPRESSIONS = {
    "torch": "torch.ones(1 << 22).sum().item()",
    "numpy": "(numpy.ones((900, 900)) @ numpy.ones((900, 900))).sum()",
    "pyarrow.json": "pyarrow.json.read_json(path).num_rows",
    "polars": "polars.scan_ndjson(path).group_by('id').len().collect().height",
    "obstore.store": "len(obstore.store.LocalStore().get(path).bytes())",
}


def run_case(module_name: str, process_count: str, directory: str) -> None:
    names = {module_name.partition(".")[0]: __import__(module_name)}
    names["path"] = f"{directory}/data/rows.jsonl"
    expected = eval(EXPRESSIONS[module_name], names)
    options = TransformOptions(process_count=int(process_count), timeout_seconds=20)
    start_time = time.monotonic()
    try:
        with Loader(
            f"{directory}/index",
            global_batch_size=4,
            transform=lambda _: eval(EXPRESSIONS[module_name], names),
            options=LoaderOptions(transform=options),
        ) as loader:
            outcome = "right" if next(loader).rows == [expected] * 4 else "WRONG"
    except TransformError as error:
        outcome = str(error)[:60]
    print(f"{module_name}, {process_count=}: {outcome} ({time.monotonic() - start_time:.1f} s)")


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "data").mkdir()
        Path(directory, "data/rows.jsonl").write_text('{"id": 1}\n' * 4)
        build_index(f"{directory}/data", f"{directory}/index")
        for module_name in EXPRESSIONS:
            for process_count in "10":
                command = [sys.executable, __file__, module_name, process_count, directory]
                subprocess.run(command, check=True)


if __name__ == "__main__":
    if sys.argv[1:]:
        run_case(*sys.argv[1:])
    else:
        main()
