"""The cases that cost time at each launch or resume. A case returns the figures of its launches."""

from functools import partial

from benchmarks.hard_cases.corpus import LARGE_BLOCK_BYTES, Corpus
from benchmarks.hard_cases.job import Job, Runner
from benchmarks.hard_cases.settings import JobSettings, Launch
from benchmarks.reference_job.proxy import StoreLimits
from benchmarks.reference_job.store import open_prefix
from exactstream.threads import map_requests

WEB = Corpus("web", 300_000, 2000, block_bytes=LARGE_BLOCK_BYTES)
LONG_ROWS = Corpus("long", 50_000, 16_000, block_bytes=LARGE_BLOCK_BYTES)
GPT2_MEGABYTE_SECONDS = 1.0  # The `tokenizers` library needs 1.0 to 1.3 CPU s.

_history_jobs: dict[int, dict[int, Job]] = {}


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


def measure_packed_resumes(runner: Runner) -> dict[str, dict]:
    """The reference job's six sources, with an eighth of its store and of its batch size."""
    sources = [
        (Corpus(f"p{n}", 20_000 >> n, 16_000, block_bytes=LARGE_BLOCK_BYTES), weight)
        for n, weight in enumerate([60, 20, 10, 5, 3, 2])
    ]
    store = StoreLimits(700 / 8, 450e6 / 8, 0.03)
    launches = {
        f"{count} workers": Launch(20, count, megabyte_seconds=GPT2_MEGABYTE_SECONDS, store=store)
        for count in (12, 16)
    }
    return measure_resumes(JobSettings(sources, 256, is_packed=True), launches, runner)


def measure_split_counts(runner: Runner) -> dict[str, dict]:
    figures = {}
    for count in (512, 128):
        settings = JobSettings([(WEB, 1)], split_count=count)
        figures |= measure_resumes(settings, {f"{count} splits": Launch(20)}, runner)
    return figures


def measure_long_history(runner: Runner) -> dict[str, dict]:
    """The location gains the bad-row objects of 58,600 checkpoints. The repeats reuse the jobs."""
    if not (jobs := _history_jobs.setdefault(id(runner), {})):
        for count in (0, 58_600):
            jobs[count] = job = runner.create_job(JobSettings([(WEB, 1)], 256))
            job.create_checkpoint(200)
            prefix = job.settings.checkpoint_location.split("/", 3)[3]
            names = [f"bad-rows/{200 * i // count:08d}-1-{i}-abcdef" for i in range(count)]
            map_requests(partial(open_prefix(prefix).put, file=b""), names, is_concurrent=True)
            job.create_checkpoint(2)  # Its record counts the new objects.
    launch = Launch(4, checkpoint_interval=0)
    figures = {f"after {count}": job.run_launch(launch) for count, job in jobs.items()}
    for job in jobs.values():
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
    "packed-resume": measure_packed_resumes,
    "fewer-splits": measure_split_counts,
    "long-history": measure_long_history,
    **{
        f"checkpoint-every-{ms}ms": partial(
            measure_resumes,
            JobSettings([(WEB, 1)], 256),
            {
                f"{count} workers": Launch(900, count, 1, ms / 1000, checkpoint_interval=1)
                for count in (4, 12)  # Above 8, the coordinator has a process of its own.
            },
        )
        for ms in (10, 5)
    },
}
