# Missing or damaged objects changed a skip without an error

**Found by** two models, acting as the testers of the operator's tools and of open leads.

| Symptom | Cause | Fix |
|---|---|---|
| A copy without one object of `skipped-rows/` delivered the rows of a repeated skip. | The run replayed a definition whose runs omit those steps, and found no rows. | The resolution of such a definition is required. |
| With one damaged manifest, the steps after a skip had other rows. | The rollback took every unreadable manifest for an expired one. | Only the commit log says that a checkpoint has expired. |

**Cost.** One read of the retained checkpoints per expired manifest that a rollback asks for.

**Tests.** The last two of `tests/checkpoint/skips/test_skip_runs.py`
