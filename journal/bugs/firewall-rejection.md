# A firewall's rejection ended a run

**Found by** a model that tested the core, from an earlier lead.

**Symptom.** After 25 s of an `nft` rule with `reject`, a worker raised "rank 0 has exited". With `drop`, the run continued.

**Cause.** The worker's new connection was refused, which it took for a closed port, although its admitted connection had seen no FIN or reset.

**Fix.** A refusal counts only once that connection has closed. A firewall that resets it too sends exactly the packets
of an exit. Waiting `reconnect_seconds` for both would delay every restart after a crash of rank 0 from 10 s to 120 s, so that remains
a known issue: the run raises, and no row is wrong.

**Cost.** If rank 0's machine restarts, a worker notices at its next retransmission instead of at its next connection attempt.

**Test.** `tests/coordination/test_unreachable_machines.py::test_firewall_that_refuses_new_connections_only_delays_the_run`

**Second cause.** A model that tested the fix rejected packets for 130 s, with `reconnect_seconds=600`. The admitted connection timed out after 100 s,
and refusals then ended the run within 10 s. After such a timeout, they no longer shorten the wait. If rank 0's machine returns without its process,
a worker therefore waits for `reconnect_seconds`. The test is `test_refusals_after_a_silent_loss_do_not_shorten_reconnect_seconds`.
