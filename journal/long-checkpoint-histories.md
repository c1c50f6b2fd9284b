# Reading a long commit log

In 0.1, retention, `list_checkpoints` and `load_state_dict` read every log record, two per checkpoint.
With 30 ms per request, each took 11 s after 5,000 checkpoints. Retention runs in the commit thread, so
a run's second commit waited as long. Each manifest also listed every change of settings: with six
sources it grew from 11 KB to 457 KB over 400 reweightings.

## Options

Only the last was built. The others were rejected by counting requests.

| Option | Verdict |
|---|---|
| Delete old records | A paused run could then create a deleted number and believe that it had committed. Bad-row lists also need them. |
| List `manifests/` | A listing can be stale, and includes uncommitted manifests. |
| A replaceable summary object | A superseded run can overwrite it, and it costs one more write per commit. |
| Each expiry record lists the records that remain, and each record names the last expiry record | Chosen. It is fenced like any record and adds no write. A location of 0.1 is read in full once, until its next expiry. |

## What each change gains

| Change | Sequential requests |
|---|---|
| The snapshot | A listing takes 3, instead of one round for each 16 checkpoints. |
| Reading the hinted record and the next four together | A resume takes 5 instead of 7: hint, records, manifest, start record, and the probe of conditional create. A hint that a kill left two records behind needs no listing of the log. |
| Writing bad rows and manifest together | A commit with bad rows takes 2 instead of 3. |
| Listing manifests only after a start or a failure, and writing the hint once | The maintenance after a commit takes 2 instead of 5. |
| The record number in a checkpoint ID | Without retention, `load_state_dict` reads only the records after that checkpoint. |

The probe of conditional create could follow the first batch. It stays before it, since a run on a server
that ignores the condition must not start.

Earlier settings moved to a chain of `settings/` objects, one for each change. A fork reads the chain, and
so does a resume that changes its settings while it has a schedule, with one request per change.

`bad-rows`, `show --step`, `verify` and a fork with bad rows still read the whole log, because they need
every ancestor. [Commands](measurements-503a2e6/commands.md#long-histories-with-retention) has the current figures.
