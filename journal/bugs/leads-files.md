# Suspected faults in files and their selection

Models acting as testers had seen each of these once, or only read it in the source.

| Suspicion | Reproduced | Outcome | Test |
|---|---|---|---|
| `list_view<timestamp[ns]>` crashes indexing | Yes | Type normalization skipped list views, so a `Timestamp` reached the row hash. It now descends into them, and casts node by node. | `tests/formats/columnar/test_nested_types.py` |
| A `pandas.cut` column crashes indexing | Yes, in Arrow; pyarrow 27 cannot write it to Parquet | Dictionaries of structs are now read. In a process in which pandas has registered its interval type, pyarrow itself cannot open the file; that `TypeError` is now a `DataError`. | The same file |
| Parquet with one repeated nested value of 900 kB is called damaged | Yes, with 1,100 lists of three such strings; not with a struct | The footer counts a dictionary value once, so a batch of 1,024 rows overflowed 32-bit offsets. The row group is then read again in smaller batches. The failed attempt still allocates over 2 GiB, so the test injects the error; the real file was indexed once. | The same file |
| Spark's LZ4 Parquet is called damaged | Yes | It is [refused with its cause](hadoop-lz4-called-damaged.md). | `tests/formats/columnar/test_old_writers.py` |
| A last token shard without an end token is refused | Yes | It is read if its predecessor in a numbered series exists, unless it is text or zeros. | `tests/formats/tokens/test_writers.py` |
| `.parquet.gzip` shards are only logged | Yes | They are read. | `tests/index/selection/test_selection.py` |
| `.tar.zst` shards are only logged | Yes | They are refused until they are unpacked or excluded. | The same file |
| A build waits for a hung scan | Yes, with a read that blocks | A scan reads a file system in a second thread, and raises `StorageError` after `retry_timeout_seconds + request_timeout_seconds`. That timeout then moved into the store: see `hung-file-system.md`. A build still waits for a paused process. | `tests/storage/test_timeouts.py` |

## Files of real writers

The same 3,000 rows were written in 54 ways, then indexed and loaded: with pandas, Polars, DuckDB, pyarrow and Hugging Face
datasets in their codecs and encodings, with GNU tar in four formats, and as zstd with a long window or skippable frames. No row was
misread. bzip2, xz, zip, UTF-16, UTF-32 and JSON that is not JSON Lines were refused with their cause. A pandas `RangeIndex` gives no
column, as in pyarrow's `to_pylist`, because the file stores it only as metadata.
