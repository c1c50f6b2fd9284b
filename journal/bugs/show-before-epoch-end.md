# `show --step` accepted another transform before an epoch's end

**Found by** the model that tested the operator's tools: 9 of 13 steps had wrong rows.

**Cause.** Only cursors were compared with the next checkpoint, and the end of an epoch resets them.

**Fix.** The replay must also reproduce the listed bad rows, the count of filtered rows and the sample rows.

**Cost.** A read of the interval's bad rows. **Test.** `test_other_functions_are_refused_before_the_end_of_an_epoch` in
`tests/cli/test_show_histories.py`.
