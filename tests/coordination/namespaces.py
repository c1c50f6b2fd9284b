"""Linux namespaces, which stand for containers and for machines with a network of their own."""

import os
import shutil
import subprocess

import pytest


def create_unshare_command(*options):
    """Return the prefix of a command that runs in new namespaces, or skip the test."""
    command = ["unshare", *["--map-root-user"] * bool(os.geteuid()), *options]
    if not shutil.which("unshare") or subprocess.run([*command, "true"]).returncode:
        pytest.skip(f"this test needs the permission to run `{' '.join(command)}`")
    return command
