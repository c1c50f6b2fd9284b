# A job could not find the earlier lists of a moved location

**Found by.** A model that tested the operator's tools.

**How it showed.** Two lists were compiled into one location, which then moved with the job. The resume raised `DataError` for the
first list at its old path, although the job was given the new one.

**Cause.** Only the location's latest list got the new path.

**Fix.** Every recorded list that the given location has is read from there.

**Cost.** A start makes one request for each recorded list of another location.

**Test.** `test_all_lists_of_a_moved_location_are_found`.
