"""Passes Pillow's process-wide settings to a process that opens the rows' MDS images."""

import logging
import pickle
import sys
import warnings
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import partial
from importlib import import_module
from typing import Any

from exactstream.errors import describe_error

# By module and attribute: the default. A child imports no module whose settings have theirs.
_PILLOW_DEFAULTS = {
    ("PIL.Image", "MAX_IMAGE_PIXELS"): (1 << 30) // 12,
    ("PIL.ImageFile", "LOAD_TRUNCATED_IMAGES"): False,
    ("PIL.ImageFont", "MAX_STRING_LENGTH"): 1_000_000,
    ("PIL.AvifImagePlugin", "DECODE_CODEC_CHOICE"): "auto",
    ("PIL.BmpImagePlugin", "USE_RAW_ALPHA"): False,
    ("PIL.GifImagePlugin", "LOADING_STRATEGY"): 0,
    ("PIL.PngImagePlugin", "MAX_TEXT_CHUNK"): 1 << 20,
    ("PIL.PngImagePlugin", "MAX_TEXT_MEMORY"): 64 << 20,
    ("PIL.TiffImagePlugin", "READ_LIBTIFF"): False,
    ("PIL.TiffImagePlugin", "WRITE_LIBTIFF"): False,
}

logger = logging.getLogger(__name__)


PillowSettings = tuple[bytes, ...]  # Pickled functions, each of which makes one setting.


def read_pillow_settings() -> PillowSettings:
    return _pickle_setters(_iterate_pillow_setters())


def apply_pillow_settings(setters: PillowSettings) -> None:
    for setter in setters:
        try:
            pickle.loads(setter)()
        except Exception as error:  # For example, the main script defines a plugin.
            logger.warning("A child process lacks a Pillow setting: %s", describe_error(error))


def _pickle_setters(setters: Iterable[partial[Any]]) -> tuple[bytes, ...]:
    pickles = []
    for setter in setters:
        with suppress(pickle.PicklingError, AttributeError, TypeError):  # A plugin has a lambda.
            pickles.append(pickle.dumps(setter))
    return tuple(pickles)


def _iterate_pillow_setters() -> Iterator[partial[Any]]:
    for (module_name, name), default in _PILLOW_DEFAULTS.items():
        if (value := getattr(sys.modules.get(module_name), name, default)) != default:
            yield partial(_replace_default, module_name, name, value)
    pillow: Any = sys.modules.get("PIL.Image")
    for format_name, (factory, accept) in list(getattr(pillow, "OPEN", {}).items()):
        if not _is_from_pillow(factory):
            yield partial(pillow.register_open, format_name, factory, accept)
    filters: list[Any] = list(warnings.filters)
    for action, message, category, module, _ in reversed(filters):
        if _is_from_pillow(category):
            patterns = [getattr(pattern, "pattern", pattern or "") for pattern in (message, module)]
            yield partial(warnings.filterwarnings, action, patterns[0], category, patterns[1])


def _is_from_pillow(value: object) -> bool:
    return str(getattr(value, "__module__", None)).startswith("PIL.")


def _replace_default(module_name: str, name: str, value: object) -> None:
    """Keep a setting that a factory has made, as that would replace the trainer's."""
    module = import_module(module_name)
    if getattr(module, name) == _PILLOW_DEFAULTS[module_name, name]:
        setattr(module, name, value)
