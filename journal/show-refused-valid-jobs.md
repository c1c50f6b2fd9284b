# `show --step` refused valid jobs

| Found by | Trigger | Cause and fix |
|---|---|---|
| The model that followed leads | A job of release 0.1 that added a source | That release stored another `epoch_first_round`. The comparison ignores it. |
| The same | A compiled list that has moved | The old manifest has the old location. `show` and `verify` use the latest one with that checksum. |
| The model that fixed these, by reading | `drop_last` empties the last epoch | The checkpoint can follow a step without items. The replay passes such steps too. |
| The same, with random histories | A skipped step beyond the end of its order | It had no rows, which was taken for an omitted source. It is now shown as empty. |

**Cost.** None. **Tests.** `tests/cli/test_show_histories.py`.
