# The layout and size of the source

The source had 99,783 lines against an aim of 75,000, and many identifiers were invented nouns. No behavior, public name,
stored byte or feature was to change. **The aim is missed by 25,309 lines:** the source is easier to read, but no smaller.

## Lines per package

Counted with `wc -l`. The second column includes other changes of the same period, such as bug fixes and docstrings.

| Package | ce95a865 | 0b3d74b0 |
|---|---|---|
| `index` | 17,095 | 17,226 |
| `elastic` | 7,843 | 7,918 |
| `integrations` | 7,647 | 7,840 |
| `order` | 7,676 | 7,701 |
| `coordination` | 7,630 | 7,648 |
| `formats` | 6,878 | 6,746 |
| `checkpoint` | 6,378 | 6,614 |
| `testing`, with `verification` | 5,726 | 5,731 |
| `runtime` | 5,495 | 5,496 |
| `storage` | 5,181 | 5,209 |
| `pipeline` | 4,135 | 4,123 |
| `cli` | 3,857 | 3,852 |
| `transform` | 2,994 | 2,913 |
| Top level | 2,777 | 2,769 |
| `reading` | 1,860 | 1,869 |
| `exchange` | 1,419 | 1,419 |
| `ipc` | 1,188 | 1,208 |
| `estimation` | 1,201 | 1,205 |
| `replay` | 999 | 1,009 |
| `assignment` | 977 | 984 |
| `step_log` | 827 | 829 |
| **Total** | 99,783 | 100,309 |

Of these lines, 65,225 are code, 14,341 blank, 11,114 docstrings and comments, and 9,629 imports, in 693 files.

## What changed

| Change | Net lines |
|---|---|
| `Pipeline._run_stages` runs the stages in the order in which a row passes them. The loop is only rotated, so that its wait lies between starting the reads and calls and taking their results. | +32 |
| About 90 identifiers have standard terms: validator for auditor, assigner for dealer, ack for receipt, reply for verdict. | +36 |
| Repeated helpers are written once: `has_object`, `start_daemon_thread`, `wrap_methods`, `read_block_table`, `require_last_record`, `SettingsSnapshot`. One unused method, attribute and logger are gone. | −33 |
| Six files with two jobs are split: `order/state.py`, `runtime/configuration.py`, the build's `scan.py` and `build.py`, and Lightning's data module and checkpoints. | +77 |
| Import lists that fit on a line are joined. | −60 |

## Where the search found nothing

The guess was that a source which had grown by 31,000 lines in one release had thousands of dead or repeated ones. It was wrong.

| Search | Result |
|---|---|
| vulture, and mypy's types for members that share a name | Three unused names. The other hits are public, framework hooks, unpacked tuple fields, or called by name in another process. Two functions serve only tests and benchmarks. |
| mypy's unreachable code | 22 hits, mostly checks of users' arguments |
| Places that share six lines | 79 pairs before, 76 after. 56 have only the same shape, as lists of fields do. Of the other 20, 19 are import lists or signatures of one interface, and one is a message's fields. |
| Similar functions and statements, with local names normalized | About 20 real repetitions, of two to eight lines each |
| Reading about 25,000 lines: `runtime`, both transports, the trainers, skips, checkpoints of groups | The static and elastic paths already share `BaseRun`, `LogUser`, `CheckpointQuorum`, `CommitQueue`, `TransformValidator`, `SupervisedLoop` and the framing. The trainers share `integrations/trainers`. |
| Code for live peers of older releases | One refusal of another protocol version, and two fixed message tags |
| The replay, now that a step log exists | Still needed: a checkpoint of versions 1 to 4 has no log, and a kill can lose a log's last seconds. |

Coverage over the whole suite was not measured, so unreachable branches may remain.

| Rejected | Would save | Why not |
|---|---|---|
| Importing modules instead of seven or more names | 233 lines | It changes 1,250 lines in 48 files, and lengthens them. |
| Dataclasses for the 23 constructors that store four or more arguments | At most about 200 lines | Their keyword names would be private, and each class costs import time. |
| One decoder for `unpack_integers` and `decode_ascending` | 4 lines | For 100 one-byte values, the second is three times as fast. For 100,000 two-byte values, the first is ten times as fast. |

## What stands in the way

Only dropping features reaches 75,000 lines. These are the largest that the rest could do without:

| Feature | Lines |
|---|---|
| Resizing in place | 9,500 |
| `verify`, `consume`, `plan` and `show --step`, without their commands | 7,900 |
| The trainer integrations | 7,800 |
| Rows' identity across builds, exclusions and takedowns | 7,300 |
| Balancing and the exchange | 2,400 |
| Choosing a corpus's files | 2,300 |
| Skipped steps | 2,200 |

It takes the three largest together. The one large saving that drops no feature is a redesign: run a static job as an elastic job
with one group. The static coordinator, session, transport and run have 6,800 lines, of which the elastic path uses a part.
That changes the start-up, the failure handling and the timing of every job, so it was not tried before a release.
