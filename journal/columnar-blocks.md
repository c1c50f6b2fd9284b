# Small blocks from Parquet and Arrow files

## Problem

Each split keeps one decoded block, and a resume reads one block per split. At 16 KB a row, the smallest
unit that pyarrow writes is about 16 MB: a Parquet page of 1,024 rows, or the 1,000-row record batch of
Hugging Face `save_to_disk`. DuckDB's pages are 100 MB. With such blocks, 64 splits in one process hold
1 GB or more. Converting 40 TB is what users want to avoid.

All timings below are CPU time on a shared 32-core machine at a load average of 40 to 60, where code ran
several times slower than at its best. Only the ratios within one table mean anything.

## Options

`python -m experiments.columnar_blocks.compare DIRECTORY` reverts one choice at a time. It reads the
throughput benchmark's files with 64 open blocks, without the loader. Values are thousand rows per CPU
second: the median (range) of five alternating runs.

| Parquet, Snappy | 16 KB rows | Block KB | Copy | 500 B rows | Block KB | Copy |
|---|---|---|---|---|---|---|
| **Ranges inside a page (chosen)** | 16.2 (14.8-17.1) | 334 | 0.1% | 171 (153-182) | 255 | 1.2% |
| Whole pages through pyarrow | 8.5 (7.7-12.5) | 14,590 | 0.0% | 119 (112-128) | 501 | 0.3% |
| Full zstd copy | 15.8 (14.0-17.3) | 261 | 64% | 177 (168-185) | 254 | 64% |
| Chosen, with pyarrow's Snappy | 10.5 (9.9-10.9) | | | 134 (127-146) | | |
| Chosen, converting only the requested rows | 17.3 (15.7-17.8) | | | 139 (131-155) | | |

| Arrow | 16 KB rows | Block KB | Copy | 500 B rows | Block KB | Copy |
|---|---|---|---|---|---|---|
| **Ranges inside a buffer (chosen)** | 49.6 (38.0-54.5) | 262 | 0.1% | 263 (221-272) | 501 | 0% |
| Whole batches | 36.0 (34.3-45.4) | 14,590 | 0% | 243 (241-259) | 501 | 0% |
| Full zstd copy | 19.2 (16.8-23.8) | 262 | 41% | 186 (169-191) | 254 | 42% |
| Chosen, with `take` and `to_pylist` | 32.6 (26.9-34.1) | | | 274 (226-310) | | |
| Chosen, converting only the requested rows | 46.9 (42.4-50.1) | | | 207 (192-213) | | |

At 500 B, "whole batches" runs the same code as the chosen design, so its 8% is the noise.

## What the design rests on

**Snappy streams are seekable in practice.** The encoders restart every 64 KiB. Parsing every tag in
Python to find the restarts would dominate indexing. A fragment must begin with a literal, though, so
searching the stream for the fragment's first bytes finds it, and decoding the previous fragment alone
proves it. This worked for pyarrow, Polars and DuckDB. A stream that fails the proof is read by page.

**Cutting at fragments alone would read too much.** Two neighbors would share one fragment, which is 25%
of a 256 KiB block. So a block ends at the first tag after its last row, and the next one may start only
at a row that lies close behind a restart. The epoch reads 1.017 times the file.

**Small columns must be copied.** Their pages and dictionaries span tens of thousands of rows, and every
block would read them again. Putting them into the block table would save a request, but would enlarge
what each split loads at a resume. That variant was not built.

**Nothing about a writer is assumed.** Value offsets are computed from pyarrow's decoded lengths and
compared with the page's bytes. With 16 KB rows, pyarrow puts all text of a 1,000-row group into the
dictionary page. A block with a repeated value points backward in it, fails the comparison and is copied.
For Arrow, the address of a zero-copy buffer gives its file offset, so no FlatBuffers parser is needed.

**cramjam replaces pyarrow's Snappy.** On 256 KiB inputs it decoded 930-1,000 MB/s against 510-550. A
worker that reads sliced text now never imports pyarrow, which took 66 ms with `pyarrow.parquet`.

## Conversion to Python

`python -m experiments.columnar_blocks.convert_strings FILE.arrow`, best of 1,000, in ns per row, with the
data in the CPU cache:

| Stage | 500 B | 16 KB |
|---|---|---|
| `RecordBatch.to_pylist`, which is all that the unshuffled roofline does | 458 | 2,446 |
| `pread`, checksum | 16, 6 | 644, 194 |
| Strings: `str(memoryview)` (chosen), `bytes.decode`, `take` and `to_pylist` | 280, 227, 236 | 2,331, 2,418, 2,743 |
| Dicts: display (chosen), insertion by column, `dict(zip())` | 88, 194, 498 | 168, 226, 839 |

With a warm cache our stages add up to 390 and 3,337 ns, so the copy and the checksum cap us at 73% of the
memory-mapped roofline at 16 KB. With 64 blocks open, the decoder alone reached only 42% of it at 16 KB
and 28% at 500 B, before the dict display. `perf` of the whole loader was flat: the interpreter loop 11-13%,
and no other function of ours above 8%. The likely cause is that open blocks and queued rows do not fit
the cache, while the roofline frees each row before it leaves it; no cache counters were read. Memory
mapping would remove the copy, but a file truncated during a job would then kill the worker with SIGBUS
instead of raising an error with the file's name.

## Wrong guesses and bugs

- Row groups below 1 MiB were first read whole, to avoid a sidecar. Slicing them too was 1.4 times faster.
- The first version located values from the end of a page. fastparquet pads its pages, so the comparison
  failed and its files were copied. Values are now located after the definition levels.
- The first test of lists that span pages could not fail: pyarrow 27 started all 1,304 pages at a row.
  pyarrow 17 started 4 of 832 there, which gives blocks of up to 21 MB. The test now builds its pages.
- pyarrow accepts an Arrow stream that is cut between two messages, stops at the first of two concatenated
  streams, and trusts a footer that lists too few batches. Each loses rows silently, and each is now damage.
- The search for a page's last fragment indexed past the end of a list. The first test run found it.
- 35,000 seeded mutations of 18 sample files found no crash, hang or undecodable accepted block
  (`python -m tests.formats.columnar.fuzzing`). About 54% were accepted: without page CRCs, neither format can
  reveal a changed value.

## Left open

- zstd pages from pyarrow remain 16 MB blocks, and dictionary-encoded token lists 10 MB blocks, since each
  block reads the dictionary again.
- Indexing Snappy text decompresses each page three times and walks tags at each cut. It runs at about
  100 MB/s a core, against 350 for zstd pages that are read whole.
