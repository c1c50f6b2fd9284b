"""Changes to the stored row cache between launches. None may change what a resume delivers."""

from tests.promises.client import open_object_store

CACHE_FAULT_NAMES = ("keep", "delete", "flip_bit", "truncate", "swap", "restore_stale")


class RowCacheFaults:
    """Remembers each object that it has seen, in order to restore stale ones in any location."""

    def __init__(self, generator):
        self.generator, self.earlier_objects = generator, {}

    def inject_fault(self, checkpoint_location):
        """Apply a random fault to some or all objects. Return its name, or None without a cache."""
        store, generator = open_object_store(checkpoint_location), self.generator
        paths = sorted(entry["path"] for entry in store.list("row-cache").collect())
        objects = {path: bytes(store.get(path).bytes()) for path in paths}
        name, fraction = generator.choice(CACHE_FAULT_NAMES), generator.choice([0.4, 1])
        for path in (path for path in paths if generator.random() < fraction):
            data = bytearray(objects[path] or b"\0")
            offset = generator.randrange(len(data))
            if name == "delete" or (name == "restore_stale" and path not in self.earlier_objects):
                store.delete(path)
            elif name == "flip_bit":
                data[offset] ^= 1
                store.put(path, bytes(data))
            elif name == "truncate":
                store.put(path, bytes(data[:offset]))
            elif name == "swap":
                store.put(path, generator.choice(list((self.earlier_objects | objects).values())))
        if name == "restore_stale":
            for path, data in list(self.earlier_objects.items())[-100:]:
                store.put(path, data)
        self.earlier_objects = self.earlier_objects | objects
        return f"row_cache_{name}" if paths else None
