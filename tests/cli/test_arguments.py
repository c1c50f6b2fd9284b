"""The options that end a command before it runs."""

import pytest

from exactstream import __version__
from exactstream.cli import COMMAND_SUMMARIES, main


def test_version_needs_no_command(capsys):
    with pytest.raises(SystemExit, match="0"):
        main(["--version"])
    assert capsys.readouterr().out == f"exactstream {__version__}\n"


@pytest.mark.parametrize("command", COMMAND_SUMMARIES)
def test_every_command_prints_its_help(command, capsys):
    with pytest.raises(SystemExit, match="0"):
        main([command, "--help"])
    assert capsys.readouterr().out.startswith(f"usage: exactstream {command} ")
