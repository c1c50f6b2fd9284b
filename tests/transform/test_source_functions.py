"""Filters, transforms of one source, and deliberate changes of either."""

from collections import Counter

import pytest

from exactstream import (
    Loader,
    LoaderOptions,
    PackingOptions,
    Source,
    TransformOptions,
    iterate_bad_rows,
)
from exactstream.errors import ConfigurationError, TransformError
from tests.loader.test_changes import create_documents, run_steps, tokenize_row
from tests.loader.test_exclusions import IN_PROCESS, count_tokens, list_row_ids
from tests.support.loader_jobs import create_corpus, run_ranks
from tests.support.progress import save_progress


def keep_every_tenth_row(row):
    return row["id"] % 10 == 3


def retokenize_odd_rows(row):
    """Give odd rows other token IDs, and keep their lengths."""
    return [token_id + 500 * (row["id"] % 2) for token_id in tokenize_row(row)]


def test_filtered_rows_are_counted_but_not_listed(arguments):
    def consume(loader):
        row_ids = [row["id"] for batch in loader for row in batch.rows]
        save_progress(loader).result()
        return row_ids, loader.get_metrics().filtered_row_count

    source = Source(arguments.pop("index_location"), filter=keep_every_tenth_row)
    (first_ids, first_count), (other_ids, other_count) = run_ranks(2, consume, source, **arguments)
    assert sorted(first_ids + other_ids) == list(range(3, 600, 10))
    bad_ids = [row.row_id for row in iterate_bad_rows(arguments["checkpoint_location"])]
    assert sorted(bad_ids) == list(range(0, 600, 50))
    assert first_count + other_count == 600 - 60 - 12


@pytest.mark.parametrize(
    "options", [{}, {"process_count": 2}, {"thread_count": 2}, {"batch_size": 5}], ids=str
)
def test_each_source_has_its_own_columns_filter_and_transform(tmp_path, options):
    def adapt_transform(function):
        return (lambda rows: list(map(function, rows))) if "batch_size" in options else function

    sources = {
        "code": Source(
            create_corpus(tmp_path / "code", 200, create_row=lambda i: {"content": -i}),
            columns=["content"],
            filter=lambda row: 1 // (row["content"] + 8) != 2 and row["content"] % 2 == 0,
            transform=adapt_transform(lambda row: ("code", *row.values())),
        ),
        "web": Source(create_corpus(tmp_path / "web", 200, create_row=lambda i: {"text": i})),
    }
    steps = run_steps(
        sources,
        global_batch_size=16,
        transform=adapt_transform(lambda row: ("web", row["text"])),
        checkpoint_location=tmp_path / "checkpoints",
        options=LoaderOptions(transform=TransformOptions(**options)),
    )
    expected = [("code", -i) for i in range(0, 200, 2) if i != 8] + [("web", i) for i in range(200)]
    assert sorted(row for (batch,) in steps for row in batch.rows) == sorted(expected)
    (bad_row,) = iterate_bad_rows(tmp_path / "checkpoints")
    assert (bad_row.source, bad_row.row_id, bad_row.error_type) == ("code", 8, "ZeroDivisionError")


def test_a_bad_row_is_found_behind_a_filter_that_keeps_few(tmp_path):
    source = Source(create_corpus(tmp_path, 9000), filter=lambda row: row["id"] in (0, 8990))
    arguments = {"global_batch_size": 1, "split_count": 1, "shuffle": False, "options": IN_PROCESS}
    with Loader(source, transform=lambda row: 1 / row["id"], **arguments) as loader:
        assert [batch.row_ids for batch in loader] == [[8990]]
        assert loader.get_metrics().bad_row_count == 1


def test_filtered_rows_do_not_vouch_for_a_faulty_host(tmp_path):
    calls = []

    def transform(row):
        calls.append(row)
        if len(calls) > 200:
            raise ValueError("the device is lost")

    source = Source(create_corpus(tmp_path, 6000), filter=keep_every_tenth_row)
    options = LoaderOptions(transform=TransformOptions(process_count=0, retry_count=0))
    with (
        pytest.raises(TransformError, match="which it accepted earlier"),
        Loader(source, global_batch_size=4, transform=transform, options=options) as loader,
    ):
        list(loader)


def test_a_filter_can_be_added_but_changes_only_with_the_version(arguments, tmp_path):
    index_location = create_corpus(tmp_path, 20_000)
    del arguments["index_location"]
    arguments["split_count"] = 16
    arguments["options"] = IN_PROCESS
    earlier = run_steps(index_location, 1, 3, **arguments)
    odd = run_steps(Source(index_location, filter=lambda row: row["id"] % 2), 2, 3, **arguments)
    assert {row_id % 2 for row_id in list_row_ids(odd)} == {1}
    source = Source(index_location, filter=keep_every_tenth_row)
    with pytest.raises(TransformError, match=r"the filter differs.*accepted_transform_versions"):
        run_steps(source, **arguments)
    later = run_steps(
        source, transform_version="2", accepted_transform_versions=[None], **arguments
    )
    counts = Counter(list_row_ids(earlier + odd + later))
    assert set(counts.values()) == {1}
    assert counts.keys() >= set(range(3, 20_000, 10)) >= set(list_row_ids(later))


@pytest.mark.parametrize("order_version", [1, 2])
@pytest.mark.parametrize("row_count", [10, 200], ids=["in a tail", "before the tail"])
def test_a_new_transform_drops_the_rest_of_changed_rows_only(
    tmp_path, monkeypatch, order_version, row_count
):
    monkeypatch.setattr("exactstream.order.resume.ORDER_VERSION", order_version)
    index_location, location = create_documents(tmp_path, [90] * row_count), tmp_path / "run"
    job = {
        "global_batch_size": 8,
        "split_count": 8,
        "shuffle": False,
        "packing": PackingOptions(16, None),
        "max_bad_row_fraction": 0,
        "checkpoint_location": location,
        "options": IN_PROCESS,
    }
    earlier = count_tokens(run_steps(index_location, 2, 1, transform=tokenize_row, **job))
    job |= {"transform": retokenize_odd_rows, "transform_version": "2"}
    with pytest.raises(ConfigurationError, match=r"pass accepted_transform_versions=\[None\]"):
        run_steps(index_location, **job)
    run_steps(index_location, 1, 0, accepted_transform_versions=[None], **job)
    later = count_tokens(run_steps(index_location, 3, **job))
    starts = Counter(token_id // 1000 for token_id in earlier)
    dropped_ids = sorted(row_id for row_id, count in starts.items() if row_id % 2 and count < 90)
    assert dropped_ids
    assert later == Counter(
        token_id
        for row_id in set(range(row_count)) - set(dropped_ids)
        for token_id in retokenize_odd_rows({"id": row_id, "length": 90})[starts[row_id] :]
    )
    listed = sorted((row.row_id, row.stage) for row in iterate_bad_rows(location))
    assert listed == [(row_id, "dropped") for row_id in dropped_ids]


def test_invalid_functions_and_versions_are_refused_by_name(index_location):
    with pytest.raises(ConfigurationError, match=r"Source\.filter must be callable"):
        Source(index_location, filter="id > 3")
    with pytest.raises(ConfigurationError, match="accepted_transform_versions must be a list"):
        Loader(index_location, global_batch_size=4, accepted_transform_versions="v1")
    sources = {"a": Source(index_location, transform=tokenize_row), "b": Source(index_location)}
    with pytest.raises(ConfigurationError, match="packing needs a transform"):
        Loader(sources, global_batch_size=4, packing=PackingOptions(8, None))
