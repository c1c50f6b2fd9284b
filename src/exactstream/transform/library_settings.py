"""Passes the process-wide settings of Pillow and of the standard library to a child process.

No pickle of a transform holds them, and they can affect rows that no sample has.
"""

import locale
import logging
import pickle
import sys
import warnings
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import partial
from importlib import import_module
from typing import Any, NamedTuple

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
_MEDIA_TYPE_NAMES = ("_db", "inited", "types_map", "common_types", "suffix_map", "encodings_map")
_DECIMAL_NAMES = ("prec", "rounding", "Emin", "Emax", "capitals", "clamp")

logger = logging.getLogger(__name__)


class LibrarySettings(NamedTuple):
    """Pickled functions, each of which makes one setting.

    Attributes:
        at_start: Those that a child makes before it loads the transform.
        for_images: Those that it makes before it opens an MDS image, after its factories.
    """

    at_start: tuple[bytes, ...] = ()
    for_images: tuple[bytes, ...] = ()


def read_library_settings(*, has_plain_callable: bool) -> LibrarySettings:
    """Return the trainer's settings. A factory makes its own, except for opening the rows."""
    if not has_plain_callable:
        return LibrarySettings(for_images=read_pillow_settings())
    return LibrarySettings(_pickle_setters(_iterate_standard_setters()) + read_pillow_settings())


def read_pillow_settings() -> tuple[bytes, ...]:
    return _pickle_setters(_iterate_pillow_setters())


def apply_settings(setters: Iterable[bytes]) -> None:
    for setter in setters:
        try:
            pickle.loads(setter)()
        except Exception as error:  # For example, the main script defines a plugin.
            logger.warning("A child process lacks a library setting: %s", describe_error(error))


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


def _iterate_standard_setters() -> Iterator[partial[Any]]:
    yield partial(locale.setlocale, locale.LC_ALL, locale.setlocale(locale.LC_ALL))
    yield partial(_set_arguments, list(sys.argv))
    if csv := sys.modules.get("_csv"):
        yield partial(csv.field_size_limit, csv.field_size_limit())
    if calendar := sys.modules.get("calendar"):
        yield partial(calendar.setfirstweekday, calendar.firstweekday())
    if decimal := sys.modules.get("decimal"):  # The context of every new thread.
        values = {name: getattr(decimal.DefaultContext, name) for name in _DECIMAL_NAMES}
        yield partial(_set_decimal_defaults, values | {"traps": dict(decimal.DefaultContext.traps)})
    if getattr(mimetypes := sys.modules.get("mimetypes"), "_db", None):
        yield partial(_set_media_types, {n: getattr(mimetypes, n) for n in _MEDIA_TYPE_NAMES})


def _set_arguments(arguments: list[str]) -> None:
    sys.argv[:] = arguments


def _set_decimal_defaults(values: dict[str, object]) -> None:
    for name, value in values.items():
        setattr(import_module("decimal").DefaultContext, name, value)


def _set_media_types(values: dict[str, object]) -> None:
    vars(import_module("mimetypes")).update(values)
