"""A checkpoint names the blocks at its cursors, however long ago its pipeline was last refilled."""

import threading
import time
from itertools import islice

from exactstream import Loader, build_index, fork_checkpoint
from exactstream.index import Index
from exactstream.index.building import publish
from exactstream.storage import open_store
from tests.conftest import set_environment
from tests.support.progress import save_progress


def test_checkpoints_between_refills_resume_without_index_pages(
    minio_server, monkeypatch, tmp_path
):
    bucket = minio_server.create_bucket()
    set_environment(monkeypatch, bucket.environment)
    monkeypatch.setattr(publish, "_MAX_INLINE_TABLE_BYTES", 0)
    store = open_store(bucket.url)
    store.write_object("data/rows.jsonl", 4000 * (b'{"text": "%s"}\n' % (1000 * b"x")))
    build_index(f"{bucket.url}/data", f"{bucket.url}/index", block_bytes=2048)
    monkeypatch.setattr("exactstream.pipeline.scheduler._RESUME_BLOCK_SECONDS", 0)
    job = {"index_location": f"{bucket.url}/index", "global_batch_size": 2, "split_count": 2}
    row_ids, futures = [], []
    with Loader(**job, checkpoint_location=tmp_path / "run") as loader:
        for batch in islice(loader, 300):
            row_ids.append(batch.row_ids)
            time.sleep(0.005)
            if batch.step in range(230, 298, 11):
                futures.append(save_progress(loader))

    def read_page_after_first_step(index, page_number):
        assert has_first_step.wait(5), "the first step waits for an index page"
        return read_page(index, page_number)

    read_page, has_first_step = Index.read_page, threading.Event()
    monkeypatch.setattr(Index, "read_page", read_page_after_first_step)
    for checkpoint in (future.result() for future in futures):
        location = tmp_path / f"fork-{checkpoint.step}"
        fork_checkpoint(tmp_path / "run", checkpoint.checkpoint_id, location)
        has_first_step.clear()
        with Loader(**job, checkpoint_location=location) as loader:
            assert next(loader).row_ids == row_ids[checkpoint.step]
            has_first_step.set()
