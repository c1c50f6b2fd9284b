# Excluded rows returned after a corpus was reverted

**Found by.** Seeds 1053 and 1080 of `tests.promises.rebuilds`. The first also fails on 4c9f779.

**How it showed.** Files were resharded, restored, excluded and resharded in the same way, and their rows arrived. So
did the rows of an excluded file when the file that they had come from returned.

**Cause.** Two builds' moves were compared as sets, so a repeated move counted as part of their common history. A
returning file was no target of assumed moves.

**Fix.** Moves are compared with their counts, and assumed moves include returning files.

**Cost.** A file that returns while another is lost can need a confirmation for exclusions and takedowns.

**Test.** `test_exclusion_follows_a_move_that_is_repeated_after_a_revert` and the test before it.
