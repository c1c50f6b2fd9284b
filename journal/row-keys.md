# Keys of every row

**Problem.** A build concluded "unrelated" when a [sample](moved-rows.md) had no match, and a takedown compared stored bytes. So
[copied rows changed their subset](bugs/copied-rows-change-subset.md), [a takedown kept a version](bugs/takedown-keeps-other-version.md), and
[a cleaned file restored a row](bugs/cleaned-path-restores-row.md).

**Decision.** The scan stores up to six 64-bit keys per row, under the file's digest. A rebuild joins the new rows' keys with all
earlier ones, in tasks of 2²¹ rows that the ranks share. This replaces the sample objects, their thresholds and the second scan.
`sample_digest` stays, because version 3 tables need it to recognize a conversion. The matches go into objects of their own, without a
limit, so loaders need no keys. Unlike in the [first attempt](row-keys-first-attempt.md), equality includes the columns, bulk moves
stay refused, and an edited or ambiguous origin marks the file as edited.

**Wrong guesses.**

- A file that returns keeps its values, so it was not searched. With the list disabled, the campaign then delivered 4 excluded rows
  after a revert. Such files are now joined with all others.
- A damaged key object first failed the build, to be computed at the restart. Another rank then read the stored error of the first
  run, and rank 0 waited for it. Rank 0 now verifies the keys before it plans the search.
- Forty equal bad lines in a deleted file counted as a run of moved rows, so an unrelated file with one such line became edited.
  A run now consists of distinct rows.
- Every ambiguous match made a file edited. A new shard with another schema and one duplicate of a repeated text was then refused for
  subsets, without a remedy that keeps it. Such a row now takes an origin's value if all origins stay and most of the file is unambiguous.
- A row with more than 16 matches counted as new, even if all were copies with one inherited value. It now inherits that value.
- With `previous_index`, the refusal of a build listed only the rows that one location had erased, so its remedy had to be applied
  twice. One in twenty seeds of `tests.promises.rebuilds` showed that.

**Cost.** Against 4c9f779, a first build takes 3 times as long for 400,000 short rows, 1.5 times for rows of 16 KB, and 9 times for 60,000
tiny files, which each get a synced object. Those ratios include the other fixes since 4c9f779. The
[later figures](costs-of-row-keys.md) also cover rebuilds and takedowns. By extrapolation, 2.4 billion rows have
50 GB of keys, and up to 115 GB with three distinctive values each. That size was not measured.
