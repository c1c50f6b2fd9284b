# A short outage made a listing empty

**Found by** the model that tested the storage fixes.

**Symptom.** A gateway answered two consecutive requests with a page and status 200. `remove-copies` reported a copy
as removed and verified, and kept it.

**Cause.** An empty listing was repeated, and only then did a read check that the store answers. The outage could end
before that read.

**Fix.** The read now lies between the two listings, at no further cost. The confirming listing also starts at a key
that precedes the last one in the store's own order. With a mock that lists in the order of a directory tree, it had
been empty at every retry.

A gateway that answers both listings but forwards the read between them still makes a prefix seem empty. obstore does
not expose a listing's body. Two options were considered, and neither was built. botocore exposes the body, but only
on S3, and it has other proxy and certificate settings. A listing that starts at a known key proves nothing for a
prefix after the last key.

**Test.** `tests/storage/test_error_pages.py::test_outage_that_ends_during_a_listing_omits_no_object` and
`test_listing_in_the_order_of_a_directory_tree_is_confirmed`.
`test_gateway_that_forwards_only_reads_makes_no_prefix_empty` is expected to fail.
