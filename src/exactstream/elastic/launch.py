"""Identifies the launch of an elastic worker, and the secret with which its peers authenticate.

A launch is live until a rollback or another launch appends a record to the commit log. That needs
no timeout, so a new worker and the survivors agree also while no coordinator exists.
"""

import hmac
import os
import secrets

import xxhash
from msgspec import Struct

from exactstream.checkpoint.log import poll_last_record
from exactstream.storage import Store

SECRET_NAME = "coordinators/secret"
_WRITER_SEPARATOR = "."


class Launch(Struct, frozen=True):
    """`secret` is the key of the handshakes with coordinators and with other workers."""

    launch_id: str
    secret: str

    def __repr__(self) -> str:
        return f"Launch({self.launch_id!r})"

    def create_writer_id(self) -> str:
        """Return a new `writer_id`, which names this launch in every record that has it."""
        return f"{secrets.token_hex(16)}{_WRITER_SEPARATOR}{self.launch_id}"


def create_group_writer_id(writer_id: str, group_number: int) -> str:
    """Return the ID for one group of a writer, so that a fence request ends only that group."""
    return writer_id.replace(_WRITER_SEPARATOR, f"{group_number:x}{_WRITER_SEPARATOR}", 1)


def parse_launch_id(writer_id: str) -> str:
    """Return the elastic launch that a record's `writer_id` names, or "" for any other writer."""
    return writer_id.partition(_WRITER_SEPARATOR)[2]


def open_launch(store: Store) -> Launch:
    """Return the launch of `EXACTSTREAM_RUN_ID`, or else the live one, or else a new one."""
    if run_id := os.environ.get("EXACTSTREAM_RUN_ID"):
        launch_id = xxhash.xxh3_64_hexdigest(os.fsencode(f"run {run_id}"))
    else:
        # Unlike the record's number, its writer stays the same while an earlier run still commits.
        writer_id = record.writer_id if (record := poll_last_record(store)) else ""
        launch_id = parse_launch_id(writer_id) or xxhash.xxh3_64_hexdigest(writer_id.encode())
    return Launch(launch_id, hmac.digest(_read_secret(store), launch_id.encode(), "sha256").hex())


def _read_secret(store: Store) -> bytes:
    """Return the location's secret. The first worker creates it."""
    try:
        return store.read_object(SECRET_NAME)
    except FileNotFoundError:
        secret = secrets.token_bytes(32)
        return (
            secret if store.create_object(SECRET_NAME, secret) else store.read_object(SECRET_NAME)
        )
