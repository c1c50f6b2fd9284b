# The independent promise check

The loader, `exactstream verify`, the sequential model and the fault harness come from one reading
of the design, so they can share a mistake. `tests/promises/` was written from the design, the
manual and the public signatures. It has its own corpus, client and checker, and shares only the
MinIO server and the proxy with the other tests.

```sh
pytest tests/promises                               # A sample of each, and the altered histories
python -m tests.promises campaign OUTPUT_DIRECTORY  # Five jobs on two stores, 23 kinds of fault
python -m tests.promises campaign OUTPUT_DIRECTORY --relayed --fault-seconds 400  # 66 to 72 workers
python -m tests.promises.program_campaign OUTPUT_DIRECTORY  # Arguments that change during a job
python -m tests.promises.lifecycles OUTPUT_DIRECTORY  # Kills with skips, rebuilds, takedowns and forks
python -m tests.promises.schedules 0 300            # Skips with schedules, token versions and job ends
python -m tests.promises.rebuilds 0 120             # Rows that move between files, and damaged indexes
python -m tests.promises.file_variations 0 100      # Rows and tokens against json and pyarrow
python -m tests.promises --help                     # The commands for several machines
```

## Promises

The last column has violation or fault names. "Direct" means that a script tried it once,
outside the test suite. "Programs" is `program_campaign`, "files" is `file_variations`, and "lifecycles",
"schedules" and "rebuilds" are those packages. Promises 50 and 71 ended with the row cache.

| | Promise | Checked by |
|---|---|---|
| 1 | A checkpoint is saved only when every worker has reported, after its `commit_after`. | `partial_checkpoint` |
| 2 | Any resume delivers each good row once per epoch. | `gap`, `duplicate` |
| 3 | A bad row is never delivered. It is listed once per epoch, with its file, index and the same cause. | `bad_row_delivered`, `bad_row_list`, `bad_row_entry` |
| 4 | A split's sequence is the same at every worker count and batch size. | `split_sequence` |
| 5 | A refused checkpoint is not committed, and an acknowledged one is not lost. | `outcome`, `resume`, `listing` |
| 6 | A step has the same rows at every worker count, prefetch depth, thread count and resume history. | `step_equality` |
| 7 | Steps are full except an epoch's last, and all ranks yield the same steps. | `step_size`, `batch_count`, `step_numbers` |
| 8 | A storage fault, timeout or memory error makes no row bad. | `gap`, `bad_row_entry` |
| 9 | A superseded run cannot change what a resume reads. | `resume` |
| 10 | A row ID is the row's index in the sorted files, and the content is that row's. | `content` |
| 11 | Offset n comes from split `n % S`, and goes to the rank that the assignment names. | `round_order`, and [the check of the exchange](exchange-check.md) |
| 12 | A batch's counts, epoch and `is_last_in_epoch` are true and equal on all ranks. | `batch_fields` |
| 13 | A checkpoint has rank 0's metadata, its parent and its run's settings, and nothing prefetched. | `checkpoint_fields`, `bad_row_count` |
| 14 | `drop_last` drops less than a step, and reports those rows. | `drop_last`, `gap` |
| 15 | Packing delivers each token once, in order. One sequence of a source's epoch is padded, in its last step. | `content`, `gap`, `duplicate`, `padding` |
| 16 | A mixture keeps its bound until a source has finished, across epochs too, and no row repeats before its source's epoch ends. | `mixture_share`, `gap` |
| 17 | Weights and batch size may change at a resume. A paused source keeps its cursors. | `paused_source`, `gap`, `duplicate` |
| 18 | A rollback applies once and supersedes a live run. | `resume` |
| 19 | Skipped steps are not delivered, and the others keep their numbers and rows. | `step_numbers`, `step_equality` |
| 20 | Checkpoints are listed in commit order. Retention keeps the newest, and all bad rows. | `listing`, `bad_row_list` |
| 21 | A `read_only` job starts at the checkpoint that is latest when its rank 0 starts, and does not disturb a live run. | `stale_read`, `unexpected_error` |
| 22 | Replicas get identical batches, and a checkpoint waits for all of them. | `replica`, `partial_checkpoint` |
| 23 | `state_dict` is equal on all workers, and `load_state_dict` resumes there. | `outcome`, `resume` |
| 24 | After `request_stop`, all workers stop after the same step. | `batch_count` |
| 25 | Run numbers increase, and each rank is claimed once. | `run_order`, `duplicate_rank` |
| 26 | Every wait ends. A fault raises a documented error, and a later launch finishes the job. | `unexpected_error`, `incomplete`, a 180 s limit |
| 27 | A timeout or refusal names the missing ranks. Three failed checkpoints in a row raise, and so does an unobserved last one. | Direct |
| 28 | Other settings, changed data and a damaged checkpoint are refused by name, without fencing a live run. | Direct |
| 29 | Too many bad rows, or an epoch without a step, raises. | Direct |
| 30 | Ordinary files and file names work, a damaged file is named, and a moved corpus resumes. | Direct |
| 31 | Pending checkpoints are committed at exit, and Ctrl-C ends any wait. | Direct |
| 32 | Promises 1 to 26 also hold where a relay holds the sockets. | The `--relayed` campaign, which lowers the relay's threshold to 64 workers; not 14, 23 and retention |
| 33 | No relay, coordinator, pipeline or transform process outlives its worker, even after SIGKILL. | After each fault, a 30 s limit |
| 34 | A run outlives its relay. A paused relay costs a delay or a timeout. | `kill_relay`, `kill_paused_relay`, `pause_relay` |
| 35 | SIGTERM to every process of a job leaves the relay and the transform processes running. | `terminate_all_processes` |
| 36 | Transform threads, processes and batches change neither the rows nor the bad rows. | `step_equality`, `bad_row_list`; batches direct |
| 37 | A `RowContext` is the same at every batch size. | Direct |
| 38 | `after_batch` excludes the batches that each rank has read ahead. | Direct |
| 39 | `ends_job` and endless sources resume exactly, and a small repeating source keeps its weight. | Direct |
| 40 | Retention keeps the parent of a checkpoint that `state_dict` saved. | Direct |
| 41 | All ranks get equally many microbatches, which hold exactly the batch's rows. | Direct |
| 42 | `loader.dropped_row_ids` includes the rows that no batch reports. | Direct |
| 43 | A checkpoint location has no absolute path, and a copy of it resumes. | Direct |
| 44 | `show --step` prints the rows that the step delivered. | Direct |
| 45 | With default options, the transform runs in a child process and gives the same rows. Results stay valid after later steps and `close()`. | `step_equality`, `content`; programs; files |
| 46 | A paused pipeline or coordinator process costs only time. A killed one makes every rank raise, and no row bad. | `pause_` and `kill_pipeline_process`, `pause_` and `kill_coordinator_process` |
| 47 | With default timeouts, all processes have exited 15 s after an exception, and 60 s after any other fatal fault. | `exit_time` |
| 48 | A launch beside a live run waits without disturbing it, and resumes from its last checkpoint. One after a crash needs no option. | `launch_beside_live_run`, `unexpected_error`, `resume` |
| 49 | A brief host fault in the transform costs only time, whatever its exception type. A lasting one raises. Neither makes a row bad. | `fail_host_briefly`, `fail_host_permanently`, `bad_row_entry` |
| 51 | If W divides G and S, every rank has G / W items of each full step, in tails too. | `equal_batches` |
| 52 | A small packed source can repeat hundreds of times, with each token once per epoch. | The job `packed-mixed-repeating`; programs |
| 53 | A scheduled batch size or weight applies from its step on, through resumes. | Programs: `step_size`, `paused_source`; shares direct |
| 54 | A fractional `epoch_count` gives that part of the rows. Raising it first delivers the rest. | Programs: `gap`, `duplicate`; raising direct |
| 55 | `sequence_length` and `columns` may change at a resume, and no token is lost or repeated. | Programs: `gap`, `duplicate`, `content`; `columns` direct |
| 56 | An excluded row is never delivered again, even in part, after a rollback or a fork, or without the argument. All others arrive once. | Programs: `excluded_row_delivered`, `gap` |
| 57 | An excluded file may be gone, and an unknown path is refused. | Lifecycles; the refusal direct |
| 58 | A row that a filter rejects is counted, but neither delivered nor listed. A source's transform replaces the loader's. | Programs: `unselected_row_delivered`, `bad_row_list`; the count direct |
| 59 | A subset has its share of the rows at every seed. Adjacent subsets partition them. | Programs: `subset_size`, `unselected_row_delivered`; the partition direct |
| 60 | A fork continues from its checkpoint, with its bad rows. | Programs: `step_equality`, `bad_row_list` |
| 61 | `shuffle=False` is exact, and gives file order with one split. | Programs; the order direct |
| 62 | `split_documents=False` splits only rows that are longer than a sequence. | Programs: `split_document` |
| 63 | A row equals what `json` or pyarrow reads, and a token file's row is a document with one separator. | Files |
| 64 | Too little `max_bytes` changes no row. | Files |
| 65 | A transform that differs between runs, workers or replicas in a sample row is refused, unless its version is accepted. | Direct, between runs only |
| 66 | Skips accumulate, an empty range cancels them, and a rollback to a later checkpoint undoes a rollback. | Direct |
| 67 | After an accepted change of the transform, exactly the partly delivered rows whose tokens changed are listed as `dropped`. | Direct |
| 68 | A source may have exactly its limit of bad rows, a small source too. One more raises. | Direct |
| 69 | `raise ValueError(...) from None` skips a row despite an environment error. | Direct |
| 70 | When all sources with a positive weight have ended, the next scheduled weights apply early, and never before that. | Programs: `paused_source`, `gap` |
| 72 | Loaders listen from `EXACTSTREAM_PORT` upward, only on a loopback `EXACTSTREAM_HOST`, and delete their address at the close. | Direct |
| 73 | Metadata above 1 MiB, and more than a million excluded ranges, are refused. | Direct |
| 74 | A job that 0.1 started accepts exclusions, a filter and a batch size schedule. | Direct, with the source of 0.1 |
| 75 | A launch supersedes a live run of 0.1 without waiting, and loses no row. | Direct, with the source of 0.1 |
| 76 | A shuffled copy has the files' row IDs and values, in every format. | All MinIO jobs; files; lifecycles: `content`, `bad_row_entry`; extreme values and `columns` direct |
| 77 | A checkpoint's resume blocks change no row, also after a rollback, fork, rebuild or takedown. | Lifecycles, with the index pages outside the root |
| 78 | A `TransformFactory` and a plain callable give the same rows, as transform or filter. A result that cannot be pickled is delivered. | Each rank draws its own kind: `step_equality`, `content`, `gap` |
| 79 | A skip withholds exactly the tokens that its steps had, after any change of batch size, sequence length, weights, sources, filters or exclusions. No such change is refused. | Lifecycles: `skipped_row_delivered`, `gap`, `step_numbers`, `unexpected_error` |
| 80 | A skip survives a kill during its replay, and a fork has it, resolved or not. | Lifecycles: `kill_during_start`, forks |
| 81 | Skips work at an epoch's end, and with `drop_last`, retention, `read_only`, `state_dict`, `after_batch` and `show --step`. One step can be skipped on two branches. | Direct |
| 82 | Rows keep their subset values through renames, appends and `previous_index`. An edited file is refused. | Lifecycles: `subset_leak`; 14 kinds of change direct |
| 83 | Exclusions apply to every source and build with those rows, or the run is refused. An excluded file's appended rows are excluded too. | Lifecycles: `excluded_row_delivered`, `gap`; compiled lists direct |
| 84 | A job stays on its build when the index is rebuilt under it. | Lifecycles: `content`, `step_equality` |
| 85 | A takedown leaves none of the file's text in any build or checkpoint location. A running job that excludes the file continues; another raises `DataError`. | Lifecycles: `erased_text_remains`, `unexpected_error`; the error direct |
| 86 | A read-ahead that fails during an outage is read again. Only a wait of `retry_timeout_seconds` raises. | Lifecycles: `fail_read_ahead` |
| 87 | If one rank's constructor raises, all ranks exit with that cause within 30 s, and the job is unchanged. | Lifecycles: `launch_error`, `resume` |
| 88 | `show --row` uses the job's build, and a deleted original raises `DataError` even with a subset. | Direct |
| 89 | A takedown of single rows erases them from the copy and from bad-row messages, while the job runs. | Direct |
| 90 | Adding or removing a schedule entry changes no earlier step, even while skips are pending. | Schedules: `step_equality`; with kills, lifecycles: `gap`, `skipped_row_delivered` |
| 91 | A job ends with its `ends_job` source, and stays ended at a resume. | Schedules: `gap`, `step_equality` |
| 92 | `dropped_row_ids` has each dropped row once, also if skips end the epoch. | Schedules: `drop_last`, `gap` |
| 93 | A skipped row stays withheld under another transform version. It is listed as `dropped` only if it lost tokens. | Schedules: `skipped_row_delivered`, `bad_row_list` |
| 94 | A cancel restores the skipped rows, unless changed settings had taken effect. | Schedules: `gap`, `step_numbers` |
| 95 | `next_token_id` and the shifted labels have the row's next token, with its mask. | Schedules, programs, lifecycles: `next_token`, `labels` |
| 96 | After a merge, split, reshard or conversion, no row changes its subset and no excluded row returns. Unchanged files are not refused. | Rebuilds: `subset_leak`, `excluded_row_delivered`, `needless_refusal` |
| 97 | A rebuild over a damaged root or file table keeps all identities, and jobs continue on that build. | Rebuilds; lifecycles |
| 98 | An edit of the same size is noticed on an HTTP server without ETags. | Rebuilds: `content` |
| 99 | A rank that arrives after its launch has failed raises with the cause, and the next launch starts. | Lifecycles: `fail_before_late_rank`; a retry in the same processes direct |
| 100 | A takedown follows moved rows, and survives damage to the index. | Direct |

The project also promises the following, which only its own tests check:

- The refusals of ambiguous directories, lost checkpoint locations, undone rollbacks, renamed sources,
  impossible replays of skips and launcher environments that would repeat rows.
- Table manifests; token file headers; stall reports; hedging; interrupted and distributed indexing; MDS and WebDataset.
- `PackedCollator` apart from its shifted labels; the output of `plan` and `status`.
- A plain callable's fallback to the trainer; a second worker's check of a bad row; what retention keeps for
  an older model; the waits of `close()`; redaction; credential renewal.
- The trainer integrations, and that indexes and checkpoints of 0.1 and 503a2e6 keep their order.

Neither this check nor a test that it found covers these: that the sampled bad-row limit refuses a valid
source less than once in a million runs,
and the default of `OMP_NUM_THREADS` in the pipeline process. The manual itself marks Kubernetes, Slurm's
`--requeue` and `--signal`, NFS, Lustre and the cloud stores as untested.

## Design

- **No barrier.** Safety must not depend on one, so ranks drift up to two checkpoints apart. Each
  worker draws its own prefetch depth and transform pool, and its transform raises a transient
  environment error on 0.1% of rows.
- **Expected rows come from the generator**, not from a second decoder. The corpus has 6,285 rows in
  three sources and five formats. Every token ID occurs once, so a sequence identifies its rows.
- **No model of the order.** That would be a third implementation of the same text. Runs are
  compared with each other, and with one worker that repeats the job without faults. It changes
  batch size and weights at the same steps, and supplies the rows of skipped steps.
- **Run numbers instead of clocks.** A run must resume from the last checkpoint that the previous
  run is ever seen to commit. A lost checkpoint and a late commit both break that. Clocks place only
  rollbacks and read-only jobs, with a tolerance.
- **Each violation name has an altered history** in `alterations.py` that must produce it.

## Results of the first check

One campaign on commit 39992d0 took 231 s and 43 CPU minutes on a busy 32-core machine. It injected
323 faults into 414 runs of 1 to 7 ranks. The workers received 451,831 rows or sequences; 3,090
checkpoints were saved, 406 failed and 28 rollbacks were made. There was no violation and no hang.
The short version took 85 CPU seconds.

An earlier campaign listed four checkpoints with a retention of three. Rank 0 had been killed between
the job's last commit and its expiry record, and only a commit starts an expiry. The check now allows
extra checkpoints in that case alone.

Two alarms came from editing the source tree during a recording: an `ImportError`, and steps that
differed before and after a change of the mixture order. The files' modification times fell between
the launches that disagreed. Record from a copy that does not change.

## Faults that direct use found

In the first check, all of these came from single calls with unusual arguments, and none from the
histories.

| Finding | Outcome |
|---|---|
| A repeating source lost the rest of a round at each epoch end. At weights 1:1, 5,000 rows got 43.9% (S = 3,072) and 100 rows got 10% (G = 1,024). Tail rows were also concentrated: 128, 256, 136, 0 per step. | Fixed: 50.0%. Each such epoch now costs a pass over all splits: 0.46 CPU seconds a step at G = 1,024 on one worker, against 0.15 for a large source. |
| torch's CPU allocation failure, "can't start new thread", and an `OSError` in an exception group or context made a good row bad. | Fixed |
| A transform that reused one `int32` array gave sequences another row's tokens. | Fixed |
| `load_state_dict` refused a wrong step only after making that checkpoint the latest. | Fixed |
| `LoaderOptions(transform=function)` was ignored, and `skip_steps=range(9, 3)` cancelled skips. | Fixed |
| The manual said that skips accumulate, but a rollback to another checkpoint drops them. | Documented |
| Constructing a `Loader` fences a live run, and a `read_only` job of several ranks writes an address. | Documented |
| A Parquet file of 0 bytes was indexed as empty. | Fixed |
| `exactstream run` with several workers and no checkpoint location always failed. | Fixed |
| Start-up grows with `split_count` even for 200 rows: 9.5 s at 100,000, and over a minute at G = 2²⁰. | Open |
| `close()` can return before a checkpoint's callbacks finish. A rank that reports after rank 0 has closed gets an unknown outcome for a refused checkpoint. | Open |

The share fault was outside the checker's view: it exempts tails, as the manual did, and its sources
are large for its 24 splits. An earlier example test had met uneven shares in a tail, and was changed to avoid
tails. An exemption in a promise is where to look first.

## The repeat on commit 9efa92e

The prefetch and the mixture order had changed, and no history had used a relay. The repeat added
promises 32 to 44, transform processes, two jobs with more than 64 workers, four relay faults and the
orphan check. Everything in this table ran from an unchanged copy of that commit.

| Campaign | Jobs | Workers | Faults | Runs | Rows or sequences | Saved, failed checkpoints | Violations |
|---|---|---|---|---|---|---|---|
| 11 cores of one machine, 286 s | 8 | 2 to 7 | 146 | 191 | 376,741 | 2,846, 168 | 0 |
| The same with `--relayed`, 656 s and a continuation | 4 | 66 to 72 | 67 | 82 | 195,514 | 1,480, 123 | 0 |
| Nine machines | 13 | 1 to 96 | Below | 79 | 909,906 | 7,438, 253 | 0 |

The relayed faults include 13 SIGKILLs of a relay, 7 of them while it was stopped, and 7 of rank 0
alone. No process outlived its worker. The direct checks were repeated on the same commit.

**The relayed campaign exited with an error.** In its packed job on MinIO, the third launch took
12.0 s for its first step, and one rank exceeded `peer_seconds=12`. The harness then killed the relay
of that failed launch, and asserted that the launch was alive. Four jobs shared the 11 cores, and
other first steps took up to 10.6 s. Alone on those cores, eight read-only launches from that
checkpoint took 1.0 to 1.5 s. Overload is therefore the likely cause, but it is not proven: the step
arrived within 20 ms of the timeout, although no prefetch code uses that timeout. The same history
was continued with five faults and the same limits, and checked whole. That job had 7 faults, against
about 20 for each of the others. The harness now injects faults only into live launches.

### Nine machines

One AMD EPYC virtual machine with 8 cores ran MinIO, and eight with 6 cores ran the workers. Three
jobs of 5 to 16 workers and two of 68 to 96 saved to MinIO. Each worker machine also ran a job of 1 to
3 workers on its own disk. A power loss killed a machine's processes without closing their
connections, and dropped its unsynced writes. A launch that was not superseded ended in a power loss
of all worker machines.

| Launch | Faults | Observed on MinIO |
|---|---|---|
| 1 | Power loss of all nine machines | The next launch resumed from the last commit. |
| 2, with another batch size and weights | Power loss of rank 0's machine | The other ranks raised. |
| 3, with two replicas | Paused for 18 s while launch 4 took over | It committed nothing afterwards. |
| 4, with another batch size | One-way partition to rank 0 for 4 s; rank 0 cut off from MinIO while launch 5 took over | It outlived the first, and committed nothing after the second. |
| 5 | Power loss of MinIO | The runs continued. |
| 6, large jobs only | The relay stopped for 3 s, and later killed | The packed job continued. The plain one had already ended with the third finding below. |
| 7, large jobs only | SIGKILL of rank 0 | Both relays had exited after 1 s, and the other 69 ranks of each job raised. |
| 8 | 5% packet loss for 8 s; a rollback with skipped steps | The ninth launch applied the rollback and finished. |

### Findings

| Finding | Outcome |
|---|---|
| A relay outlived SIGKILL of rank 0 if it was stopped, or if a fork of rank 0 held its link open. | Fixed in 9efa92e. A fork still holds the port, so the others wait for `peer_seconds`; documented. |
| The manual said that entering the `with` block waits for all workers, but a read-only run starts at once. A worker that started 1.6 s after rank 0 got an older checkpoint, which a rehearsal reported as `stale_read`. | Documented. The check now uses the start of rank 0. The table above passed the stricter one. |
| "3 checkpoints in a row failed" is raised after two failures, a success and a failure, if the last refusal arrives before the commit's result. No row or checkpoint is lost. | Open |
| `load_state_dict` of a string raises `AttributeError` instead of `ConfigurationError`. | Open |
| The relaxed retention check accepted any surplus after a coordinator's death. | It now accepts one checkpoint per interrupted expiry. |

## The check of version 0.2

It added promises 45 to 65 and nine faults, and removed two exemptions that order version 2 no longer
needs: padding per split, and mixture shares near an epoch's end. The source was still changing, so
each campaign ran from a copy of another commit. The machine's 32 cores had a load of 25 to 180.

| Campaign | Checked | Violations |
|---|---|---|
| Faults, 1 to 10 workers | 17 jobs, 300 runs, 219 faults, 112 altered row caches, 9,166 checkpoints | 1 |
| `--relayed`, 66 to 72 workers | 2 jobs, 36 runs, 28 faults, 19 altered row caches, 769 checkpoints | 0 |
| Programs, before subsets were fixed | 60 | 7 refusals |
| Programs, afterwards | 320, with 273 rollbacks, 268 forks, 324 exclusions and 123 altered row caches | 0 |
| Files | 330 corpora of JSON Lines, Parquet and Arrow, and 180 of token files | 0 |

The last process exited within 3.4 s of each of 20 exceptions, and within 23.3 s of each of 79 other
fatal faults.

| Finding | Outcome |
|---|---|
| Half of one file of 100,000 rows was 26,272 rows, and a fifth of 119 rows was refused as empty. | Fixed: a subset has its share of every file. |
| With packing, cached tokens bypassed a filter or transform that had changed outside the sample rows, so rejected rows were delivered. | Fixed |
| A bad row was listed with a one-off error as its cause, if that error hit its last trial. | Fixed: the most frequent failure is listed. |
| A refused rank 0 of a read-only job exited at once, and a later worker waited out `join_seconds`. | Rank 0 now waits 5 s. A worker that starts even later still waits. |
| A transform that held an integer file descriptor read another file in the pipeline process. | Fixed: it stays in the trainer. |
| In the pipeline process, `hash` of a string and the order of a set differ from the trainer's, and a returned sentinel loses its identity. | Follows from copying the transform. |

Four more results were not the product's violations:

- Two jobs with a small repeating source, which the table omits, exceeded the harness's timeouts at a
  load above 150. One was still taking steps after 180 s. In the other, three first steps took over 3 s.
  At a load of 70, a first step took 1.0 to 1.6 s with every kind of row cache, and that job
  finished when repeated with the same seed and limits. Overload is likely, but not proven.
- In the repeat of the first job, the last launch changed weights while skips were pending, and was refused.
  The harness now passes the skips first. That history was continued, and had no other violation.
- A client failed three model saves in a row in a launch that had to survive, which raises as documented.
  Such launches now inject that failure into every fourth save at most.

## The repeat on commit e21951a

A second checker, which wrote neither the source nor the harness, ran everything once from an unchanged
copy of that commit, on a 32-core AMD EPYC machine. The first two commands ran together, and then the last two.

```sh
python -m tests.promises campaign faults --fault-seconds 90 --epoch-count 14 --max-process-count 5 --seed 2
python -m tests.promises.file_variations 400 480
python -m tests.promises campaign relayed --relayed --stores minio --fault-seconds 45
python -m tests.promises.program_campaign programs --first-seed 2000 --seed-count 120
```

| Campaign | Time | Checked | Violations |
|---|---|---|---|
| Faults, 1 to 10 workers | 247 s | 10 jobs, 310 runs, 251 faults of all 23 kinds, 137 altered row caches, 652,758 rows or sequences, 4,907 saved and 270 failed checkpoints | 0 |
| Files | 269 s | 80 corpora of JSON Lines, Parquet and Arrow, and 80 of token files | 0 |
| `--relayed`, 66 to 72 workers | 203 s | 2 jobs, 22 runs, 17 faults, 13 altered row caches, 90,733 rows or sequences, 711 saved and 41 failed checkpoints | 0 |
| Programs | 175 s | 120, with 94 rollbacks, 108 forks, 119 exclusions and 52 altered row caches | 0 |

With default timeouts, the last process exited within 21.7 s of each fatal fault. The direct scripts of the
previous section, and that of the new promises 66 to 75, also ran on this commit. Those of promises 27 to 44
last ran on 9efa92e.

One finding remains open: if rank 0 of a read-only job is refused, a worker that starts more than 5 s later
waits out `join_seconds` and gets a timeout instead of the cause.

### The same commit on nine machines

One AMD EPYC virtual machine ran MinIO, and eight ran the workers; each had 8 cores. The jobs `plain`,
`packed-mixed-repeating` and `drop-last-retention` ran together, with default options in all launches but the
fifth. Their 18 runs delivered 331,294 rows or sequences; 2,699 checkpoints were saved and 26 failed.
There was no violation.

| Launch | Workers | Faults | Observed |
|---|---|---|---|
| 1 | 16 | Power loss of all nine machines | The next launch resumed from the last commit. |
| 2, with another batch size and weights | 8 | Power loss of rank 0's machine | Launch 3 started without `supersede`. |
| 3, with two replicas | 16 | Paused for 10 s while launch 4 took over | It then raised `RunSupersededError`, and committed nothing. |
| 4 | 24 | One-way partition from rank 0's machine for 4 s; that machine cut off from MinIO for 4 s; power loss of MinIO | The runs continued until launch 5 superseded them. |
| 5 | 8 | 5% packet loss for 12 s; rollbacks of two jobs with skipped steps; power loss of the workers' machines | Launch 6, with 16 workers, applied the rollbacks and finished. |

No relay and no checkpoints on a file system were part of it. Their last power losses were on 9efa92e.

## The check of index 3 and checkpoint 3

Every known wrong result had been outside the commit protocol, so this check added `lifecycles`. One job
goes through random rollbacks with skips, changed settings, exclusions, rebuilds, takedowns and forks. Each launch
is real processes that end by SIGKILL, three jobs in four on MinIO behind the fault proxy. The checker has no
model of the order: a skip must withhold the tokens that the clients logged for those steps, and all other
tokens of the generated corpus must arrive once. A model that wrote none of the source wrote and ran it.

### Findings

| Finding | Found by | Outcome |
|---|---|---|
| A skip was ignored for a step number that the checkpoint already skipped on another branch. Its rows arrived again, without an error. | Review: the history oracle had been changed to accept this | Fixed |
| A read that started while its rank had no queued step raised after an outage, even with 21 steps queued by then. | Lifecycles | Fixed |
| One transient `RuntimeError` on a sample row in one replica ended the job. | Fault histories | Fixed |
| The stall report's request for a heartbeat delayed the reconnect of a worker whose messages were lost, so a checkpoint was refused: 3 of 43 injections, and none of 72 with the fix. | `tests.faults.campaign` | Fixed |
| A file that was copied, indexed and then deleted under its old name got new subset values: all 40 validation rows had been training rows. | Direct | Fixed |
| A rebuild restored the rows of a taken-down file that was kept and then shortened. | Direct | That build is refused. |
| A filter that was added inside a packed tail was refused as a changed transform. A rank transforms a divided row once, and its other parts lacked the filter's result. | `tests.histories`, seed 2096 | Fixed in a07ef2f |
| The second read of a row with an unpicklable result raises after an outage, although steps are queued. | Lifecycles | Fixed later: see the last table of this section. |
| In one failed launch of about 330, a replica named the exit of its shared pipeline process instead of the cause. | Lifecycles | Documented |
| JSON Lines that is converted to Parquet under another stem gets new subset values, without a refusal. | Direct | Documented |
| If a skip covers an epoch's last step with `drop_last`, `loader.dropped_row_ids` reports the dropped rows again after a resume. | Direct | Fixed: see [future-entries.md](future-entries.md). |

The long checks had drifted from the product, because only their samples run in CI. The sequential model did not
list the dropped rest of a partly skipped row (3 of 3,000 schedules), and the programs forbade weights that apply
early (4 of 60). The history oracle expected a repeated skip to pin a later source's build. A simulated power loss
could revive a dropping connection, which left a gap in a TCP stream (seed 31814). The lifecycles wrongly flagged two
documented errors during an outage: a failed read for a rank's very next step, and for a checkpoint's sample rows.

### Review of the changed fault tests

| Change | Judgment |
|---|---|
| The history oracle kept only a step's first skip. | It hid the first finding. Reverted. |
| The simulator accepted a refused replay after any fault, or if any launch had other arguments. | Too weak. The skip must now be unresolved, and the launch must lack an argument of the runs that it replays. |
| The SIGKILL test's hanging transform became a factory. | It lost the plain callable. Both run now. |
| A delayed worker may miss the reason for a refusal (seeds 294 and 459). | Right: the manual states that limit. |
| The simulated consumer stops after three unknown outcomes (seed 2576). | Right: the loader stops after any three failures. |
| A repeated skip pins no build (history 150). | Right, but incomplete: history 1183 failed for the same reason. |
| Hedging, exit waits, library settings and the row cache | Their mechanisms are gone or changed by design. The replacements assert exact counts or results. |
| Mutations of moved code | All 13 are detected, on commit 29f9461. |

### Results on commit 7639184

These ran together from an unchanged copy, on a 32-core machine with a load of up to 156.

```sh
python -m tests.promises campaign faults --fault-seconds 60 --epoch-count 14 --max-process-count 4 --seed 3
python -m tests.promises campaign relayed --relayed --stores minio --jobs relayed-packed-mixed --fault-seconds 20
python -m tests.promises.lifecycles lifecycles --first-seed 300 --seed-count 60
python -m tests.promises.program_campaign programs --first-seed 3000 --seed-count 100
python -m tests.promises.file_variations 600 640
python -m tests.faults.campaign --seed 0 --job-count 56 --host-fault-job-count 10
python -m tests.simulation --first-seed 30000 --schedule-count 10000
python -m tests.histories --first-seed 2000 --seed-count 400
```

| Campaign | Checked | Failures |
|---|---|---|
| Faults | 10 jobs, 196 runs, 153 faults of 22 kinds, 621,570 rows or sequences, 4,557 checkpoints | 0 |
| `--relayed`, 66 to 72 workers | 10 runs, 7 faults, 318 checkpoints | 0 |
| Lifecycles | 60 jobs, 661 launches, 597 skipped steps, 68 forks, 45 takedowns, 71 rebuilds, 85 failed launches, 26 outages with failed reads | 0 |
| Programs | 100, with 91 rollbacks, 84 forks and 115 exclusions | 0 |
| Files | 40 corpora of JSON Lines, Parquet and Arrow, and 40 of token files | 0 |
| `tests.faults.campaign` | 70 jobs, 894 runs, 706 faults, 1,491,840 rows | 0 |
| Simulator | 10,000 schedules, 53,574 faults | 1: seed 31814, the simulator's own fault |
| Histories | 400, with 3,646 runs | 1: seed 2096, the refused filter |

### The same commit on nine machines

One AMD EPYC virtual machine ran MinIO, and eight ran the workers; each had 8 cores. Three jobs of 8 to 24 workers and
six lifecycles of 8 or 16 saved to MinIO. Each worker machine also ran a job of two workers with checkpoints on its own
disk. Their 80 runs delivered 567,098 rows or sequences and saved 5,021 checkpoints, through 16 rollbacks, 6 takedowns,
12 rebuilds and 2 forks. There was no violation.

| Launch | Faults | Observed |
|---|---|---|
| 1 | Power loss of all nine machines | The next launch resumed from the last commit. |
| 2, with other settings | Power loss of rank 0's machine, later of all workers | All other ranks had raised after 22 s. |
| 3 | Takedowns and rebuilds; four machines cut off for 6 s; a one-way partition from rank 0, and rank 0 cut off from MinIO, for 5 s each; power loss of MinIO | No worker raised. |
| 4, three jobs only | It took over while launch 3 was paused for 15 s; power loss of all workers | Launch 3 raised `RunSupersededError`. The paused lifecycles did not raise. |
| 5, after rollbacks with skips | 5% packet loss for 25 s from its start; takedowns; power loss of all nine | Launch 6 finished every job. |

### The repeat on commit a07ef2f

After the fix of seed 2096, the eight commands ran again with the same seeds, but only the first 5,000 schedules. None had a
failure, including history 2096 and schedule 31814. The lifecycles made 648 launches, and `tests.faults.campaign`
injected 707 faults. The nine machines and the direct checks were not repeated.

One source fix followed, e3f190a. Under load, CI showed that steps finished after `close` stayed in memory as long as
the loader. It reproduced in 1 of about 400 trials, and now has a deterministic test. After it, the fault jobs,
`tests.faults.campaign`, the 100 programs and the first 16 lifecycles passed again with the same seeds. The other
campaigns were not repeated.

### Review of this check's own corrections

A second reviewer found the changes for seeds 31814 and 1183 sound, and these gaps:

| Gap | State |
|---|---|
| The program check accepted any later weight, and a premature one with a fractional `epoch_count` and a filter. | It requires the next weight, and no later item of the ended sources. The same 100 programs pass. |
| Lifecycles passed even if every failed read-ahead raised. | A campaign fails unless a launch continues after one. `tests/reading/test_outages.py` has scripted outages that permit no error. |
| Outage launches omit unpicklable results, whose second read can raise after the store has recovered. | Fixed. The trainer keeps the step, repeats the read after each step that it takes, and raises only if the consumer waited during a whole attempt. The launches have those results again. |
| `merge_fragments` and the model's `has_rest` merge skipped offsets across token versions. After skips of `[0, 6)` of 8 tokens and `[6, 10)` of 10, neither lists the row as dropped. | Both count the coverage per version. A row is listed unless one version was skipped completely. |

## The check of deferred skips and moved rows

The sequential model had shared the product's faults in schedules, and now takes from the product the step from which a
skip is withheld. So `schedules` has no model. Each launch of a job of about 30 steps runs to the end, and the next
starts from a random checkpoint. It must repeat the previous launch up to the first changed setting. `rebuilds` identifies
a row by its text, and remembers the subset in which each row first arrived. A model that wrote none of the source
wrote and ran both.

### Findings

| Finding | Found by | Outcome |
|---|---|---|
| A skip from a checkpoint that predates a schedule entry reordered the later steps, although the arguments were those that had delivered them. It could not be cancelled either. | Schedules 61, 368 | Fixed |
| A skip that was repeated at an ancestor changed steps before the first new entry. | Schedules 455 | Fixed. It was first mistaken for weights that apply early. |
| A row whose whole rest was skipped was listed as `dropped` under the next transform version. | Schedules 18 | Fixed |
| After skips ended an epoch, a resume with another batch size reported dropped rows again, and delivered some of them. | Schedules 178 | Fixed |
| If skips covered all remaining steps and an entry was added, the dropped rows were never reported. | Schedules 781 | Fixed |
| A takedown of a row that had moved to another file left its text in the earlier build, without a warning. | Direct | Fixed |
| A rebuild restored erased rows if `exactstream-tombstones` was lost, and left their text in sidecars if it was damaged. | Direct | Fixed |
| Once a checkpoint followed an epoch's skipped steps, a schedule entry at one of them was refused as consumed. | `tests.histories` 2305, 2393 | Fixed |
| Rows `[1::10]` of a deleted file of 4,000 rows were not found in a new file, so a subset was not refused. After row 256, the sample has no odd index. | Direct | **Open.** The manual now promises only a random tenth, which 6 of 6 trials found. |
| With a weight entry after a mixture's end, a skip of its last step cannot be cancelled at the final checkpoint. Its rows stay withheld. | Schedules 977, 1089 | **Open** |

Seeds 0 to 1,519 of `schedules` ran while these were fixed, and repeated no row. 500 jobs of `rebuilds` found no fault. Views of
delivered arrays stayed intact through later steps and `close()`, with 300 files and rows of long-tailed sizes.

The check itself was wrong several times. It forbade a skipped token as `next_token_id`, although the other steps must keep
their contents. It did not count as changes an entry that repeats a value, a run without a step, or an undone cancel. It forbade the refusal
of a converted file with excluded rows. It expected ranks to learn of an error while rank 0 was paused. The fault histories reported
the 42 rows of two skipped steps as a gap, because these followed the epoch's last delivered batch. One late rank, in lifecycle
510, ended while it was stopped, before it wrote anything. Its shell had just exited, which can send SIGHUP; it did not recur.

### Review of the changed tests

Every test function that changed after commit 077578f was compared, and so were the oracles. No limit, timing, workload or
seed of that commit's fault tests was relaxed.

| Change | Judgment |
|---|---|
| A simulated run chooses the step from which it withholds a skip. | Sound: a new check finds a late choice. Only `schedules` and `test_skip_schedules.py` find an early one. |
| The model checks a whole round, defers skips, keeps a job ended and counts skipped tokens per version. | They follow the manual. The model shared the third finding. |
| A history's rebuild also reshards a fork. | Each operation has its own generator, so the seeds keep their histories. |
| The test of damaged objects omits the backup and the samples. | No reader opens them, and the rebuild tests damage both. |
| `test_prefetch_fills_up_to_its_limits` has 1.25 times the `max_bytes`. | The budget now counts blocks 1.25 times. Both row bounds are kept. |
| The checkpoint of an epoch's last batch follows its skipped steps. | A changed promise, with an upgrade step. `step_numbers` now fails if a checkpoint passes a step that was not skipped. |
| The hedge delays, the start delay of large jobs, and a sequence's last target | These mechanisms changed or are gone. The remaining tests assert exact values. |
| The read error's injection and mutation moved with the code. | The mutation is still detected. |
| The new `test_outages.py` now fails only reads of the copy, and for a fixed time, because retries no longer stop. | Narrower than its first version. Those first tests also pass if all index reads fail, for twice as long. |
| A history's steps extend to its checkpoint's step (seed 2134). | Right: it had generated a schedule that rewrote a delivered step. The tokens of a wrongly passed step would still be missing. |

### Results on commit ec9b621

The eight commands above ran with the same seeds from an unchanged copy, with `schedules 0 300` and `rebuilds 0 120`. The
32-core machine had a load of about 150. The lifecycles have new faults, so their seeds give other jobs than before.

| Campaign | Checked | Failures |
|---|---|---|
| Faults | 10 jobs, 229 runs, 179 faults of 23 kinds, 636,993 rows or sequences, 4,710 checkpoints | 0 |
| `--relayed` | 11 runs, 8 faults, 313 checkpoints | 0 |
| Lifecycles | 60 jobs, 745 launches, 624 skipped steps, 85 schedule entries, 88 late ranks, 38 damaged indexes, 59 takedowns, 39 outages | 0 |
| Programs | 100, with 91 rollbacks, 84 forks and 115 exclusions | 0 |
| Schedules | 300 jobs, 3,000 launches, 1,947 skipped steps, 23,409 compared steps | 0 |
| Rebuilds | 120 jobs, 720 builds, 172 damaged indexes | 0 |
| Files | 40 corpora of rows, and 40 of token files | 0 |
| `tests.faults.campaign` | 70 jobs, 894 runs, 708 faults, 1,491,840 rows | 0 |
| Simulator | 10,000 schedules, 53,684 faults | 0 |
| Histories | 400, with 3,651 runs | 0 |

The direct checks of this section ran again too. Both open findings still reproduce.

The same commands had run on 58a6cf6, before the last fix. They found the refused schedule entry, history 2134 and the false gap.
`--relayed` failed there without injecting a fault: with all campaigns at once, three launches in a row exceeded
`peer_seconds=12`. It passed unchanged once the others had ended. On ec9b621, it ran before the two fault campaigns, the
lifecycles and the programs.

### The same commit on nine machines

The machines, jobs and faults were those of commit 7639184, with a pause of 19 s. The lifecycles also had 7 schedule entries
and 6 damaged indexes. The 88 runs delivered 700,140 rows or sequences and saved 5,706 checkpoints, through 17 rollbacks,
5 takedowns, 12 rebuilds and 3 forks. There was no violation, and none in an equal check of 58a6cf6.

All 105 other workers had raised about 22 s after rank 0's machine lost power. No worker raised during the partitions or the power
loss of MinIO, and all 48 workers of the paused runs that were taken over raised `RunSupersededError`.

## The repeat before release 0.2

These ran with their default seeds on commit 1816e06, and three of the relayed jobs on 51aaa56. The 32-core machine had a load of 100 to 500.

| Campaign | Checked | Failures |
|---|---|---|
| `tests.faults.campaign` | 132 jobs, 1,320 faults, 2,790,144 rows | 2: since 547156f, `consume` raises a failed last checkpoint, which a long pause can cause. The check now requires that exit. |
| Faults, two jobs at a time | 10 jobs | 4: two from [aligned steps](bugs/uneven-ranks-after-a-batch-size-change.md), which were then undone. In two, the check did not accept a launch that ended after two timeouts and an injected save failure. |
| `--relayed` | 4 jobs, 50 runs, 1,346 checkpoints | 0 |
| Programs | 100 | 0 |
| Lifecycles | 40 jobs, 491 launches | 0 |
| `tests.faults.multi_node`, added for this repeat | 15 launches with faults on MinIO, and 12 power losses of a disk | 1: its control job lost nothing. With `MINIO_FS_OSYNC=on`, another test's MinIO synced all disks at each write. |

With all ten fault jobs at once, and for six jobs on b20fb6c at a load above 200, launches exceeded their timeouts before any fault or the 180 s limit.

These then ran on 2de7791 or ff886e8, which have the same source, at a load of about 200:

| Check | Old seeds | New seeds | Failures |
|---|---|---|---|
| `tests.faults.campaign` | 70 jobs | 23 jobs of seed 1435 | 1: a pause of the coordinator left the outcomes of two checkpoints unknown, and the check allowed only one. Both were saved. It now allows that outcome for an earlier checkpoint during the pause. |
| Small jobs; relayed jobs | 10; 1 | 4; 1 | 0 |
| Programs; lifecycles | 100; 24 | 40; 12 | 0 |
| Rebuilds; file variations | 120; 80 | 60; 20 | 0 |
| `tests.faults.multi_node` | 1 | 1 | 0 |
| `tests.histories` | 500 | | 4, [not yet explained](bugs/leads-from-tests-of-fixes.md) |

`multi_node` covers less than the runs on real machines: at most 24 workers, and no packing, replicas, rollbacks, takedowns or clock skew.
Its MinIO keeps unsynced writes.

## Not covered

The histories have no `ends_job`, endless source, `after_batch` or batched transform, and no launch
with several relays, which takes more than 4,096 workers. `state_dict` jobs ran on one machine only.
No machine was replaced and no clock was skewed. The trainer integrations, distributed indexing and
stores other than MinIO and the local file system have only their own tests. Programs lose steps
after a checkpoint, but no process of theirs is killed. Lifecycles have no weight schedules, undone rollbacks or changed
transforms, and do not observe whether a resume used its resume blocks. The simulator reads no shuffled copy.
The direct checks of promises 27 to 75 were not repeated for index 3.

## The CI version failed on two overloaded cores

Both of its histories kept the promises, but the test was wrong twice. One launch exceeded its 1.5 s
timeout before its fault, so the rollback found no checkpoint and was still counted. In the other, the
last run started when a source had nearly finished, so an altered weight went unnoticed. Faults now go
only into a live launch, the rollback is asserted, and alterations use a scripted history. Seeds and
timeouts are unchanged.

An independent check of that change showed that a worker killed by SIGSEGV before a fault went
unnoticed. It now fails the test. A relaunch still accepts any `CoordinationError` as a timeout.

A second review found that the corrected oracle accepted the skips of unrelated rollbacks; it now takes only those that the run can inherit,
and the fault campaign passed with it. Two false reports remain possible: `gap` if skips end the final epoch, and `round_order` for skips with `drop_last`.

The relayed timeout is no regression. Side by side on four busy cores, the first launch exceeded `peer_seconds=12` in five of five
runs at 077578f, and in three of five at a066cd0.
