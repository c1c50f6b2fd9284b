# Checking assumptions and installation before the release

The tests wrote their files with the current pyarrow, Polars and DuckDB, on Python 3.11 with pinned
dependencies. They could not show what other writers, credentials or versions break. This check
compared the code with each dependency's source or specification, and ran it on other projects' test
files, which are not kept here.

## Mismatches

The first five have tests that failed before the fix: `tests/formats/columnar/test_old_writers.py` and
`tests/storage/test_configuration.py`.

| Assumption | What the source says | Effect | Fix |
|---|---|---|---|
| A block's synthesized Parquet footer needs no `created_by`. | Arrow's Parquet reader ignores `is_compressed` if the writer is parquet-cpp, which always wrote false (ARROW-10353). | **Silent wrong values.** In a file of random integers from pyarrow 2.0.0 with version 2 pages and no dictionary, all 5,000 rows were wrong. Text columns were refused as damaged. | Such files are copied. |
| A chunk's `total_compressed_size` covers its pages. | The same reader pads the chunks of parquet-mr before 1.2.9 (PARQUET-816). | Refused as damaged. | Copied. |
| Keys in `config` replace the environment's credentials. | obstore starts from `from_env()` and overrides single keys. | `AWS_SESSION_TOKEN` went to the other account's server, which answered 403. | A credential provider without the token. |
| `config` overrides the environment. | Not for `profile`: our own precedence was wrong. | The environment's keys were used. | A configured profile comes first. |
| A container URI or a token file alone selects a credential source. | object_store also needs the token file or the role, and otherwise asks the metadata service. | `AWS_EC2_METADATA_DISABLED` was not enforced. | Both keys are required. |
| jiter refuses depth 201. | Its limit is 200, but it accepts an empty container at depth 201. | Such a row is good, on every run. | None. |

Compressed random integers are no smaller than their source, so the page was long enough to decode
as plain values. Storing `created_by` in the index would avoid the copy, but the page slicer would
need the same corrections. Only old files are affected, so copying through pyarrow was chosen.

## What agreed

| Subject | Compared with | Checked |
|---|---|---|
| S3 | AWS SDK reference for `If-None-Match` (CopyObject, CompleteMultipartUpload); object_store `aws/mod.rs` | A create sends `If-None-Match: *`. 412 and 304 mean that the object exists. After 409 it may not, and we read back and retry. |
| obstore | Its `aws/store.rs`; object_store 0.14.3 `aws/builder.rs` and `path/mod.rs`; MinIO | Endpoint precedence and the default region. 14 keys with spaces, `+`, `%`, `#`, `?`, quotes and non-ASCII text, uploaded by another client, are listed and read. |
| Parquet | `parquet.thrift` at c71c5ef | Each field ID, default, page type, encoding and codec number in use. |
| pyarrow's Parquet reader | 246 files of apache/parquet-testing at dd09f35, at three block sizes and as a copy | 226 equal pyarrow's rows after type normalization, both refuse 16, and 3 have no rows. We refuse one whose footer declares 0 rows but holds 6. `large_string_map` was not run. |
| Arrow IPC | 185 files of apache/arrow-testing at 5a26d35, in the same way; 3 are Parquet | 134 are equal, big-endian ones included, and 26 have no rows. 25 are refused: 12 with duplicate column names, 7 streams of Arrow 0.14, and 6 with dictionaries of nested values, a limit that is now documented. |
| Snappy | `format_description.txt` | Tags and lengths. The 64 KiB fragments are not guaranteed, and indexing verifies each. |
| gzip | RFC 1952's flags; zlib as a second decoder of every block | 7 files: all header fields, empty members, trailing zeros, `--rsyncable`, and stored, fixed and Huffman-only blocks. |
| zstd | `zstd_compression_format.md` | Window descriptor, block and literals headers, and the Huffman tree's size. 9 files, among them `--fast`, `-19`, `--long=31` and `--rsyncable`; 7 were copied and 2 used seek points. |
| jiter | `json.loads` on 340 files of JSONTestSuite and 200,000 random numbers | Equal, except one file beyond the nesting limit. |
| torchrun | The source of torch 2.13.0 | `RANK`, `WORLD_SIZE` and `TORCHELASTIC_RUN_ID` are always set. The ID defaults to `none`, so it cannot identify a launch. Signals go to the process group. |

Nothing was run against AWS itself.

## Installation

Each clean environment, outside the checkout, ran the README example twice and the demo. For each of
the five formats it then ran a job on 3, 1 and 2 worker processes with a transform pool, which exited
without `close()` while a checkpoint was pending. Rows, bad rows and checkpoints were exact in all.

| Python | Installed from | Also |
|---|---|---|
| 3.11.7 | Wheel, git URL | `scripts/demo` in a fresh clone |
| 3.12.1 | Wheel | |
| 3.13.16, 3.14.8 | Git URL | |
| 3.15.1 | Wheel, git URL | `scripts/demo` and `scripts/test` in a fresh clone: 1,191 passed, without torch |

| Problem | Fix |
|---|---|
| On 3.15, `scripts/demo` began to compile NumPy: the last release for 3.11 has no wheel for it. | The lock file pins NumPy by Python version. |
| torch 2.13.0 has no wheel for 3.15, so the dev extra could not be installed. | There, the extra omits torch and the trainers, and their tests do not run. A marker on `exactstream[lightning]` was lost in the build, so they are listed by name. |
| 3.15 deprecates `commonprefix`. | Replaced. |
| With every dependency at its minimum, two tests failed. pyarrow before 24 refuses list views, and with rapidgzip 0.15.0 to 0.16.0 a flushed gzip file is partly copied. | The minimums are 24 and 0.17. The index, columnar, end-to-end and compatibility tests pass with them. |

## Compatibility fixtures

`tests/compatibility/version_1` has 334 KB. Seek points need about a megabyte of text, so that text
is repetitive. The first attempts held no gzip seek point: one 32 KiB chunk inflated past all of
them. A test therefore asserts which block kinds are present.

Changing a shuffle constant, a gzip bit offset or two column kind numbers each failed a test. So did
a real change to the order of packed tails, made just after the fixtures were first written. They
were regenerated once for that, before the release. A clone with `core.autocrlf=true` passes.

## Reading bad-row segments ahead

`iterate_bad_rows` and step replay made one request at a time. They now keep up to 32 compressed
segments in flight. A sliding window was chosen over batches of `map_requests` so that decoding
overlaps the requests; batches were not timed.

These are seconds to iterate and check the location that `benchmarks.commands.write_checkpoints`
writes, on MinIO through the fault proxy with 30 ms of latency. Old and new alternated on a shared
32-core machine with a load of 17 to 41.

| Checkpoints | Bad rows | Before | After | Peak RSS in MiB |
|---|---|---|---|---|
| 1,000 | 480,000 | 38.6, 38.2, 39.8 | 4.0, 5.6, 5.3 | 34 before, 37 after |
| 10,000 | 4,800,000 | 392 (one run) | 39.0, 32.4, 40.0 | 43 before, 45 after |

Reading the log takes 13 s of the larger case. CPU time, 30 to 50 s, now about equals wall time.
