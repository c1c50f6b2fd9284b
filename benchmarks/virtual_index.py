"""An index of any size whose pages are computed when they are read.

Each of its data files or copy objects has the blocks of a small real index, in another order.
"""

import struct
from functools import cache

import numpy as np
import zstandard
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest, xxh3_128_hexdigest

from exactstream.index import Index, layout, open_index, pages
from exactstream.index.building import publish
from exactstream.index.reading.reader import read_root
from exactstream.index.shuffled.blocks import compute_block_seed
from exactstream.index.shuffled.groups import GROUP_FILE_COUNT
from exactstream.order.shuffle import compute_offsets

_ORDER_COUNT = 257  # With fewer block orders, the root would compress better than a real one.


def _compute_group_key(group_index: int) -> str:
    return f"{group_index:08x}{xxh3_128_hexdigest(str(group_index).encode())[8:]}"


class VirtualIndex:
    """`template` indexes one JSON Lines file, in place or with a shuffled copy."""

    def __init__(self, template: Index, file_count: int, seed: int) -> None:
        self._template, self._blocks = template, _list_blocks(template)
        self._columns = np.array([pages.describe_block(block)[0] for block in self._blocks])
        generator = np.random.default_rng(seed)
        orders = [generator.permutation(len(self._blocks)) for _ in range(_ORDER_COUNT)]
        self._orders = np.array(orders[: file_count + 1])
        self._row_offsets, self._byte_offsets = (
            np.array([compute_offsets(self._columns[order, column]) for order in self._orders])
            for column in (pages.ROW_COUNT, pages.SIZE)
        )
        self._root = self._create_root(file_count)
        self._root.page_alignment = len(self._encode_page(0)) * 9 // 8 + 128
        page_count = len(layout.unpack_integers(self._root.page_sizes))
        self._root.table_byte_count = self._root.page_alignment * page_count
        self._root_data = layout.encode_object(self._root)

    def open_index(self, is_remote: bool) -> Index:
        """With `is_remote`, the loader reads ahead as it does from an object store."""
        index = open_index(self._template.location, root_data=self._root_data)
        index.index_store.read_range = self._read_range
        index.index_store.read_object = {layout.ROOT_NAME: self._root_data}.__getitem__
        index.index_store._find_mount().is_network = is_remote
        return index

    def _create_root(self, file_count: int) -> layout.Root:
        root = read_root(self._template.index_store)
        for name in ("row", "file", "block", "stored_byte", "decoded_byte", "sidecar_byte"):
            setattr(root, f"{name}_count", getattr(root, f"{name}_count") * file_count)
        root.blocks_per_segment = length = publish._choose_segment_length(root, None)
        root.segments_per_page = -(-publish._MIN_BLOCKS_PER_PAGE // length)
        block_ids = np.append(np.arange(0, root.block_count, length), root.block_count)
        row_counts = np.diff(self._find_positions(block_ids))
        root.segment_row_counts = layout.pack_integers(row_counts)
        root.page_sizes = layout.pack_integers(np.ones_like(row_counts[:: root.segments_per_page]))
        root.table_first_pages, root.inline_table = [0], b""
        root.copy = root.copy and self._create_copy_layout(root.copy, file_count)
        return root

    def _create_copy_layout(self, copy: layout.CopyLayout, file_count: int) -> layout.CopyLayout:
        generator, ones = np.random.default_rng(0), np.ones(file_count, np.int64)
        groups = generator.permutation(file_count) // GROUP_FILE_COUNT
        paths = [f"{number:06d}.jsonl".encode() for number in range(file_count)]
        return replace(
            copy,
            groups=[
                layout.CopyGroup(_compute_group_key(index), 1000, count)
                for index, count in enumerate(np.bincount(groups).tolist())
            ],
            file_row_counts=layout.pack_integers(ones * self._template.row_count),
            file_groups=layout.pack_integers(groups),
            file_formats=layout.pack_integers(ones * 0),
            path_sizes=layout.pack_integers(list(map(len, paths))),
            paths=zstandard.compress(b"".join(paths)),
            chunk_lengths=layout.pack_integers(ones * self._template.row_count),
            chunk_rotations=layout.pack_integers(generator.integers(1 << 30, size=file_count)),
        )

    def _find_positions(self, block_ids: np.ndarray) -> np.ndarray:
        files, indices = np.divmod(block_ids, len(self._blocks))
        return files * self._template.row_count + self._row_offsets[files % _ORDER_COUNT, indices]

    def _encode_page(self, number: int) -> bytes:
        length = self._root.blocks_per_segment * self._root.segments_per_page
        block_ids = np.arange(number * length, min((number + 1) * length, self._root.block_count))
        files, indices = np.divmod(block_ids, len(self._blocks))
        columns = self._columns[self._orders[files % _ORDER_COUNT, indices]]
        numbers, first_blocks = (values.tolist() for values in np.unique(files, return_index=True))
        records = [self._blocks[0].file] * len(numbers)
        if self._root.copy:
            columns[:, pages.START] = self._byte_offsets[files % _ORDER_COUNT, indices]
            pairs = (divmod(file_number, GROUP_FILE_COUNT) for file_number in numbers)
            names = (layout.get_copy_name(_compute_group_key(group), n) for group, n in pairs)
            records = list(map(layout.describe_copy_object, names))
        first_row_ids = [file_number * self._template.row_count for file_number in numbers]
        page = layout.IndexPage(records, first_blocks, first_row_ids)
        page.columns = pages.pack_columns(columns)
        return layout.encode_object(page, layout.get_page_seed(self._root.fingerprint, number))

    def _read_range(self, name: str, start: int, stop: int, **_) -> bytes:
        directory, key, object_number = name.split("/")
        if directory != layout.COPY_DIRECTORY:
            return self._encode_page(start // self._root.page_alignment)
        order = (int(key[:8], 16) * GROUP_FILE_COUNT + int(object_number)) % _ORDER_COUNT
        first_offset, parts = int(object_number) * self._template.row_count, []
        for index in range(*self._byte_offsets[order].searchsorted([start, stop])):
            block = self._blocks[self._orders[order, index]]
            ((frame,),) = self._template.fetch_blocks([block])
            offset = first_offset + self._row_offsets.item(order, index)
            checksum = xxh3_64_intdigest(frame, compute_block_seed(name, offset, block.row_count))
            parts += [struct.pack("<QI", checksum, len(frame)), frame]
        return b"".join(parts)


@cache
def _list_blocks(index: Index) -> list:
    page_count = -(-len(index.segment_row_counts) // index.segments_per_page)
    loaded_pages = map(index.read_page, range(page_count))
    return [page.get_block(i) for page in loaded_pages for i in range(len(page.row_counts))]
