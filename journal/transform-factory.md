# Transform factories, and checking a copied transform

## Problem

The pipeline process ran a pickled copy of the transform, and nothing compared it with the original.
A `tokenizers.Tokenizer` loses `encode_special_tokens` in its pickle: 100 of 1,000 rows had other
tokens. A module in `site-packages` was imported again with an empty blocklist: all 100 blocked rows
arrived. Replicas shared a process by the function's name, so one got another's results. The remedies
until then were a list of library settings, an import hook that applied it, and a fallback that could
move the transform at any step. That move raced with the comparison of replicas and stopped valid jobs.

## Decision

`TransformFactory` needs no faithful copy. A plain callable is compared with the trainer's original on
the sample rows before the first step, and runs in the trainer if they differ.

Which rows to compare was decided by reasoning; only the last option was built:

| Rows | Drawback |
|---|---|
| Read by each loader's constructor | Two requests per worker and source. The checkpoint's exclusions are not known yet. |
| Each rank's first rows | A first step has 1 to 4 rows and not every source, so ranks would decide differently. |
| The auditor's sample | The first step waits for rank 0, which therefore reads the sample before its other rows. |

Seconds from the start of the script to the first packed batch with GPT-2: one worker, local files, five
alternating runs, median and range. The 32-core machine had a load average of about 35.

| | Plain callable, before | Plain callable | Factory |
|---|---|---|---|
| tokenizers 0.23 | 0.99 (0.92-1.10) | 1.27 (0.97-1.36) | 0.92 (0.79-1.06) |
| tokenizers 1.0 | 1.27 (1.11-1.37) | 1.20 (1.17-1.57) | 0.84 (0.77-1.16) |

A first measurement had the factory slower than the old code. The new tree lacked compiled bytecode.

## Smaller decisions

- **The copy runs twice first.** If the two runs differ, the transform is random and the trainer is not
  asked: a background call would advance the generators that initialize the model.
- **The trainer confirms bad rows.** Without the list of settings, Pillow's `LOAD_TRUNCATED_IMAGES` would
  lose rows that no sample shows. Confirming the 1st, 2nd, 4th, ... row of each cause covers any library.
- **Lost attributes are assigned, not only compared,** so such a tokenizer stays out of the trainer.
- **A trainer's results travel as pickles.** References into the trainer needed leases, and were what the
  comparison of replicas digested by mistake.
- **Replicas share by the hash of the pickle.** cloudpickle gives each class a random ID, which is removed.
  A set of strings still prevents sharing, which costs CPU time and no row.
- **The checks for imports and descriptors in a function's body stay.** They cover rows outside the sample.

## Storage faults in a transform

Control rows cannot expose an outage that affects only rows with an image: 103 good rows were listed as
bad. Exceptions are now also classified by the client's package and by HTTP status. Treating a 404 as a
fault too would be simpler, but one deleted image would then stop a job that used to skip it. The tests
use botocore, obstore, PyArrow, httpx, aiohttp, fsspec and urllib. requests, s3fs, minio and the
Google and Azure libraries were checked once against the same server, with 403, 429 and 503.

## Selective filters

A sample that the filter rejects compared no tokens. Searching for an accepted row has no bound, so each
worker reports the first row that it accepts anyway, and the auditor adds one to the sample. The search
for a control row counted ranges with any bad row, and gave up after 33. It now counts only rows that
reached the transform, and an exception in the filter accepts a rejected row as its control.
