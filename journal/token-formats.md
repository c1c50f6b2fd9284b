# Token files, MDS and WebDataset

Most pretraining jobs read tokenized files, and 0.1 read none. The goals were twice the throughput of
each format's own loader, and 400 million packed tokens per CPU second. The second was missed.
[Performance](measurements-503a2e6/token-formats.md) has the results. All figures here come from a
32-core machine with a load average of 60 to 200.

## Row boundaries

- A flat array's block stores none. Comparing its tokens with the EOS token finds them again, in about
  5% of the CPU time, and the index does not grow with the row count.
- Megatron, MDS and WebDataset blocks store each row's size in one to four bytes. Reading the `.idx`
  file or the MDS offset table at run time would double the requests to an object store.
- `tarfile` validates an archive at index time. At run time, a short parser reads plain headers and
  leaves long names and sparse files to `tarfile`. It was not timed apart from the rest.

## Copying fragments

The first profile put 25 to 50% of the time in one NumPy assignment per fragment, each of which sets up
a cast from uint16 to int32. Nanoseconds per fragment, from `experiments/token_copy.py`:

| Variant | 1,000 tokens a row | 125 tokens a row |
|---|---|---|
| Assign each fragment | 2,557-2,907 | 1,711-1,755 |
| Join all, cast once | 2,351-2,571 | 1,207-1,277 |
| Join and cast 32,768 tokens at a time (chosen) | 2,159-2,324 | 1,010-1,105 |

What failed:

- Whole runs could not separate the variants: one of them gave 70 to 93 million tokens a second. Rotating
  the variants inside one job could.
- Reusing the memory of token matrices. The guess was that they caused a run's 110,000 page faults, but
  the count did not fall, and the rate was 65 to 77 million against 71 to 73.
- With 256 KiB blocks, one worker with 256 sequences a step exceeded its memory budget and read blocks
  again: 31 to 34 million tokens a second, against 72 with 64 KiB blocks.

What remains is spread thinly: no function has 9% of the samples. A slice per fragment, the checksum of
each partly delivered row and the `PackedSequence` objects each take 10 to 15%. Removing the slices needs
all open blocks in one buffer, whose parts are reused only after packing. That was not built.

## Wrong guesses about the formats

- Sequences after a Megatron file's last document were first read as rows. Megatron's own reader rejects
  such a file, so it is now reported as damaged.
- The `.npy` magic number alone cannot decide whether a file has a header, since three tokens can equal
  it. Two of three markers must match, so that one damaged byte does not turn a header into tokens.
