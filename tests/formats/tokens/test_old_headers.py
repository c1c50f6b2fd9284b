"""An index that takes a header for tokens serves the jobs that began on it, and no new one."""

import struct

import numpy as np
import pytest

from exactstream import Loader, TokenFileOptions, build_index
from exactstream.errors import ConfigurationError
from exactstream.formats import token_array
from exactstream.index.history.key_lookup import KeyLookup
from exactstream.index.keys.row_digests import RowHasher
from tests.formats.tokens.test_writers import encode_llm_c_header
from tests.support.progress import save_progress

TOKENS = np.arange(1000, 3000, dtype="<u2")
HEADERS = {
    "llm.c": encode_llm_c_header(20240520, 1, len(TOKENS)),
    "lit-gpt": struct.pack("<7sQBQ", b"LITPKDS", 1, 8, len(TOKENS)),
    "LitData": struct.pack("<3I", 1, 12, 12 + TOKENS.nbytes),
}
OPTIONS = TokenFileOptions("uint16", row_length=100)


def build_old_index(directory, monkeypatch, header):
    """Imitate index version 2, which has no digests or lookups, and reads only NumPy's header."""
    (directory / "data").mkdir()
    (directory / "data/a.bin").write_bytes((TOKENS + 2000).tobytes())
    (directory / "data/b.bin").write_bytes(header + TOKENS.tobytes())
    with monkeypatch.context() as patches:
        patches.setattr(token_array, "read_array_header", lambda *_: None)
        patches.setattr(RowHasher, "get_digests", lambda _: {})
        patches.setattr(KeyLookup, "run_phases", lambda *_: None)
        build_index(directory / "data", directory / "index", token_files=OPTIONS)
    return directory / "index"


@pytest.mark.parametrize("writer", HEADERS)
def test_new_job_is_refused(tmp_path, monkeypatch, writer):
    index_directory = build_old_index(tmp_path, monkeypatch, HEADERS[writer])
    with (
        pytest.raises(ConfigurationError, match=rf"'b\.bin' \(.*{writer}.*index the files again"),
        Loader(index_directory, global_batch_size=4) as loader,
    ):
        next(iter(loader))


def test_existing_job_keeps_its_rows(tmp_path, monkeypatch):
    index_directory = build_old_index(tmp_path, monkeypatch, HEADERS["llm.c"])
    options = {"global_batch_size": 4, "checkpoint_location": tmp_path / "checkpoints"}
    # The job starts while the header is invisible, as it was to the release that built the index.
    (path := tmp_path / "data/b.bin").rename(tmp_path / "b.bin")
    with Loader(index_directory, **options) as loader:
        save_progress(loader).result()
    (tmp_path / "b.bin").rename(path)
    with Loader(index_directory, **options) as loader:
        token_count = sum(len(row["token_ids"]) for batch in loader for row in batch.rows)
    assert token_count == 2 * len(TOKENS) + 512
