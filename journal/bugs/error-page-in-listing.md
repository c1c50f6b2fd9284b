# An error page with status 200 ended a listing

**Found by** the model that tested storage.

**Symptom.** An index had 1,000 of 1,200 files, without a warning.

**Cause.** obstore parses any XML or HTML body as an empty last page.

**Fix.** A second listing starts before the last key, so that the store's own answer cannot be empty. Listing after
the last key was rejected, because a second error page would confirm the first. After an empty listing, a read
of an absent key must give one of the store's error codes, and the listing is repeated. A listing thus costs one more request, or two if
it is empty. Workers that poll for rank 0's address omit them. A gateway that answers every listing with such a page,
but forwards reads, needed [another fix](error-page-as-empty-listing.md).

**Test.** `tests/storage/test_listings.py::test_error_page_with_status_200_omits_no_object` and
`test_lasting_error_page_is_no_empty_location`
