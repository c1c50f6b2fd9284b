# One damaged object blocked all takedowns

**Found by.** Models acting as the testers for indexing and for leads.

**How it showed.** After a flipped bit in a group manifest or in a replaced build, every takedown advised a rebuild,
which changed nothing.

**Cause.** A build rewrites neither kind of object.

**Fix.** A manifest is computed again from its build, and a replaced build is read from its backup. For a build from
before version 4, the error names the directory to restore or delete.

**Cost.** A takedown reads each replaced root and file table once more.

**Test.** `test_takedown_repairs_the_objects_that_it_needs` and the test after it.
