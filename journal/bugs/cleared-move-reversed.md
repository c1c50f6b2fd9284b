# A confirmation refused a returning file for good

**Found by.** A model acting as the tester for the fixes to rebuilds and takedowns.

**How it showed.** A job with exclusions read a build that omitted one file and added another. The next build had both,
and was confirmed. As a new source, it was refused with the advice to confirm it.

**Cause.** Only the old table still had the assumed move, so the comparison took it for a move that had been undone.

**Fix.** An assumed move does not count if the other table has more confirmations and knows all its files.

**Cost.** None.

**Test.** `test_confirmation_clears_the_assumed_moves_of_an_earlier_build` in `tests/index/history/test_build_sequences.py`.
