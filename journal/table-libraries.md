# Tables are read through their own libraries

**Problem.** Release 0.2 replayed Delta's log by hand, and guessed the other formats: Iceberg by file and byte totals, Paimon by row
counts, Hudi by file names. Four known issues came from that. A Paimon partition with another file prefix gave 200 rows for 100,
and DuckLake was not recognized.

**Decision.** `deltalake` and `pyiceberg` list the current files, as optional extras. A directory under any other table's marker is refused.

| Option for their storage access | Result |
|---|---|
| Pass them the URL and credentials | Rejected without building it. Each has its own client, which lacks `location_configs`, profile renewal, the retry budget and the checks for error pages. Iceberg's absolute paths would also break a moved table. |
| `pyiceberg`: a `FileIO` over the store | Chosen. It maps the written location to the present one. |
| `deltalake`: a temporary copy of the log from its last checkpoint | Chosen, because it takes no file system for the log. |

## What the libraries do not decide

- pyiceberg 0.12.0 takes a truncated Avro block for the end of its file. A manifest list that lacked its last 2% raised nothing.
  So the manifests' lengths and the snapshot's file count are still compared.
- A directory does not name its current Iceberg metadata; only the catalog does. The highest version is used if the most recently
  written file has the same data files. Otherwise the error has a command for the catalog's location. A commit that failed after
  it wrote the last metadata file looks like one that succeeded.
- Iceberg resolves columns by ID. If a table has ever dropped or renamed a field, each selected file's footer is compared with the
  current schema. 0.2 inferred that from snapshots, and ignored `columns`.

## Refused formats

| Format | Why it has no reader |
|---|---|
| Paimon | pypaimon 2.1.0 installs pyarrow 19, and exactstream needs 24. |
| DuckLake, transactional Hive | Their current files are in a database, which `index` is not given. |
| Hudi | No writer was available without Spark to test a reader against. |

0.2 indexed an append-only Hudi or Paimon table correctly, and those now need `--paths-from`. So does an unchanged Paimon partition,
whose refusal was a known issue and is now the contract: without the manifests, it cannot be told from an overwritten one.

**Tests.** `tests/index/selection/test_tables.py` uses tables that deltalake 1.8.0 and pyiceberg 0.12.0 write. Deletion vectors, V2 checkpoints
and clones are added to such a log by hand. The refused formats have only their documented names there; one table of pypaimon was
checked once, at its root, a partition and a bucket.
