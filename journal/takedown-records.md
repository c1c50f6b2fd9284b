# A job remembers its takedowns

**Problem.** Tombstones lived only in the index location. After a corpus was indexed elsewhere without `previous_index`, a job got
the erased rows again, although the takedown had named that job. In release 0.2 this happened for a stopped job that resumed on an equal
index, for a new source on moved, resharded or extended files, and for a source beside the paused old one.

| Option | Result |
|---|---|
| Write a marker into the data location | It can be read-only, and `index` promises never to write there. |
| Turn the takedown into exclusions of the job | That needs a log record, which fences a live run. And exclusions follow moved rows only between related builds. |
| Refuse every index without that history | It refuses each unrelated source, and new files as another source, which the manual recommends. |
| Search the row keys of every source | A search of 1,048,576 local rows for 1,000 erased ones took 0.45 to 0.57 CPU seconds in three runs. That extrapolates to 8 minutes before the first step for each billion rows of an unrelated source, and 8 s for 2²⁴. |
| Keep a record in the checkpoint location, compare files by digest, and search the keys of the same corpus, or of up to 2²⁴ rows | Chosen |

`remove_copies` writes the record into each named location. A run writes that of each of its indexes, and a fork copies them. A record
needs nothing from the old index, which may be deleted. The result of a search is stored under the fingerprint, so a later resume
pays one listing and one small read. Whole files with over 131,072 rows in all are sampled; a match then refuses all new files.

The run is refused instead of omitting the rows, because the new index still stores their text.

**What became an assumption.** A new job on a new index, of which neither was told of the takedown. The takedown wrote to neither
location, and the data is unchanged, so that job reads the same bytes whether or not it happened, and must deliver the rows if it did
not. The command lists the originals that still hold the rows.

**A large copy.** One in another directory in which no file begins like an old one, as after a shuffle or with a new column, first passed for another corpus.
Appends have since added lookup tables, which are sorted by hash, so their first pages are a uniform sample. The record now keeps up to 512 of the smallest keys, and an index
that matches a sixteenth of them is searched at any size. Each side makes two requests for each table, of which 2.4 billion keyed rows have about 600.

**What is open.** An index with other `key_columns` has no comparable keys. And a copy of under a sixteenth of the corpus, in an index of over 2²⁴ rows, is not searched.
