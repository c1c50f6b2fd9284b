"""Installs and imports the formats' own libraries."""

import subprocess
import sys
from importlib import import_module
from pathlib import Path
from types import ModuleType

from benchmarks.harness.corpus import create_once


def install_libraries(directory: Path) -> Path:
    """Install the libraries below `directory` once. Return their path, which joins `sys.path`."""
    requirements_path = Path(__file__).with_name("requirements.txt")
    command = [sys.executable, "-m", "pip", "install", "-q", "--no-deps", "-r", requirements_path]
    library_directory = create_once(
        directory.resolve() / "libraries",
        lambda target: subprocess.run([*command, "--target", target], check=True),
    )
    sys.path.append(str(library_directory))
    return library_directory


def import_streaming() -> ModuleType:
    """Import MosaicML Streaming without its vision datasets, which need torchvision."""
    sys.modules.setdefault("streaming.vision", ModuleType("streaming.vision"))
    return import_module("streaming")
