"""The cases that cost time at each launch or resume. A case returns the figures of its launches."""

from functools import partial

from benchmarks.hard_cases.corpus import LARGE_BLOCK_BYTES, Corpus
from benchmarks.hard_cases.job import Runner
from benchmarks.hard_cases.settings import JobSettings, Launch

WEB = Corpus("web", 300_000, 2000, block_bytes=LARGE_BLOCK_BYTES)
LONG_ROWS = Corpus("long", 50_000, 16_000, block_bytes=LARGE_BLOCK_BYTES)
GPT2_MEGABYTE_SECONDS = 1.0  # The `tokenizers` library needs 1.0 to 1.3 CPU s.


def measure_resumes(
    settings: JobSettings, launches: dict[str, Launch], runner: Runner, checkpoint_step: int = 20
) -> dict[str, dict]:
    """Run the launches in turn from a checkpoint, or with `checkpoint_step` 0 from the start."""
    job = runner.create_job(settings)
    if checkpoint_step:
        job.create_checkpoint(checkpoint_step)
    figures = {name: job.run_launch(launch) for name, launch in launches.items()}
    job.check_exactness()
    return figures


def measure_sources(source_count: int, runner: Runner) -> dict[str, dict]:
    """The sources have Zipf weights, and 1.5 to 220 MB."""
    sources = [
        (Corpus(f"s{n}", max(1500, 220_000 // n), 1000, block_bytes=LARGE_BLOCK_BYTES), 1 / n)
        for n in range(1, source_count + 1)
    ]
    launches = {
        "first launch": Launch(10),
        "resume": Launch(10),
        "resume on 12 machines": Launch(10, machine_count=12),
    }
    return measure_resumes(JobSettings(sources), launches, runner, 0)


def measure_books(corpus: Corpus, weight: float, step: int, runner: Runner) -> dict[str, dict]:
    settings = JobSettings([(LONG_ROWS, 100 - weight), (corpus, weight)], 512, is_packed=True)
    launch, job = Launch(10, megabyte_seconds=GPT2_MEGABYTE_SECONDS), runner.create_job(settings)
    job.create_checkpoint(step, GPT2_MEGABYTE_SECONDS / 25)
    figures = {name: job.run_launch(launch) for name in ("resume", "next resume")}
    job.check_exactness()
    return figures


def _create_books(row_count: int, book_count: int, megabytes: int) -> Corpus:
    return Corpus("books", row_count, 16_000, book_count, megabytes * 10**6, LARGE_BLOCK_BYTES)


CASES = {
    **{f"sources-{count}": partial(measure_sources, count) for count in (100, 500, 800)},
    **{
        f"books-{size}mb": partial(measure_books, _create_books(3000, 8, size), 2, 160)
        for size in (10, 30, 100)
    },
    "no-books": partial(measure_books, _create_books(3000, 0, 0), 2, 160),
    "only-books": partial(measure_books, _create_books(24, 24, 10), 0.4, 20),
    "expensive-rows": partial(
        measure_resumes, JobSettings([(WEB, 1)], 2), {"resume": Launch(2, 1, row_seconds=0.25)}
    ),
    "cold-resume": partial(
        measure_resumes,
        JobSettings([(WEB, 1)]),
        {f"{count} workers": Launch(10, count) for count in (12, 32)},
    ),
    "checkpoint-every-step": partial(
        measure_resumes,
        JobSettings([(WEB, 1)], 256),
        {
            f"{ms} ms": Launch(8000 // max(ms, 10), 4, 1, ms / 1000, checkpoint_interval=1)
            for ms in (50, 10, 5)
        },
    ),
}
