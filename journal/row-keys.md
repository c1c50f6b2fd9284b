# Keys of every row

**Problem.** A build concluded "unrelated" when a [sample](moved-rows.md) had no match, and a takedown compared stored bytes. So
[copied rows changed their subset](copied-rows-change-subset.md), [a takedown kept a version](takedown-keeps-other-version.md), and
[a cleaned file restored a row](cleaned-path-restores-row.md).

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

**Cost.** These figures are those of the first attempt, which hashed less. CPU seconds and peak memory of one process on a shared machine, before → after. Times are the worst of three alternating
runs, or of one with 60,000 files. Rows are synthetic JSON Lines with an ID and a text. The index has a shuffled copy unless noted.

| Rows × text bytes, files | First build | Index, MB | 1% rebuild | Takedown of a row |
|---|---|---|---|---|
| 40,000 × 200, 100 | 1.1 → 1.4 s, 77 → 77 MB | 6.7 → 7.1 | 0.6 → 0.8 s, 50 → 51 MB | 0.8 → 0.8 s, 60 → 60 MB |
| 400,000 × 200, 100 | 3.3 → 5.7 s, 161 → 161 MB | 59.0 → 67.4 | 0.7 → 0.9 s, 53 → 54 MB | 0.9 → 0.9 s, 72 → 72 MB |
| The same, in place | 1.4 → 3.7 s, 51 → 52 MB | 1.4 → 9.7 | 0.7 → 0.8 s, 49 → 52 MB | 0.5 → 0.5 s, 46 → 47 MB |
| 10,000 × 16,000, 100 | 1.9 → 2.2 s, 155 → 155 MB | 83.8 → 83.9 | 0.5 → 0.7 s, 53 → 55 MB | 0.9 → 0.8 s, 72 → 72 MB |
| 120,000 × 200, 60,000 | 32 → 90 s, 176 → 197 MB | 36.4 → 39.1 | 10 → 34 s, 355 → 354 MB | 2.3 → 3.4 s, 185 → 251 MB |

Each file costs one more object, and these rows 24 bytes each. By extrapolation, 2.4 billion rows have 58 GB of keys. A rebuild
reads them once on rank 0, and once or twice for each 2²¹ new rows. That size was not measured.
