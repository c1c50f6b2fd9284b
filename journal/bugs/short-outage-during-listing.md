# A short outage made a listing empty

**Found by** the model that tested the storage fixes.

**Symptom.** A gateway answered two consecutive requests with a page and status 200. `remove-copies` reported a copy
as removed and verified, and kept it.

**Cause.** An empty listing was repeated, and only then did a read check that the store answers. The outage could end
before that read.

**Fix.** The read now lies between the two listings, at no further cost. The confirming listing also starts at a key
that precedes the last one in the store's own order. With a mock that lists in the order of a directory tree, it had
been empty at every retry.

A gateway that answers both listings but forwards the read between them needed
[another fix](error-page-as-empty-listing.md).

**Test.** `tests/storage/test_error_pages.py::test_outage_that_ends_during_a_listing_omits_no_object` and
`test_listing_in_the_order_of_a_directory_tree_is_confirmed`.
