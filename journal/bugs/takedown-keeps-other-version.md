# A takedown succeeded while another version of the file kept the row

**Found by** models acting as the testers for indexing and for the documented caveats.

**Symptom.** After a column was added, the texts were cleaned or fewer columns were copied, `remove-copies` exited with 0, and the
other build still delivered the row. So did the copy of a killed build that had the row under another path.

**Cause.** Versions were compared by their stored bytes, only in files that a published move named, and a miss was a warning.

**Fix.** The named rows' [keys](../row-keys.md) are looked up in every build that lacks those rows, and in unpublished copies. Equal
rows are erased, unless the named row has a duplicate that they may as well be. Any other match fails the command with its row IDs.
If nothing matches, it fails for each edited version that has rows of unknown origin. No search can clear those, so the remedy needs
an option, `checked_paths`. Files without keys are still compared by their copies, and now fail on a miss.

**Cost.** A takedown reads the keys of the files in which builds differ, and after a match those of the whole named build.

**Tests.** `test_takedown_*` in `tests/index/keys/test_row_keys.py`.
