# A transform that changes only outside the sample rows is accepted

**This is an assumption of the guarantees,** because no loader can decide it. This entry is an argument; no prototype was run.

A resume must accept the same function of the rows, and refuse another. It can inspect the transform or call it.

- **Inspection cannot decide.** A factory can read a file or ask a server, so its code and pickle can be equal while its results
  differ. The reproduction reads a file. Conversely, a new log line, path or client changes the pickle of an equal function, so a
  digest would refuse valid jobs.
- **Calls cannot decide.** Take a row that the first run never transformed, and two transforms that differ only there. Both leave the
  same checkpoint. A resume with the second must be accepted after one history and refused after the other, with equal inputs.

Only transforming the whole corpus before the first checkpoint would remove such rows, and with `RowContext` that means every epoch.
A larger sample only lowers the probability. `transform_version` supplies the missing information.

**Test:** `test_resume_refuses_a_declared_transform_that_rejects_one_more_row`.
