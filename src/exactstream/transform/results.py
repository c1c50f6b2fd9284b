"""Serializes each result of a transform before its next call, which may reuse any buffer."""

import operator
import pickle
import sys
from contextlib import suppress
from functools import lru_cache, reduce
from types import SimpleNamespace
from typing import Any, cast

import numpy as np
from msgspec import Struct

from exactstream.errors import TransformError, describe_error
from exactstream.formats.animations import keep_file_data, reduce_animation
from exactstream.formats.images import is_animation, is_image_file, is_open_image, open_image
from exactstream.memory_errors import find_memory_phrase

IMMUTABLE_TYPES = frozenset({type(None), bool, int, float, str, bytes})
# A vector of numbers is its dtype's character and its bytes, which takes a quarter of the time.
_VECTOR_TYPES = {ord(char): np.dtype(char) for char in "?bBhHiIlLqQefd"}
_VECTOR_TAGS = {id(dtype): bytes([code]) for code, dtype in _VECTOR_TYPES.items()}
_NONE = pickle.dumps(None, 2)
_MAX_REUSE_BYTES = 32 << 10  # A memo that has grown takes long to clear.
_HEAP_TYPE_FLAG = 1 << 9
_ARRAY_PICKLE_METHODS = ("__reduce__", "__reduce_ex__", "__setstate__")
_REMEDY = (
    "Return data that pickle supports, such as arrays, tensors, lists and instances of a "
    "module-level class, and create generators, functions and open files in the training loop"
)


class ResultError(TransformError):
    """A result cannot be copied. That is the fault of the transform, and not of its row."""


class PickledResult(Struct, gc=False):
    """A result on its way to the trainer. The pipeline process may lack its classes.

    Attributes:
        digest: That of the value, if the row belongs to a probe.
    """

    data: bytes
    digest: int = 0

    def __sizeof__(self) -> int:
        return len(self.data)


class ResultPickler:
    """Pickles results one by one. Creating a pickler takes longer than pickling a short row."""

    def __init__(self, *, checks_images: bool = True) -> None:
        self._checks_images = checks_images
        self._reset_pickler()

    def pickle_result(self, value: Any) -> bytes:
        """Return the pickle of `value`, with the pixels of its images.

        Raises:
            ResultError: `value` cannot be pickled.
            Exception: Memory is exhausted, or, with `checks_images`, an image has invalid pixels.
        """
        is_vector = type(value) is np.ndarray and value.ndim == 1 and value.flags.carray
        if is_vector and (tag := _VECTOR_TAGS.get(id(value.dtype))):
            return b"".join((tag, value))
        try:
            try:
                self._pickler.dump(value)
            except RecursionError:  # A parser can return a deeper tree than pickle can traverse.
                self._reset_pickler()
                self._pickler.dump(_InnermostFirst(value))
            is_small = len(parts := self._parts) == 1 and len(parts[0]) < _MAX_REUSE_BYTES
            if is_small and self._pickler.can_clear_memo:
                self._pickler.clear_memo()
                return cast(bytes, parts.pop())
            data = b"".join(
                part.raw() if type(part) is pickle.PickleBuffer else part for part in parts
            )
        except Exception as error:
            has_image_error = bool(self._pickler.image_errors)
            self._reset_pickler()
            if has_image_error or isinstance(error, MemoryError) or find_memory_phrase(str(error)):
                raise
            message = f"a result of the transform cannot be pickled ({describe_error(error)})"
            raise ResultError(f"{message}. {_REMEDY}") from None
        except BaseException:
            self._reset_pickler()
            raise
        self._reset_pickler()
        return data

    def _reset_pickler(self) -> None:
        self._parts: list[Any] = []
        self._pickler = _ResultPickler(SimpleNamespace(write=self._parts.append), protocol=5)
        self._pickler.image_errors = [] if self._checks_images else None


def pickle_result(value: object, *, checks_images: bool = True) -> bytes:
    """See `ResultPickler.pickle_result`."""
    return ResultPickler(checks_images=checks_images).pickle_result(value)


def split_pickles(values: list[Any]) -> tuple[list[bytes], dict[int, Any]]:
    """Return the `data` of each `PickledResult`, or a pickle of None, and the other values."""
    pickles = [value.data if type(value) is PickledResult else _NONE for value in values]
    if _NONE not in pickles:
        return pickles, {}
    return pickles, {i: values[i] for i, data in enumerate(pickles) if data is _NONE}


def unpickle_result(data: bytes | memoryview) -> Any:
    """Load the result of `pickle_result`, or raise `ResultError`."""
    if (code := data[0]) in _VECTOR_TYPES:
        return np.frombuffer(data, _VECTOR_TYPES[code], -1, 1).copy()
    try:
        return pickle.loads(data)
    except MemoryError:
        raise
    except Exception as error:
        message = f"the trainer cannot unpickle a result of the transform ({describe_error(error)})"
        raise ResultError(f"{message}. {_REMEDY}") from None


def copy_results(values: list[Any]) -> list[Any]:
    """Return deep copies of values that have been unpickled before."""
    if all(type(value) is np.ndarray and id(value.dtype) in _VECTOR_TAGS for value in values):
        return [value.copy("K") for value in values]
    copies: list[Any] = unpickle_result(pickle_result(values, checks_images=False))
    return copies


def load_result(value: Any) -> Any:
    """Return `value`, or the result that it stands for."""
    return unpickle_result(value.data) if type(value) is PickledResult else value


class _InnermostFirst:
    """Unpickles as `value`. Each container follows its parts, which pickle has then memoized."""

    def __init__(self, value: object) -> None:
        self._value = value

    def __reduce__(self) -> tuple[Any, ...]:
        values = [self._value]
        seen_ids = {id(self._value)}
        for value in values:
            parts = value.values() if isinstance(value, dict) else value
            for part in parts if isinstance(value, dict | list | tuple) else ():  # type: ignore[attr-defined]
                if isinstance(part, dict | list | tuple) and id(part) not in seen_ids:
                    seen_ids.add(id(part))
                    values.append(part)
        return operator.getitem, (values[::-1], -1)


class _ResultPickler(pickle.Pickler):
    image_errors: list[Exception] | None  # With None, an invalid image stays undecoded.
    # CPython crashes if a garbage collection visits a partly cleared memo. Freeing a temporary
    # object, such as a tensor, can let one run. See journal/bugs/crash-in-clear-memo.md.
    can_clear_memo = True

    def reducer_override(self, value: Any) -> Any:
        value_type = type(value)
        if value_type is np.ndarray:
            return _reduce_array(value)
        if issubclass(value_type, type):
            if _has_global_name(value):
                return NotImplemented
            return _find_class, (value.__module__, value.__qualname__, id(value))
        self.can_clear_memo = False
        if issubclass(value_type, np.ndarray):
            return reduce_array_subclass(value)
        if is_image_file(value):
            return self._reduce_image(value)
        if issubclass(value_type, getattr(sys.modules.get("torch"), "Tensor", ())):
            return _reduce_tensor(value)
        return NotImplemented

    def _reduce_image(self, image: Any) -> Any:
        keep_file_data(image)
        if is_open_image(image):
            file = image.fp
            try:
                image.load()  # Invalid pixels fail the row here, and not the training loop.
            except Exception as error:
                if self.image_errors is None:
                    file.seek(0)
                    return open_image, (file.read(),)
                self.image_errors.append(error)
                raise
        elif not _has_pixels(image):
            names = ("_size", "_mode", "format", "info")
            header = {name: value for name, value in vars(image).items() if name in names}
            return _create_closed_image, (type(image), header)
        return reduce_animation(image) if is_animation(image) else NotImplemented


def _has_pixels(image: Any) -> bool:
    """Return False if `close` or `verify` has released the file of an image without its pixels."""
    try:
        return image.im is not None
    except (AssertionError, ValueError):
        return False


def _create_closed_image(image_type: Any, header: dict[str, Any]) -> Any:
    image = image_type.__new__(image_type)
    sys.modules["PIL.Image"].Image.__init__(image)
    vars(image).update(header, fp=None, tile=[])
    image.close()
    return image


def _reduce_tensor(value: Any) -> Any:
    """A tensor pickles its whole storage, and is several times slower to load than an array."""
    torch: Any = sys.modules["torch"]
    if type(value) is torch.Tensor and not vars(value):
        with suppress(TypeError, RuntimeError):  # NumPy lacks its dtype, layout or device.
            return torch.from_numpy, (value.numpy(),)
        with suppress(RuntimeError):  # It has no single storage.
            if value.untyped_storage().nbytes() > value.nbytes:
                return value.clone().__reduce_ex__(5)
    return NotImplemented


def _reduce_array(value: Any) -> Any:
    """NumPy's own pickle of a small array takes longer to load, because it creates a dtype."""
    dtype = value.dtype
    if dtype.isbuiltin == 1 and dtype.kind in "biufc" and value.flags.c_contiguous:
        return np.ndarray, (value.shape, dtype.char, pickle.PickleBuffer(value))
    return NotImplemented


def reduce_array_subclass(value: Any) -> Any:
    """Add the attributes that NumPy's pickle omits. Those of a `memmap` describe its mapping."""
    value_type = type(value)
    if (
        isinstance(value, np.memmap)
        or not getattr(value, "__dict__", None)
        or any(getattr(value_type, n) is not getattr(np.ndarray, n) for n in _ARRAY_PICKLE_METHODS)
    ):
        return NotImplemented
    create_array, arguments, state = value.__reduce__()
    return create_array, arguments, (state, vars(value)), None, None, _set_array_state


def _set_array_state(array: Any, state: tuple[Any, dict[str, Any]]) -> None:
    array.__setstate__(state[0])
    vars(array).update(state[1])


def _has_global_name(value: type) -> bool:
    if not value.__flags__ & _HEAP_TYPE_FLAG:
        return True
    try:
        module = sys.modules[value.__module__]
        return reduce(getattr, value.__qualname__.split("."), module) is value  # type: ignore[comparison-overlap]
    except (KeyError, AttributeError):
        return False


@lru_cache(maxsize=256)
def _find_class(module_name: str, name: str, class_id: int) -> type:
    """Return a local class. In a fork, one that existed before has the ID that it has here."""
    classes, seen_ids = [object], set()
    for base in classes:
        for subclass in type.__subclasses__(base):
            if id(subclass) not in seen_ids:
                seen_ids.add(id(subclass))
                classes.append(subclass)
                if id(subclass) == class_id and subclass.__qualname__ == name:
                    return subclass
    raise pickle.UnpicklingError(f"the class {module_name}.{name} exists only in a child process")
