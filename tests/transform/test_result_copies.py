"""A result arrives as the transform returned it, whatever it reuses, or the loader raises."""

import builtins
import collections
import io
import json
import subprocess
import sys
import threading
from types import SimpleNamespace
from xml.etree import ElementTree

import numpy as np
import pyarrow
import pytest

from exactstream import Loader, TransformFactory
from exactstream.errors import TransformError
from tests.pipeline.test_pipeline_process import GOOD_IDS, call_at_row_213, read_rows
from tests.support.packages import require_packages


class Node:
    def __init__(self, **attributes):
        vars(self).update(attributes)


LABEL, MISSING = Node(name="label"), Node()


def add_linked_objects(row):
    node, root = Node(words=["a"]), ElementTree.fromstring("<a><b/></a>")
    node.cycle, node.add_word = node, node.words.append
    row.update(node=node, label=LABEL, scores={node: 1, LABEL: 2}, visited={node})
    row.update(root=root, elements=list(root))
    return row


@pytest.mark.parametrize(
    "options", [{}, {"process_count": 0}, {"process_count": 2}, {"batch_size": 4}], ids=str
)
def test_the_parts_of_a_result_refer_to_each_other(arguments, options):
    def transform_rows(rows):
        return list(map(add_linked_objects, rows))

    transform = transform_rows if "batch_size" in options else add_linked_objects
    rows = read_rows(arguments, transform, **options)
    assert sorted(rows) == GOOD_IDS
    for row in rows.values():
        assert row["scores"] == {row["node"]: 1, row["label"]: 2}
        assert (row["visited"], row["elements"]) == ({row["node"].cycle}, list(row["root"]))
        row["node"].add_word("b")
        assert row["node"].words == ["a", "b"]


def test_the_views_of_a_graph_stay_current(arguments):
    networkx = pytest.importorskip("networkx")

    def create_graph(_):
        graph = networkx.path_graph(2)
        return graph.nodes and graph.edges and graph.degree and graph

    for graph in read_rows(arguments, create_graph).values():
        graph.add_edge(1, 2)
        assert (len(graph.nodes), list(graph.edges), graph.degree[1]) == (3, [(0, 1), (1, 2)], 2)


@pytest.mark.parametrize("process_count", [None, 0])
def test_new_objects_may_hold_reused_ones(arguments, process_count):
    def create_transform():
        state = SimpleNamespace(lists=[[0] for _ in range(5)], array=np.zeros(1), attributes={})
        state.node = Node(values=state.lists[4])

        def transform_row(row):
            assert state.node.values is state.lists[4]
            for buffer in (*state.lists, state.array):
                buffer[0] = state.attributes["id"] = row["id"]
            row["list"], row["view"], row["shared"] = state.lists[0], state.array[:], state.node
            row["node"] = Node(values=state.lists[1], pair=(state.lists[2], None))
            row["queue"], row["alias"] = collections.deque([state.lists[3]]), Node()
            row["alias"].__dict__ = state.attributes
            return row

        return transform_row

    rows = read_rows(arguments, TransformFactory(create_transform), process_count=process_count)
    assert sorted(rows) == GOOD_IDS
    for row_id, row in rows.items():
        buffers = [row["list"], row["view"], row["shared"].values, row["queue"][0]]
        buffers += [row["node"].values, row["node"].pair[0], [row["alias"].id]]
        assert [buffer[0] for buffer in buffers] == [row_id] * 7


def create_large_values():
    import torch

    return [np.full(40_000, np.nan), torch.zeros(70_000), [0] * 40_000, dict.fromkeys(range(9000))]


def create_instance_table():
    return [{key: Node(values=np.zeros(1000), weight=np.float32(key)) for key in range(100)}]


def create_tree():
    root = Node(parse=len)
    root.children = [Node(parent=root, values=np.zeros(1000)) for _ in range(100)]
    return root


@require_packages("torch")
def test_large_buffers_may_change_in_some_calls(arguments):
    def create_transform():
        values = create_large_values()

        def transform_row(row):
            for value in values:
                value[8999] = row["id"] % 3
            return values

        return transform_row

    with Loader(**arguments, transform=TransformFactory(create_transform)) as loader:
        for batch in loader:
            for row_id, values in zip(batch.row_ids, batch.rows, strict=True):
                assert [value[8999] for value in values] == [row_id % 3] * 4


def test_a_polars_series_may_wrap_a_reused_array(arguments):
    polars, buffer = pytest.importorskip("polars"), np.zeros(1)

    def transform_row(row):
        buffer[0] = row["id"]
        return polars.Series(buffer)

    assert sorted(row[0] for row in read_rows(arguments, transform_row).values()) == GOOD_IDS


@pytest.mark.parametrize("process_count", [None, 0])
def test_a_tensor_keeps_its_class_and_attributes(arguments, process_count):
    torch, labels = pytest.importorskip("torch"), [0]

    class Mask(torch.Tensor):
        pass

    def transform_row(row):
        labels[0], data = row["id"], torch.tensor(float(row["id"]))
        tensors = [data.as_subclass(Mask), torch.nn.Parameter(data), data.clone().requires_grad_()]
        for tensor in tensors:
            tensor.labels = labels
        return tensors

    rows = read_rows(arguments, transform_row, process_count=process_count)
    assert sorted(rows) == GOOD_IDS
    for row_id, tensors in rows.items():
        assert list(map(type, tensors)) == [Mask, torch.nn.Parameter, torch.Tensor]
        assert [tensor.requires_grad for tensor in tensors] == [False, True, True]
        assert [(t.item(), t.labels, t.is_leaf) for t in tensors] == [(row_id, [row_id], True)] * 3


class Vocabulary:
    def __init__(self, words):
        self.words, self.decoder = words, Node(vocabulary=self)

    def __reduce__(self):
        return Vocabulary, (self.words,)


def test_a_copy_may_create_parts_that_refer_to_it(arguments):
    vocabulary = Vocabulary([0])

    def transform_row(row):
        vocabulary.words[0] = row["id"]
        return vocabulary

    rows = read_rows(arguments, TransformFactory(lambda: transform_row), timeout_seconds=20)
    assert sorted(rows) == GOOD_IDS
    for row_id, row in rows.items():
        assert (row.words, row.decoder.vocabulary) == ([row_id], row)


@pytest.mark.parametrize("process_count", [None, 0])
def test_images_streams_and_mappings_may_be_reused(arguments, process_count):
    pillow = pytest.importorskip("PIL.Image")
    pages, stream = [pillow.new("L", (1, 1), color) for color in range(7)], io.BytesIO()
    pages[0].save(stream, "TIFF", save_all=True, append_images=pages[1:])

    def create_transform():
        image, text, counts = (
            pillow.open(io.BytesIO(stream.getvalue())),
            io.StringIO(),
            collections.Counter(),
        )

        def transform_row(row):
            counts["page"] = row["id"] % 7
            image.seek(counts["page"])
            text.seek(0)
            text.write(str(counts["page"]))
            return image, text, getattr(builtins, "frozendict", dict)(counts=counts)

        return transform_row

    rows = read_rows(arguments, TransformFactory(create_transform), process_count=process_count)
    assert sorted(rows) == GOOD_IDS
    for row_id, (image, text, mapping) in rows.items():
        values = [image.getpixel((0, 0)), int(text.getvalue()), mapping["counts"]["page"]]
        assert (values, mapping["counts"]["missing"]) == ([row_id % 7] * 3, 0)


def test_a_large_nested_value_may_change_in_some_calls(index_location):
    table = {"text": "a" * 300_000, "values": [[0]]}

    def transform_row(row):
        table["values"][0][0] = [0, 0.0, -0.0][row["id"] % 3]
        return table

    with Loader(index_location, global_batch_size=32, transform=transform_row) as loader:
        batch = next(loader)
    for row_id, row in zip(batch.row_ids, batch.rows, strict=True):
        assert repr(row["values"][0][0]) == ["0", "0.0", "-0.0"][row_id % 3]


def test_a_large_table_of_instances_may_change_in_some_calls(index_location):
    [table] = create_instance_table()

    def transform_row(row):
        table[7].values[3], table[8].weight = row["id"] % 2, np.float32(row["id"] % 3)
        return table

    with Loader(index_location, global_batch_size=16, transform=transform_row) as loader:
        batch = next(loader)
    for row_id, row in zip(batch.row_ids, batch.rows, strict=True):
        assert (row[7].values[3], row[8].weight) == (row_id % 2, row_id % 3)


@pytest.mark.parametrize("process_count", [None, 0])
def test_array_views_keep_their_values(arguments, process_count):
    buffer = np.zeros(4)

    def transform_row(row):
        buffer[:], array = row["id"], np.arange(8)
        return array, array[1:], np.broadcast_to(buffer, (9, 4)), np.frombuffer(buffer.data)[1:]

    rows = read_rows(arguments, transform_row, process_count=process_count)
    assert sorted(rows) == GOOD_IDS
    for row_id, (array, view, broadcast, wrapper) in rows.items():
        assert {*broadcast.flat, *wrapper} == {row_id}
        assert view.tolist() == array[1:].tolist()


class TextNode(str):
    """Like BeautifulSoup's `NavigableString`."""

    def __copy__(self):
        result = TextNode(self)
        result.parent = None
        return result


def test_a_string_keeps_its_attributes(arguments):
    text = TextNode("a")

    def transform_row(row):
        text.parent = row["id"]
        return text

    rows = read_rows(arguments, transform_row, process_count=0)
    assert {row.parent for row in rows.values()} == set(GOOD_IDS)


def test_a_new_iterator_may_refer_to_a_reused_list(arguments):
    buffer = [0]

    def transform_row(row):
        buffer[0] = row["id"]
        return iter(buffer)

    assert sorted(map(next, read_rows(arguments, transform_row).values())) == GOOD_IDS


def test_a_new_xml_element_may_hold_a_reused_one(arguments):
    child = ElementTree.Element("child")

    def transform_row(row):
        child.text, root = str(row["id"]), ElementTree.Element("root")
        root.append(child)
        return root

    rows = read_rows(arguments, transform_row)
    assert sorted(int(root[0].text) for root in rows.values()) == GOOD_IDS


@pytest.mark.parametrize("options", [{}, {"batch_size": 1}], ids=str)
@pytest.mark.parametrize("returns_view", [False, True])
def test_a_reused_buffer_may_be_resized(arguments, options, returns_view):
    def create_transform():
        state = SimpleNamespace(buffer=np.zeros(1, np.uint8))

        def transform_row(row):
            state.buffer.resize((256 << 10) + (row["id"] == 213))
            state.buffer[0] = row["id"] == 213
            return state.buffer[:1] if returns_view else state.buffer

        return (lambda rows: [transform_row(rows[0])]) if options else transform_row

    rows = read_rows(arguments, TransformFactory(create_transform), **options)
    assert {i: row[0] for i, row in rows.items()} == {i: i == 213 for i in GOOD_IDS}


@pytest.mark.parametrize("options", [{}, {"process_count": 0}, {"batch_size": 1}], ids=str)
@pytest.mark.parametrize(
    "wrap_buffer",
    [
        lambda buffer: (value for value in buffer),
        lambda buffer: lambda: buffer,
        lambda buffer: {"ids": buffer}.values(),
        lambda buffer: Node(values=buffer, lock=threading.Lock()),
    ],
    ids=["generator", "closure", "view", "lock"],
)
def test_a_result_that_cannot_be_copied_raises_with_its_row(arguments, wrap_buffer, options):
    def transform_row(row):
        return wrap_buffer([0]) if row["id"] == 213 else None

    transform = (lambda rows: [transform_row(*rows)]) if "batch_size" in options else transform_row
    with pytest.raises(TransformError, match=r"cannot be pickled.*training loop.*row ID 213"):
        read_rows(arguments, transform, **options)


@pytest.mark.parametrize("process_count", [None, 0])
def test_iterators_keys_and_members_may_refer_to_reused_objects(arguments, process_count):
    values = [0]
    key = Node(values=values)

    def transform_row(row):
        values[0] = row["id"]
        return reversed(values), map(values.__getitem__, [0]), {key: 1}, {key}

    for row_id, row in read_rows(arguments, transform_row, process_count=process_count).items():
        first, second, [key_copy], [member] = row
        assert [*first, *second, *key_copy.values, *member.values] == [row_id] * 4


def create_local_class_transform():
    class Example:
        pass

    return lambda _: Example()


def test_a_class_that_the_trainer_lacks_raises_with_the_remedy(arguments):
    with pytest.raises(
        TransformError, match=r"only in a child process.*module-level class.*row ID"
    ):
        read_rows(arguments, TransformFactory(create_local_class_transform))


@pytest.mark.parametrize("process_count", [None, 0, 2])
def test_a_result_may_be_nested_more_deeply_than_pickle_recurses(arguments, process_count):
    transform = call_at_row_213(lambda: json.loads("[" * 700 + "]" * 700))
    assert str(read_rows(arguments, transform, process_count=process_count)[213]).count("[") == 700


def test_a_large_tree_may_change_and_keeps_the_identity_of_its_nodes(index_location):
    tree = create_tree()

    def transform_row(row):
        tree.children[7].values[3] = row["id"] % 5 == 0
        return {"tree": tree, "node": tree.children[7] if row["id"] % 3 == 0 else None}

    with Loader(index_location, global_batch_size=32, transform=transform_row) as loader:
        batch = next(loader)
    for row_id, row in zip(batch.row_ids, batch.rows, strict=True):
        node = row["tree"].children[7]
        assert (node.values[3], node.parent) == (row_id % 5 == 0, row["tree"])
        assert row["node"] is (node if row_id % 3 == 0 else None)


class FinalizedNode(Node):
    def __del__(self):
        pass


@pytest.mark.parametrize("process_count", [None, 0])
def test_other_new_wrappers_may_hold_a_reused_array(arguments, process_count):
    buffer = np.zeros(1, np.int64)

    def transform_row(row):
        buffer[0] = row["id"]
        records = np.array([(buffer, 0)], [("values", object), ("count", int)])
        return FinalizedNode(values=buffer), records, ValueError(buffer), pyarrow.array(buffer)

    rows = read_rows(arguments, transform_row, process_count=process_count)
    assert sorted(rows) == GOOD_IDS
    for row_id, (node, records, error, array) in rows.items():
        buffers = [node.values, records["values"][0], error.args[0], array.to_numpy()]
        assert [values[0] for values in buffers] == [row_id] * 4


def test_a_collate_that_reuses_a_list_gives_no_wrong_batch(index_location):
    buffer = []

    def collate(rows):
        buffer[:] = [row["id"] for row in rows]
        return buffer

    with Loader(index_location, global_batch_size=8, collate=collate) as loader:
        assert all(batch.collated == batch.row_ids for batch in loader)


def test_the_loop_may_recycle_and_modify_collated_arrays(index_location):
    free_buffers, weights = collections.deque(), np.ones(4)

    def collate(rows):
        buffer = free_buffers.popleft() if free_buffers else np.zeros(8, int)
        buffer[: len(rows)] = [row["id"] for row in rows]
        return buffer, weights

    with Loader(index_location, global_batch_size=8, collate=collate, prefetch_rows=16) as loader:
        for batch in loader:
            assert batch.collated[0][: len(batch.rows)].tolist() == batch.row_ids
            free_buffers.append(batch.collated[0])
            weights *= 0.5


def test_a_reused_buffer_inside_a_callable_is_copied(arguments):
    buffer = []

    def transform_row(row):
        buffer[:] = [row["id"]]
        return buffer.copy

    results = read_rows(arguments, transform_row, process_count=0)
    assert all(get_ids() == [row_id] for row_id, get_ids in results.items())


COLLECTING_PROGRAM = """
import gc
from exactstream.transform.results import ResultPickler, unpickle_result

class Temporary(list):
    def __del__(self):
        gc.collect()

class Result:
    def __reduce__(self):
        return list, ([Temporary([number]) for number in range(8)],)

print(len(unpickle_result(ResultPickler().pickle_result(Result()))))
"""


def test_a_garbage_collection_may_run_while_the_temporaries_of_a_pickle_are_freed(monkeypatch):
    monkeypatch.setenv("PYTHONMALLOC", "debug")  # It overwrites freed objects.
    assert subprocess.check_output([sys.executable, "-c", COLLECTING_PROGRAM]).strip() == b"8"
