# `verify` failed correct histories, and passed lost checkpoints

**Found by** the models that tested the operator's tools. 220 random histories by the model that fixed them added the cases with
mixtures and abandoned partial epochs.

| Trigger | Cause and fix |
|---|---|
| A partial epoch with `drop_last` | Rows that other epochs or sources dropped counted as its own. |
| An unlogged skip in a packed partial epoch | Arbitrary absent rows stood for the skipped ones. The shortest now do. |
| Another `epoch_count` | It can withhold a pending skip, and a partial epoch has its own order. From there on, such runs are checked against the data only. |
| One step skipped on two branches | A step had one origin. Each skip in the commit log now has its own, and shared tokens count once. |
| A skip after a run that stopped before it | That run was the origin, as in the loader. It is now the last run that logged the step, or the one that the operator named. |
| A fork | Run numbers restart. The original's logs now precede the fork's, and what cannot be decided exits with 2. |
| An index built with `--columns` | `--index` now supplies them. |
| A first launch without a checkpoint, and with another seed or packing | It is no longer compared with later runs. |
| Missing manifests passed, also in `status` | Only the log was read. `verify` reads each retained manifest, and `status` raises for the latest. |

**Cost.** One read for each retained checkpoint. **Tests.** `tests/verification/test_branched_histories.py`, most of which also
alter a log and expect a violation.
