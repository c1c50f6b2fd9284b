# A source ignored its compiled list

**Found by.** A model acting as the tester for the order.

**How it showed.** The lists of two indexes were compiled into one location, and all listed rows of the first were
delivered.

**Cause.** A location had one latest list. A source ignored another index's list that the job already had, and looked
no further.

**Fix.** A source takes the latest list for its own fingerprint. A later list for another build must still be one that
the job uses, in any order of sources, so that a forgotten `--fingerprint` stays an error.

**Cost.** Two more small reads at each start with a compiled list.

**Test.** `test_sources_share_a_list_location`.
