"""The exceptions that exactstream raises."""

import re

# In each pattern, group 1 is the text before the secret. All match in linear time.
_LOCATION_SECRET_PATTERNS = (
    # An Azure URL has its container before the "@".
    re.compile(r"(://)(?![\w$-]+@\w+\.(?:dfs|blob)\.core\.windows\.net)[^\s/]+(?=@)"),
    re.compile(r"(://)[^\s/:@]+:(?!\d+/)[^\s:@]+(?=@)"),  # A password with a slash.
    re.compile(r"(=\d+=)[0-9a-f]{32}(?==)"),  # The join token in the name of a published address.
)
_SECRET_PATTERNS = (
    *_LOCATION_SECRET_PATTERNS,
    re.compile(
        r"((?:signature|\bsig|credential|secret|passw(?:or)?d|(?:access|account|api|secret)"
        r"[_-]?key(?:[_-]?id)?|(?:[?&;]|(?:access|auth|hf|id|refresh|security|session)[_-]?)token"
        r"|[?&;](?:key|auth|jwt|pwd))(?:=|%3D)['\"]?)[^\s&;'\"]+",
        re.IGNORECASE,
    ),
    re.compile(r"(authorization['\"]?: ['\"]?(?:bearer|basic) )[^\s'\"]+", re.IGNORECASE),
)
_PARAMETER_PATTERN = re.compile(r"[?;]\S+")  # A query, or the rest of a connection string.
_URL_PATTERN = re.compile(r"https?://[^\s'\"]+", re.IGNORECASE)


class ExactStreamError(Exception):
    """Base class of every error that exactstream raises on purpose. No message has a secret."""

    def __init__(self, *args: object) -> None:
        super().__init__(*(redact_locations(a) if isinstance(a, str) else a for a in args))


class ConfigurationError(ExactStreamError, ValueError):
    """An argument is invalid, or differs from the checkpoint's or from another rank's."""


class StorageError(ExactStreamError, OSError):
    """A store failed after all retries, or lacks a required capability."""


class DataError(ExactStreamError):
    """A data file or an index is damaged, or a data file changed after indexing."""


class TransformError(ExactStreamError):
    """A transform hung, crashed, kept failing on its host, or differs between workers or runs."""


class BadRowError(ExactStreamError, ValueError):
    """A transform or a filter raises this to have its row skipped, counted and listed."""


class TooManyBadRowsError(ExactStreamError):
    """The bad rows of an epoch exceed `max_bad_row_fraction`, or every row fails."""


class CoordinationError(ExactStreamError):
    """A rank or the coordinator was unreachable until a timeout, or broke the protocol."""


class LaunchError(CoordinationError):
    """The `Loader` constructor of another worker raised, or this one missed a failed launch."""


class GroupError(CoordinationError):
    """An elastic group is incomplete, inconsistent or replaced. `join_group` recovers from it."""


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


class CheckpointLocationLostError(DamagedCheckpointError):
    """The checkpoint location was unmounted, deleted or replaced during the run."""


def get_error_type_name(error: BaseException) -> str:
    """Return the name for `find_error_type`. An internal subclass gets that of its public base."""
    bases = (base for base in type(error).__mro__ if base is not ExactStreamError)
    public_types = (base for base in bases if base is find_error_type(base.__name__))
    return next(public_types, type(error)).__name__


def find_error_type(name: str) -> type[ExactStreamError] | None:
    """Return the class of this module that another worker's message names."""
    value = globals().get(name)
    return value if isinstance(value, type) and issubclass(value, ExactStreamError) else None


def redact_secrets(text: str) -> str:
    """Replace URL credentials, signatures, tokens and keys. Call it before truncating `text`."""
    for pattern in _SECRET_PATTERNS:
        text = pattern.sub(r"\1<redacted>", text)
    return text


def redact_locations(text: str) -> str:
    """Replace the credentials of locations, but no path such as `has_secret=false/0.jsonl`.

    The query of an HTTP location is a credential, whatever its names.
    """

    def redact_query(url: re.Match[str]) -> str:
        address, _, query = url[0].partition("?")
        punctuation = query[len(query.rstrip(".,:;)]")) :]
        return f"{address}?<redacted>{punctuation}" if query != punctuation else url[0]

    for pattern in _LOCATION_SECRET_PATTERNS:
        text = pattern.sub(r"\1<redacted>", text)
    text = _PARAMETER_PATTERN.sub(lambda parameters: redact_secrets(parameters[0]), text)
    return _URL_PATTERN.sub(redact_query, text)


def describe_error(error: BaseException) -> str:
    return f"{type(error).__name__}: {format_message(error)}"


def format_message(error: BaseException) -> str:
    """Return the message of any exception as redacted text that UTF-8 can encode."""
    try:
        return redact_secrets(str(error).encode(errors="backslashreplace").decode())
    except Exception:
        return "<str() of the exception failed>"
