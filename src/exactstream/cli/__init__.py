"""The `exactstream` command.

Each subcommand is a module with `add_arguments(parser)` and `run_command(arguments)`. Only the
chosen one is imported, because a worker's import time is part of every resume.
"""

import argparse
import os
import signal
import sys
from collections.abc import Sequence
from importlib import import_module

from exactstream import __version__
from exactstream.cli.output import print_error
from exactstream.errors import ExactStreamError

ERROR_EXIT_CODE = 2

COMMAND_SUMMARIES = {
    "demo": "run one epoch through bad rows, kills and resizes, then verify it",
    "index": "build the index of a corpus",
    "compile-exclusions": "compile a long list of row IDs for excluded_row_ids",
    "remove-copies": "delete an index's copies of files that were taken down",
    "plan": "estimate steps, epochs, balance, memory and resume reads for given worker counts",
    "run": "start several `consume` workers on this machine",
    "consume": "run one worker that logs what it receives",
    "verify": "check the logs of `consume` against the data files",
    "serve": "lend this machine's CPUs to a running elastic job",
    "status": "show where a job is and which ranks delay it",
    "set-weights": "change the weights of a running mixture",
    "report": "write an HTML page with a job's timeline",
    "checkpoints": "list the saved checkpoints",
    "rollback": "make an older checkpoint the latest",
    "fork": "start an independent job from a checkpoint",
    "bad-rows": "list, summarize or export the bad rows",
    "show": "show a row and whether it fails, or the rows of a step",
}


def build_parser(selected_command: str | None) -> argparse.ArgumentParser:
    """Return the parser, with the arguments of `selected_command` only."""
    parser = argparse.ArgumentParser(
        prog="exactstream",
        description="A streaming data loader that skips bad rows and resumes exactly.",
    )
    parser.add_argument("--version", action="version", version=f"%(prog)s {__version__}")
    subparsers = parser.add_subparsers(dest="command", required=True, metavar="COMMAND")
    for command, summary in COMMAND_SUMMARIES.items():
        subparser = subparsers.add_parser(command, help=summary, allow_abbrev=False)
        if command == selected_command:
            module = import_module(f"{__name__}.{command.replace('-', '_')}")
            subparser.description = module.__doc__
            module.add_arguments(subparser)
            subparser.set_defaults(run_command=module.run_command)
    return parser


def main(argv: Sequence[str] | None = None) -> int:
    """Run one command and return its exit code: 0 success, 1 a failed check, 2 an error."""
    # Importing NumPy otherwise starts a spinning OpenBLAS thread on each core. No command uses it.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    argv = sys.argv[1:] if argv is None else list(argv)
    arguments = build_parser(argv[0] if argv else None).parse_args(argv)
    arguments.argv = argv[1:]
    try:
        exit_code: int = arguments.run_command(arguments)
        sys.stdout.flush()
    except BrokenPipeError:
        # The reader of stdout exited, as `head` does. Avoid a second error at interpreter exit.
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        return 128 + signal.SIGPIPE
    except (ExactStreamError, OSError) as error:
        print_error(f"exactstream {arguments.command}: error: {error}")
        return ERROR_EXIT_CODE
    except KeyboardInterrupt:
        return 128 + signal.SIGINT
    return exit_code
