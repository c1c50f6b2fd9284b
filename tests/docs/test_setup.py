"""The scripts behind the README's set-up commands."""

import shutil
import subprocess
import sys

ABORTING_LIBRARY = """
import atexit, os
from unittest.mock import AsyncMock, Mock

solve, install, VirtualPackage = AsyncMock(), AsyncMock(), Mock()
atexit.register(os._exit, 134)
"""


def test_minio_installer_survives_an_abort_during_finalization(tmp_path, pytestconfig):
    (directory := tmp_path / "scripts").mkdir()
    script = shutil.copy(pytestconfig.rootpath / "scripts/install_minio.py", directory)
    (directory / "rattler.py").write_text(ABORTING_LIBRARY)
    result = subprocess.run([sys.executable, script], capture_output=True, text=True)
    assert (result.returncode, result.stderr.split()[0]) == (0, "Installing")


def test_quick_subset_names_existing_paths(pytestconfig):
    names = (pytestconfig.rootpath / "tests/quick.txt").read_text().split()
    assert names
    assert [name for name in names if not (pytestconfig.rootpath / name).exists()] == []
