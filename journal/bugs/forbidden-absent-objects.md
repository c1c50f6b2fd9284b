# No job started where an absent object gives 403

**Found by.** A model acting as the tester for the operator's tools.

**How it showed.** The new check for erased rows raised `StorageError` on a server that answers 403 for absent
objects, as S3 does without the permission to list.

**Cause.** Earlier starts read only objects that exist.

**Fix.** For the optional objects of an index or list location, a job takes 403 for absence if a name that never
exists gets it too, and the root can still be read. An existing object that only such a server forbids cannot be told
apart.

**Cost.** Two more requests per absent object on such a server.

**Test.** `test_server_that_forbids_absent_objects_still_shows_takedowns`.
