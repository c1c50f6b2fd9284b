# Keys of every row: a first attempt that leaked rows

**Problem.** Samples miss rows that are copied from a file that stays, other versions of an erased row, and an erased row in a cleaned
file. `tests/index/test_known_issues.py` shows each.

**Attempt.** A patch, since replaced by [row keys](row-keys.md), stores a key of each row and of its three longest distinctive values. Builds, takedowns and
exclusions join them, and a matched row inherits its subset value. It fixed those cases, and passed 200 seeds of
`tests.promises.rebuilds`. A first build of 400,000 short rows took 5.7 instead of 3.3 CPU seconds, and one of 60,000 tiny files 90
instead of 32.

**Why it was not adopted.** A model that tested it found wrong results where the samples refuse. The first three follow a split of a
file and `--confirm-deletions`, and the patch has an expected-failure test for each. The causes are from reading the code.

| Trigger | Effect | Cause |
|---|---|---|
| Rows share their longest value, and the split adds a column | 645 of 855 validation rows had been trained on | An ambiguous match inherits the smallest value |
| Rows differ only in which column has a value | 226 of 476 | A row key ignores the columns |
| The file was edited earlier | 62 of 140 | A tracked move drops `is_edited` |
| Another build has a row with `chosen` and `rejected` swapped | A takedown erases that row too | A row key ignores the columns |

Its list of matches also holds only 2²¹ entries. After about a million duplicates, subsets refuse new files with ordinary duplicates,
which a corpus of billions of rows reaches. It fails `test_url_credentials_apply_to_previous_index`, and several of its edits make tests
less strict: they assert refusals only with tracking disabled, and the rebuild oracle accepts the loader's own refusals.

**Next.** Keep the refusal for every move that has evidence, and inherit a value only from one unambiguous, unedited origin. Erase a row
only if its columns are equal too. The checks of builds and takedowns are useful without any inheritance.

**Second attempt.** It followed that plan, and is the [adopted design](row-keys.md).
