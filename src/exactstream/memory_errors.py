"""Recognizes a failed allocation that a native library reports with its own exception class."""

import re

# The complete messages: a row that merely mentions memory does not quote one of them.
ALLOCATION_MESSAGE = (
    r"\A((CUDA|HIP|XPU|MPS)( error:| backend)? out of memory|std::bad_alloc|can't start new thread"
    r"|(\[enforce fail|DefaultCPUAllocator)(?=.*(allocate|enough|out of) memory)).{0,180}"
    r"|\A[\w ]+: Allocation error : not enough memory"  # zstandard
    r"|\AOpenCV[^\n]*\(-4:Insufficient memory\)"
)
_MEMORY_PHRASE = re.compile(
    rf"{ALLOCATION_MESSAGE}"
    r"|out of memory: line \d+"  # Expat
    r"|out of memory( error)? when \w+ image file"  # Pillow
    r"|not enough memory to allocate buffer"  # orjson
    r"|(out of|not enough|insufficient|allocate|reserve) memory|memory allocation (failed|error)"
    r"|(failed|unable) to allocate|bad_alloc|malloc failure|start new thread",
    re.IGNORECASE | re.DOTALL,
)


def find_memory_phrase(message: str) -> str:
    """Return the part of `message` that reports a lack of memory, or an empty string."""
    match = _MEMORY_PHRASE.search(message)
    return match[0] if match else ""
