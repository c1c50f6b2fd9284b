"""The stored step log, positions, elastic batch sizes and key columns of release 0.3."""

import json
import shutil
from contextlib import closing

import pytest

from exactstream.cli import main
from exactstream.errors import DataError
from tests.compatibility import jobs
from tests.compatibility.corpora import build_keyed_corpus
from tests.compatibility.generate import POSITION_STEP
from tests.compatibility.test_stored_versions import directory, expected
from tests.support.elastic_jobs import ElasticJob

__all__ = ["directory", "expected"]

pytestmark = pytest.mark.parametrize("directory", ["version_5"], indirect=True)


def test_elastic_batch_size_continues_its_sequence(directory, expected):
    items = jobs.list_items(jobs.get_arguments(directory, "elastic_batch_size"), world_size=2)
    assert items == expected["elastic_batch_size_items"]


def test_static_job_resumes_at_the_stored_position(directory, expected):
    job = expected["jobs"]["next_position"]
    steps = jobs.run_job(
        jobs.get_arguments(directory, "next_position"),
        world_size=2,
        prepare_loader=lambda loader: loader.load_state_dict(job["next_position"]),
    )
    assert steps == job["steps"][POSITION_STEP:]


def test_elastic_job_joins_at_the_stored_position(directory, expected):
    recorded = expected["jobs"]["next_position"]
    arguments = jobs.get_arguments(directory, "next_position")
    with closing(job := ElasticJob(arguments, directory)):
        job.arguments = arguments
        job.join_group(job.start_workers(2), POSITION_STEP, position=recorded["next_position"])
        job.call_members("save")
    assert jobs.run_job(arguments, 1) == recorded["steps"][POSITION_STEP:]


@pytest.mark.parametrize("job_name", ["next_position", "elastic", "truncated_documents"])
def test_step_log_gives_packed_steps_without_the_data(directory, expected, job_name, capsys):
    arguments = jobs.get_arguments(directory, job_name)
    shutil.rmtree(directory / "corpora/plain/data")
    command = ["show", arguments["index_location"], "--step", "0:30", "--json"]
    command += ["--checkpoint-location", arguments["checkpoint_location"]]
    assert main(list(map(str, command))) == 0
    steps = [
        sorted([item["split_id"], item["packed_row_ids"]] for item in step["items"])
        for step in json.loads(capsys.readouterr().out)
    ]
    assert steps == [
        sorted([split_id, row[1]] for split_id, _, row, _ in items)
        for _, items in expected["jobs"][job_name]["steps"][:30]
    ]


def test_rebuild_refuses_only_an_erased_key(directory):
    (directory / "corpora/keyed/data/0.jsonl").write_text(json.dumps({"id": -1}))
    path = directory / "corpora/keyed/data/3.jsonl"
    path.write_text(json.dumps({"id": jobs.ERASED_ROW_IDS[0], "text": "another text"}))
    with pytest.raises(DataError, match="erased"):
        build_keyed_corpus(directory / "corpora/keyed", 4)
    path.unlink()
    assert build_keyed_corpus(directory / "corpora/keyed", 4).row_count == 301
