"""Writes checkpoint locations of jobs whose arguments changed at a resume, with an old release.

    PYTHONPATH=OLD_RELEASE/src python tests/compatibility/generate_changed_jobs.py VERSION

The output is `changed_jobs_VERSION.tar.xz`. Each job saves step 4, and a second run delivers
steps 4 to 13. Locations that end in `-skipped` were then rolled back with `SKIPPED_STEPS`.
"""

import json
import os
import shutil
import sys
import tempfile
from itertools import islice
from pathlib import Path

from exactstream import Loader, Source, build_index, roll_back_to_checkpoint

ROW_COUNT = 60
SKIPPED_STEPS = range(9, 11)


def get_arguments(job_name, is_changed=True):
    arguments = {"index_location": "index", "global_batch_size": 8, "split_count": 8}
    if not is_changed:
        return arguments
    if job_name == "epochs":
        return arguments | {"epoch_count": 2}
    if job_name == "exclusion":
        arguments["index_location"] = Source("index", excluded_row_ids=range(0, ROW_COUNT, 9))
    return arguments | {"global_batch_size": 2}


def write_job(job_name):
    with Loader(**get_arguments(job_name, False), checkpoint_location=job_name) as loader:
        batches = list(islice(loader, 4))
        checkpoint_id = loader.save_checkpoint(after_batch=batches[-1]).result().checkpoint_id
    with Loader(**get_arguments(job_name), checkpoint_location=job_name) as loader:
        batches += islice(loader, 10)
        if job_name != "unsaved":
            loader.save_checkpoint(after_batch=batches[-1]).result()
    shutil.rmtree(f"{job_name}/coordinators", ignore_errors=True)
    location = shutil.copytree(job_name, f"{job_name}-skipped")
    roll_back_to_checkpoint(location, checkpoint_id, skip_steps=SKIPPED_STEPS)
    steps = [[(batch.epoch, int(row_id)) for row_id in batch.row_ids] for batch in batches]
    Path(f"{job_name}.json").write_text(json.dumps(steps))


def main():
    version = int(sys.argv[1])
    output_path = Path(__file__).resolve().with_name(f"changed_jobs_{version}")
    os.environ["EXACTSTREAM_HOST"] = "127.0.0.1"
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        Path("data").mkdir()
        Path("data/rows.jsonl").write_text("".join(f'{{"id": {i}}}\n' for i in range(ROW_COUNT)))
        build_index("data", "index")
        for job_name in ("size", "unsaved", "epochs", "exclusion")[: 2 + version]:
            write_job(job_name)
        shutil.make_archive(str(output_path), "xztar")


if __name__ == "__main__":
    main()
