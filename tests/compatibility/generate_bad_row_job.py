"""Writes a job whose transform raises undeclared exception types, with release 0.2 (a5247db).

    PYTHONPATH=RELEASE_0_2/src python tests/compatibility/generate_bad_row_job.py

The output is `bad_row_job_4.tar.xz`. `job` has two runs, of which only the first lists a
`CaptionError`. `skipped` is its copy, rolled back to before any `RuntimeError` with
`SKIPPED_STEPS`. `steps.json` has the row IDs of an uninterrupted run.
"""

import json
import os
import shutil
import tempfile
from itertools import islice
from pathlib import Path

from exactstream import Loader, TransformFactory, build_index, roll_back_to_checkpoint

SAVED_STEP = 20
SKIPPED_STEPS = range(14, 18)


def create_transform():
    class CaptionError(Exception):
        pass

    def check_row(row):
        if row["id"] in (41, 250, 291):
            raise CaptionError("the caption is empty")
        if row["id"] in (120, 270):
            raise RuntimeError("the tensor has another shape")
        return row["id"]

    return check_row


def get_arguments():
    arguments = {"index_location": "index", "global_batch_size": 8, "shuffle": False}
    return arguments | {"split_count": 1, "transform": TransformFactory(create_transform)}


def write_jobs():
    Path("data").mkdir()
    Path("data/rows.jsonl").write_text("".join(f'{{"id": {i}}}\n' for i in range(300)))
    build_index("data", "index")
    with Loader(**get_arguments()) as loader:
        Path("steps.json").write_text(json.dumps([batch.row_ids for batch in loader]))
    checkpoints = []
    for _ in range(2):
        with Loader(**get_arguments(), checkpoint_location="job") as loader:
            list(islice(loader, SAVED_STEP // 2))
            checkpoints.append(loader.save_checkpoint().result())
    shutil.copytree("job", "skipped")
    roll_back_to_checkpoint("skipped", checkpoints[0].checkpoint_id, skip_steps=SKIPPED_STEPS)


if __name__ == "__main__":
    archive_path = Path(__file__).resolve().with_name("bad_row_job_4")
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        write_jobs()
        shutil.make_archive(str(archive_path), "xztar", directory)
