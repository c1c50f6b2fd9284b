import sys
from importlib.util import find_spec

import pytest

from tests.integrations.jobs import create_corpus


class ModuleWithoutPyTorch(pytest.Module):
    """Skips a module that cannot be imported, as on Python 3.15, for which torch has no wheel."""

    def collect(self):
        try:
            return super().collect()
        except self.CollectError as error:
            if not isinstance(error.__cause__, ModuleNotFoundError):
                raise
            pytest.skip(f"needs {error.__cause__.name}", allow_module_level=True)


def pytest_pycollect_makemodule(module_path, parent):
    return (
        None if find_spec("torch") else ModuleWithoutPyTorch.from_parent(parent, path=module_path)
    )


@pytest.fixture(autouse=True)
def use_loopback(monkeypatch):
    monkeypatch.setenv("EXACTSTREAM_HOST", "127.0.0.1")


@pytest.fixture(autouse=True)
def limit_torch_threads():
    """On a loaded machine, a thread per core makes the small models take minutes."""
    if torch := sys.modules.get("torch"):
        torch.set_num_threads(1)


@pytest.fixture(scope="session")
def corpus(tmp_path_factory):
    """1,153 good rows: 72 steps of 16 rows, and a last step of one."""
    return create_corpus(tmp_path_factory.mktemp("corpus"), 1177)


@pytest.fixture(scope="session")
def small_corpus(tmp_path_factory):
    """49 good rows: 3 steps of 16 rows, and a last step of one."""
    return create_corpus(tmp_path_factory.mktemp("small_corpus"), 50, seed=1)
