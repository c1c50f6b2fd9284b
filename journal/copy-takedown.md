# Takedowns in the shuffled copy

A file's rows used to lie in one sidecar, which a takedown deleted. In the copy they share blocks with
63 other files, while jobs read those blocks and checkpoints store their offsets.

## Options

| Option | Verdict |
|---|---|
| Rebuild the group without the file | Changes positions and the fingerprint, so no job could continue. Not built. |
| Encrypt each file's rows, and delete the key | Prevents compression across rows, and cannot erase one row. Not built. |
| **Tombstones in blocks of the old length** | Pages and checkpoints stay valid, and a job reads either version. |

## Blocks that grow

Erasing a row can enlarge a block, since the marks break up runs in its table. Such a block's frame moves to the
end of the object, and costs readers one more request. The first version also recompressed at level 9 to
make that rare. On text it is rare anyway:

| Level | 16 KB rows: CPU s/GB | Too large | 500 B rows: CPU s/GB | Too large |
|---|---|---|---|---|
| **3** | 4.0-4.1 | 0 of 112 | 12.0-12.3 | 0 of 697 |
| 5 | 5.7-6.1 | 0 | 15.2-16.9 | 0 |
| 9 | 8.0-9.8 | 0 | 24.4-25.9 | 0 |

The commands were `python -m experiments.copy_takedown pool long 256` and `... short 64`, with three
rounds on a busy AMD EPYC. They erase one of 64 files, and the unit is the group's decoded size. Equal rows
of two tokens do overflow, which a test uses.

## Other writers

Two writers that download, edit and upload an object restore each other's rows. The stores offer only a
conditional create, so there are two mechanisms:

- A lock object holds the request. It survives a crash, and the same request takes it over, without a clock.
- That lets a repeated takedown overlap a first one that is only slow, and builds take no lock. So the
  erased rows are first recorded by file ID and row index. Every writer applies that list before an
  upload, and reads it again afterwards. A writer that dies between its upload and that read can still
  leave restored rows, until the takedown is repeated.

A build encodes its blocks first and erases afterwards. Omitting the rows would be cheaper, but an object
that is built again for repair must keep the block lengths that existing pages hold.

## Failed builds

Their objects belong to no root. Deleting everything unreferenced would discard hours of an interrupted
build. Instead, a group's manifest is written before its objects, and a sidecar's name starts with a hash of
its path. Scan results that name a deleted sidecar are deleted too, or the restart would fail on them.

## Edited originals

Tombstones name a file ID and a row index. An edit other than an append gives the file a new ID, so the next build
copied an erased row again if the file still held it. A review reproduced this.

| Option | Verdict |
|---|---|
| Apply the old row indices to the edited file | Erases other rows once one is inserted or deleted. Not built. |
| Accept a file that lost as many rows as were erased | Accepts the removal of the wrong row. Not built. |
| Store a hash of each erased row, and search edited files | Needs no confirmation, but misses a row with an added field, and the hash lets anyone test a guess of the row. Not built. |
| **Refuse until `cleaned_paths` names the file** | Does not depend on the row's content. The confirmation is not verified, and each further edit needs it again. |

A file is refused if the latest build lacks its ID, and it shares its path without the extension or its first 16 rows
with a file that has tombstones, or begins with all of its rows. That includes a copy under a new path.
If a partly erased file disappears without such a successor, all new files are
refused. A wholly erased file has that effect only if no file survives, since its deletion is routine.

File IDs are known only after the scan, which has stored its sidecars by then. The refusal deletes those that can hold
erased rows. A build that fails earlier leaves them until the next build or a takedown of that path.
