# Fault injection with real processes and machines

## Problem

The [simulator](simulation.md) replaces sockets, threads, signals and disks, so it says nothing about
them, or about `fsync`. Random kills of a real job would rarely hit the stages that matter, such as
the interval between linking a commit record and syncing its directory. The current figures are in
[docs/guarantees.md](../docs/guarantees.md).

## Design

A test worker runs `exactstream consume` with wrappers around two methods of `Loader`, the stores'
`create_object`, `socket.send`, `os.link`, `os.fsync` and `os.pread`. At a chosen stage one thread
blocks and tells the harness, which then signals any process, starts another launch or configures
the proxy in front of MinIO. The loader has no test hook.

| Question | Choice | Alternative |
|---|---|---|
| How to cut a connection | In the worker's `send`: shut the socket down, send half a message, or discard everything from then on | A TCP proxy would need the published address to be rewritten. Not built. Real partitions ran on separate machines. |
| How to fill a disk | `ENOSPC` from `fsync` | A small file system needs root. Real full disks ran on separate machines. |
| What counts as a fault | Only one whose stage was reached and whose signal, error or dropped message was observed | Counting planned faults would add about 1%. |
| What must follow | Survivors end by themselves, with an expected error type. A short pause, a cut or a transient storage error may not even fail a checkpoint. | Killing the survivors, as a launcher does, would hide hangs. |
| How workers start | A new interpreter each | A fork server would save about 0.3 s of imports per worker, but skip the interpreter's exit. Not built. |

## Campaigns

All ran on 12 cores that other work also used, at a load average of 13 to 130.

| Run | Change | Faults | Seconds | CPU-seconds per fault | Result |
|---|---|---|---|---|---|
| 1 | 3 to 6 workers, 40 steps per launch, default block size | 354 | 343 | 9.9 | Passed |
| 2 | 3 to 5 workers, 30 steps, 8 KiB blocks, fewer splits and transform processes (not measured separately) | 1,068 | 544 | 5.1 | Passed |
| 3 | 2 to 5 workers; relaunches | 1,027 | 412 | 4.1 | One worker died of a SIGKILL that the harness had not sent |
| 4 | None | | 287 | | Aborted: one of the harness's own processes died |
| 5 | Overlapping launches | 1,027 | 329 | 3.5 | Passed |

The campaign was also run on 8 of the 12 mutants in `tests/mutations`, with at most 40 faults each
and, for five of them, only the relevant faults. It detected seven. It missed
`keep_prefetch_of_outdated_resume_point`, because no fault let a live run commit between a new
launch's first read and its start record. The `overlap` fault does that, and detects it. The two
mutants without an `fsync` and the two that turn storage errors into bad rows were not tried.

## Bugs found

None in the loader's guarantees. The simulator ran at the same time and found
[its own](simulation.md#bugs-found), which this harness did not reach.

| Where | Bug | How it showed |
|---|---|---|
| Tests' MinIO supervisor | After another test had killed the server, the supervisor still sent SIGKILL to its process ID at teardown. IDs were being reused within two minutes. | The probable cause of runs 3 and 4. The stale kill was reproduced; that it hit those processes is an inference. |
| Hedged requests | After a hedge failed, the caller kept waiting for the first request, up to `request_timeout_seconds` on a dead connection. It now retries after one second. | Found while investigating the stalls below, and reproduced in a unit test. |
| This harness | It expected `RunSupersededError` from workers whose run had not started. With an equal run ID they follow the newest address by design, are rejected, and time out. | First run. It now requires that error from rank 0, and an error from every rank. |
| Prefetch | A limit of 20,500 rows no longer kept 20,000 in the queue. | After refill windows grew to half the limit, the queues idled at 19,300 to 19,800 rows. The test's limit was first raised to 41,000. That was reverted: the queue now fills up when the consumer is idle. |

## Wrong guesses

- Run 3's worker died while closing, and had a transform process, so the code that kills those
  processes was the suspect. It did not recur in 596 launches with the same options or in 2,870 closes
  within one process. Run 4 then lost a process that has no transform process.
- Power losses of the MinIO machine stalled commits for 11.2, 2.3 and 12.6 s, which was blamed on the
  hedging bug. After its fix the stalls were 14.8, 1.9 and over 7 s. The long stalls spanned several
  power losses, which came 4 to 10 s apart, and the server's start-up time was not measured. The
  experiment therefore shows no gain from the fix.

## On several machines

The test used 8.8 core-hours. One MinIO job and 56 of the 136 file system power losses had packing
and `retained_checkpoint_count=1`. No mixture ran there. The file system jobs had two ranks on one
machine, because the machines share no file system.

- The control matters: without `fsync`, all three jobs would have restarted at step 0.
- On these disks any `fsync` also saves earlier creates and renames, so the test cannot detect one
  omitted directory `fsync`. `tests/storage/test_posix.py` checks the order of those calls.
- The first verification of one job reported 780 violations, because most workers' logs had failed to
  upload to the disk that the test had just filled. A later power loss then undid the unsynced
  deletion of the file that filled it. With all logs the job passed.
- A manifest whose writer dies before the commit is never deleted, even with a retention, since only
  a committed record can expire one. After eight power losses, locations that retain one checkpoint
  held two to five manifests.

## Host faults

The first campaign never failed the transform, and its timeouts of 5 to 40 s hid waits that last up to
an hour by default. Further jobs now use the default timeouts. They have their own generators: the plans
of the first 104 jobs are unchanged for seeds 0 to 2. Files trigger the transform's failures, so that
they reach transform processes. Most launches have no barrier, which would otherwise end the survivors
in the loader's place.

| Source | Result |
|---|---|
| Before control rows | Both transform tests of the CI sample failed: 3 good rows were listed, and a burst exceeded the bad-row limit. |
| With control rows, before exits were detected | 17 of 20 jobs hung for the test's 120 s. |
| With both | 3 of 20 jobs raised on a burst of `OSError` or `MemoryError` from a run's first call, when there is no control row yet. Fixed in the loader. |
| 30a9e13, the whole campaign at a load average of up to 100 on 32 cores | 2 of 128 jobs failed, as follows. |

- Job 45: a superseded worker took its last step before it was told. Its checkpoints failed with
  `RunSupersededError`, but `consume` only logged that and exited with 0. It now raises the error.
- Job 124, unexplained: rank 0 of 9 raised with `commit_after` pending. Rank 7 logged the checkpoint's
  refusal and then neither an error nor an exit, so it was in the harness's barrier or in `close()`.
  It did not recur in over 100 similar launches. A hung launch now writes its threads' stacks to its logs.

## Campaign results

On commit 30a9e13, one run took 505 s on 12 cores of an overloaded machine, and 1,280 of its 1,304
faults took effect:

| Fault | Count | Longest time until the last exit |
|---|---|---|
| SIGKILL of rank 0, another worker or all | 199 | 30 s |
| SIGSTOP of the same: for under a second, beyond the checkpoint timeout | 196, 185 | 12 s |
| A stopped run continues after a newer one has started, with a new, a reused or no run ID | 183 | 10 s |
| A new launch meets a dead coordinator's workers, or a run that is still committing | 42, 22 | 33 s |
| Rollback during a run | 40 | 4 s |
| A connection closes, drops messages silently, or breaks inside a message | 37, 30, 17 | 8 s |
| Injected `ENOSPC`, `EIO` | 11, 16 | 2 s |
| An S3 request is reset, hangs, gets a 503 or loses its response | 47 | 7 s |
| The transform fails on one rank or all, with one of 8 exception types: for up to 0.5 s, for up to 100 calls | 27, 23 | 14 s; the run continues |
| The same, until the workers exit | 25 | 3 s after the last retry |
| The script raises or calls `sys.exit`, also with a pending checkpoint or outside `with` | 99 | 8 s |
| SIGKILL of one rank, with default timeouts | 81 | 24 s |

The 126 jobs that finished had no gap, duplicate, partial checkpoint or lost checkpoint in 3,468 epochs,
2,651,904 delivered rows and 3,162 acknowledged checkpoints. In one of the other two, a worker did not
exit within 120 s of rank 0's exception. The cause was not found. Closing the event loop has had a time
limit since, and that job passed in ten later runs.

A run on commit 634c462 failed two jobs: a burst of `MemoryError` or `OSError` used up a row's retries when no
other row of its block was at hand to poll. The resolver now reads one. On commit 4932fe3, all 132 jobs passed,
with 1,336 faults that took effect, 3,682 epochs and 3,263 acknowledged checkpoints. Those faults include 30 kills
of pipeline processes and 10 of coordinator processes, after which all workers exited within 1 s and 11 s.

## Results on several machines

These results of release 0.1 are from 12 AMD EPYC virtual machines with ext4: one for MinIO, eight with 8 to 24
workers in lock-step, and three for a control and a competing launch. The jobs saved a checkpoint
after every step, so each fault came right after an acknowledgement. A power loss killed a machine's
processes without closing their connections, and dropped its unsynced writes.

| Fault | Count | Result |
|---|---|---|
| Power loss with checkpoints on MinIO: of all machines, the workers, or the server | 13, 6, 10 | None of 1,378 acknowledged checkpoints lost. A job outlived its server's power losses. |
| Power loss with checkpoints on the machine's file system | 136 | None of 31,990 lost. |
| Control: the same without `fsync` | 3 | All 784 lost, and `verify` reports it. |
| One-way partition of 6 or 12 s between rank 0 and workers or MinIO, in each direction | 4 | The run continued. One checkpoint was refused, naming the ranks. |
| One-way partition from MinIO, while a launch with clocks 10 minutes behind takes over | 1 | The old run raised `RunSupersededError`. |
| Rank 0's machine is destroyed and replaced, with an empty disk | 1 | The next launch resumed the last acknowledged checkpoint. |
| Clocks up to 17 minutes apart, with jumps of up to 18 minutes during the run | 8 machines | No effect. |
| Rank 0's clock is one hour ahead | 1 | S3 rejects its requests, and the error names `RequestTimeTooSkewed`. |
| Full disk: file system, MinIO | 8, 1 | The error names the cause. No saved checkpoint was lost. |

`verify` passed for every job but the control. NFS, Lustre and cloud object stores were not tested.

The whole campaign with seed 0 was repeated on the source of e21951a: all 132 jobs passed in 313 s, with 1,336
faults, 3,270 acknowledged checkpoints and 2,833,920 delivered rows.
