# A copy of a short or huge erased row was delivered

**Found by.** A model that tested [row keys](../row-keys.md).

**Symptom.** A new file had a copy of an erased row with under 20 bytes of values, or another encoding of one above 64 MiB or a million
elements. The build stored it, and loaders delivered it.

**Cause.** Outside edited files, only a row with a distinctive value was refused. A huge row was hashed by its stored bytes, to bound memory.

**Fix.** Any row that equals only erased rows is refused, unless it is empty. Every row that a loader can decode is decoded, and its values
are hashed in batches.

**Cost.** A scanning process needs as much memory for a huge row as a loader, up to about 2 GiB. A row of five million strings took 37
instead of 6 CPU seconds. An unrelated short row is refused if every
earlier equal row was erased.

**Test.** `test_equal_row_of_any_size_is_refused_after_a_takedown`.
