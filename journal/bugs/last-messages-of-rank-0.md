# A closing rank 0 waited too briefly, or too long

**Found by** a model acting as the tester for commits. The first case was in the manual.

| How it showed | Cause | Fix |
|---|---|---|
| A paused rank got "unknown" for a saved checkpoint | Rank 0 gave up after 40 s of silence, and the outcome did not fit into the socket buffers. | Lost workers now have deadlines, so an orderly close waits for a silent one until `peer_seconds`. So does a worker that leaves a paused rank 0. |
| The same after a reset | A closed connection after `Shutdown` counted as its receipt. | A worker says `SessionEnd`. Without that, rank 0 serves until the worker's deadline. |
| A cut at the start gave a `requested_checkpoint_id` mismatch | A rank missed the start of the first run, and joined the run of `load_state_dict` in its place. | Rank 0 does not return from closing while a rank may have missed the start or the refusal. |
| A failing rank 0 stayed for 30 minutes | It waited `peer_seconds` for a rank that never joined. | That wait has the timeout of the others, 10 s during a failure. |

Numbering a loader's runs in `Join` was rejected for the third case. It detects the wrong run, but the rank still needs the end of the first one,
and a program's next loader has the same problem.

**Cost.** A paused rank delays the exit of a successful rank 0 by up to `peer_seconds`. A worker that closes after rank 0's machine was lost can wait
2 minutes instead of 40 s. A lost `SessionEnd` delays rank 0 by 20 s.

**Tests.** `tests/coordination/test_cut_connections.py`.
