"""Open bugs of the README's known issues. Each test passes with a fix or with a refusal."""

from contextlib import suppress

import numpy as np
import pytest

from exactstream import (
    TokenFileOptions,
    build_index,
)
from exactstream.errors import DataError


def mark_known_issue(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


@mark_known_issue("any bytes are valid tokens")
def test_unknown_header_is_not_delivered_as_tokens(tmp_path):
    (tmp_path / "data").mkdir()
    header, tokens = np.array([3, 50257], np.uint16), np.arange(64, dtype=np.uint16)
    (tmp_path / "data/tokens.bin").write_bytes(header.tobytes() + tokens.tobytes())
    with suppress(DataError):
        options = TokenFileOptions(dtype="uint16", row_length=8)
        summary = build_index(tmp_path / "data", tmp_path / "index", token_files=options)
        assert summary.row_count == 8
