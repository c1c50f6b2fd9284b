"""The cases that cost time at every step."""

from functools import partial

from msgspec.structs import replace

from benchmarks.hard_cases.corpus import LARGE_BLOCK_BYTES, Corpus
from benchmarks.hard_cases.job import Runner
from benchmarks.hard_cases.launch_cases import LONG_ROWS, WEB, measure_resumes
from benchmarks.hard_cases.settings import JobSettings, Launch
from benchmarks.reference_job.proxy import StoreLimits, StoreProxy

_FAST_STORE = StoreLimits(5500, 2e9, 0.03)


def measure_slow_link(
    settings: JobSettings, launch: Launch, megabytes_per_second: float, runner: Runner
) -> dict[str, dict]:
    """Only the link from rank 3 to the store is slow."""
    link = StoreProxy([f"127.0.0.1:{runner.proxy.port}"])
    link.limits = StoreLimits(bytes_per_second=megabytes_per_second * 1e6)
    overrides = {3: {"environment": {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{link.port}"}}}
    return measure_resumes(settings, {"resume": replace(launch, rank_overrides=overrides)}, runner)


def measure_small_sources(
    row_counts: range, is_packed: bool, round_trip_seconds: float, runner: Runner
) -> dict[str, dict]:
    """Each small source has a weight of 1%, and ends an epoch every few steps."""
    sources = [(Corpus(f"small{n}", n, 4000 if is_packed else 2000), 1) for n in row_counts]
    sources.insert(0, (LONG_ROWS if is_packed else WEB, 100 - len(sources)))
    settings = JobSettings(sources, 512 if is_packed else 2048, is_packed)
    launch = Launch(50, round_trip_seconds=round_trip_seconds)
    return measure_resumes(settings, {"resume": launch}, runner)


def measure_fast_steps(rows_per_worker: int, row_bytes: int, runner: Runner) -> dict[str, dict]:
    """Four workers take a step every 10 ms."""
    corpus = Corpus("fast", 3_000_000_000 // row_bytes // 2, row_bytes, 0, 0, LARGE_BLOCK_BYTES)
    launch = Launch(700, 4, step_seconds=0.01, checkpoint_interval=500, store=_FAST_STORE)
    settings = JobSettings([(corpus, 1)], 4 * rows_per_worker)
    return measure_resumes(settings, {"launch": launch}, runner, 0)


def measure_slow_worker(
    factor: float, process_count: int | None, runner: Runner
) -> dict[str, dict]:
    """The transform takes a fifth of a step, and `factor` times that on rank 3."""
    seconds = 0.1 * 12 / 2048
    launch = Launch(60, row_seconds=seconds, rank_overrides={3: {"row_seconds": factor * seconds}})
    launch.transform_options = {"process_count": process_count}
    return measure_resumes(JobSettings([(WEB, 1)]), {"resume": launch}, runner)


CASES = {
    "slow-link": partial(measure_slow_link, JobSettings([(LONG_ROWS, 1)], 512), Launch(20), 0.3),
    "slower-link": partial(measure_slow_link, JobSettings([(WEB, 1)], 256), Launch(20, 5), 0.1),
    "small-sources": partial(measure_small_sources, range(60, 140, 4), False, 0.05),
    "small-packed-sources": partial(measure_small_sources, range(60, 140, 4), True, 0.05),
    "distant-small-sources": partial(measure_small_sources, range(90, 390, 25), False, 0.12),
    "fast-steps": partial(measure_fast_steps, 512, 2000),
    "fast-long-rows": partial(measure_fast_steps, 128, 6000),
    **{f"slow-worker-{factor}": partial(measure_slow_worker, factor, 1) for factor in (8, 20)},
    "slow-worker-with-cores": partial(measure_slow_worker, 20, None),
    # The transform takes half of a core at 32 workers.
    "shrink": partial(
        measure_resumes, JobSettings([(WEB, 1)]), {"resume": Launch(60, row_seconds=8 / 2048)}
    ),
}
