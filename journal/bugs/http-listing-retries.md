# The rebuild campaign's HTTP seeds timed out

**How it showed.** Every fifth seed of `tests.promises.rebuilds` took 16 to 105 s for 5 to 16 CPU s, and exceeded 180 s under load. It was no hang.

**Cause.** A job's check of its originals first tries to list the data location. Python's server answers `PROPFIND` with 501, which obstore retried ten times
with backoff, for up to 4 s. Each job waits for that check at its end, and a seed runs dozens. The first guess, an overflowing listen queue, was wrong.

**Fix.** A listing over HTTP is one request, so it uses the backend without retries of its own. The store still retries transient errors.

**The campaign** then ran seeds 0 to 299 at 1d9af437 and a load average of 35 to 70, without a timeout: 2,371 builds and 563 takedowns. Seeds 222 and 258 failed, as they do
at 38d77b09. Both refuse a valid file, and only with the prompt column `context`: the rows of a shuffled file have unique contexts, which then identify them. That is a known issue.
