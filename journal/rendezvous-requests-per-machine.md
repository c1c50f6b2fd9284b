# Rendezvous requests per machine, not per worker

## Problem

Two fixes each gave every worker a `HEAD` request under `coordinators/`: one [for its leader's address](bugs/local-leaders-of-other-jobs.md),
and one [for the marker](bugs/worker-of-a-copy-joined-the-original.md). They compete with a resume's first reads, and raised its
requests from about 1.2 per split to 2.7 at 1,024 workers.

## Options

| Option | Outcome |
|---|---|
| The leader caches each marker's result for its followers | Not built. Workers that start at different times get different markers. |
| Put the storage settings in the election key | Not built. Workers whose `AWS_*` variables differ would each poll the store. |
| The follower sends a hash of its storage settings. If it is the leader's, the leader's address and marker count for both. | Chosen. Any other follower still makes both requests. |

The leader holds its reply for up to 3 s until it has found the marker, since an earlier reply would make the follower look for one itself.
A dead launch's address has no marker, so the limit counts from the first request for each address, and a newer address replaces it.

Requests under `coordinators/` for 32 worker processes on one machine and an in-memory S3 server, in three alternated launches each:

| | `HEAD` | `PUT` | Listings |
|---|---|---|---|
| a5247db | 61, 61, 61 | 10, 13, 3 | 10, 13, 15 |
| Now | 1, 1, 1 | 2, 2, 2 | 11, 18, 15 |

The effect on lost time was not measured.

**What it gives up.** A follower trusts a marker that its leader found before the follower started. That is wrong only if the location
is replaced by its copy at the same path, while a launch of the same parent process waits for workers.

## A cached absence on NFS

A worker that polled before rank 0 created `coordinators/` kept its client's negative lookup for `acdirmin`, 30 s by default. An empty
poll now opens the deepest existing parent, which revalidates it. With that cache modeled in the worker, and rank 0 starting 2 s late,
the launch takes 3.5 s. No real NFS mount was tested.

**Tests.** `test_one_worker_per_machine_requests_the_address_and_the_marker` and `test_poll_invalidates_a_cached_absence_of_the_directory` in
`tests/coordination/test_rendezvous.py`.
