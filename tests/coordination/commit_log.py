"""Builds checkpoint locations with the real `RunLog`, without a corpus."""

import secrets

from msgspec.structs import replace

from exactstream.checkpoint.bad_rows import encode_bad_rows
from exactstream.checkpoint.run_log import RunLog, RunLogSettings
from exactstream.order.resume import create_initial_state
from exactstream.order.settings import JobSettings, SourceSettings
from exactstream.order.state import BadRow, SourceCursors

JOB = JobSettings((SourceSettings("default", "fingerprint", 1000),), 4, 4)


def create_run_log(store, *, launch_time=0.0, world_size=1, retained_count=None, supersede=False):
    writer_id = secrets.token_hex(16)
    log_settings = RunLogSettings(
        JOB, world_size, writer_id, launch_time, None, retained_count, supersede=supersede
    )
    return RunLog(store, log_settings)


def start_run(store, **arguments):
    run_log = create_run_log(store, **arguments)
    run_log.start_run(run_log.read_resume_point())
    run_log.maintain_location()
    return run_log


def create_state(step):
    cursors = [SourceCursors([step] * 4, [0] * 4)]
    return replace(create_initial_state(JOB), step=step, slot=4 * step, cursors=cursors)


def commit_step(run_log, step):
    """Commit a checkpoint that lists one bad row, whose ID is `step`."""
    chunks = encode_bad_rows([BadRow("data", step, step, 0, "decode", "ValueError", "")])
    entry = run_log.commit_checkpoint(create_state(step), "null", chunks)
    run_log.maintain_location()
    return entry
