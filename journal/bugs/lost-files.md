# Rows that moved unseen changed subsets, or came back

**Found by.** A model acting as the tester for indexing. Other cases were already in the manual.

**How it showed.** A file was deleted, and some of its rows reappeared in a new file: at a stride, as a small share,
with a longer column or with changed text. Validation rows had been trained on, and excluded or erased rows were
delivered.

**Cause.** A build concluded "unrelated" when a sample had no match. No threshold repairs that, and keys of every row
would still miss rewritten text.

**Fix.** A build assumes a move from every lost file to every file with new rows (`index/history/lost_files.py`). Subsets,
exclusions and takedowns follow it like a found move. A file is not lost while a file that is not lost has all its rows.
`confirm_deletions` removes only assumed moves. Its key hashes the lost files and the number of earlier confirmations.
A fingerprint would not do: a refused build has none, and a confirming build keeps its fingerprint, so the same
argument would also confirm the next deletion.

**Cost.** One confirmation after each deletion that is followed by new rows. Builds read no more than before.

**Test.** `tests/index/history/test_lost_files.py`, and `move_few_rows` in `tests/promises/rebuilds`.
