# Damaged indexes, and servers without ETags or ranges

## A rebuild over a damaged index

The error for a damaged root or file table says to build the index again. That build inherited nothing and logged a
warning. Files that had been renamed or extended got new IDs and subset values, so validation rows were trained on, and
erased rows returned.

| Option | Why it fails, by reasoning from the source |
|---|---|
| Take the file table that has no replaced root beside it | An interrupted build leaves a second one, and a return to earlier files leaves none. Without the root, the groups are lost, so the repair has another fingerprint than running jobs need. |
| Rebuild the table from group manifests and earlier tables | An index without a copy has no manifests, and neither holds the absent files of a `previous_index`. |
| **Store the root and the file table a second time** | It costs one write, of 51 KB for 2 GB in 100 files. Versions 1 and 2 have none. |

With the backup, a repair gives the same fingerprint. It is written first, so a file table without both root and backup
means damage and never an interrupted first build. That case is refused. `allow_damaged_index` then merges the first two
options, by taking each file ID's longest entry from all intact objects.

The first version overlooked the list of erased rows, which no build can compute either. It now has a backup too.

## No ETags

A task's name hashes its files' versions, and an empty version equaled itself after an edit of the same size. So did the
plan's key, by which distributed ranks decide that the index is up to date.

- `Last-Modified` has a resolution of one second, and is optional too.
- A random version per launch needs the ranks to agree on it. They share only the index location, where a rank cannot tell
  this launch's value from an earlier one.
- **A hash of the content** needs no agreement, and keeps the finished work on unchanged files. Its cost is that each rank
  downloads the whole corpus once more, which makes a wide build from such a server impractical.

## Status 200 for a range

A server may answer a range request with the whole object. obstore rejects that even if the range was the whole object, as
it is when the copy reads a small staged file. The store now repeats such a request without the range. For a part of an
object it still raises, since each block would otherwise download its whole file. [indexing-cost.md](indexing-cost.md)
explains why the staged rows pass through the store.
