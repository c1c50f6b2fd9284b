"""Samples of `program_campaign` and `file_variations`, and proof that their checks can fail."""

import copy
from dataclasses import replace

import pytest

import exactstream
from tests.promises import client, corpus
from tests.promises.assignment_checks import sort_items
from tests.promises.file_variations import check_random_files, check_random_token_files
from tests.promises.program_checks import check_recording
from tests.promises.programs import Arguments, Program, SourceArguments


@pytest.fixture(scope="module")
def recording(tmp_path_factory):
    directory = tmp_path_factory.mktemp("program")
    client.create_corpus(directory / "corpus")
    program = Program(0, directory / "corpus", str(directory / "checkpoints"))
    sources = {
        "math": SourceArguments({0: 3, 9: 1}, 1.25, (0.0, 1.0), 2, False),
        "tiny": SourceArguments(1, 7.5, (0.0, 0.3), None, True),
    }
    program.arguments = Arguments(sources, {0: 12, 5: 24}, 8, {"split_count": None})
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("EXACTSTREAM_HOST", "127.0.0.1")
        return program.record_launches()


def test_changing_program_keeps_the_promises(recording):
    assert list(check_recording(recording)) == []


@pytest.mark.parametrize("overlong_rows", ["split", "truncate", "reject"])
def test_program_with_whole_documents_keeps_the_promises(tmp_path, monkeypatch, overlong_rows):
    monkeypatch.setenv("EXACTSTREAM_HOST", "127.0.0.1")
    client.create_corpus(tmp_path / "corpus")
    program = Program(1, tmp_path / "corpus", str(tmp_path / "checkpoints"))
    sources = {"math": SourceArguments(1, 2, (0.0, 1.0), None, False)}
    keywords = {"split_count": 4, "max_bad_row_fraction": 1}
    program.arguments = Arguments(sources, 12, 16, keywords, False, overlong_rows=overlong_rows)
    recording = program.record_launches()
    assert list(check_recording(recording)) == []
    for step in {id(step): step for steps in recording.lineages for step in steps}.values():
        other = "truncate" if overlong_rows == "split" else "split"
        step.arguments = replace(step.arguments, overlong_rows=other)
    assert list(check_recording(recording))


def alter_recording(recording, violation_name):
    """Cause the violation in the last lineage, most of them in its first step."""
    lineage = recording.lineages[-1]
    step = lineage[0] = copy.deepcopy(lineage[0])
    items, arguments = step.batches[0].items, step.arguments
    item, source = items[0], arguments.sources[items[0].source]
    match violation_name:
        case "gap":
            lineage.pop()
        case "step_size" | "batch_fields":
            items.pop()
        case "duplicate" | "step_equality":
            items[1] = item
        case "equal_batches":
            step.batches.append(copy.deepcopy(step.batches[0]))
            step.batches[-1].items = [entry for batch in step.batches[:-1] for entry in batch.items]
            step.batches[1:-1], items[:] = [], []
        case "needless_move" | "assignment":
            halves = [copy.deepcopy(step.batches[0]) for _ in range(2)]
            for rank, batch in enumerate(halves):
                batch.items = [i for i in sort_items(step.batches) if i.split_id % 2 == rank]
            recording.lineages.insert(0, [replace(step, batches=halves)])
            step.batches = halves[::-1]
        case "batch_order":
            items.reverse()
        case "slot":
            item.slot += 1
        case "content":
            item.value.token_ids[0] += 1
        case "next_token":
            item.value.next_token_id = corpus.PADDING_TOKEN_ID
        case "padding":
            item.value.padding_token_count = 1
            items.append(item)
        case "split_document":
            step.arguments = replace(arguments, split_documents=False)
        case "paused_source":
            arguments.sources[item.source] = replace(source, weight={0: 0, 1: 1})
        case "excluded_row_delivered":
            step.arguments = replace(arguments, excluded={(item.source, item.row_id)})
        case "unselected_row_delivered":
            recording.subset_row_ids[item.source].remove(item.row_id)
        case "subset_size":
            recording.subset_row_ids["tiny"].update(range(80))
        case "bad_row_list":
            recording.bad_rows.append((item.source, 0, item.row_id))


@pytest.mark.parametrize(
    "violation_name",
    [
        *("gap", "duplicate", "step_size", "batch_fields", "step_equality", "equal_batches"),
        *("content", "padding", "paused_source", "bad_row_list", "subset_size"),
        *("split_document", "excluded_row_delivered", "unselected_row_delivered", "next_token"),
        *("needless_move", "assignment", "batch_order", "slot"),
    ],
)
def test_altered_recording_violates_the_promises(recording, violation_name):
    altered = copy.deepcopy(recording)
    alter_recording(altered, violation_name)
    assert violation_name in dict(check_recording(altered))


@pytest.mark.parametrize("seed", range(4))
def test_rows_equal_an_independent_reading(seed, tmp_path):
    check_random_files(seed, tmp_path)


@pytest.mark.parametrize("seed", range(3))
def test_packed_tokens_equal_those_of_the_token_files(seed, tmp_path):
    check_random_token_files(seed, tmp_path)


def test_rows_under_other_ids_differ_from_an_independent_reading(tmp_path, monkeypatch):
    take_batch = exactstream.Loader.__next__

    def take_altered_batch(loader):
        batch = take_batch(loader)
        batch.rows[0] = batch.rows[-1]
        return batch

    monkeypatch.setattr(exactstream.Loader, "__next__", take_altered_batch)
    with pytest.raises(AssertionError, match="epoch=0"):
        check_random_files(0, tmp_path)
