"""Compares throughput and start time with each format's own loader. It needs about 5 GB of disk."""

import argparse
import tempfile
import time
from functools import partial
from pathlib import Path

from benchmarks.harness.corpus import create_once
from benchmarks.harness.processes import run_alternately, run_trial
from benchmarks.harness.report import divide_medians, format_range, print_table
from benchmarks.token_formats import corpus
from benchmarks.token_formats.libraries import install_libraries
from exactstream import TokenFileOptions, build_index

_LINK_COUNT = 10**12 // corpus.TOKEN_COUNT
_STEADY_STATE_LINK_COUNT = 40
_MEGATRON_FILE_COUNT = 100


def create_trial(name: str, **arguments):
    return partial(run_trial, f"token_formats.trials:{name}", arguments)


def write_tokens(directory: Path, mean_length: int) -> Path:
    return create_once(
        directory / f"tokens-{mean_length}", partial(corpus.write_tokens, mean_length)
    )


def iterate_token_cases(directory: Path, index: str):
    """Yield each case's name, unit, trial, peer and peer trial, after indexing its files."""
    trial = create_trial("pack_with_exactstream", index_location=index)
    for mean_length in (1000, 125):
        path = (parent := write_tokens(directory, mean_length)) / "megatron/tokens.bin"
        megatron_trial = create_trial("pack_with_megatron", directory=directory, path=path)
        for name, peer, peer_trial in [
            ("flat", "NumPy windows", create_trial("pack_with_numpy", path=path)),
            ("megatron", "GPTDataset", megatron_trial),
        ]:
            options = TokenFileOptions("uint16", corpus.EOS_TOKEN_ID) if name == "flat" else None
            build_index(parent / name, index, token_files=options)
            create_trial("check_packing", index_location=index, path=path)()
            case = f"{name}, {mean_length} tokens a row"
            yield f"{case}, whole epoch: million tokens", 1e6, trial, peer, peer_trial
            link_files = partial(corpus.link_dataset, parent / name, _STEADY_STATE_LINK_COUNT)
            build_index(
                create_once(parent / f"{name}-links", link_files), index, token_files=options
            )
            steady_trial = create_trial("pack_in_steady_state", index_location=index)
            yield f"{case}, steady state: million tokens", 1e6, steady_trial, peer, peer_trial


def iterate_sample_cases(directory: Path, index: str):
    for name, write_files in [
        ("mds", partial(corpus.write_mds, None)),
        ("mds-zstd", partial(corpus.write_mds, "zstd")),
        ("webdataset", corpus.write_webdataset),
    ]:
        build_index(path := create_once(directory / name, write_files), index)
        peer, id_name, options = "streaming", "id", {"is_compressed": name == "mds-zstd"}
        if name == "webdataset":
            peer, id_name, options = "webdataset", "__key__", {}
        trial = create_trial("read_with_exactstream", index_location=index, id_name=id_name)
        peer_trial = create_trial(f"read_with_{peer}", directory=directory, path=path, **options)
        yield f"{name}: thousand rows", 1e3, trial, peer, peer_trial


def measure_start(directory: Path, output_directory: str, repeat_count: int):
    """Return the seconds of each case. The files are hard links, so their data is cached."""
    source = write_tokens(directory, 1000) / "megatron"
    links = create_once(directory / "trillion", partial(corpus.link_dataset, source, _LINK_COUNT))
    indexes = {name: f"{output_directory}/{name}" for name in ("large", "small")}
    start_time = time.perf_counter()
    build_index(source, indexes["small"])
    seconds = [(time.perf_counter() - start_time) * _LINK_COUNT]
    results = {"build_index on one core, once (scaled from one file)": seconds}
    build_index(links, indexes["large"])
    for repeat in range(repeat_count):
        for name, small_weight, sequence_length in [
            ("First batch of a new job", 1, 4096),
            ("First batch after a resume with another mix", 3, 4096),
            ("First batch after a resume with another sequence length", 3, 8192),
        ]:
            trial = create_trial(
                "time_first_batch",
                index_locations=indexes,
                weights={"large": 9, "small": small_weight},
                sequence_length=sequence_length,
                checkpoint_location=f"{output_directory}/checkpoints-{repeat}",
            )
            results.setdefault(name, []).append(trial())
        arguments = {"path": source / "tokens.bin", "file_count": _MEGATRON_FILE_COUNT}
        trial = create_trial("time_megatron_build", directory=directory, **arguments)
        name = f"Megatron's index build on one core (scaled from {_MEGATRON_FILE_COUNT} files)"
        results.setdefault(name, []).append(trial() * _LINK_COUNT / _MEGATRON_FILE_COUNT)
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="keeps the libraries and the corpora")
    parts = ["tokens", "samples", "start"]
    parser.add_argument("--parts", nargs="+", choices=parts, default=parts)
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    install_libraries(directory := arguments.directory.resolve())
    rate_rows, start_rows = [], []
    with tempfile.TemporaryDirectory(dir=directory) as output_directory:
        for part, iterate_cases in (
            ("tokens", iterate_token_cases),
            ("samples", iterate_sample_cases),
        ):
            cases = iterate_cases(directory, f"{output_directory}/index")
            for name, unit, trial, peer, peer_trial in cases if part in arguments.parts else ():
                rates = run_alternately({"": trial, peer: peer_trial}, arguments.repeat_count)
                cells = [format_range(values, unit) for values in rates.values()]
                rate_rows.append([name, *cells, peer, f"{divide_medians(*rates.values()):.2f}"])
                print(*rate_rows[-1], flush=True)
        if "start" in arguments.parts:
            results = measure_start(directory, output_directory, arguments.repeat_count)
            start_rows = [(name, format_range(values)) for name, values in results.items()]
    header = ["Case", "exactstream", "Own loader", "Own loader's name", "Ratio"]
    print_table("Throughput per CPU second", header, rate_rows)
    print_table("A trillion tokens in Megatron files", ["Case", "Seconds"], start_rows)


if __name__ == "__main__":
    main()
