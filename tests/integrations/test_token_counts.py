"""A sample of `python -m tests.integrations.token_counts`. Its other jobs need more packages."""

import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.packages import require_packages


@pytest.mark.skipif(sys.version_info >= (3, 13), reason="megatron-core is not in the dev extra")
@require_packages("torch")
def test_megatron_core_trains_each_token_once():
    command = [sys.executable, "-m", "tests.integrations.token_counts", "megatron-core"]
    subprocess.run([*command, "--stage-interval=25"], cwd=Path(__file__).parents[2], check=True)
