# A rebuild without samples or file tables leaked rows

**Found by.** Both cases were in the manual. A model acting as a tester reproduced them.

**How it showed.** An excluded file of a version 2 index was merged into a new file, and its rows were delivered.
After `allow_damaged_index`, a renamed file got new subset values that a loader accepted.

**Cause.** Missing history counted as no history. Exclusions by path followed only moves with evidence.

**Fix.** Exclusions follow all moves. A recovered table has one lost file in place of all that it cannot describe, so
unknown files count as edited ([lost-files.md](lost-files.md)).

**Cost.** Such a rebuild needs a confirmation.

**Test.** The last two tests of `tests/index/history/test_lost_files.py`.
