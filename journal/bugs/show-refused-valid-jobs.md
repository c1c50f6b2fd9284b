# `show --step` refused valid jobs

| Found by | Trigger | Cause and fix |
|---|---|---|
| The model that followed leads | A job of release 0.1 that added a source | That release stored another `epoch_first_round`. The comparison ignores it. |
| The same | A compiled list that has moved | The old manifest has the old location. `show` and `verify` use the latest one with that checksum. |
| The model that fixed these, by reading | `drop_last` empties the last epoch | The checkpoint can follow a step without items. The replay passes such steps too. |
| The same, with random histories | A skipped step beyond the end of its order | It had no rows, which was taken for an omitted source. It is now shown as empty. |
| The same | A skip whose checkpoint has expired | A replay from step 0, or across a later resume, withheld none of its rows. It now does. |
| The model that checked histories | Retention left a checkpoint that was saved directly after a resume, in a job with a weight schedule | A resume derives its phase again, so `show` blamed the transform. The replayed state is now also compared after a resume. |

**Cost.** None. **Tests.** `tests/cli/test_show_histories.py`.
