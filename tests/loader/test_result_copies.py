"""A result arrives as the transform returned it, although the loader copies its reusable parts."""

import builtins
import collections
import io
import itertools
import tempfile
import weakref
from pathlib import Path
from types import MappingProxyType, SimpleNamespace
from xml.etree import ElementTree

import numpy as np
import pyarrow
import pytest

from exactstream import Loader, TransformFactory
from exactstream.errors import TransformError
from tests.loader.test_pipeline_process import GOOD_IDS, read_rows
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


def test_objects_that_depend_on_their_identity_are_kept(arguments, tmp_path):
    buffer = np.zeros(1)

    def transform_row(row):
        buffer[0] = row["id"]
        parent = Node(buffer=buffer, label=MISSING, files=tempfile.TemporaryDirectory(dir=tmp_path))
        parent.child = Node(get_parent=weakref.ref(parent))
        return parent

    with pytest.warns(ResourceWarning):  # The results of the sample rows are discarded.
        rows = read_rows(arguments, transform_row, process_count=0)
    for row_id, row in rows.items():
        with row.files as directory:
            assert Path(directory).is_dir()
        assert (row.child.get_parent(), row.label, row.buffer[0]) == (row, MISSING, row_id)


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


def create_nested_table():
    return [{key: [key] for key in range(9000)}]


def create_array_table():
    return [{key: np.zeros(1000) for key in range(100)}]


def create_instance_table():
    return [{key: Node(values=np.zeros(1000), weight=np.float32(key)) for key in range(100)}]


def create_nested_instance_table():
    return [{key: Node(child=Node(values=np.zeros(1000))) for key in range(100)}]


def create_tree():
    root = Node(parse=len)
    root.children = [Node(parent=root, values=np.zeros(1000)) for _ in range(100)]
    return root


@pytest.mark.parametrize(
    "create_values",
    [
        pytest.param(create_large_values, marks=require_packages("torch")),
        create_nested_table,
        create_array_table,
        create_instance_table,
        create_nested_instance_table,
        lambda: [create_tree()],
    ],
)
def test_the_rows_of_a_step_share_large_constants(index_location, create_values):
    def create_transform():
        values = create_values()
        return lambda _: values

    factory = TransformFactory(create_transform)
    with Loader(index_location, global_batch_size=4, split_count=1, transform=factory) as loader:
        for values in zip(*next(loader).rows, strict=True):
            assert len(set(map(id, values))) == 1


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
def test_images_and_read_only_mappings_may_be_reused(arguments, process_count):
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
            mapping = MappingProxyType(counts) if process_count == 0 else counts
            return image, text, getattr(builtins, "frozendict", dict)(counts=mapping)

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
def test_array_views_keep_their_layout(arguments, process_count):
    buffer = np.zeros(4)

    def transform_row(row):
        buffer[:], array = row["id"], np.arange(8)
        return array, array[1:], np.broadcast_to(buffer, (9, 4)), np.frombuffer(buffer.data)[1:]

    rows = read_rows(arguments, transform_row, process_count=process_count)
    assert sorted(rows) == GOOD_IDS
    for row_id, (array, view, broadcast, wrapper) in rows.items():
        assert {*broadcast.flat, *wrapper} == {row_id}
        assert np.shares_memory(array, view) == (process_count == 0)  # A pickle has no views.
        assert broadcast.strides == (0 if process_count == 0 else 32, 8)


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


GLOBAL_BUFFER = [0]


@pytest.mark.parametrize("process_count", [None, 0])
def test_lazy_values_may_refer_to_reused_objects(arguments, process_count):
    def create_transform():
        values, array, queue, last_id = [0], np.zeros(1), collections.deque([[0]]), 0
        mapping, ordered = {"id": values}, collections.OrderedDict()

        def transform_row(row):
            nonlocal last_id
            last_id = values[0] = array[0] = queue[0][0] = GLOBAL_BUFFER[0] = row["id"]
            ordered.clear()
            ordered[last_id] = None
            return [
                *(mapping.values(), dict(mapping).values(), ordered.keys(), ordered.items()),
                *(zip(values, [0], strict=True), reversed(values), iter([values]), iter(queue)),
                *(iter(array), array.flat, itertools.cycle(values), itertools.repeat(values, 1)),
                *(map(values.__getitem__, [0]), map(lambda i: values[i], [0])),  # noqa: C417
                *((value for value in values), (last_id for _ in "a")),
                (GLOBAL_BUFFER[index] for index in range(1)),
            ]

        return transform_row

    rows = read_rows(arguments, TransformFactory(create_transform), process_count=process_count)
    assert sorted(rows) == GOOD_IDS
    for row_id, row in rows.items():
        assert [np.ravel(next(iter(values)))[0] for values in row] == [row_id] * 17
        assert (type(row[0]), type(row[2])) == (
            type({}.values()),
            type(collections.OrderedDict().keys()),
        )


def test_a_generator_without_reused_objects_stays_lazy(arguments):
    def transform_row(row):
        state = {"count": 0}

        def count_calls():
            while True:
                state["count"] += 1
                yield row["id"]

        return state, count_calls(), itertools.cycle([row["id"]])

    for row_id, (state, *iterators) in read_rows(arguments, transform_row, process_count=0).items():
        assert (state["count"], *map(next, iterators), state["count"]) == (0, row_id, row_id, 1)


def test_an_evaluated_generator_raises_where_it_is_used(arguments):
    buffer = [0]

    def iterate_values(count):
        for buffer[0] in range(count):
            yield buffer
        raise KeyError(count)

    def transform_row(row):
        return itertools.chain(buffer, itertools.count()) if row["id"] == 213 else iterate_values(2)

    rows = read_rows(arguments, transform_row, process_count=0)
    assert [next(rows[1]), next(rows[1])] == [[0], [1]]
    with pytest.raises(KeyError):
        next(rows[1])
    with pytest.raises(TransformError, match="chain of over 1048576 items"):
        list(rows[213])


class LazyEncoder:
    def __init__(self):
        self.buffer = [0]

    def __call__(self, row):
        self.buffer[0] = row["id"]
        return (self.buffer[index] for index in range(1))


def test_a_generator_may_refer_to_the_transform(arguments):
    rows = read_rows(arguments, TransformFactory(LazyEncoder), process_count=0)
    assert sorted(map(next, rows.values())) == GOOD_IDS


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
        views = pyarrow.Tensor.from_numpy(buffer), np.ctypeslib.as_ctypes(buffer)
        return FinalizedNode(values=buffer), records, ValueError(buffer), *views

    rows = read_rows(arguments, transform_row, process_count=process_count)
    assert sorted(rows) == GOOD_IDS
    for row_id, (node, records, error, tensor, array) in rows.items():
        buffers = [node.values, records["values"][0], error.args[0], tensor.to_numpy(), array]
        assert [values[0] for values in buffers] == [row_id] * 5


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a callable is not copied")
def test_a_reused_buffer_inside_a_callable_is_copied(arguments):
    buffer = []

    def transform_row(row):
        buffer[:] = [row["id"]]
        return buffer.copy

    results = read_rows(arguments, transform_row, process_count=0)
    assert all(get_ids() == [row_id] for row_id, get_ids in results.items())
