"""Run the reference job on a copy of the package that lacks one part of the design. Usage:

python -m experiments.row_cache.variants VARIANT DIRECTORY [OPTIONS OF THE REFERENCE JOB]
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import exactstream

# By variant: a module, a variable that it assigns, and another value.
VARIANTS = {
    "heads-in-worker-objects": [("pipeline/row_cache/writer.py", "_MAX_HEAD_BYTES", "0")],
    "rewrite-all-rows": [("pipeline/row_cache/writer.py", "self._written_chunks", "{}")],
    "eight-rounds": [("checkpoint/row_cache.py", "MAX_ROUND_COUNT", "8")],
    "roots-per-worker": [("runtime/shared_roots.py", "_MIN_WORKER_COUNT", "1e9")],
    "unmerged-reads": [("reading/planner.py", "_EXPECTED_QUEUE_ROWS", "0")],
    "no-pauses": [("reading/depth.py", "_QUEUE_PAUSE_FACTOR", "0")],
    "reads-during-commits": [("pipeline/prefetcher.py", "_COMMIT_PAUSE_SECONDS", "0")],
    "one-lane": [("order/defaults.py", "_MAX_LANE_COUNT", "1")],
    "unpaced-reads": [
        ("reading/depth.py", "_QUEUE_PAUSE_FACTOR", "0"),
        ("reading/depth.py", "_FILL_RATE_FACTOR", "1e9"),
        ("reading/depth.py", "_QUEUE_RAMP_STEPS", "1e9"),
        ("pipeline/scheduler.py", "_READ_SECONDS", "1e9"),
    ],
}

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        package = shutil.copytree(Path(exactstream.__file__).parent, Path(directory, "exactstream"))
        for module, name, value in VARIANTS[sys.argv[1]]:
            source = (package / module).read_text()
            source, count = re.subn(rf"(?m)^( *{name} = ).*$", rf"\g<1>{value}", source)
            if not count:
                sys.exit(f"{module} does not assign {name}")
            (package / module).write_text(source)
        search_path = os.pathsep.join([directory, os.environ.get("PYTHONPATH", ".")])
        command = [sys.executable, "-m", "benchmarks.reference_job", *sys.argv[2:]]
        sys.exit(subprocess.call(command, env=os.environ | {"PYTHONPATH": search_path}))
