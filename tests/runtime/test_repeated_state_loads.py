"""Only the last `load_state_dict` before the first batch decides what the arguments mean."""

from exactstream import Loader, Source, build_index
from tests.support.loader_jobs import create_corpus
from tests.support.progress import save_state


def test_new_row_ids_belong_to_the_build_of_the_last_loaded_state(tmp_path):
    index = create_corpus(tmp_path, 90)
    arguments = {"global_batch_size": 1, "checkpoint_location": tmp_path / "job"}
    with Loader(index, **arguments) as loader:
        states = [next(loader) and save_state(loader) for _ in range(3)]
    (tmp_path / "data/added.jsonl").write_text('{"id": -2}\n{"id": -1}\n')
    build_index(tmp_path / "data", index)
    with Loader(Source(index, excluded_row_ids=[50]), **arguments) as loader:
        for state in (*states, None):
            loader.load_state_dict(state)
        row_ids = {row_id for batch in loader for row_id in batch.row_ids}
    assert {50, 52} - row_ids == {50}
