# A late write selected the previous compiled list

**Found by.** A model acting as the tester for leads of other testers.

**How it showed.** A gateway forwarded a timed-out PUT after the next compilation, and a job delivered that
compilation's rows.

**Cause.** The latest header was an overwritten object.

**Fix.** Conditionally created, numbered records name the latest lists (`index/record_log.py`). A late create finds
its number taken.

**Cost.** A list location needs conditional create.

**Test.** `test_late_writes_of_a_compilation_do_not_undo_the_next_one`.
