"""The allocator for the contents of open blocks."""

import random

from exactstream.formats.arena import Arena


def test_buffers_stay_intact_and_their_memory_is_reused():
    generator, arena, stored = random.Random(0), Arena(), {}
    source = memoryview(generator.randbytes(8 << 20))
    max_live_bytes = 0

    def check_and_release(owner_id):
        for content, offset, expected in stored.pop(owner_id, []):
            assert content[offset : offset + len(expected)] == bytes(expected)
        arena.release_buffers(owner_id)

    for _ in range(3000):
        check_and_release(owner_id := generator.randrange(400))
        stored[owner_id] = []
        for _ in range(generator.randint(1, 3)):
            start = generator.randrange(4 << 20)
            data = source[start : start + int(generator.lognormvariate(10, 1.7))]
            stored[owner_id].append((*arena.store_buffer(owner_id, data), data))
        live_bytes = sum(len(data) for buffers in stored.values() for _, _, data in buffers)
        max_live_bytes = max(max_live_bytes, live_bytes)
    assert 32 << 20 < arena.mapped_byte_count <= 1.2 * max_live_bytes + (32 << 20)
    for owner_id in list(stored):
        check_and_release(owner_id)
    assert arena.mapped_byte_count == 32 << 20


def test_empty_and_large_buffers_map_no_memory():
    arena = Arena()
    for data in (b"", bytes(3 << 20)):
        assert arena.store_buffer(0, memoryview(data)) == (data, 0)
    assert arena.mapped_byte_count == 0
