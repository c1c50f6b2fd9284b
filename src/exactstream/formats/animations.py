"""Copies Pillow images that have several frames. Pillow's own pickle holds only the current one."""

import io
from contextlib import suppress
from functools import partial
from typing import Any

from exactstream.errors import TransformError

_DATA_ATTRIBUTE = "_exactstream_file_data"
_MAX_FILE_BYTES = 64 << 20  # A row can be one page of a far larger TIFF file.


def may_have_frames(image: Any) -> bool:
    """A GIF's `is_animated` would seek, which discards changes to its pixels."""
    return bool(vars(image).get("is_animated", hasattr(type(image), "is_animated")))


def keep_file_data(image: Any) -> None:
    """Attach the file's bytes to an animation, before `load` releases the file or it is reused."""
    attributes = vars(image)
    if _DATA_ATTRIBUTE in attributes or not may_have_frames(image):
        return
    stream: Any = attributes.get("_fp") or attributes.get("fp")
    with suppress(ValueError, AttributeError):  # The file is closed or released.
        position = stream.tell()
        if stream.seek(0, io.SEEK_END) <= _MAX_FILE_BYTES:
            stream.seek(0)
            attributes[_DATA_ATTRIBUTE] = stream.read()
        stream.seek(position)


def reduce_animation(image: Any) -> tuple[Any, tuple[Any, ...]]:
    """Return a function that creates a copy of `image`, and its arguments."""
    keep_file_data(image)
    attributes = vars(image)
    counts = {name: attributes[name] for name in ("n_frames", "is_animated") if name in attributes}
    frame = image.tell() if hasattr(image, "fp") else 0  # Pillow's copy has no position.
    data = attributes.get(_DATA_ATTRIBUTE)
    return _create_animation, (type(image), data, frame, image.__getstate__(), counts)


def _create_animation(
    image_type: Any, data: bytes | None, frame: int, state: Any, counts: dict[str, Any]
) -> Any:
    image = None
    if data is not None:
        with suppress(Exception):  # A Pillow setting of the other process may have permitted it.
            image = _open_frame(image_type, data, frame)
    if image is None:
        image = image_type.__new__(image_type)
        vars(image).update(counts, fp=None, tell=partial(int, frame))
        image.seek = partial(_check_frame, frame)
    image.__setstate__(state)  # The transform may have changed the pixels.
    return image


def _open_frame(image_type: Any, data: bytes, frame: int) -> Any:
    image = image_type(io.BytesIO(data))
    vars(image)[_DATA_ATTRIBUTE] = data
    image.seek(frame)
    if image.format != "MPO":  # A camera's frames are large, and independent of each other.
        image.load()
    return image


def _check_frame(current_frame: int, frame: int) -> None:
    if frame != current_frame:
        raise TransformError(
            f"cannot seek to frame {frame}: the loader's copy of this image has only frame "
            f"{current_frame}, because its file was released or has over {_MAX_FILE_BYTES >> 20} "
            "MiB. Return a list of frames from the transform, or a new image with "
            "TransformOptions(process_count=0)"
        )
