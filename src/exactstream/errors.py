"""The exceptions that exactstream raises."""


class ExactStreamError(Exception):
    """Base class of every error that exactstream raises on purpose."""


class ConfigurationError(ExactStreamError, ValueError):
    """An argument is invalid, or differs from the checkpoint's or from another rank's."""


class StorageError(ExactStreamError, OSError):
    """A store failed after all retries, or lacks a required capability."""


class DataError(ExactStreamError):
    """A data file or an index is damaged, or a data file changed after indexing."""


class TransformError(ExactStreamError):
    """A transform hung, crashed its process or kept raising an environment error."""


class TooManyBadRowsError(ExactStreamError):
    """The bad rows of an epoch exceed `max_bad_row_fraction`, or every row fails."""


class CoordinationError(ExactStreamError):
    """A rank or the coordinator was unreachable until a timeout, or broke the protocol."""


class RunSupersededError(ExactStreamError):
    """A newer run or a rollback took over the checkpoint location."""


class CheckpointError(ExactStreamError):
    """A checkpoint was refused and is not saved. The message names any missing ranks."""


class CheckpointOutcomeUnknownError(CheckpointError):
    """The checkpoint may or may not be saved. `list_checkpoints` tells which."""


class RolledBackError(CheckpointError):
    """`load_state_dict` would undo a rollback. The message names the checkpoint to load."""


class DamagedCheckpointError(CheckpointError):
    """A committed log record, manifest or bad-row segment is missing or altered."""


def format_message(error: BaseException) -> str:
    """Return the message of any exception as text that UTF-8 can encode."""
    try:
        return str(error).encode(errors="backslashreplace").decode()
    except Exception:
        return "<str() of the exception failed>"
