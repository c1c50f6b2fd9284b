# A takedown deleted an object that a build needed

**Found by.** A model acting as the tester for indexing.

**How it showed.** A takedown of one row deleted a whole copy object, of a running build or of the published one. Jobs
then raised `DataError`.

**Cause.** An object without a block table was taken for the leftover of a killed build.

**Fix.** A build writes the block table before the object. A takedown computes a published object's missing table from
the index pages, and deletes the object only if no build reads it.

**Cost.** One more small write per copy object.

**Test.** `test_takedown_keeps_the_object_that_a_build_has_just_uploaded` and
`test_takedown_repairs_the_objects_that_it_needs`.
