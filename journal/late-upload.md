# A late upload restored erased text for good

**Found by.** A model acting as a reviewer.

**How it showed.** A timed-out upload of one takedown arrived after the next takedown. The copy had the second row
again, and no command noticed.

**Cause.** An object was checked only by the takedown that named its rows.

**Fix.** Every build and takedown applies all tombstones to each object whose ETag or modification time differs from
when it was last read back. Until that command the text is stored, though no job delivers it. Preventing that needs
conditional overwrites, which the `Store` interface lacks.

**Cost.** After a takedown, each build reads all group manifests, and downloads each new object with tombstones once.

**Test.** `test_next_command_undoes_the_late_writes_of_a_takedown`.
