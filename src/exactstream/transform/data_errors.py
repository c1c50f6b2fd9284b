"""Recognizes errors about a value that have an environment error's class."""

import errno
import re
import traceback
import zoneinfo
from functools import cache

from exactstream.errors import format_message

_FFMPEG_PIPE_ERROR = re.compile(
    r"(?s)File ended prematurely.{0,1000}"
    r"Error opening input file (-|pipe:0?)\.\s+Error opening input files: Input/output error"
)
_HEADER_PARSERS = {"parse_headers", "HTTPResponse.begin"}


def is_data_error(error: BaseException) -> bool:
    """Return whether only the arguments of the failed call can have caused `error`."""
    if isinstance(error, OSError) and is_truncated_media_error(error):
        return True
    if isinstance(error, OSError) and (
        error.errno == errno.ENAMETOOLONG or (error.errno == errno.EOVERFLOW and not error.filename)
    ):
        return True
    calls = [
        (str(frame.f_globals.get("__name__")), frame.f_code.co_qualname)
        for frame, _ in traceback.walk_tb(error.__traceback__)
    ]
    if isinstance(error, ImportError | FileNotFoundError | IsADirectoryError | NotADirectoryError):
        # `ZoneInfo` looks for an unknown key in the package `tzdata`.
        return ("zoneinfo._common", "load_tzdata") in calls and _has_time_zones()
    # A request enters `http.client` through a connection, and stored headers through a parser.
    entry_point = next((name for module, name in calls if module == "http.client"), None)
    module_name = type(error).__module__
    return module_name == "http.cookies" or (
        module_name == "http.client" and entry_point in _HEADER_PARSERS
    )


def is_truncated_media_error(error: BaseException) -> bool:
    """FFmpeg reports a truncated Matroska header as EIO. It has read no file in these cases."""
    if isinstance(error, OSError):
        is_from_pyav = type(error).__module__ == "av.error"
        return is_from_pyav and (error.errno, error.filename) == (errno.EIO, "<none>")
    return bool(_FFMPEG_PIPE_ERROR.search(format_message(error)))


@cache
def _has_time_zones() -> bool:
    """On a host without a time zone database, valid keys fail too."""
    return bool(zoneinfo.available_timezones())
