# A merged history kept an outdated confirmation

**Found by.** A model acting as the tester for the fixes to rebuilds and takedowns.

**How it showed.** A deletion was confirmed in one location, and the file returned in a second. After it was rewritten,
a build in the first location with the second as `previous_index` gave no warning. Validation rows had been trained on.

**Cause.** The merge took the union of the confirmed deletions.

**Fix.** A deletion stays confirmed only if each history that knows the file has confirmed it.

**Cost.** A merge of diverged histories can ask for a confirmation again.

**Test.** `test_confirmation_ends_when_the_file_returns_in_previous_index` in `tests/index/history/test_build_sequences.py`.
