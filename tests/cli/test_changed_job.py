"""`consume`, `verify`, `status`, `show` and `bad-rows` on a job that changes between its runs."""

import json
import re
import shutil
from collections import defaultdict

import numpy as np
import pytest

from exactstream import Loader, Source, build_index
from exactstream.cli import main
from exactstream.errors import DataError
from tests.formats.tokens.files import write_tar
from tests.support.consume_job import TRANSFORM, ConsumeJob

FILTER, NEW_TRANSFORM = f"{__name__}:keep_most_rows", f"{__name__}:tokenize_in_upper_case"


def keep_most_rows(row):
    return row["id"] % 4 > 0


def tokenize_in_upper_case(row):
    return list(row["text"].upper().encode())


@pytest.fixture(scope="module", params=["", "--sequence-length 64"], ids=["rows", "packed"])
def job(request, tmp_path_factory):
    """Steps 0 to 4 have a ramp, 5 to 9 exclusions and a filter, and the rest another transform."""
    job = ConsumeJob(tmp_path_factory.mktemp("job"))
    job.generate_source("web").generate_source("code", seed=1)
    job.is_packed = bool(request.param)
    weights = {"web": "0:3,7:1", "code": "0:0,2:1"}
    options = (
        f"{request.param} --global-batch-size 0:8,3:16,12:64 --transform-processes 0 "
        "--source-subset code 0:0.5 --source-epoch-count code 1.5"
    )
    job.run_threads(2, f"{options} --stop-step 5", weights)
    (job.directory / "ids.txt").write_bytes(b"\xef\xbb\xbf5\r\n\r\n7\r\n5\r\n" + b"9\n21")
    locations = (job.index_locations["code"], job.directory / "ids.txt", job.directory / "list")
    assert main(["compile-exclusions", *map(str, locations)]) == 0
    options += f" --source-filter web {FILTER}"
    exclusions = (
        "--source-excluded-path web shard-00001.jsonl --source-excluded-row-ids web 498,499 "
        f"--source-excluded-row-ids code {job.directory / 'list'}"
    )
    (job.data_locations["web"] / "shard-00001.jsonl").unlink()
    job.run_threads(3, f"{options} {exclusions} --stop-step 10", weights)
    options += f" --transform {NEW_TRANSFORM} --transform-version 2 --accepted-transform-version"
    options += f" --source-transform code {TRANSFORM}" + " --sequence-length 256" * job.is_packed
    job.run_threads(1, options, weights)
    return job


def list_source_options(locations):
    return [value for entry in locations.items() for value in ("--source", *entry)]


def list_violation_kinds(job, tmp_path, alter_event):
    """Verify a copy of the logs in which `alter_event` has modified each event."""
    copy = ConsumeJob(tmp_path)
    copy.checkpoint_location, copy.data_locations = job.checkpoint_location, job.data_locations
    copy.log_directory.mkdir(exist_ok=True)
    for path, events in job.read_logs().items():
        for event in events:
            alter_event(event)
        (copy.log_directory / path.name).write_text("".join(f"{json.dumps(e)}\n" for e in events))
    report = copy.verify_logs(other_functions=[FILTER, NEW_TRANSFORM])
    return {violation.kind for violation in report.violations}


def test_verify_accepts_the_job(job, cli):
    arguments = ["verify", job.log_directory, *list_source_options(job.data_locations)]
    arguments += ["--transform", TRANSFORM, "--transform", NEW_TRANSFORM]
    location = ["--checkpoint-location", job.checkpoint_location]
    assert "--filter mismatch" in cli.get_error(*arguments, *location)
    assert "--index" in cli.get_error(*arguments, "--filter", FILTER)
    for options in (location, ["--index", job.index_locations["web"]]):
        output = cli.get_text(*arguments, *options, "--filter", FILTER)
        assert "filtered or excluded" in output and "ends after" in output
        assert ("cut short" in output) == job.is_packed


@pytest.mark.parametrize(
    ("name", "field", "value", "expected_kind"),
    [
        ("web", "excluded_row_ids", list(range(300, 500)), "excluded_row_delivered"),
        ("web", "excluded_row_ids", [], "gap"),
        ("web", "filter", None, "gap"),
        ("code", "filter", FILTER, "excluded_row_delivered"),
        ("code", "subset", [0, 0.4], "excluded_row_delivered"),
        ("code", "subset", [0, 0.6], "gap"),
        ("code", "epoch_count", 1.3, "excluded_row_delivered"),
        ("code", "epoch_count", 1.7, "gap"),
        ("code", "weight_changes", [[3, 1]], "excluded_row_delivered"),
        (None, "batch_size_changes", [[4, 16], [12, 64]], "step_size"),
    ],
)
def test_verify_rejects_rows_that_other_arguments_imply(
    job, tmp_path, name, field, value, expected_kind
):
    def alter_settings(event):
        if settings := event.get("settings"):
            next((s for s in settings["sources"] if s["name"] == name), settings)[field] = value

    assert expected_kind in list_violation_kinds(job, tmp_path, alter_settings)


def test_show_replays_the_steps_on_both_sides_of_a_change(job, cli):
    logged = defaultdict(list)
    for event in job.read_events("batch"):
        logged[event["step"]] += zip(event["source_ids"], event["row_ids"], strict=True)
    arguments = ["show", *list_source_options(job.index_locations), "--step", "5:14"]
    arguments += ["--checkpoint-location", job.checkpoint_location]
    from_log, error = cli.get_json(*arguments), cli.get_error(*arguments, "--world-size", "2")
    assert ("token counts" if job.is_packed else "a filter rejects") in error
    arguments += ["--read-data", "--source-transform", "code", TRANSFORM]
    assert "had a filter" in cli.get_error(*arguments, "--transform", TRANSFORM)
    arguments += ["--source-filter", "web", FILTER]
    steps = cli.get_json(*arguments, "--step", "5:10", "--transform", TRANSFORM)
    steps += cli.get_json(*arguments, "--step", "10:14", "--transform", NEW_TRANSFORM)
    assert [step["step"] for step in steps] == list(range(5, 14))
    assert from_log == steps
    for step in steps:
        assert sorted(logged[step["step"]]) == sorted(
            (["code", "web"].index(item["source"]), row_id)
            for item in step["items"]
            for row_id in item.get("packed_row_ids", [item["row_id"]])
        )


def test_show_needs_no_data_for_exclusions_and_subsets(tmp_path, cli):
    job = ConsumeJob(tmp_path, transform=None).generate_source()
    job.run_threads(1, "--no-shuffle --subset 0.2:1 --stop-step 5")
    job.run_threads(1, "--no-shuffle --subset 0.2:1 --excluded-path shard-00002.jsonl")
    assert job.verify_logs().violations == []
    shutil.rmtree(job.data_locations["default"])
    logged = {event["step"]: event["row_ids"] for event in job.read_events("batch")}
    arguments = ["--checkpoint-location", job.checkpoint_location, "--step", f"0:{len(logged)}"]
    steps = cli.get_json("show", job.index_locations["default"], *arguments)
    assert {step["step"]: [item["row_id"] for item in step["items"]] for step in steps} == logged


def test_status_and_bad_rows_describe_the_changes(job, cli):
    status = cli.get_json("status", job.checkpoint_location)
    filtered_count = sum(e["metrics"]["filtered_row_count"] for e in job.read_events("exit"))
    code, web = status["settings"]["sources"]
    assert (code["consumed_epochs"], web["consumed_epochs"]) == pytest.approx((1.5, 1), abs=0.01)
    assert web["filtered_row_count"] == filtered_count > 0
    assert status["exclusions"]["web"]["paths"] == ["shard-00001.jsonl"]
    output = cli.get_text("status", job.checkpoint_location)
    assert "8, then 16 from step 3" in output and "4 row IDs in" in output
    dropped = cli.get_text("bad-rows", job.checkpoint_location, "--stage", "dropped")
    assert ("rest dropped: TokensChanged" in dropped) == job.is_packed


def test_verify_accepts_inherited_subset_values_and_exclusions(tmp_path):
    job = ConsumeJob(tmp_path).generate_source("web")
    for path in list(job.data_locations["web"].iterdir()):
        path.rename(path.with_name(f"renamed-{path.name}"))
    job.index_source(job.data_locations["web"], "web")
    job.index_source(job.data_locations["web"], "annealing")
    options = "--source-subset web 0:0.5 --source-excluded-row-ids web 1,2,3,400"
    job.run_threads(2, options, {"web": 1, "annealing": 1})
    assert job.verify_logs().violations == []


@pytest.mark.parametrize("is_inline", [True, False])
def test_verify_accepts_the_subset_values_of_copied_rows(tmp_path, monkeypatch, cli, is_inline):
    if not is_inline:
        monkeypatch.setattr("exactstream.index.history.matched_rows._MAX_INLINE_VALUE_BYTES", 0)
    job = ConsumeJob(tmp_path).generate_source("web")
    lines = ((data := job.data_locations["web"]) / "shard-00001.jsonl").read_bytes().splitlines()
    (data / "shard-00009.jsonl").write_bytes(b"\n".join(lines[::-2]))
    job.index_source(data, "web").run_threads(2, "--source-subset web 0:0.5", {"web": 1})
    command = ["verify", job.log_directory, "--source", "web", data, "--transform", TRANSFORM]
    command += ["--checkpoint-location", job.checkpoint_location]
    if not is_inline:
        assert "pass its location as --index" in cli.get_error(*command)
        command += ["--index", job.index_locations["web"]]
    assert cli.get_json(*command)["violations"] == []


def test_compile_exclusions_reads_arrays_and_names_bad_input(tmp_path, cli):
    index_location = ConsumeJob(tmp_path).generate_source().index_locations["default"]
    np.save(tmp_path / "ids.npy", np.array([9, 3, 9], np.uint32))
    (tmp_path / "ids.csv").write_text("row_id\n3\nthree\n")
    command = ["compile-exclusions", index_location]
    assert cli.get_json(*command, tmp_path / "ids.npy", tmp_path / "list") == {"row_count": 2}
    assert "ids.csv is not a list" in cli.get_error(*command, tmp_path / "ids.csv", tmp_path / "x")


@pytest.mark.parametrize("content", [None, b"{}\n", b'{"id": 1}\n' * 100])
def test_the_error_for_a_changed_file_gives_the_source_that_continues(tmp_path, content):
    (tmp_path / "data").mkdir()
    for name in ("a.jsonl", "it's b.jsonl"):
        (path := tmp_path / "data" / name).write_bytes(b'{"id": 0}\n' * 100)
    build_index(tmp_path / "data", tmp_path / "index")
    path.unlink() if content is None else path.write_bytes(content)
    with (
        pytest.raises(DataError) as error,
        Loader(tmp_path / "index", global_batch_size=8) as loader,
    ):
        list(loader)
    source = eval(re.search(r"Source\(.*\)", str(error.value))[0], {"Source": Source})
    with Loader(source, global_batch_size=8) as loader:
        assert sorted(row_id for batch in loader for row_id in batch.row_ids) == list(range(100))


def test_remove_copies_covers_replaced_builds_and_spares_shared_sidecars(tmp_path, cli):
    (data := tmp_path / "data").mkdir()
    (data / "link.tar.gz").symlink_to("c.tar.gz")
    for texts in (["secret", "twin", "twin"], ["edited secret", "twin", "twin"]):
        for name, text in zip("abc", texts, strict=True):
            write_tar(data / f"{name}.tar.gz", [("0.t", text.encode())])
        build_index(data, index_location := tmp_path / "index", pattern="*", prefer_in_place=True)
    assert "link.tar.gz" in cli.get_error("remove-copies", index_location, "c.tar.gz")
    assert "in no index" in cli.get_error("remove-copies", index_location, "a.tar.gz", "d")
    assert len(list(index_location.glob("sidecars/*"))) == 4
    assert "Removed 1" in cli.get_text("remove-copies", index_location, "b.tar.gz")
    for _ in range(2):
        assert "Removed 2" in cli.get_text("remove-copies", index_location, "a.tar.gz")
    assert len(list(index_location.glob("sidecars/*"))) == 1
    with Loader(
        Source(index_location, excluded_paths=["a.tar.gz", "b.tar.gz"]),
        global_batch_size=8,
        columns=["t"],
    ) as loader:
        assert [batch.rows for batch in loader] == [[{"t": b"twin"}] * 2]
