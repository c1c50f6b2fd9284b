# A new job on an old index trained on headers

- **Found by:** It was a documented limit, which a model reproduced.
- **Symptom:** With an index of format 2, the header of an llm.c file became 512 tokens and shifted every row.
- **Cause:** Only indexing checked headers.
- **Fix:** When a source with flat token files is new to a job and its index has no digests, rank 0 reads the
  start of each file, and refuses a known header. A resumed source keeps its rows. Indexing again removes the
  refusal.
- **Cost:** One read of 64 KiB per file at such a first start.
- **Test:** `tests/formats/tokens/test_old_headers.py`.
