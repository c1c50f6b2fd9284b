"""The commands on a location with many groups, changes of the batch size and rewinds."""

from contextlib import closing
from itertools import islice

import pytest

from exactstream import ElasticBatchSize, Loader, LoaderOptions, list_checkpoints
from tests.exchange.conftest import index_location
from tests.support.elastic_jobs import ElasticJob

__all__ = ["index_location"]

GOOD_ROW_IDS = [row_id for row_id in range(600) if row_id % 50]


class History:
    """`steps` has the row IDs of the steps that the model has kept."""

    def __init__(self, index_location, directory, batch_size, **arguments):
        arguments |= {"index_location": index_location, "global_batch_size": batch_size}
        self.job, self.steps = ElasticJob(arguments, directory), []
        self.location = self.job.arguments["checkpoint_location"]
        self.workers = self.job.start_workers(3)

    def run_group(self, world_size, step_count, rewind_count=0, saves=False):
        del self.steps[len(self.steps) - rewind_count :]
        self.job.join_group(self.workers[:world_size], len(self.steps))
        for _ in range(step_count):
            self.steps.append(sorted(i for batch in self.job.take_step() for i in batch["row_ids"]))
        return self.job.call_members("save")[0] if saves else None

    def read_remaining_rows(self, location):
        with Loader(**self.job.arguments | {"checkpoint_location": location}) as loader:
            batches = list(loader)
            loader.save_checkpoint(after_batch=batches[-1])
        return [row_id for batch in batches for row_id in batch.row_ids]

    def close(self):
        self.job.close()


@pytest.fixture(params=[16, ElasticBatchSize(16, multiple_of=2)], ids=["fixed", "elastic"])
def history(request, index_location, tmp_path):
    """Its checkpoints are at steps 4, 10 (abandoned), and 12. It has trained 17 steps."""
    with closing(History(index_location, tmp_path, request.param)) as history:
        history.run_group(3, 2)
        history.run_group(2, 2, saves=True)
        history.run_group(3, 3)
        history.run_group(2, 4, rewind_count=1, saves=True)
        history.run_group(3, 2, rewind_count=2)
        history.run_group(1, 2, saves=True)
        history.run_group(3, 3)
        history.run_group(2, 3, rewind_count=1)
    return history


def flatten_steps(steps):
    return [row_id for row_ids in steps for row_id in row_ids]


def test_show_prints_the_kept_steps(history, cli, index_location):
    arguments = ("show", index_location, "--checkpoint-location", history.location)
    steps = cli.get_json(*arguments, "--step", "0:17", "--read-data")
    assert [sorted(item["row_id"] for item in step["items"]) for step in steps] == history.steps


@pytest.mark.parametrize(("checkpoint_index", "start", "stop"), [(0, 5, 11), (2, 13, 16)])
def test_rollback_skips_the_rows_that_the_steps_had(history, cli, checkpoint_index, start, stop):
    checkpoint = list_checkpoints(history.location)[checkpoint_index]
    arguments = (history.location, checkpoint.checkpoint_id, "--skip-steps", f"{start}:{stop}")
    cli.get_json("rollback", *arguments)
    passed_steps = history.steps[: checkpoint.step] + history.steps[start:stop]
    row_ids = flatten_steps(passed_steps) + history.read_remaining_rows(history.location)
    assert sorted(row_ids) == GOOD_ROW_IDS


def test_fork_of_an_abandoned_checkpoint_lists_each_bad_row_once(history, cli, tmp_path):
    checkpoint = list_checkpoints(history.location)[1]
    cli.get_json("fork", history.location, checkpoint.checkpoint_id, tmp_path / "fork")
    for location in (history.location, tmp_path / "fork"):
        history.read_remaining_rows(location)
        row_ids = [row["row_id"] for row in cli.get_json("bad-rows", location)]
        assert sorted(row_ids) == list(range(0, 600, 50))


def test_commands_after_hundreds_of_groups(cli, index_location, tmp_path):
    options = LoaderOptions(retained_checkpoint_count=3)
    with closing(History(index_location, tmp_path, 2, options=options)) as history:
        for number in range(1, 201):
            history.run_group(1 + number % 3, 1, saves=not number % 40)
        status = cli.get_json("status", history.location)
        assert (status["state"], status["latest_checkpoint"]["step"]) == ("running", 200)
    checkpoints = cli.get_json("checkpoints", history.location)
    assert [checkpoint["step"] for checkpoint in checkpoints] == [120, 160, 200]
    assert cli.get_json("status", history.location)["state"] == "closed"
    arguments = (history.location, checkpoints[0]["checkpoint_id"], "--skip-steps", "121:190")
    cli.get_json("rollback", *arguments)
    with Loader(**history.job.arguments) as loader:
        steps = [sorted(batch.row_ids) for batch in islice(loader, 11)]
    assert steps == [history.steps[120], *history.steps[190:]]
