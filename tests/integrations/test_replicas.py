from concurrent.futures import Future

from exactstream import list_checkpoints
from tests.integrations.jobs import run_ranks
from tests.support.progress import save_progress


def test_failed_model_save_of_one_replica_refuses_the_checkpoint(small_corpus, tmp_path):
    def consume(loader, worker):
        next(loader)
        model_save = Future()
        if (loader.rank, loader.replica_index) == (2, 1):
            model_save.set_exception(OSError("disk full"))
        else:
            model_save.set_result(None)
        return str(save_progress(loader, commit_after=model_save).exception())

    for message in run_ranks(small_corpus, tmp_path, 3, consume, replica_count=2):
        assert "rank 2 (replica 1)" in message
    assert list_checkpoints(tmp_path) == []
