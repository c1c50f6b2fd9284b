"""Recognizes the exceptions with which storage and HTTP clients report a failed request.

Many derive from `Exception` alone, and a fault of their server affects only the rows that need it.
Known-good rows therefore cannot distinguish such a fault from bad data.
"""

import re
import traceback
from contextlib import suppress
from http import HTTPStatus
from operator import attrgetter
from typing import Any

# The modules of the clients' exception classes. A digit can follow, as in `urllib3` and `httpx2`.
_CLIENT_MODULE = re.compile(
    r"(adlfs|aiobotocore|aiohttp|awscrt|azure|boto|botocore|fsspec|ftplib|gcsfs|grpc|http|httpcore"
    r"|httpx|huggingface_hub|minio|multistorageclient|obstore|opendal|oss|paramiko|pycurl|redis"
    r"|pyo3_object_store|s3fs|s3torchconnector\w*|s3transfer|smart_open|urllib"
    r"|google\.(api_core|auth|cloud|resumable_media))\d?(\.|$)"
)
# These classes say that the row names an invalid or deleted object.
_ROW_ERROR_NAME = re.compile(
    r"Invalid(URL|Url\w*|PathError)|LocationValueError|NonHttpUrl\w*|ParamValidationError"
    r"|UnsupportedProtocol|DataError"
)
_MISSING_OBJECT_STATUSES = (404, 410)
_STORE_FAULT_STATUSES = (401, 403, 407, 408, 429, *range(500, 600))
_MISSING_BUCKET_PHRASE = re.compile("NoSuchBucket|ContainerNotFound|bucket does not exist")
# A gateway without a backend also answers with 404. An object store's own answer has its error code
# or, as HEAD has no body, its request ID. A web server's 404 has nothing of the kind.
_STORE_CLIENT_MODULE = re.compile(
    r"(adlfs|aiobotocore|azure|boto|botocore|gcsfs|google|minio|oss|s3fs|s3transfer)\d?(\.|$)"
)
_STORE_ANSWER_PHRASE = re.compile(
    r"NoSuch(Key|Version)|(Blob|Path)NotFound|No such object"
    r"|x-(amz|ms|oss)-request-id|x-guploader-uploadid|EntryNotFound",
    re.IGNORECASE,
)
# The native clients of PyArrow, Polars and obstore raise a plain OSError without an errno.
_NATIVE_CLIENT_PHRASE = re.compile(
    r"AWS Error|Azure Error|google::cloud::Status|Generic \w+ error|object.store error"
)
_STATUS_ATTRIBUTES = ("response.status_code", "response.status", "status_code", "status")


def is_request_error(error: BaseException, message: str) -> bool:
    """Return whether `error` is a failed request, other than one for an invalid or deleted key."""
    bases = type(error).__mro__
    is_client_class = any(_CLIENT_MODULE.match(base.__module__) for base in bases)
    status = _find_http_status(error, has_http_code=is_client_class)
    if is_client_class:
        if status in _MISSING_OBJECT_STATUSES:
            return not _reports_missing_object(error, message, status)
        return not any(_ROW_ERROR_NAME.fullmatch(base.__name__) for base in bases)
    if not isinstance(error, OSError):
        return status in _STORE_FAULT_STATUSES
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)]
    module_name = str(frames[-1].f_globals.get("__name__")) if frames else ""
    is_from_client = _CLIENT_MODULE.match(module_name) or _NATIVE_CLIENT_PHRASE.search(message)
    return bool(is_from_client) or status in _STORE_FAULT_STATUSES


def _reports_missing_object(error: BaseException, message: str, status: int) -> bool:
    """Return whether a response with status 404 or 410 is about the requested object."""
    text = f"{message} {_find_response_headers(error)}"
    if _MISSING_BUCKET_PHRASE.search(text):
        return False
    is_store = any(_STORE_CLIENT_MODULE.match(base.__module__) for base in type(error).__mro__)
    return (status == HTTPStatus.GONE and not is_store) or bool(_STORE_ANSWER_PHRASE.search(text))


def _find_response_headers(error: Any) -> dict[str, str]:
    with suppress(Exception):
        return dict(error.response["ResponseMetadata"]["HTTPHeaders"])  # botocore
    with suppress(Exception):
        return dict(error.response.headers)
    with suppress(Exception):
        return dict(error.headers)  # aiohttp
    return {}


def _find_http_status(error: Any, *, has_http_code: bool) -> int | None:
    """Google's clients name the status `code`, which has other meanings in other libraries."""
    with suppress(Exception):
        return int(error.response["ResponseMetadata"]["HTTPStatusCode"])  # botocore
    for name in _STATUS_ATTRIBUTES + ("code",) * has_http_code:
        with suppress(Exception):
            if isinstance(status := attrgetter(name)(error), int):
                return status
    return None
