"""Pillow's lazily decoded images, which are the values of MDS image columns.

A transform gets the image as `Image.open` returns it: `thumbnail`, `verify` and the frames of an
animation all behave differently once the pixels are loaded.
"""

import io
import pickle
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache
from importlib import import_module
from typing import Any

from exactstream.formats.animations import keep_file_data, may_have_frames, reduce_animation
from exactstream.memory_errors import find_memory_phrase

pillow_setup_hooks: list[Callable[[], None]] = []
"""Called before this process decodes its first image, so that settings apply to every row."""


@cache
def import_pillow() -> Any:
    for hook in pillow_setup_hooks:
        hook()
    try:
        return import_module("PIL.Image")
    except ImportError as error:
        error.add_note("MDS image columns need Pillow. Install it, or omit them from columns")
        raise


def has_decoded_images() -> bool:
    """Return whether any row of this process can hold an image."""
    return import_pillow.cache_info().currsize > 0


def is_image_file(value: object) -> bool:
    return issubclass(type(value), getattr(sys.modules.get("PIL.ImageFile"), "ImageFile", ()))


def is_open_image(value: Any) -> bool:
    """Return whether `value` still has its file, which `load`, `verify` and `close` release."""
    return is_image_file(value) and getattr(value, "fp", None) is not None


def is_animation(value: object) -> bool:
    return is_image_file(value) and may_have_frames(value)


@contextmanager
def _translate_errors() -> Iterator[None]:
    """Raise `ValueError` for invalid data, which Pillow's plugins report with any class."""
    try:
        yield
    except Exception as error:
        if isinstance(error, MemoryError | ImportError) or getattr(error, "errno", None):
            raise
        if find_memory_phrase(str(error)):
            raise MemoryError(str(error)) from error
        raise ValueError(f"the value is not a valid image: {type(error).__name__}") from None


def open_image(data: bytes) -> Any:
    """Parse the header, or raise `ValueError`."""
    pillow = import_pillow()
    with _translate_errors():
        image = pillow.open(io.BytesIO(data))
    keep_file_data(image)
    return image


def load_images(row: dict[str, Any]) -> None:
    """Decode the pixels of a row that no transform reads, or raise `ValueError`."""
    for value in row.values():
        values = value if type(value) is list else [value]
        if values and is_image_file(values[0]):
            with _translate_errors():
                for image in filter(is_open_image, values):
                    image.load()


class _RowPickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        if is_open_image(value):
            return open_image, (value.fp.getvalue(),)
        return reduce_animation(value) if is_animation(value) else NotImplemented


def pickle_rows(rows: object) -> bytes:
    """Pickle unmodified rows. Pillow's own pickle would hold only the first frame's pixels."""
    _RowPickler(stream := io.BytesIO(), protocol=5).dump(rows)
    return stream.getvalue()
