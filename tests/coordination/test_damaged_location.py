"""A damaged checkpoint location gives the right result or an error that names the file."""

import shutil
from itertools import combinations

import pytest

from exactstream.checkpoint.encoding import encode_object, read_object
from exactstream.checkpoint.history import (
    iterate_bad_rows,
    list_checkpoints,
    roll_back_to_checkpoint,
)
from exactstream.checkpoint.names import get_record_name
from exactstream.errors import DamagedCheckpointError
from tests.coordination.commit_log import commit_step, create_run_log, create_state, start_run

RECORD_NAMES = [get_record_name(number) for number in range(1, 6)]
# None deletes the file.
DAMAGE_FUNCTIONS = {
    "deleted": lambda data: None,
    "empty": lambda data: b"",
    "header_only": lambda data: data.partition(b"\n")[0] + b"\n",
    "truncated": lambda data: data[:-1],
    "zeroed": lambda data: bytes(len(data)),
    "appended": lambda data: data + data,
    "crlf": lambda data: data.replace(b"\n", b"\r\n"),
    "altered": lambda data: data[:-2] + b"7\n",
    "newer_version": lambda data: data.replace(b"exactstream 5", b"exactstream 6"),
    "other_type": lambda data: encode_object({"step": 0}),
}


@pytest.fixture
def entries(store):
    """Two runs, whose five records commit steps 1 to 3."""
    first_run = start_run(store)
    return [commit_step(first_run, 1), commit_step(first_run, 2), commit_step(start_run(store), 3)]


def read_resumed_state(store):
    return create_run_log(store).read_resume_point().state


def list_failing_readers(store, *damaged_names):
    """Check the result of each reader that succeeds, and the message of each that fails."""
    checks = {
        "resume": lambda: read_resumed_state(store) == create_state(3),
        "list": lambda: [c.step for c in list_checkpoints(store.location)] == [1, 2, 3],
        "bad_rows": lambda: [row.row_id for row in iterate_bad_rows(store.location)] == [1, 2, 3],
    }
    failing_readers = set()
    for reader, is_correct in checks.items():
        try:
            assert is_correct(), f"{reader} gave a wrong result after damage to {damaged_names}"
        except DamagedCheckpointError as error:
            assert any(name in str(error) for name in damaged_names)
            failing_readers.add(reader)
    return failing_readers


def map_dependent_readers(entries):
    readers = {name: {"list", "bad_rows"} for name in RECORD_NAMES}
    readers[RECORD_NAMES[-1]].add("resume")
    for entry in entries:
        readers[entry.manifest.name] = {"resume"} if entry is entries[-1] else set()
        readers[entry.bad_row_segment.name] = {"bad_rows"}
    readers[entries[-1].bad_row_segment.name].add("resume")
    return {**readers, "log-hint": set()}


@pytest.mark.parametrize("damage", DAMAGE_FUNCTIONS)
def test_damaged_file_fails_exactly_the_readers_that_need_it(store, tmp_path, entries, damage):
    for name, expected_readers in map_dependent_readers(entries).items():
        path = tmp_path / name
        original = path.read_bytes()
        path.unlink()
        if (damaged := DAMAGE_FUNCTIONS[damage](original)) is not None:
            path.write_bytes(damaged)
        elif name.startswith("bad-rows/"):
            expected_readers.add("resume")
        assert list_failing_readers(store, name) == expected_readers, name
        path.write_bytes(original)


def test_swapped_files_fail_exactly_the_readers_that_need_either(store, tmp_path, entries):
    def swap_files(first, second):
        data = first.read_bytes()
        first.write_bytes(second.read_bytes())
        second.write_bytes(data)

    readers = map_dependent_readers(entries)
    for first, second in combinations(readers, 2):
        swap_files(tmp_path / first, tmp_path / second)
        assert list_failing_readers(store, first, second) == readers[first] | readers[second]
        swap_files(tmp_path / first, tmp_path / second)


def test_resume_detects_a_change_of_any_byte_and_any_truncation(store, tmp_path, entries):
    for name in (RECORD_NAMES[-1], entries[-1].manifest.name):
        path = tmp_path / name
        original = path.read_bytes()
        for index, byte in enumerate(original):
            altered = original[:index] + bytes([byte ^ (1 << index % 8)]) + original[index + 1 :]
            for damaged in (altered, original[:index]):
                path.write_bytes(damaged)
                with pytest.raises(DamagedCheckpointError, match=name):
                    read_resumed_state(store)
        path.write_bytes(original)


@pytest.mark.parametrize("hint_number", [1, 2, 3, 4])
@pytest.mark.parametrize("deleted_name", RECORD_NAMES[:-1])
def test_stale_hint_does_not_hide_the_records_after_a_deleted_one(
    store, tmp_path, entries, hint_number, deleted_name
):
    store.write_object("log-hint", encode_object(hint_number))
    (tmp_path / deleted_name).unlink()
    assert list_failing_readers(store, deleted_name) >= {"list", "bad_rows"}


@pytest.mark.parametrize("has_hint", [True, False])
def test_deleted_log_does_not_mean_step_zero(store, tmp_path, entries, has_hint):
    shutil.rmtree(tmp_path / "log")
    if not has_hint:
        (tmp_path / "log-hint").unlink()
    assert list_failing_readers(store, *RECORD_NAMES) == {"resume", "list", "bad_rows"}


def test_deleted_final_expiry_record_is_detected(store, tmp_path, entries):
    commit_step(start_run(store, retained_count=1), 4)
    name = store.list_objects("log")[-1].name
    (tmp_path / name).unlink()
    with pytest.raises(DamagedCheckpointError, match=name):
        list_checkpoints(tmp_path)


def test_uncommitted_and_foreign_files_are_ignored(store, tmp_path, entries):
    shutil.copy(tmp_path / entries[0].manifest.name, tmp_path / "manifests/00000009-4-2-abcdef")
    (tmp_path / "log/.DS_Store").write_bytes(b"\0")
    (tmp_path / "log-hint").unlink()
    assert not list_failing_readers(store)


def test_rollback_refuses_a_damaged_checkpoint_and_recovers_an_older_one(store, tmp_path, entries):
    (tmp_path / entries[-1].manifest.name).write_bytes(b"")
    with pytest.raises(DamagedCheckpointError, match=entries[-1].manifest.name):
        roll_back_to_checkpoint(tmp_path, entries[-1].checkpoint_id)
    assert [info.name for info in store.list_objects("log")] == RECORD_NAMES
    roll_back_to_checkpoint(tmp_path, entries[1].checkpoint_id)
    assert read_resumed_state(store) == create_state(2)


@pytest.mark.parametrize("copied_record_count", range(5))
@pytest.mark.parametrize("omitted_directory", ["manifests", "bad-rows"])
def test_partial_copy_is_refused(store, tmp_path, entries, copied_record_count, omitted_directory):
    shutil.rmtree(tmp_path / omitted_directory)
    store.delete_objects(["log-hint", *RECORD_NAMES[copied_record_count:]])
    failing_readers = list_failing_readers(store, RECORD_NAMES[copied_record_count])
    assert failing_readers == {"resume", "list", "bad_rows"}


def test_kill_before_the_first_hint_needs_no_repair(store):
    run_log = create_run_log(store)
    run_log.start_run(run_log.read_resume_point())
    assert read_resumed_state(store).step == 0


def test_large_object_is_compressed_and_still_checked(store):
    data = encode_object([0] * 100_000)
    assert len(data) < 1000
    store.write_object("large", data)
    assert read_object(store, "large", list[int]) == [0] * 100_000
    store.write_object("large", data[:-1])
    with pytest.raises(DamagedCheckpointError, match="checksum"):
        read_object(store, "large", list[int])
