# One coordinator for 16,384 workers

The targets: join and commit within 5 s each, and a confirmation within a 0.5 s step.
`python -m benchmarks.scale.coordinator` measures them. Unless stated otherwise, figures are medians
of three runs on 32 cores; [the method](measurements-503a2e6/headroom.md) is with the current results.

## All sockets in rank 0

This was the first design, and `--relays 0` still selects it. At 16,384 workers it met the join
(3.3 s) and the commit (1.4 s), but a confirmation took 741 ms with the thread at 100% of a core.
That is 45 µs per worker. About two thirds of it went away with the sockets, so faster message
handling could not have been enough.

The worse problem was one that we had not set out to measure. The coordinator is a thread of a
training process. Each `recv` and `send` releases the GIL, and a thread that runs Python code then
keeps it for the 5 ms switch interval. With such a thread (`--busy`), only 256 workers needed 1.5 s
per confirmation, at 4% CPU. An overloaded development machine understated this, with 324 ms.

## Options

| Option | Result |
|---|---|
| Socket calls that keep the GIL (`ctypes.PyDLL`) | Not built. The training thread would wait instead, and one core remains the limit. |
| The whole coordinator in a child process | Not built. It avoids the GIL, but one core remains the limit, and the store's credentials and the indexes would have to move too. |
| A tree of workers that merge reports | Not built. Each inner node has the same GIL problem, must publish an address, and adds a way to fail. |
| Relay processes on rank 0's machine | Chosen. |

A relay accepts connections on the coordinator's listening socket and exchanges batches of undecoded
frames with it over one socket pair. It is a tree of one level that merges nothing, so the protocol
and its state machines are unchanged.

| Workers | Rank 0 | Relays | Join, ms | Commit, ms | Confirmation, ms | CPU in rank 0, % | All CPU, % | Memory, MB |
|---|---|---|---|---|---|---|---|---|
| 64 | idle | 0 | 54 | 18 | 8 | 1.5 | 1.5 | 3 |
| 64 | idle | 1 | 24 | 31 | 6 | 0.6 | 1.2 | 27 |
| 64 | busy | 0 | 816 | 556 | 351 | 3.1 | 3.1 | 3 |
| 64 | busy | 1 | 165 | 224 | 11 | 0.9 | 1.9 | 26 |
| 256 | busy | 0 | 3,156 | 2,543 | 1,513 | 4.1 | 4.1 | 4 |
| 256 | busy | 1 | 243 | 299 | 23 | 1.7 | 4.9 | 28 |
| 1,024 | idle | 0 | 404 | 97 | 72 | 14 | 14 | 8 |
| 1,024 | idle | 1 | 218 | 58 | 50 | 3.4 | 10 | 33 |
| 4,096 | idle | 0 | 904 | 367 | 265 | 59 | 59 | 25 |
| 4,096 | idle | 1 | 552 | 202 | 152 | 11 | 41 | 61 |
| 16,384 | idle | 0 | 3,298 | 1,375 | 741 | 100 | 100 | 107 |
| 16,384 | idle | 4 | 1,159 | 638 | 294 | 45 | 155 | 212 |
| 16,384 | busy | 4 | 2,024 | 1,660 | 466 | 37 | 136 | 216 |

A relay costs 24 MB. Up to 64 workers a busy rank 0 still confirms within a step without one, so
relays start above that. One relay serves 4,096 workers with 30% of a core. What remains in rank 0
is about 14 µs per worker and confirmation. Beyond 16,384 workers, relays would have to merge
`Progress` messages and answer heartbeats.

## When a relay fails

If a relay exits or cannot start, rank 0 logs it and accepts connections itself. The workers
reconnect and send their numbered messages again. A relay blocks all signals, because a preemption
notice reaches every process of a job before the last checkpoint, and it exits when its socket pair
closes. A relay that is stopped but alive is not replaced: its workers time out as if rank 0 were
stopped.

We ran the loader and fault tests with a relay forced on from two workers, and 128 of 131 passed.
Two count rank 0's child processes. The third discards all data on the socket that carries a given
message, which was now the socket pair, so checkpoints timed out as with a stopped relay.

## Costs found by reading the code

Each was timed alone at 16,384 workers, in CPU time on a loaded machine.

| Cost | Before | After |
|---|---|---|
| The planner searched for the minimum round at every report. With workers spread over 1,000 rounds, one report from each | 521 ms | 18 ms |
| The collector formatted each worker's name in case of an error, per checkpoint | 54 ms | 19 ms |
| Each heartbeat reply to a waiting worker named all awaited ranks. With every second rank absent | 51,793 characters | 423 |

The socket benchmark cannot show the first, because its workers all report the same round. We tried
giving them different leads, but then a confirmation no longer needs every worker's newest report,
and its time understates the load.

Still proportional to workers times size: a checkpoint's metadata, up to 1 MiB, is sent to each worker.
