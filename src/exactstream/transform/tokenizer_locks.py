"""Makes the calls of each `transformers` tokenizer mutually exclusive.

A call stores its truncation and padding in the tokenizer, and then encodes. `isolation` copies the
tokenizers that it finds, but a function can reach one in ways that no search covers, such as a
cached getter. The lock is in the tokenizer's methods, so it does not depend on that path.
"""

import os
import sys
import threading
from collections.abc import Callable
from functools import wraps
from typing import Any
from weakref import WeakValueDictionary

_METHOD_NAMES = ("__call__", "encode", "encode_plus", "batch_encode_plus", "tokenize")
# By module. A class is removed once its methods are replaced.
_unlocked_classes = {
    "transformers.tokenization_utils_base": "PreTrainedTokenizerBase",
    "transformers.tokenization_utils_tokenizers": "TokenizersBackend",
}


class _LockTable:
    def __init__(self) -> None:
        self.reset_locks()
        os.register_at_fork(after_in_child=self.reset_locks)  # Their holders are not forked.

    def reset_locks(self) -> None:
        self.table_lock = threading.RLock()
        self._locks: WeakValueDictionary[int, Any] = WeakValueDictionary()

    def get_lock(self, tokenizer: object) -> Any:
        backend = vars(tokenizer).get("_tokenizer", tokenizer)  # Shallow copies share it.
        with self.table_lock:
            return self._locks.setdefault(id(backend), threading.RLock())


_table = _LockTable()
get_tokenizer_lock = _table.get_lock


def _lock_method(method: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(method)
    def call_with_lock(self: object, /, *arguments: Any, **keywords: Any) -> Any:
        with get_tokenizer_lock(self):
            return method(self, *arguments, **keywords)

    return call_with_lock


def install_tokenizer_locks() -> None:
    """Add the lock to the tokenizer classes that are imported by now. Further calls are cheap."""
    for module_name in sys.modules.keys() & _unlocked_classes.keys():
        with _table.table_lock:
            class_name = _unlocked_classes.get(module_name, "")
            if tokenizer_class := getattr(sys.modules[module_name], class_name, None):
                for name in vars(tokenizer_class).keys() & _METHOD_NAMES:
                    setattr(tokenizer_class, name, _lock_method(vars(tokenizer_class)[name]))
                del _unlocked_classes[module_name]
