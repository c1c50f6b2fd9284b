# An independent check of the contracts

A model that wrote none of the contracts tested them as a user, on CPUs of one machine, against release 0.2 (a5247db4).
The corpus had 2,000 rows, and each result was compared with a direct call or an uninterrupted run.

## Bugs

| Trigger | Seen | In 0.2 | Now |
|---|---|---|---|
| A `tokenizers.Tokenizer` with `encode_special_tokens` is an argument of a factory, for the transform or `collate` | 21 rows had other tokens, with GPT-2 and BERT | Right | Fixed. Its pickle omits that attribute, and the code that restored it had been deleted with the copying of callables. The attributes of an array subclass were lost too. |
| A stored job has listed a `RuntimeError`, and PyTorch then fails to allocate | 100 good rows were listed as bad | Raised | Fixed. The complete message of a failed allocation, of Rust's I/O or of a use after a fork overrides the class. |
| A job accepts a class that has both a row's errors and faults: an HTTP client's status error, obstore's `GenericError`, or `sqlite3.OperationalError` | Status 503 and a locked database were classified as bad rows, and the remedy advised that declaration | Not run | Fixed. They are environment errors. |
| The trainer calls `numpy.set_printoptions`, or sets the `decimal` context | All 20 affected rows of a plain callable were wrong | Wrong too, as known issue 7 | Fixed. These are context variables, which a new thread lacks. |
| An Energon dataset lacks all its training shards, or its names start with `./` | Validation and test shards were indexed | Not run | Refused, and fixed |
| A plain callable uses JAX after the trainer has | An error only after `timeout_seconds`, since JAX polls; the changelog did not name it | Not run | The first slow call logs the remedy, and the changelog has the step. |
| A plain callable guards a temporary file with a `threading.Lock`, with `thread_count=3` | 1,950 rows had another row's data, or none | Right | Fixed: it gets one thread. **Open** for two loaders, which have two forks. |

Threads in one fork would fix the last, but would share a `transformers` tokenizer, which is more common than such a file.
The tests are in `tests/transform/test_contract_bugs.py` and `tests/index/selection/test_energon.py`. The names for OpenCV, psycopg and PyMySQL,
and CUDA's message, were not checked against those libraries.

## What held

| Contract | Cases |
|---|---|
| Forks give right rows | GPT-2 and BERT after the trainer's use; boto3 and `requests` with open connections to MinIO, boto3 while the trainer kept using it; sqlite3 with `check_same_thread=False`; open zip, npz and Parquet files; BLAS; logging; asyncio; eight loaders beside a live one; two calls of `load_state_dict` after the trainer changed its tokenizer |
| Forks raise within 6 s, with the remedy | s3fs, obstore and Polars after the trainer's use; its executor or subprocess; sqlite3's thread check |
| DDP and `DistributedCheckpointer` | A loop that reads ahead, `SequentialLR`, two loaders, and 2, 3, 2 and 2 workers. After two SIGKILLs and a SIGTERM to every process, the weights' sum of squares equalled that of one run to 8 decimals. No process remained. |
| Lightning, Hugging Face Trainer | A plain GPT-2 transform, a kill and a resize: each row once, with its tokens |
| One faulty host | Two of three workers had an incomplete sqlite3 file. The run raised with both hosts, and its resume was exact. A slow rank could finish after the other had taken its steps. |
| Stored jobs | Six examples of 0.2 were killed under 0.2 and resumed here with the same steps: five for 41 steps, and `train_numpy.py` until its save raised with the remedy. The FSDP example's comparison mixed in its validation steps, and shows nothing. |
| Tables, JAX | Delta after a delete, an update and a compaction, and Iceberg with a branch, gave their libraries' rows. Two JAX processes divided the rows. |

Takedown records were reviewed by their tests only.

## Changed tests

| Test | Verdict |
|---|---|
| `tests/simulation` | Stricter: it drives the real gate, injects faults of one host, and runs each recorded seed with and without confirmations. |
| `tests/mutations` | As strict, and all 19 tests pass. The mutation of a fetched position now reaches `after_batch`. That of a storage error is broader, but has the same test. One is new. `ValueError` keeps the host fault a data error. |
| `test_interruptions` | As strict, with one more test. Its points count only the library's frames, so the helper uses up none. |
| `test_skip_schedules` | Mechanical |
| `test_failed_prefetch` | As strict: exclusions cause the same rebalance. It now asserts that the request arrived during the call. |
| `test_last_checkpoint` | Weaker: no case read to the end and then extended the epoch. Restored. |
| `test_blocked_transforms` | Weaker in three ways, now restored: it did not wait to see a step withheld, a task with confirmed and refuted failures had lost its test (now in `test_failure_confirmation`), and the default mode's timeout did not have to name its row. It saves at step 20 instead of just before the failed row, because a whole task is now withheld. |

## The 56 known issues of 0.2

The numbers count the rows of that README. 19 remain, two remain in part, and the lock above is new.

| Outcome | Issues |
|---|---|
| Remain | 3, 4, 5, 21, 24, 29, 33, 34, 36-39, 41, 42, 45, 48, 53-55 |
| Remain in part | 20 (a plateau scheduler), 32 (a large rewritten copy; a new job on a new index is an [assumption](takedown-records.md)) |
| Fixed | 7 (only with the fix above), 8-12, 14-16, 22, 30, 31, 40, 44, 47, 49, 50, 52 |
| Refused with a remedy | 1, 2, 13, 18, 19, 25, 26, 27, 35. The rest of [1](bugs/missing-checkpoint-volume.md) and [13](bad-row-contract.md) are assumptions. |
| Assumptions, with unchanged behavior | [6](bugs/transform-change-outside-the-sample.md), [17](bugs/boundaries-in-a-loop-without-a-trainer.md), [23](bugs/file-moved-during-listing.md), [28](bugs/unknown-token-header.md). No loader can observe them. |
| A weaker promise alone | [43](bad-row-contract.md), [46](bugs/firewall-rejection.md), [51](table-libraries.md), [56](bugs/older-rank-0.md). Each still raises, and gives no wrong row. 46 has since returned to the list. |

Issues 11 and 16 also left by a weaker promise where `process_count=0` is set, or a `collate` factory uses a global: the manual now forbids
that sharing, and nothing detects it. With 51, an append-only Paimon or Hudi table is now refused too.

Ordinary use still reaches these without an error:

- Lightning's `ReduceLROnPlateau` on an epoch's mean training loss, resumed inside the epoch (20).
- A takedown of short rows, such as questions, whose changed copy arrives in an index without `key_columns` (33).
- The last partial step of a torchtitan job without checkpoints (29), and memory above `max_bytes` (55). Both are small.
- Assumptions 6, after a library's upgrade, and 17, in a loop whose model ignores `cu_seqlens`.
