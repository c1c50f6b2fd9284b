# Checks of release 0.3

A model ran these on one 32-core machine without a GPU, at a load of 60 to 150, so no time here is a measurement.
The earlier releases are 925260f (version 1), 503a2e6 (2), 4c9f779 (3) and a5247db (4).
eff5be30 has the release's source. b601674a differs from it by one refusal of a skip, and by no stored format.

## Stored state

| Check | Commit | Result |
|---|---|---|
| Each release indexes JSON Lines, zstd and Parquet, and saves six jobs on 3 processes (five for 0.1): rows, a copy with `drop_last`, packed, mixed, both, and whole documents. This release resumes on 5, with `balance` on 4, and on 2 with `elastic=True`, with and without `balance`. | eff5be30 | All 92 resumes have the rows, tokens and bad rows of that release's uninterrupted run. |
| Each release trains on 3 processes with `DistributedCheckpointer`, Lightning and the Hugging Face Trainer: `model_job.py` until a save, and its own examples until a kill. This release resumes the same scripts on 2. | b601674a | All 24 have the same rows, and losses within 4e-7. No model file has this package's name in a pickle. |
| `tests/compatibility/version_5*.tar.xz` | Written by b601674a | 13 indexes, 20 jobs and 3 models |

The fixtures are archives, because a directory of version 4 has 381 files. They hold no saved tokens of a long row, which a resume can do without.

## Programs of 0.2

| Check | Commit | Result |
|---|---|---|
| The tests of its examples and of its manual's blocks | eff5be30; unchanged, 66d88413 | 18 of 23 pass unchanged. Four need `after_batch`: `train_numpy.py`, `change_job.py`, and one block each of the API and migration pages. The tutorial runs, and prints its recorded rows only on an index of 0.2, since a new copy has another order. |
| The 26 to 41 import paths in each release's manual and examples | eff5be30 | All resolve, with torchtitan 0.5.0 and Megatron-LM 0.21.0. |

So does every parameter and command-line flag of the modules that import without those two trainers.

## The tests of the contracts, on 0.2

The tests of ce95a865 ran on the source of a5247db, with placeholders for the names that it lacks, and with saves that pass no `after_batch`.
Each failed by its wrong result, and passes on eff5be30. The numbers are those of [0.2's known issues](contract-check.md#the-56-known-issues-of-02).

| Case | Test | On 0.2 |
|---|---|---|
| A factory of `__main__` | `test_a_factory_of_the_main_module_keeps_its_imported_submodules` | 528 of 588 rows |
| An import of obstore | `test_the_module_of_a_factory_may_import_obstore` | `ImportError` |
| JAX's ranks | `test_processes_divide_the_rows_without_a_checkpoint_location` | Every row twice |
| Energon | `test_only_the_training_split_is_indexed` | 5 shards instead of 3 |
| 2, a loop that reads ahead | `test_prefetching_loop_cannot_save_without_its_trained_batch` | The save is accepted. |
| 7, a library's setting | `test_a_setting_that_affects_no_sample_row_applies` | The result lacks it. |
| 11, `padding_side` | `test_padding_side_of_an_evaluation_reaches_no_batch[globals]` | Padding on the wrong side |
| 12, one faulty host | `test_a_row_that_fails_on_one_worker_only_is_not_listed` | No error |
| 13, a client's own class | `test_a_fault_of_an_unknown_client_makes_no_row_bad` | No error |
| 32, another index | `test_stopped_job_refuses_the_rows_of_an_equal_index` | No error |

## Reproductions of reported faults

The 17 scripts that reproduce faults of 0.2 pass unchanged, on ce95a865 and on eff5be30. Of five scripts about missing features, one passes unchanged on
b601674a. The others pass only with the option that the manual names:

| Case | Needs |
|---|---|
| The originals of a copy are deleted | `detach=True` |
| Ranks of equal cost | `BalanceOptions(unit="row")`. At 384 ranks, the largest then has 1.00 times the mean tokens instead of 2.37. |
| An image beside packed tokens | `payload_fields` and `overlong_rows="reject"` |
| A sample row's media file is deleted between runs | A new `transform_version`. The resume is otherwise refused, since that row has become bad. |

## Installation

Each used a new virtual environment.

| Check | Commit | Result |
|---|---|---|
| A clean clone: `scripts/demo`, and `scripts/test` on four files | eff5be30 | Both pass. On edc3ad95, all 174 installed versions were those of `requirements.lock`, whose pins satisfy `pyproject.toml`. |
| The wheel, built from the source distribution, and a `git+file://` URL: `exactstream demo` | eff5be30 | Both pass. The wheel has exactly the files of `src/`. |
| The wheel on Python 3.12, 3.13 and 3.14 | 6d580d2d, and edc3ad95 for 3.14 | The demo passes. 3.15 was not run. |
| The wheel with the lowest version of each dependency | edc3ad95 | The demo and 867 quick tests pass. Four need a later pyarrow to write their input, and 21 the `dev` extra. |
| The wheel with each of the 13 extras | 6d580d2d; edc3ad95 for `torchft` and `lightning`; eff5be30 for `torch` | `torch` gives the tutorial's output. `lightning`, `transformers` and `jax` run their examples. `delta`, `iceberg`, `lance` and `hub` deliver a table's rows. The others import their adapters. |

**One bug:** `exactstream[torchft]` installed opentelemetry-sdk 1.46, with which torchft fails to import. Only the `dev` extra had a pin, so no test saw it.
The extra now requires a version below 1.46. The pin of 1.39.1 would conflict with torchtitan, whose wandb needs 1.43.

## Trainers

| Check | Commit | Result |
|---|---|---|
| `row_counts --stage-interval 3`, all 11 jobs | de454e23 | Each of 4,868 rows was trained once, through 317 kills within a save. |
| `token_counts --stage-interval 3`, the five jobs of torchtitan and the four of Megatron-LM | de454e23 | Each of 3,938 tokens was trained once, through 239 kills within a save. With a fixed batch size, weights differed by at most 4.1e-6. |
| The suite's tests that need those two trainers | 0b3d74b0 | 81 pass, and 3 need a later Megatron-LM. |
| `torchft_campaign`, all six modes | edc3ad95 | 300 kills and pauses, and no wrong commit or row |

An interval of 3 kills at every third file operation of a save.
