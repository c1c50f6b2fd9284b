"""Packed tokens/s on one core, beside Zephon and beside the tokenizer's own rate."""

from functools import partial
from itertools import chain

from benchmarks.harness.checks import check_answer
from benchmarks.harness.corpus import Corpus
from benchmarks.harness.processes import run_alternately, run_trial
from benchmarks.harness.report import divide_medians, format_range, print_table
from benchmarks.harness.transforms import download_tokenizer, prepare_environment
from benchmarks.harness.workspace import Workspace

_TOKEN_COUNTS = {4000: 400_000_000, 125: 150_000_000}  # By the mean token count of a row.
_FLAT_TOKEN_COUNTS = {1000: 1_500_000_000, 125: 500_000_000}
_TEXT_ROW_COUNTS = {"tokenizers 0.23": 2000, "tokenizers 1.0": 48_000}
_ZEPHON_SETTINGS = [
    {"max_batch": max_batch, "caches_row_groups": caches_row_groups}
    for max_batch in (1024, 16_384)
    for caches_row_groups in (False, True)
]


def compare_with_zephon(workspace: Workspace, corpus: Corpus, cores: list[int]) -> list[str]:
    arguments = {"expected_path": corpus.expected_path}
    candidates = {}
    for version in workspace.versions:
        index = {"index_location": version.index_corpus(corpus, "parquet")}
        run_loader = partial(version.run_trial, "trials.packing:pack_token_files", cores=cores)
        run_loader(arguments | index | {"checks_content": True})
        candidates[version.name] = partial(run_loader, arguments | index)
        if not version.source_directory:
            run_loader(arguments | index | {"checks_content": True, "is_factory": True})
            candidates["factory"] = partial(run_loader, arguments | index | {"is_factory": True})
    if workspace.includes_peers:
        location = workspace.convert_files("zephon", corpus.write_files("parquet"))
        arguments |= {"location": location, "max_seconds": 8}
        run_peer = partial(workspace.run_peer_trial, "trials.packing:pack_with_zephon", cores=cores)
        fastest = max((arguments | settings for settings in _ZEPHON_SETTINGS), key=run_peer)
        candidates["zephon"] = partial(run_peer, fastest)
    return format_rates(run_alternately(candidates, workspace.repeat_count))


def compare_flat_files(
    workspace: Workspace, corpus: Corpus, always_copy: bool, cores: list[int]
) -> list[str]:
    arguments, candidates = {"expected_path": corpus.expected_path}, {}
    for version in workspace.versions:
        source = version.source_directory
        if source and not (source / "exactstream/formats/token_array.py").exists():
            continue  # This version cannot read token files.
        location = version.index_directory / f"{corpus.directory.name}-bin-{always_copy}"
        options = {"data_directory": corpus.write_files("bin"), "always_copy": always_copy}
        version.run_trial("trials.packing:index_flat_files", options | {"location": location})
        run_loader = partial(version.run_trial, "trials.packing:pack_flat_files", cores=cores)
        run_loader(arguments | {"index_location": location, "checks_content": True})
        candidates[version.name] = partial(run_loader, arguments | {"index_location": location})
    return format_rates(run_alternately(candidates, workspace.repeat_count))


def compare_with_tokenizer(
    workspace: Workspace, corpus: Corpus, transform_name: str, cores: list[int]
) -> list[str]:
    arguments = {"transform_name": transform_name, "tokenizer_path": download_tokenizer()}
    data = {"data_directory": corpus.write_files("jsonl")}
    environment = prepare_environment(transform_name, workspace.directory)
    options, candidates = {"cores": cores, "environment": environment}, {}
    for version in workspace.versions:
        index = {"index_location": version.index_corpus(corpus, "jsonl")}
        run_loader = partial(version.run_trial, "trials.packing:pack_text_files", **options)
        if not version.source_directory:
            checked = run_loader(arguments | index | {"checks_content": True})
        candidates[version.name] = partial(run_loader, arguments | index)
    target = "trials.packing:tokenize_text_files"
    candidates["the tokenizer alone"] = partial(run_trial, target, arguments | data, **options)
    results = run_alternately(candidates, workspace.repeat_count)
    expected = results["the tokenizer alone"][0]
    check_answer(checked["checksum"] == expected["checksum"], "each row's tokens")
    for result in chain(*results.values()):
        check_answer(result["token_count"] == expected["token_count"], "every token once")
    return format_rates({name: [r["rate"] for r in trials] for name, trials in results.items()})


def format_rates(rates: dict[str, list[float]]) -> list[str]:
    own_rates = rates.pop("exactstream")
    cells = [format_range(own_rates, 1e6)]
    for name, values in rates.items():
        cells += [
            f"{name} {format_range(values, 1e6)}",
            f"{divide_medians(own_rates, values):.2f}x",
        ]
    return cells


def run_benchmark(workspace: Workspace) -> None:
    cases = {}
    for mean_length, token_count in _TOKEN_COUNTS.items():
        if workspace.is_selected(name := f"parquet, {mean_length} tokens a row"):
            row_count = int(token_count * workspace.scale / mean_length)
            corpus = Corpus(workspace.directory, row_count, 20, mean_length, field="tokens")
            corpus.build_index("parquet", workspace.index_directory)
            cases[name] = partial(compare_with_zephon, workspace, corpus)
    for mean_length, always_copy in ((1000, False), (1000, True), (125, False)):
        name = f"flat uint16{', copied' * always_copy}, {mean_length} tokens a row"
        if workspace.is_selected(name):
            row_count = int(_FLAT_TOKEN_COUNTS[mean_length] * workspace.scale / mean_length)
            corpus = Corpus(workspace.directory, row_count, 20, mean_length, field="tokens")
            corpus.write_files("bin")
            cases[name] = partial(compare_flat_files, workspace, corpus, always_copy)
    for transform_name, row_count in _TEXT_ROW_COUNTS.items():
        if workspace.is_selected(name := f"jsonl text, GPT-2, {transform_name}"):
            corpus = Corpus(workspace.directory, int(row_count * workspace.scale), 8, 16_000)
            corpus.build_index("jsonl", workspace.index_directory)
            prepare_environment(transform_name, workspace.directory)
            cases[name] = partial(compare_with_tokenizer, workspace, corpus, transform_name)
    if workspace.repeat_count:
        print_table(
            "Million packed tokens/s on one core",
            ["Files", "exactstream", *["Compared with", "Ratio"] * (len(workspace.versions) + 1)],
            workspace.map_over_cores(lambda name, cores: [name, *cases[name](cores)], cases),
        )
