"""Show one row and whether it fails now, a file's row IDs, or the rows that were in given steps."""

import argparse
from collections.abc import Iterator
from contextlib import ExitStack
from functools import cache, partial
from operator import attrgetter

from exactstream.cli.arguments import (
    add_list_option,
    add_storage_options,
    create_storage_options,
    parse_columns,
    parse_count,
    parse_index,
    parse_step_range,
)
from exactstream.cli.balance_arguments import add_balance_arguments, create_balance_options
from exactstream.cli.build_selection import select_build
from exactstream.cli.checkpoint_location import open_location
from exactstream.cli.file_inspection import inspect_file, print_file
from exactstream.cli.loader_arguments import add_transform_arguments, list_bad_row_errors
from exactstream.cli.output import (
    add_json_option,
    print_json,
    print_line,
    print_result,
    print_table,
)
from exactstream.cli.row_inspection import inspect_row, print_row
from exactstream.cli.source_arguments import get_index_locations
from exactstream.errors import ConfigurationError
from exactstream.formats import ReadOptions
from exactstream.importing import import_optional_transform, import_transform
from exactstream.index import Index, open_index
from exactstream.options import Source, TransformOptions
from exactstream.order.settings import PackingSettings
from exactstream.replay import ReplayedStep, StepReplayer
from exactstream.replay.items import RankAssignment
from exactstream.runtime.balance import describe_balance
from exactstream.runtime.configuration import create_transform_caller
from exactstream.runtime.sources import check_token_sources
from exactstream.transform.executor import TransformPool
from exactstream.transform.failure_classifier import create_row_context

_COLUMNS = {
    "split": "split_id",
    "source": "source",
    "row ID": "row_id",
    "path": "path",
    "row index": "row_index",
    "token offsets": "token_offsets",
    "all row IDs": "packed_row_ids",
    "ranks": "ranks",
    "microbatches": "microbatches",
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("index_location", nargs="?", help="path or URL; omit it with --source")
    subject = parser.add_mutually_exclusive_group(required=True)
    subject.add_argument("--row", type=parse_index, metavar="ROW_ID")
    subject.add_argument("--file", metavar="PATH", help="relative to the data location")
    subject.add_argument("--step", type=parse_step_range, metavar="STEP|START:STOP")
    add_list_option(parser, "--source", "NAME INDEX_LOCATION", "one source of a mixture")
    add("--data-location", metavar="LOCATION", help="if the data moved after indexing")
    add("--checkpoint-location", metavar="LOCATION", help="the job whose row or steps to show")
    add_json_option(parser)
    add = parser.add_argument_group("with --row, and --fingerprint also with --file").add_argument
    add("--fingerprint", help="the index build, instead of that of --checkpoint-location")
    add("--columns", type=parse_columns, metavar="NAME,...")
    add("--seed", type=int, default=0, help="for --transform-with-context")
    add("--epoch", type=parse_index, default=0, help="for --transform-with-context")
    add = parser.add_argument_group("with --step").add_argument
    add(
        "--read-data",
        action="store_true",
        help="decode and transform all rows between the surrounding checkpoints; needed only "
        "for steps that the step log lacks, and for the ranks of packed or filtered rows",
    )
    add("--run-number", type=parse_index, help="whose steps to show after the latest checkpoint")
    add("--world-size", type=parse_count, metavar="COUNT", help="show each item's rank")
    add_balance_arguments(parser)
    group = add_transform_arguments(parser)
    group.add_argument("--lists-as-numpy", action="store_true")
    group.add_argument("--filter", metavar="MODULE:FUNCTION")
    for option in ("--source-filter", "--source-transform"):
        add_list_option(group, option, "NAME MODULE:FUNCTION", "that of one source")
    add_storage_options(parser)


def run_command(arguments: argparse.Namespace) -> int:
    locations = get_index_locations(arguments)
    if len(locations) > 1 and arguments.step is None:
        raise ConfigurationError(f"--row and --file take one source, got {len(locations)}")
    with ExitStack() as resources:
        show_subject = _show_row_or_file if arguments.step is None else _show_steps
        show_subject(arguments, locations, resources)
    return 0


def _open_index(
    arguments: argparse.Namespace, location: str, columns: tuple[str, ...] | None
) -> Index:
    return open_index(
        location,
        data_location=arguments.data_location,
        storage_options=create_storage_options(arguments),
        read_options=ReadOptions(columns, arguments.lists_as_numpy),
    )


def _list_filters(arguments: argparse.Namespace) -> dict[str, str]:
    names = get_index_locations(arguments)
    filters = dict.fromkeys(names, arguments.filter) if arguments.filter else {}
    return filters | dict(arguments.source_filter)


def _create_pool(
    arguments: argparse.Namespace,
    resources: ExitStack,
    packing: PackingSettings | None,
    filtered_names: frozenset[str],
) -> TransformPool | None:
    """`filtered_names` are the sources that have a filter in the steps to replay."""
    filters, transforms = _list_filters(arguments), dict(arguments.source_transform)
    if missing_names := filtered_names - filters.keys():
        raise ConfigurationError(
            f"source {min(missing_names)!r} had a filter in these steps; pass --filter, or "
            "--source-filter in a mixture"
        )
    sources = {
        name: Source(
            name,
            filter=import_transform(filters[name]) if name in filtered_names else None,
            transform=import_optional_transform(transforms.get(name)),
        )
        for name in filtered_names.union(transforms)
    }
    options = TransformOptions(
        batch_size=arguments.transform_batch_size, with_context=arguments.transform_with_context
    )
    transform = import_optional_transform(arguments.transform)
    if (caller := create_transform_caller(transform, packing, options, sources)) is None:
        return None
    pool = TransformPool(caller, options)
    resources.callback(pool.close)
    return pool


def _show_row_or_file(
    arguments: argparse.Namespace, locations: dict[str, str], resources: ExitStack
) -> None:
    ((source, location),) = locations.items()
    index = resources.enter_context(_open_index(arguments, location, arguments.columns))
    index = select_build(arguments, index, source)
    if arguments.file is not None:
        print_result(arguments, inspect_file(index, arguments.file), print_file)
        return
    context = create_row_context(arguments.seed, source, arguments.epoch, arguments.row)
    pool = _create_pool(arguments, resources, None, frozenset(_list_filters(arguments)))
    print_result(
        arguments, inspect_row(index, context, pool, list_bad_row_errors(arguments)), print_row
    )


def _show_steps(
    arguments: argparse.Namespace, locations: dict[str, str], resources: ExitStack
) -> None:
    if arguments.checkpoint_location is None:
        raise ConfigurationError("--step needs --checkpoint-location")
    store = resources.enter_context(open_location(arguments))[0]
    replayer = StepReplayer(store, arguments.run_number, list_bad_row_errors(arguments))
    steps = _replay_steps(arguments, replayer, locations, resources)
    if arguments.json:
        print_json(list(steps))
    else:
        for step in steps:
            _print_step(step)


def _replay_steps(
    arguments: argparse.Namespace,
    replayer: StepReplayer,
    locations: dict[str, str],
    resources: ExitStack,
) -> Iterator[ReplayedStep]:
    @cache
    def open_source(
        name: str, columns: tuple[str, ...] | None, subset: tuple[float, float], added_after: str
    ) -> Index:
        index = resources.enter_context(_open_index(arguments, locations[name], columns))
        index.set_subset(subset, added_after)
        return index

    create_pool = cache(partial(_create_pool, arguments, resources))
    balance = create_balance_options(arguments)
    if balance and not arguments.world_size:
        raise ConfigurationError("the balance options need --world-size")
    if balance and balance.row_cost and not arguments.read_data:
        raise ConfigurationError("--row-cost needs --read-data")
    assignment = RankAssignment(arguments.world_size, balance) if arguments.world_size else None
    for steps, job in replayer.divide_steps(arguments.step):
        describe_balance(balance, job.packing)
        sources, pool = [source for source in job.sources if source.name in locations], None
        indexes = {s.name: open_source(s.name, s.columns, *s.selection_key) for s in sources}
        if arguments.read_data:
            pool = create_pool(job.packing, frozenset(s.name for s in sources if s.has_filter))
            names = (
                set() if arguments.transform else indexes.keys() - dict(arguments.source_transform)
            )
            if missing_names := names & {s.name for s in sources if s.has_transform and s.is_used}:
                raise ConfigurationError(
                    f"the transform differs from the job's: source {min(missing_names)!r} had one "
                    "in these steps; pass --transform, or --source-transform in a mixture"
                )
            if job.packing:
                check_token_sources(indexes[name] for name in names)
        yield from replayer.replay_steps(
            steps,
            indexes,
            reads_data=arguments.read_data,
            transform_pool=pool,
            assignment=assignment,
        )


def _print_step(step: ReplayedStep) -> None:
    known_items = [item for item in step.items if item.candidate_row_ids is None]
    is_packed = any(item.packed_row_ids for item in known_items)
    unit = "sequences" if is_packed else "rows" if known_items else "items"
    print_line(
        f"Step {step.step}, epoch {step.epoch}: {len(step.items):,} "
        f"{unit}{', skipped by a rollback' * step.is_skipped}"
    )
    if known_items:
        columns = {
            header: name
            for header, name in _COLUMNS.items()
            if any(getattr(item, name) is not None for item in known_items)
        }
        print_table(list(columns), map(attrgetter(*columns.values()), known_items))
    if unknown_items := [item for item in step.items if item.candidate_row_ids]:
        print_line(f"{len(unknown_items):,} of them depend on rows that a takedown has erased:")
        get_cells = attrgetter("split_id", "source", "candidate_row_ids")
        print_table(["split", "source", "candidate row IDs"], map(get_cells, unknown_items))
