# Checking random job histories

Changes, rebuilds, skips and forks each had tests, but their combinations delivered wrong rows.
`tests/histories` applies 24 random operations to a job through the public API. Each row and token carries
its own ID, so the oracle needs no model of the order: a skip names the tokens that its steps were seen to have,
and a row's subset is the one in which it was first seen. Every operation is valid in every state and has its own
random generator, so deleting operations minimizes a failure, usually to under ten.

Version 0.2 fails 91 of 100 seeds: 32 with wrong rows, 33 with refusals, and 26 because it lacks `previous_index`.

| Fault found while skips and row identity were rewritten | Kind |
|---|---|
| A skip counted as passed after a tail had moved its partly consumed row | Wrong tokens |
| After an undone rollback, the abandoned branch defined the skipped steps | Wrong rows |
| Skipped steps had a source that the checkpoint lacked, and its index was rebuilt | Refusal |
| The same source took its lane count from the latest build | Other steps |
| Past steps had no positive weight, because their source was omitted | Refusal |
| A skipped source was neither in the checkpoint nor in the arguments | `KeyError` |
| A schedule entry within one round after a pending skip changed earlier steps | Other steps |

The oracle's first guesses were wrong about repeated skips, which name their original rows, and about scheduled
sources, which start early once all others have ended. It permits two refusals: a replay whose transform, filter
or file is gone, which ends about 6% of the histories, and an omitted source that a replay or a compiled list needs.
