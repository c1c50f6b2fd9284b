"""Classification and credential-free description of obstore's exceptions.

obstore exposes the HTTP status and the server's error code only in the text of an exception.
tests/storage/test_error_text.py provokes these errors, and fails if their text changes.
"""

import re
from collections.abc import Iterable

from obstore.exceptions import GenericError, InvalidPathError

_ABSENT_OBJECT_CODES = ("NoSuchKey", "BlobNotFound", "PathNotFound")
_TRANSIENT_CODE_PATTERN = (
    r"\w*Throttl\w*|SlowDown\w*|TooManyRequests\w*|(Request|Bandwidth)LimitExceeded"
    r"|RequestTimeout\w*|PriorRequestNotComplete|IncompleteBody|IDPCommunicationError"
    r"|InternalError|ServiceUnavailable|OperationAborted|XMinio(ServerNotInitialized|BackendDown)"
    # STS also sends this if it cannot fetch the identity provider's keys. AWS's Go SDK retries it.
    r"|InvalidIdentityToken"
    # The response to an upload's completion was lost, or a gateway answered for one of its parts.
    r"|NoSuchUpload|InvalidPart|InvalidBlockList"
)
_EXPIRED_CREDENTIAL_CODES = ("ExpiredToken", "TokenRefreshRequired")
_REJECTED_CREDENTIAL_CODES = (
    *_EXPIRED_CREDENTIAL_CODES,
    "AuthenticationFailed",
    "InvalidAccessKeyId",
    "InvalidToken",
    "InvalidTokenId",
    "RequestTimeTooSkewed",  # The process was paused between signing and sending.
    "SignatureDoesNotMatch",
)
# The STS codes and exception types that mean a misconfigured profile or a missing login.
_PERMANENT_PROFILE_CAUSE_PATTERN = (
    r"\((AccessDenied\w*|ValidationError|InvalidClientTokenId|SignatureDoesNotMatch|\w*SSO\w*"
    r"|(FileNotFound|Permission|Key|InvalidConfig|InfiniteLoopConfig|ParamValidation"
    r"|NoCredentials|PartialCredentials|TokenRetrieval)Error|MissingDependencyException)\)$"
)
_TRANSIENT_CLIENT_STATUSES = (408, 409, 425, 429, 499)
_PERMANENT_SERVER_STATUSES = (501, 505, 507)
_TLS_FAILURE_PATTERN = r"InvalidCertificate|InvalidMessage"
_PERMANENT_CAUSE_PATTERN = (
    rf"{_TLS_FAILURE_PATTERN}|BareRedirect|kind: Builder|kind: Redirect"
    r"|Missing(ContentLength|Etag|LastModified)|NotPartial|StartTooLarge|InvalidPropFind"
)
_METADATA_SERVICE_PATTERN = r"/latest/(api/token|meta-data/)|/computeMetadata/|/metadata/identity/"


def get_http_status(error: Exception) -> int | None:
    match = re.search(r"non-2xx status code: (\d{3})", str(error))
    return int(match[1]) if match else None


def get_retry_after(error: Exception) -> float | None:
    """Return the seconds of the header, which only `convert_errors` puts into an exception."""
    match = re.search(r"\(Retry-After: (\d+\.\d+)\)$", str(error))
    return float(match[1]) if match else None


def get_error_code(error: Exception) -> str | None:
    """Return the code in the XML error body of S3, GCS or Azure, or of one key of a deletion."""
    pattern = r"<Code>([\w.]+)</Code>|DeleteObjects request failed for key .*\(code: ([\w.]+)\)"
    match = re.search(pattern, str(error))
    return match[1] or match[2] if match else None


def is_missing_bucket_error(error: Exception) -> bool:
    return get_error_code(error) in ("NoSuchBucket", "ContainerNotFound")


def is_absent_object_error(error: Exception) -> bool:
    """Return whether a bucket reported an absent object.

    Status 404 is not enough: a missing bucket and a gateway without a backend also answer 404.
    """
    return isinstance(error, FileNotFoundError) and get_error_code(error) in _ABSENT_OBJECT_CODES


def is_range_error(error: Exception) -> bool:
    """Return whether a requested range starts at or after the end of the object."""
    return get_http_status(error) == 416 or "StartTooLarge" in str(error)


def is_timeout_error(error: Exception) -> bool:
    return "TimedOut" in str(error)


def is_expired_credential_error(error: Exception) -> bool:
    return get_error_code(error) in _EXPIRED_CREDENTIAL_CODES


def is_rejected_credential_error(error: Exception) -> bool:
    """Return whether authentication failed, as opposed to a permission being absent."""
    return get_http_status(error) == 401 or get_error_code(error) in _REJECTED_CREDENTIAL_CODES


def is_credential_source_error(error: Exception, bucket: str) -> bool:
    """Return whether fetching credentials failed, so that no request was sent to `bucket`."""
    if _get_profile_failure(error) or _is_token_request_error(error):
        return True
    # obstore does not label the requests to AWS credential services.
    request = re.match(r"Generic S3 error: Error performing [A-Z]+ (\S+) in ", str(error))
    return bool(request and not re.search(rf"/{re.escape(bucket)}([./?]|$)", request[1]))


def is_gateway_error(error: Exception) -> bool:
    """Return whether something other than the store answered: a store sends an error code."""
    if (status := get_http_status(error)) is None:
        return bool(re.search(_TLS_FAILURE_PATTERN, str(error)))
    return status in (400, 403, 404, 421) and get_error_code(error) is None


def is_error_page(error: Exception, service: str) -> bool:
    """Return whether a response with status 200 lacked what `service` always sends."""
    patterns = dict.fromkeys(
        ["s3", "azure"], r"Missing(ContentLength|Etag|LastModified)|NotPartial"
    )
    patterns["gcs"] = r"Missing(Etag|LastModified)"  # See `explain_gcs_error` for the others.
    return service in patterns and bool(re.search(patterns[service], str(error)))


def is_transient_error(error: Exception) -> bool:
    """Return whether to retry `error` even if no request has succeeded yet."""
    if profile_failure := _get_profile_failure(error):
        return not re.search(_PERMANENT_PROFILE_CAUSE_PATTERN, profile_failure)
    status, code = get_http_status(error), get_error_code(error)
    if status is None and code is None:
        is_permanent = re.search(_PERMANENT_CAUSE_PATTERN, str(error))
        return isinstance(error, GenericError) and not is_permanent
    if status and status >= 500:
        return status not in _PERMANENT_SERVER_STATUSES
    if status in (404, 410) and _is_token_request_error(error):
        return "MicrosoftAzure" in str(error)  # Its metadata service is being updated.
    is_transient_code = re.fullmatch(_TRANSIENT_CODE_PATTERN, code or "")
    return status in _TRANSIENT_CLIENT_STATUSES or bool(is_transient_code)


def explain_gcs_error(error: Exception) -> str | None:
    """Return the cause and remedy of a GCS failure whose own text names neither."""
    text = str(error)
    if "MissingContentLength" in text or "NotPartial" in text:
        return (
            "GCS sent no Content-Length or ignored Range, as it does for an object with "
            "Content-Encoding: gzip; remove that metadata with "
            "`gcloud storage objects update --clear-content-encoding`, and end the name with .gz"
        )
    if match := re.search(r"unknown variant `(\w+)`|missing field `private_key`", text):
        file_type = f"has the type {match[1]}" if match[1] else "has no private_key"
        return (
            f"the credential file {file_type}; federated and impersonated credentials are not "
            "supported: use a service account key, the instance's service account, or HMAC keys "
            "with an s3:// URL and the endpoint https://storage.googleapis.com"
        )
    return None


def describe_error(error: Exception, secrets: Iterable[str]) -> str:
    """Return one line without request URLs and response bodies, which can hold credentials."""
    if profile_failure := _get_profile_failure(error):
        return f"{profile_failure}; `aws configure export-credentials` shows the full error"
    text = str(error)
    if status := re.search(r"non-2xx status code: (\d{3}[A-Za-z ]*)", text):
        code = get_error_code(error)
        description = f"HTTP {status[1].strip()}" + (f" ({code})" if code else "")
    else:
        summary, _, details = text.partition("\n\nDebug source:")
        causes = re.findall(r'message: "(.*)"|error: "(.*)"|(TimedOut|InvalidCertificate)', details)
        description = summary + (f" ({''.join(causes[-1])})" if causes else "")
        description = re.sub(r"^.*Error performing \w+ \S+ in .*? - ", "", description)
        description = re.sub(r"\w+://\S+", "<URL>", description)
        for secret in secrets:
            description = description.replace(secret, "<redacted>")
    if re.search(_METADATA_SERVICE_PATTERN, text):
        return (
            "no credentials are configured (set skip_signature for a public bucket), "
            f"and the instance metadata service failed: {description}"
        )
    if "UnknownIssuer" in text:
        description += "; name the CA certificates in SSL_CERT_FILE, or in AWS_CA_BUNDLE for S3"
    if isinstance(error, InvalidPathError):
        description += (
            "; obstore cannot list a prefix with such a key: rename that object, or list the "
            "files to index with paths (--paths-from)"
        )
    if "PROPFIND" in text or "InvalidPropFind" in text:
        description += "; listing an HTTP location requires a WebDAV server"
    return " ".join(description.split())


def _get_profile_failure(error: Exception) -> str | None:
    """Return the message of the `ProfileCredentialError` that caused `error`."""
    match = re.search(r"credential provider: ProfileCredentialError: (.*)", str(error))
    return match[1] if match else None


def _is_token_request_error(error: Exception) -> bool:
    return "Error performing token request" in str(error)
