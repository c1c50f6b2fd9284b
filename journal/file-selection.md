# File selection

## Problem

Selection by extension gave wrong rows without an error. A Delta table with 900 rows after a delete
gave 1,900. Spark output beside one `.jsonl` gave 100 of 3,100. The roots of The Pile, Dolma and
FineWeb added test rows, annotations and repeated samples.

## Options

| Option | Result |
|---|---|
| Warn | The rows are still wrong. |
| Select the likely training files silently | A corpus with `unit-test.jsonl` or a `sample/` of distinct rows would lose them. |
| Compare rows or schemas | Needs the whole scan before the refusal, and a test split has the training schema and distinct rows. Not built. |
| Follow manifests, and refuse on names with a command | Chosen. A manifest is proof; a name is only evidence. |

For tables, the `deltalake` and `pyiceberg` packages would each need their own storage credentials.
The Delta log is JSON and Parquet, so it is replayed here. Iceberg manifests are Avro, so only the
snapshot's totals are compared, and the refusal has a pyiceberg command.

## Check against the real writers

deltalake 1.8.0, pyiceberg 0.12.0, pyspark 4.3.0, datatrove 0.10.1 and datasets 5.3.0 wrote these
directories. `tests/index/selection/layouts.py` reproduces their paths and manifests.

| Directory | Outcome | Rows, all distinct and as intended |
|---|---|---|
| Delta after a delete; one partition of it | Indexed | 900; 450 |
| Delta after a checkpoint, log cleanup, append and compaction | Indexed | 1,000 |
| Iceberg after two appends | Indexed | 1,000 |
| Iceberg after a delete, and its `data/` | Refused; the command ran | 900 |
| Spark JSON, partitioned JSON, Parquet and a streaming sink | Indexed | 1,000 each |
| `save_to_disk` twice, then `map` | Indexed | 900 |
| `DatasetDict`, the `datasets` cache, datatrove with `removed/` | Refused; the command ran | 900 each |

Hudi, Delta's deletion vectors and V2 checkpoints, and the Hub cache were tested only with generated
directories.

## What the writers showed

- Spark writes 0 bytes for an empty JSON partition, but 20 with gzip. So an empty plain file stays
  valid, and an empty compressed one is a failed download.
- Spark reads `_lang=en/` as a partition. The rule for hidden names dropped all of its rows.
- `igzip -0` writes one deflate block per file, and rapidgzip prints an error when its input ends in
  a block. A suffix of zeros or of `0xff` did not stop that. Pseudorandom bytes did.
- 60 million nulls have no Arrow buffers, so they formed one block, and no batch came in 25 s.
  Counting one byte per row gave 58,594 blocks and a first batch after 0.3 s.

## A new build in the same location

Tables and sidecars were already named by content; only the root was lost. A build now copies the
root that it replaces to `tables/FINGERPRINT/root`, which also covers indexes of version 0.1. A root
that only points to the current build would cost every worker a second request at every start.
Workers learn the checkpoint's fingerprint from their assignment, so only a job on a replaced index
reads a second root.
