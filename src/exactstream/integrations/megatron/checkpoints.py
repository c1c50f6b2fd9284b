"""Stores the loader's state inside Megatron-LM's checkpoints, and publishes them when complete."""

import shutil
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

import torch
from megatron.training import checkpointing, training
from megatron.training.global_vars import get_args, get_run_config, get_train_state

from exactstream.checkpoint.log import read_last_record
from exactstream.checkpoint.names import parse_record_number
from exactstream.errors import ConfigurationError
from exactstream.integrations.trainers.attributes import override_attribute
from exactstream.integrations.trainers.model_directory import (
    ModelDirectory,
    fence_directories,
    restore_replaced_models,
)
from exactstream.integrations.trainers.model_files import list_directory, sync_model
from exactstream.integrations.trainers.saved_models import find_saved_model
from exactstream.integrations.trainers.trainer_state import (
    get_checkpoint_store,
    mark_model_saved,
    run_in_first_process,
)
from exactstream.loader import Loader
from exactstream.runtime.state_dict import create_state_dict

State = dict[str, Any]

# Megatron would take an iteration's directory with an `mp_rank_00` for its legacy format.
_STATE_DIRECTORY_NAME = "exactstream"
_STATE_FILE_NAME = "train_dataloader_dprank000.pt"
# Megatron stores its arguments with every model. Before checkpoint format 4, they lack this one.
_STATE_ARGUMENT = "exactstream_state"
_PROGRESS_LOG_NAME = "progress.txt"


class MegatronCheckpoints:
    """Applies the rules of `trainer_state` to one call of `pretrain`, in every process."""

    def __init__(self) -> None:
        self.is_intercepting = False
        self._loaded_states: dict[int | None, State] = {}  # By iteration. One may be a teacher's.
        self._state_directory = Path()
        self._loader: Loader | None = None  # Only in process 0.
        self._save_state: Callable[[], State | None] | None = None
        self._directories: dict[bool, ModelDirectory] = {}  # By whether it is the persistent one.

    @contextmanager
    def intercept_calls(self) -> Iterator[None]:
        """Megatron asks for the loader's state only after it has overwritten a model."""
        load = partial(self._observe_load, checkpointing._load_base_checkpoint)
        save = partial(self._save_model, training.save_checkpoint)
        with (
            override_attribute(checkpointing, "_load_base_checkpoint", load),
            override_attribute(checkpointing, "save_checkpoint", save),
            override_attribute(training, "save_checkpoint", save),  # It has imported that name.
            override_attribute(self, "is_intercepting", True),
        ):
            yield

    @property
    def is_explicit(self) -> bool:
        """Whether the user has named the iteration that Megatron has loaded."""
        settings = get_run_config().checkpoint
        return get_train_state().iteration in (settings.ckpt_step, settings.override_ckpt_iteration)

    def read_state(self) -> State | None:
        """Return the loader state of the model that Megatron has loaded, or None at iteration 0."""
        config, iteration = get_run_config(), get_train_state().iteration
        self._state_directory = _configure_state_directories(config)
        if not iteration:
            return None
        state = self._loaded_states.get(iteration)
        if state := state or _find_state(self._state_directory, iteration):
            return dict(state)
        raise ConfigurationError(
            f"Megatron resumes at iteration {iteration}, but {self._state_directory}/"
            f"{_get_name(iteration)}/*/{_STATE_FILE_NAME} does not exist. To start the data at "
            "step 0 with these weights, pass --finetune"
        )

    def start_run(
        self, loader: Loader | None, state: State | None, save_state: Callable[[], State | None]
    ) -> None:
        """Call this once `loader` has resumed from `state`."""
        self._save_state = save_state
        run_in_first_process(partial(self._take_over_models, loader, state))

    def _take_over_models(self, loader: Loader | None, state: State | None) -> None:
        assert loader
        self._loader, settings = loader, get_run_config().checkpoint
        paths = _list_model_directories(settings.save, settings)
        self._directories = {key: ModelDirectory(path, loader) for key, path in paths.items()}
        for directory in self._directories.values():
            directory.fence_earlier_runs()
        if not (state and settings.load):
            return
        iteration = settings.ckpt_step or _read_tracked_iteration(settings.load)
        if iteration == get_train_state().iteration:
            mark_model_saved(loader, state, Path(settings.load, _get_name(iteration)))
        elif fallback_state := _find_state(self._state_directory, iteration):
            # The loaded model is non-persistent, so a restart can fall back to the other.
            loader.mark_state_saved(min(state, fallback_state, key=lambda entry: entry["step"]))
        elif not iteration and not _has_saved_model(loader):
            loader.mark_state_saved(create_state_dict(None))  # It can fall back to step 0.

    def _observe_load(self, load: Any, load_dir: str | None, *args: Any, **kwargs: Any) -> Any:
        # `--use-checkpoint-args` loads before the run's configuration exists.
        settings = kwargs.get("checkpoint") or get_run_config().checkpoint
        for directory in _list_model_directories(load_dir, settings).values():
            restore_replaced_models(directory)
        result = load(load_dir, *args, **kwargs)
        if state := getattr((result[0] or {}).get("args"), _STATE_ARGUMENT, None):
            self._loaded_states[result[0].get("iteration")] = state
        return result

    def _save_model(self, save: Any, iteration: int, *args: Any, **kwargs: Any) -> None:
        if self._save_state is None:  # A conversion before the training.
            save(iteration, *args, **kwargs)
            return
        own_state, config = self._save_state(), get_run_config()
        is_persistent = not kwargs.get("non_persistent_ckpt")
        directory = None if config.train.freeze_all_layers else self._directories.get(is_persistent)

        def prepare_save() -> tuple[State, Path | None]:
            assert own_state
            return own_state, directory.get_staging_directory(own_state) if directory else None

        state, staging_directory = run_in_first_process(prepare_save)
        notify_saved = kwargs.get("on_saved")

        def finish_save() -> None:
            run_in_first_process(partial(self._publish_model, is_persistent, iteration, state))
            if notify_saved:
                notify_saved()

        with ExitStack() as overrides:
            setattr(get_args(), _STATE_ARGUMENT, state)
            overrides.callback(delattr, get_args(), _STATE_ARGUMENT)
            if staging_directory:
                kwargs |= {"save": str(staging_directory), "on_saved": finish_save}
            if staging_directory and not is_persistent:
                name = "non_persistent_global_ckpt_dir"
                overrides.enter_context(override_attribute(config.checkpoint, name, kwargs["save"]))
            save(iteration, *args, **kwargs)

    def _publish_model(self, is_persistent: bool, iteration: int, state: State) -> None:
        assert self._loader
        settings, directory = get_run_config().checkpoint, self._directories[is_persistent]
        staging_directory, name = directory.get_staging_directory(state), _get_name(iteration)
        if (log_path := staging_directory / _PROGRESS_LOG_NAME).exists():
            with Path(settings.save, _PROGRESS_LOG_NAME).open("ab") as log:
                log.write(log_path.read_bytes())
            log_path.unlink()
        if (state_path := Path(get_args().dataloader_save, name)).exists():
            sync_model(state_path)
        previous = _read_tracked_iteration(directory.path)
        trackers = [path.name for path in list_directory(staging_directory) if path.name != name]
        directory.publish_entries(staging_directory, name, *trackers)

        # Megatron has applied its own retention only to the staging directory.
        expired_names = []
        if is_persistent:
            mark_model_saved(self._loader, state, directory.path / name)
            interval = settings.save_retain_interval
            if interval and _is_previous_expired(directory.path, previous, iteration, interval):
                expired_names = [_get_name(previous)]
        else:
            names = {path.name for path in directory.path.glob("iter_*")}
            expired_names = sorted(names - {name, _get_name(previous)})
        if expired_names:
            trash_directory = directory.move_to_trash(expired_names)
            threading.Thread(target=shutil.rmtree, args=(trash_directory, True)).start()


def restore_models(loader: Loader) -> None:
    """Restore a rollback's target that a killed run has replaced."""
    settings = get_run_config().checkpoint
    fence_directories(_list_model_directories(settings.save, settings).values(), loader)


def _has_saved_model(loader: Loader) -> bool:
    last = read_last_record(store := get_checkpoint_store(loader))
    return last is not None and find_saved_model(store, last) is not None


def _list_model_directories(root: str | None, settings: Any) -> dict[bool, Path]:
    """Return the directories of `--save` or `--load`, by whether their models are persistent."""
    paths = {True: Path(root)} if root else {}
    if root and settings.non_persistent_ckpt_type == "global":
        default_path = Path(root, checkpointing._NON_PERSISTENT_CKPT_SUBDIR)
        paths[False] = Path(settings.non_persistent_global_ckpt_dir or default_path)
    return paths


def _is_previous_expired(directory: Path, previous: int, iteration: int, interval: int) -> bool:
    is_expired = checkpointing._should_delete_previous_checkpoint(previous, iteration, interval)
    return is_expired and not (directory / _get_name(previous)).is_symlink()


def _get_name(iteration: int) -> str:
    return f"iter_{iteration:07d}"


def _read_tracked_iteration(directory: str | Path) -> int:
    """Return 0 if there is none. Megatron's own function is a collective operation."""
    with suppress(FileNotFoundError):
        text = Path(checkpointing.get_checkpoint_tracker_filename(str(directory))).read_text()
        return int(text) if text.strip().isdecimal() else 0
    return 0


def _configure_state_directories(config: Any) -> Path:
    """Make Megatron save the loader's states, and return the directory to load a state from."""
    settings, checkpoint = config.data.dataloader, config.checkpoint
    default_directory = checkpoint.save and str(Path(checkpoint.save, _STATE_DIRECTORY_NAME))
    directory = getattr(settings, "dataloader_save", None) or default_directory
    # Megatron-LM 0.21 reads the arguments. Later versions read the configuration.
    get_args().dataloader_save = settings.dataloader_save = directory
    if directory == default_directory:
        directory = Path(checkpoint.load or "", _STATE_DIRECTORY_NAME)
    return Path(getattr(settings, "dataloader_load", None) or directory)


def _find_state(state_directory: Path, iteration: int) -> State | None:
    """The subdirectory's name depends on the pipeline size, so several runs may have left one."""
    paths = [p / _STATE_FILE_NAME for p in list_directory(state_directory / _get_name(iteration))]
    files = (torch.load(path, weights_only=True) for path in paths if path.exists())
    states: list[State] = [file["dataloader_state_dict"] for file in files]
    return max(states, key=lambda s: parse_record_number(s["checkpoint_id"]) or 0, default=None)
