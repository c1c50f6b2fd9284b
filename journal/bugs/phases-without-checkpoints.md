# A job that saved no checkpoints kept every phase

**Found by** the model that reproduced the documented limits.

**How it showed.** With a checkpoint location, ten steps an epoch and no saves, memory grew by 1.2 kB a step.

**Cause.** Only a checkpoint made the coordinator release earlier phases, because `after_batch` may name any earlier batch.

**Fix.** Each batch and pending checkpoint holds a reference to a boundary at most 16 steps before it. A heartbeat names the oldest
that still exists. For that of worker 0, whose report every checkpoint needs, the coordinator releases what a checkpoint there would.

**Cost.** One call in `next()`, and three integers in a heartbeat. A program that keeps an old batch still keeps the phases after it
until its next save.

**Tests.** `tests/runtime/test_phase_release.py`.
