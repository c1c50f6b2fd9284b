import sys

import pytest

from tests.integrations.jobs import create_corpus

if sys.version_info >= (3, 15):  # The pinned torch has no wheel for it.
    collect_ignore = [
        f"test_{name}.py"
        for name in (
            "checkpointer",
            "examples",
            "huggingface",
            "huggingface_inputs",
            "lightning",
            "packed_collator",
            "pytorch",
            "row_counts",
        )
    ]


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
