"""A child process runs a transform as the trainer's interpreter would."""

import subprocess
import sys

import pytest

from exactstream import build_index

TRAINER = """
import sys, warnings
from exactstream import Loader, LoaderOptions, TransformFactory, TransformOptions

def describe_interpreter(_):
    warnings.warn("harmless", UserWarning)
    flags = sys.flags
    return flags.optimize, flags.utf8_mode, flags.int_max_str_digits

warnings.filterwarnings("ignore", "harmless")
exec(sys.argv[2])
options = LoaderOptions(transform=TransformOptions(process_count=2))
factory = TransformFactory(lambda: describe_interpreter)
with Loader(sys.argv[1], global_batch_size=1, transform=factory, options=options) as loader:
    print(next(loader).rows == [describe_interpreter(None)])
"""


@pytest.mark.parametrize(
    ("flags", "statement"),
    [
        (["-O", "-Werror::UserWarning", "-Xutf8", "-Xint_max_str_digits=5000"], ""),
        ([], "sys.path.append(None)"),
    ],
    ids=["flags", "None in sys.path"],
)
def test_a_child_has_the_flags_and_the_valid_paths_of_the_trainer(tmp_path, flags, statement):
    (tmp_path / "data").mkdir()
    (tmp_path / "data/rows.jsonl").write_text('{"id": 0}\n')
    build_index(tmp_path / "data", tmp_path / "index", process_count=1)
    command = [sys.executable, *flags, "-c", TRAINER, tmp_path / "index", statement]
    assert subprocess.check_output(command) == b"True\n"
