# A new index location restores erased rows

**Symptom.** After a takedown, the unchanged data is indexed into an empty location without `previous_index`. A job delivers the rows.

**Why no fix exists.** A takedown writes only to its index and checkpoint locations. The data location can be read-only, such as an
HTTP server, and the later build can run on another machine. That build therefore reads the same bytes whether or not the takedown
happened, and must deliver the rows if it did not. Row keys do not help, because they are in the other location. No fix was built.

**Remedy.** Pass `previous_index`, or remove the rows from the originals that the takedown lists.
