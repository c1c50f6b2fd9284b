"""The threads in which local stores make their system calls."""

import threading

from exactstream.storage import open_store


def test_threads_do_not_grow_with_the_stores(tmp_path):
    def count_threads():
        return sum(thread.name == "exactstream-file-read" for thread in threading.enumerate())

    initial_count = count_threads()
    stores = [open_store(tmp_path / str(number)) for number in range(100)]
    for store in stores:
        store.write_object("name", b"data")
    assert count_threads() <= initial_count + 1
    stores.pop().close()
    assert [store.read_object("name") for store in stores] == [b"data"] * 99
    for store in stores:
        store.close()
