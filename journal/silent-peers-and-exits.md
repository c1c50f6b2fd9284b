# Silent peers, exit codes and launch identity

## A machine without power

A rank whose process ends closes its socket, and the others raise after 20 s. A machine without power
closes nothing, and held them for `peer_seconds`, 1,800 s.

| Option | Result |
|---|---|
| A shorter limit on missing heartbeats | Rejected. It also ends a job with a rank that is stopped or holds the GIL, and such a rank returns. |
| Ask the peer's kernel | Chosen. It acknowledges TCP packets for a paused process too. |

The coordinator's sockets have keepalives and a `TCP_USER_TIMEOUT` of 100 s, whose expiry counts as a
hangup. A worker reconnects after 20 s of silence, so it judges by its connection attempts instead. A paused
rank 0 accepts them until its backlog is full, and then they time out as for a dead machine. One accepted
attempt therefore turns the limit off until the next admission.

With two ranks in a network namespace whose only interface was then taken down, rank 0 exited after 125 s
and rank 1 after 143 s (one run, default timeouts). The tests inject the kernel's errors instead.

A partition cannot be told from a power loss. One of over 2 minutes now ends the run, which costs a restart
and no row. `reconnect_seconds` extends that time.

A closing rank with silent peers still waits up to 5 s for a pending checkpoint. That stays: the peers may
only be slow, and a lost checkpoint costs far more.

## `sys.exit(3)` outside `with`

Exit handlers get no exit code. A short wait at every exit would lose the last checkpoint of a successful
job, and the main frame shows only that some `SystemExit` occurred. So the first loader wraps `sys.exit`.
A program can catch that exception, so the handler checks that the last frame in its traceback ended by
raising. The first attempt required that frame to be the outermost, and failed: Python 3.11 attaches a
traceback only where a handler runs. `raise SystemExit(3)` remains invisible.

## Launches with equal run IDs

Two launches with equal settings differ only in what their launcher tells them. The default identity
therefore includes torchrun's port or Slurm's step, if that launcher started all workers. Launches by hand
with the same `EXACTSTREAM_RUN_ID`, or none, can still exchange workers before they start. Each rank goes to
one process, so no row repeats within a run.
