# An upgrade lost the division of an index by exclusions

**Found by.** A model acting as the tester for the operator's tools.

**How it showed.** Two sources of a format 2 job excluded each other's files. If one was absent from the resumed
checkpoint, they inherited each other's exclusions, and the job ended early or was refused.

**Cause.** Only the sources of the resumed manifest were exempt from inheriting.

**Fix.** A source with exclusions of format 2 does not inherit the other sources' exclusions of that format. They are
read from the location's format 2 objects, which stay, so this also holds if the source returns many runs after the
upgrade.

**Cost.** A listing and a small read per exclusions object, only when another source's exclusions have changed.

**Test.** `test_paused_source_of_format_2_keeps_its_part_of_an_index`.
