"""A launch whose first process is paused, or denied access, while it saves a model."""

import errno
import os
import signal
import sys
from dataclasses import dataclass
from operator import itemgetter
from pathlib import Path

from torch.distributed.checkpoint import filesystem

from exactstream import Loader, LoaderOptions, PackingOptions, StorageOptions
from tests.integrations.row_counts.launch import Launch
from tests.integrations.token_counts.launch import GLOBAL_BATCH_SIZE, SEQUENCE_LENGTH


@dataclass
class FaultyLaunch(Launch):
    """Attributes:

    fault: It strikes process 0 at the launch's first save. One of `pause_before_save`,
        `pause_before_write`, `pause_before_rename`, `pause_before_upload`, `kill_before_rename`,
        `kill_after_rename` and `deny_writes`, or a function to call.
    load_step: The trainer's step of the model to load, instead of the last one.
    """

    is_packed: bool = False
    retained_count: int | None = None
    fault: object = None
    load_step: int | None = None

    def create_loader(self, **arguments):
        if self.is_packed:
            packing = PackingOptions(SEQUENCE_LENGTH, None)
            arguments |= {"transform": itemgetter("tokens"), "packing": packing}
        else:
            arguments["transform"] = lambda row: row["text"] and row["id"]
        if arguments.setdefault("checkpoint_location", self.directory / "data"):
            arguments["supersede"] = True
        options = LoaderOptions(
            retained_checkpoint_count=self.retained_count,
            storage=StorageOptions(retry_timeout_seconds=5 if callable(self.fault) else 600),
        )
        return Loader(
            self.index_location, global_batch_size=GLOBAL_BATCH_SIZE, options=options, **arguments
        )

    def start_step(self, batch, signals_all_ranks=False):
        super().start_step(batch, signals_all_ranks)
        if self.fault and self.rank == 0 and self._started_step_count == self.save_interval:
            if callable(self.fault):
                self.fault()
            elif self.fault == "pause_before_save":
                self._pause_process()
            elif self.fault == "pause_before_upload":
                self._intercept_upload()
            else:
                sys.addaudithook(self._handle_file_event)

    def _intercept_upload(self):
        """The process is killed once it has uploaded its shard, and before the metadata."""

        def write_data(*arguments, write=filesystem._FileSystemWriter.write_data):
            self._pause_process()
            write(*arguments).wait()
            signal.raise_signal(signal.SIGKILL)

        filesystem._FileSystemWriter.write_data = write_data

    def _handle_file_event(self, event, arguments):
        is_write = event == "open" and arguments[2] & os.O_CREAT
        if not is_write and event not in ("os.mkdir", "os.rename"):
            return
        path, directory = Path(str(arguments[event == "os.rename"])), self.directory / "model"
        if directory not in path.parents:
            return
        if self.fault == "deny_writes":
            raise PermissionError(errno.EACCES, "injected failure", str(path))
        # The rename that makes a model visible, after any check that the run is still current.
        name = path.relative_to(directory).parts[0]
        is_published = event == "os.rename" and not name.startswith(".")
        if self.fault == "kill_after_rename":  # The replaced model is about to be deleted.
            if path.name == ".deleted":
                self._kill_process(self.fault)
            return
        if self.fault == "kill_before_rename" and is_published:
            self._kill_process(self.fault)
        if self.fault == "pause_before_write" or (self.fault and is_published):
            self._pause_process()

    def _pause_process(self):
        self.fault = None
        (self.directory / f"paused-{os.getpid()}").touch()
        signal.raise_signal(signal.SIGSTOP)
