"""A loopback server with the dataset endpoints of https://huggingface.co/docs/hub/api.

Like the Hub, it paginates trees with `Link`, and redirects downloads to signed URLs of another
origin. Its one repository is private.
"""

import hashlib
import json
import re
from contextlib import contextmanager
from urllib.parse import parse_qs, quote, unquote, urlsplit

from tests.support.credential_server import run_http_server

TOKEN = "hf_testtoken0123456789"
REPOSITORY_URL = "hf://datasets/owner/corpus"
_PAGE_LENGTH = 2
_ROUTE = re.compile(r"(?:/api)?/datasets/owner/corpus(?:/(revision|tree|resolve)/([^/]+)/?(.*))?")


class HubServer:
    """Attributes:
    signature: Changing it expires all download URLs.
    failures: The statuses with which the next requests are answered.
    """

    def __init__(self):
        self.url = self.download_url = ""
        self.commits, self.references = {}, {}
        self.signature = "signature0"
        self.failures, self.resolved_paths, self.download_headers = [], [], []

    def create_commit(self, files, reference="main"):
        commit = hashlib.sha1(repr((len(self.commits), reference)).encode()).hexdigest()
        self.commits[commit], self.references[reference] = dict(files), commit
        return commit

    def answer_request(self, request, _body):
        if self.failures:
            return self.failures.pop(), {}, b""
        url = urlsplit(request.path)
        route = _ROUTE.fullmatch(url.path)
        if not route or request.headers["Authorization"] != f"Bearer {TOKEN}":
            return 401, {"X-Error-Code": "RepoNotFound"}, b'{"error": "Invalid credentials"}'
        endpoint, revision, path = (
            map(unquote, route.groups()) if route[1] else ("revision", "main", "")
        )
        if (commit := self.references.get(revision, revision)) not in self.commits:
            return 404, {"X-Error-Code": "RevisionNotFound"}, b"{}"
        if endpoint == "revision":
            return 200, {}, json.dumps({"id": "owner/corpus", "sha": commit}).encode()
        files = self.commits[commit]
        if endpoint == "resolve" and path in files:
            self.resolved_paths.append(path)
            location = f"{self.download_url}/{commit}/{quote(path)}?Signature={self.signature}"
            return 302, {"Location": location, "X-Repo-Commit": commit}, b""
        paths = sorted(name for name in files if name.startswith(path and f"{path}/"))
        if endpoint == "resolve" or (path and not paths):
            return 404, {"X-Error-Code": "EntryNotFound"}, b"{}"
        query = parse_qs(url.query)
        assert query["recursive"][0].lower() == "true" or not any("/" in name for name in paths)
        directories = {name.rpartition("/")[0] for name in paths} - {"", path}
        entries = [{"type": "directory", "path": d, "oid": "0", "size": 0} for d in directories]
        entries += [
            {"type": "file", "path": p, "oid": _hash_content(files[p]), "size": len(files[p])}
            for p in paths
        ]
        stop = int(query.get("cursor", [0])[0]) + _PAGE_LENGTH
        link = f'<{self.url}{url.path}?recursive=true&cursor={stop}>; rel="next"'
        body = json.dumps(entries[stop - _PAGE_LENGTH : stop]).encode()
        return 200, {"Link": link if stop < len(entries) else None}, body

    def answer_download(self, request, _body):
        self.download_headers.append(str(request.headers))
        url = urlsplit(request.path)
        if url.query != f"Signature={self.signature}":
            return 403, {}, b""
        _, commit, path = unquote(url.path).split("/", 2)
        data = self.commits[commit][path]
        headers = {"ETag": f'"content-{len(data)}"'}
        if not (match := re.fullmatch(r"bytes=(\d+)-(\d+)", request.headers.get("Range", ""))):
            return 200, headers, data
        start, stop = int(match[1]), min(int(match[2]) + 1, len(data))
        if start >= stop:
            return 416, {}, b""
        headers["Content-Range"] = f"bytes {start}-{stop - 1}/{len(data)}"
        return 206, headers, data[start:stop]


def _hash_content(data):
    return hashlib.sha1(data).hexdigest()


@contextmanager
def run_hub_server():
    """Yield a server, with the variables that direct all requests to it."""
    hub = HubServer()
    with (
        run_http_server(hub.answer_request) as hub.url,
        run_http_server(hub.answer_download) as hub.download_url,
    ):
        yield hub, {"HF_ENDPOINT": hub.url, "HF_TOKEN": TOKEN, "HF_HUB_DISABLE_TELEMETRY": "1"}
