# An exclusion's refusal listed further rows

**Found by** seed 20868 of `tests.promises.rebuilds`. A new file had one copy of an excluded row, and the refusal asked to exclude five.

**Open.** The cause is unknown, and no fix has been tried.

**Test.** `test_refusal_lists_only_the_copies_of_excluded_rows` in `tests/promises/test_rebuilds.py`, which is expected to fail.
