"""Skips the tests that need a package which is not installed."""

from importlib.util import find_spec

import pytest


def require_packages(*names):
    """Return a mark that skips a test unless all of the packages `names` are installed."""
    missing_names = [name for name in names if not find_spec(name)]
    return pytest.mark.skipif(bool(missing_names), reason=f"needs {', '.join(missing_names)}")
