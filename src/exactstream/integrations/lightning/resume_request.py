"""Intercepts how `Trainer.fit` selects its checkpoint, for which Lightning has no hook."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any

from lightning.pytorch import Trainer

from exactstream.integrations.lightning.model_paths import (
    COMPLETION_FILE_NAMES,
    find_remote_last_file,
    get_local_path,
    is_partial_model,
    list_directories,
)
from exactstream.integrations.trainers.attributes import override_attribute
from exactstream.integrations.trainers.model_directory import restore_replaced_models
from exactstream.integrations.trainers.trainer_state import run_in_first_process


class ResumeRequest:
    """Observes the arguments of the `Trainer.fit` call that is about to select its checkpoint.

    Attributes:
        is_explicit: Whether the user has named the file.
        path: The argument `ckpt_path`.
        asks_for_last: Whether `ckpt_path` is "last".
        weights_only: The argument of that name.
        is_data_setup_early: Whether Lightning is iterating the data before its fit loop, as for
            `estimated_stepping_batches`. The loop and the optimizers are not restored yet.
        is_setting_up: Whether `fit` is running its setup hooks and tuners, which precede the
            restore of `global_step`.
        is_outside_loop: Whether `fit` is running, but neither its own fit loop nor a tuner's.
        restart_loop: Called once between the fit loop's data setup and its start.
    """

    def __init__(self, trainer: Trainer) -> None:
        self.is_explicit, self.asks_for_last = True, False
        self.path: Any = None
        self.weights_only: bool | None = None
        self.is_data_setup_early = self.is_setting_up = self.is_outside_loop = False
        self.restart_loop: Callable[[], None] | None = None
        connector = trainer._checkpoint_connector
        select_path, run_trainer, overrides = connector._select_ckpt_path, trainer._run, ExitStack()

        def observe_selection(function: Any, path: Any, **kwargs: Any) -> Any:
            self.is_explicit = connector._user_managed or path not in (None, "last", "hpc")
            self.path, self.asks_for_last = path, path == "last"
            directories = list_directories(trainer) if self.asks_for_last else []
            for directory in filter(None, map(get_local_path, directories)):
                restore_replaced_models(directory)
            if path and self.is_explicit and (local_path := get_local_path(path)):
                restore_replaced_models(local_path.parent)
            remote_path = self.asks_for_last and find_remote_last_file(trainer)
            return select_path(function, remote_path or path, **kwargs)

        def restore_whole_model(restore: Any, path: Any = None, *args: Any, **kwargs: Any) -> None:
            # Until the process group exists, another process can still be restoring the model.
            is_sharded = type(trainer.strategy).save_checkpoint in COMPLETION_FILE_NAMES
            if (
                self.asks_for_last
                and is_sharded
                and run_in_first_process(lambda: path and is_partial_model(trainer, path))
            ):
                path = None  # The data module then loads the recorded model.
            restore(path, *args, **kwargs)

        def observe_run(*args: Any, **kwargs: Any) -> Any:
            overrides.close()
            self.weights_only = kwargs.get("weights_only")
            name = "_restore_modules_and_callbacks"
            restore = partial(restore_whole_model, getattr(connector, name))
            with self._observe_data_setup(trainer), override_attribute(connector, name, restore):
                return run_trainer(*args, **kwargs)

        overrides.enter_context(
            override_attribute(connector, "_select_ckpt_path", observe_selection)
        )
        overrides.enter_context(override_attribute(trainer, "_run", observe_run))

    @contextmanager
    def _observe_data_setup(self, trainer: Trainer) -> Iterator[None]:
        loop, run_stage = trainer.fit_loop, trainer._run_stage
        set_up_data, run_loop = loop.setup_data, loop.run

        def set_up_data_early() -> None:
            with override_attribute(self, "is_data_setup_early", True):
                set_up_data()

        def run_with_new_iterator() -> None:
            loop._combined_loader = None
            with (
                override_attribute(loop, "setup_data", set_up_data),
                override_attribute(self, "is_outside_loop", False),
            ):
                set_up_data()  # This opens the loader, which can restore another checkpoint.
                restart_loop, self.restart_loop = self.restart_loop, None
                if restart_loop:
                    restart_loop()
                run_loop()
            if self.is_setting_up:  # A tuner that reaches the loader's end must not stop `fit`.
                trainer.should_stop = False

        def run_after_setup() -> Any:
            self.is_setting_up = False
            return run_stage()

        with (
            override_attribute(self, "is_setting_up", True),
            override_attribute(self, "is_outside_loop", True),
            override_attribute(trainer, "_run_stage", run_after_setup),
            override_attribute(loop, "setup_data", set_up_data_early),
            override_attribute(loop, "run", run_with_new_iterator),
        ):
            yield
